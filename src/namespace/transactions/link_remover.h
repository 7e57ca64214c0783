#pragma once

#include "namespace/recycling/recycle_bin.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/name_transaction.h"
#include "namespace/transactions/removal_target.h"

namespace godwit::files {

class DirectorySyncer;
class RemovedEntries;
class ShareRoots;
class StreamCloser;
class StreamDeleter;

// Names the lock that the creator of `location` holds while its file's record refuses it.
records::RecordKey GetInodeReuseLockKey(const Location& location);

// Removes the names of a link at its last close, or when its last handle was lost with its node.
// With a recycle bin, it moves them there.
class LinkRemover {
 public:
  struct Services {
    Environment environment;
    const NameTransaction::Services& transactions;
    const RetryConditions& retries;
    DescriptorBudget& budget;
    DescriptorCloser& closer;
    ShareRoots& roots;
    DirectorySyncer& directory_syncer;
    RemovedEntries& removed_entries;
    StreamCloser& stream_closer;
    StreamDeleter& stream_deleter;
    RecycleBin& recycle_bin;
  };

  explicit LinkRemover(Services services) : services_(services) {}

  // Durably removes the names in `link` that still refer to the handle's file. Returns kRetry if
  // the storage keeps failing, unless the handle `is_only_deleter`.
  Task<Status> RemoveNames(const Handle& handle, const locking::LinkState& link);
  // The same without a handle.
  Task<Status> TryRemoveOrphanedLink(records::RecordKey key, const locking::LinkState& link);
  // Repeats that for as long as it returns kRetry.
  Task<Status> RemoveOrphanedLink(records::RecordKey key, const locking::LinkState& link);

  // Links the file into the recycle bin of its deletion, if `link` is delete-pending and has only a
  // hidden name. Returns kRetry if the storage fails.
  Task<Status> RecycleReplacedFile(const Handle& handle, locking::LinkState link);

  // Delays the renames of the directories above a delete-pending `link` that has no handle.
  records::ScopedLock PinOrphanedLink(const locking::LinkState& link);

  // This node need not have the target's share connected. That verifies the volume and admits its
  // mount. Any failure gives kRetry.
  Task<Result<TreePointer>> ConnectRemovalTree(std::uint32_t file_system_id,
                                               const proto::RemovalTarget& target);

 private:
  struct Removal;

  Task<Status> AcquireUnlessReused(NameTransaction& transaction, const Location& location);
  Task<Result<bool>> UnlinkEntry(const Handle& handle, Location& location,
                                 RecycleBin::Destination* destination = nullptr);
  Task<Result<bool>> RecycleEntry(Removal& removal, Location& location);
  Task<Status> RecycleHiddenLink(const Handle& handle, const proto::RemovalTarget& removal_target,
                                 const std::string& hidden_path);
  Task<Result<Location>> FindEntry(const Handle& handle, std::vector<std::string> paths);
  Task<Status> RemoveLink(Removal& removal, std::optional<Directory>& parent);
  Task<Status> RemoveLinkDurably(Removal& removal);
  Task<Status> CompleteDeletion(Removal& removal);

  Services services_;
};

}  // namespace godwit::files
