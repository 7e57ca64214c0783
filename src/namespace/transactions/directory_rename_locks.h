#pragma once

#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/path_pinner.h"
#include "volumes/member_poll.h"
#include "volumes/volume_callbacks.h"

namespace godwit::files {

// Gives a directory's rename its use lock; see UsedDirectories. That request never queues, so a
// rename that waits or is refused delays no open. It asks only the nodes that hold the lock.
class DirectoryRenameLocks {
 public:
  struct Services {
    Environment environment;
    records::LockService& locks;
    names::NameService& names;
    MemberPoll& poll;
    const VolumeCallbacks& volumes;
    RecoveryGate& gate;
    HandleTable& handles;
    UsedDirectories& used_directories;
    PathPinner& pinner;
  };

  explicit DirectoryRenameLocks(Services services) : services_(services) {}

  // Completes once no node has the lock. Fails with kAccessDenied if one has a handle or a share
  // below `directory`, and with kWithdrawn. `recall_count` is zero at a request's first call.
  // Requires: the caller holds no entry lock.
  Task<Status> WaitUntilUnused(const Tree& tree, const Directory& directory, SessionId session,
                               int& recall_count);

  // Fails with kRetry if the directory is in use again.
  Task<Result<names::Lock>> TryLockDirectory(const Directory& directory);

  void HandleRecall(NodeId sender, const proto::FilesMessage& request);

 private:
  Task<Status> RecallUntilUnused(const Directory& directory, int& recall_count);
  Task<bool> HasOtherVolumeBelow(const Tree& tree, const Directory& directory);
  // Returns true if one of `nodes` has a handle or a share below `directory`.
  Task<bool> RecallLocks(records::RecordKey directory, std::vector<NodeId> nodes, Duration delay);
  Task<> AnswerRecall(Member sender, proto::FilesMessage request);

  Services services_;
  TaskScope tasks_;
};

}  // namespace godwit::files
