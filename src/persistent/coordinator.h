#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster_log/log_error.h"
#include "effects/wait_queue.h"
#include "persistent/messenger.h"
#include "persistent/options.h"
#include "persistent/participant.h"

namespace godwit::persistent {

// The recovery master's role: orders the submitted transactions and commits them in groups, one
// group at a time. A new view abandons the group in progress, whose origins submit it again.
class Coordinator {
 public:
  // Called by the recovery master, also for itself.
  using MemberEvictor = Function<void(Generation, NodeId)>;

  Coordinator(Environment environment, Storage& storage, Storage& append_storage,
              membership::NodeLease& lease, Messenger& messenger, Participant& participant,
              std::string cluster_directory, const Options& options, MemberEvictor evict_member);

  void HandleView();
  // These take messages of the current generation.
  void HandleSubmit(NodeId origin, const Message::Submit& submit);
  void HandleStepDone(NodeId member, const Message::StepDone& step_done);

 private:
  struct Submission {
    NodeId origin{};
    Transaction transaction;
    bool is_vetoed = false;
  };

  struct Group {
    Generation generation{};
    std::size_t submission_count = 0;  // At the front of the queue.
    Batch batch;
    std::vector<std::uint64_t> guard_ids;
    std::string restored_mutations;  // A restore is alone in its group.
    std::map<NodeId, Message> acknowledgements;
  };

  bool IsCurrent(const Group& group) const {
    return group.generation == messenger_.GetView().generation;
  }
  Task<> CommitQueuedTransactions();
  Group BuildGroup() const;
  Task<> CommitGroup(Group& group);
  // Ends early at a new view.
  Task<> FetchRestoredMutations(Group& group);
  // Returns true when `member`, or else every member, has executed `step`, or false at a new view.
  Task<bool> RunStep(const Group& group, Message step, std::optional<NodeId> member = std::nullopt);
  void WatchMembers(std::vector<NodeId> members);
  void CheckStepTimeout();
  Task<cluster_log::LogResult<>> AppendGroup(const Group& group);
  void FailGroup(Group& group, const cluster_log::LogError& error);
  void AcknowledgeGroup(Group& group);
  Task<> CompactLog();
  Task<> ReplenishReserve();

  Environment environment_;
  Storage& storage_;
  Storage& append_storage_;
  membership::NodeLease& lease_;
  Messenger& messenger_;
  Participant& participant_;
  const std::string cluster_directory_;
  const Options options_;
  MemberEvictor evict_member_;
  std::deque<Submission> queue_;
  std::vector<NodeId> awaited_members_;
  Duration step_duration_{};  // Without a lapse of this node's lease.
  std::string fetched_part_;  // Of the latest `step_done`.
  bool is_step_vetoed_ = false;
  Timer step_timer_;
  WaitQueue step_completion_;
  TaskScope reserve_task_;
  TaskScope compaction_task_;
  TaskScope commit_task_;
};

}  // namespace godwit::persistent
