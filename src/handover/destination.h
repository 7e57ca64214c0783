#pragma once

#include <map>
#include <vector>

#include "handover/context.h"

namespace godwit::handover {

// The receiving side of transfers; see Source.
class Destination {
 public:
  explicit Destination(Context& context) : context_(context) {}

  void HandleView();
  void HandleThaw();
  void HandleMessage(NodeId sender, const Message& message);

  // Returns true while a source may still commit a transfer in the current recovery.
  bool IsUndecided() const;

 private:
  struct Transfer {
    std::uint64_t id = 0;
    std::map<std::uint64_t, proto::handover::Session> received_sessions;
    std::map<std::uint64_t, sessions::SessionCopy> prepared_sessions;
    Generation deferred_generation{};
    bool is_preparing = true;
  };

  Task<> PrepareTransfer(NodeId source);
  // Imports all sessions or none.
  bool ImportSessions(Transfer& transfer, const Message::Commit& commit);

  Context& context_;
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By source.
  // Quiesced until the thaw, because the source takes them back if this node is declared dead.
  std::vector<sessions::SessionPointer> imported_sessions_;
  TaskScope tasks_;
};

}  // namespace godwit::handover
