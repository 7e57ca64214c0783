#pragma once

#include <map>
#include <memory>

#include "effects/wait_queue.h"
#include "sessions/continuity/handover/messenger.h"

namespace godwit::handover {

// Answers a source's probe with the share roots that this node cannot open. No session is quiesced
// meanwhile, so a volume that blocks delays no request.
class RootChecker {
 public:
  RootChecker(Scheduler& scheduler, Messenger& messenger, sessions::SessionTransfer transfer)
      : scheduler_(scheduler),
        messenger_(messenger),
        session_transfer_(transfer),
        change_(scheduler) {}

  // `answer` has the fields that do not concern the roots.
  void HandleProbe(NodeId source, const Message& message, Message answer) {
    tasks_.Spawn(AnswerProbe(source, message, std::move(answer)));
  }

 private:
  struct Check {
    Time start_time;
    std::optional<bool> is_available;  // Absent while the check runs.
  };

  Task<> AnswerProbe(NodeId source, Message request, Message answer);
  // Joins a running check of the root, so that a volume that blocks occupies one storage job.
  std::shared_ptr<const Check> StartCheck(const proto::handover::TreeOptions& root);
  Task<> RunCheck(proto::handover::TreeOptions root, std::shared_ptr<Check> check);

  Scheduler& scheduler_;
  Messenger& messenger_;
  sessions::SessionTransfer session_transfer_;
  std::map<sessions::RootKey, std::shared_ptr<Check>> running_checks_;
  WaitQueue change_;  // The end of a check, or a timeout.
  TaskScope tasks_;
};

}  // namespace godwit::handover
