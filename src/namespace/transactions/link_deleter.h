#pragma once

// The LockService stores each deletion, and its end, as an intent; see DeletionIntents. A link that
// has one and is not delete-pending has lost its state with the nodes that had it open.

#include "namespace/resolution/entry_locks.h"
#include "namespace/transactions/attempt_sequence.h"
#include "namespace/transactions/stream_deleter.h"

namespace godwit {
class OperationTracker;
}  // namespace godwit

namespace godwit::intent_log {
class IntentLog;
}  // namespace godwit::intent_log

namespace godwit::files {

class ChangeReporter;
class DescriptorCache;
class DirectorySyncer;
class FileAttributes;
class HandleSyncer;
class HandleTable;
class ModificationClaims;
class PathResolver;
class RecycleBin;
class RemovedEntries;
class StreamCloser;
class TunnelCache;

// Sets and clears delete-pending. LinkRemover removes the name at the link's last close.
class LinkDeleter {
 public:
  struct Services {
    Scheduler& scheduler;
    Storage& storage;
    records::LockService& locks;
    EntryLocks& entry_locks;
    const RetryConditions& retries;
    DescriptorBudget& budget;
    HandleTable& handles;
    PathResolver& resolver;
    LinkLocator& locator;
    DescriptorCache& descriptors;
    ModificationClaims& modifications;
    TunnelCache& tunnels;
    RemovedEntries& removed_entries;
    DirectorySyncer& directory_syncer;
    ChangeReporter& reporter;
    HandleSyncer& syncer;
    FileAttributes& attributes;
    StreamDeleter& stream_deleter;
    StreamCloser& stream_closer;
    intent_log::IntentLog& intent_log;
    RecycleBin& recycle_bin;
  };

  explicit LinkDeleter(Services services) : services_(services) {}

  // See the methods of FileService, also for `caller`.
  Task<Status> SetDeletePending(Handle& handle, bool is_delete_pending,
                                const Tree* caller = nullptr);
  Task<Status> PrepareDeleteOnClose(Handle& handle);
  // Makes the link of a handle without a stream delete-pending, if the handle may delete it.
  Task<Status> DeleteLink(Handle& handle, DeletionAcknowledgement acknowledgement,
                          const Tree* caller = nullptr);
  Task<Status> DeleteOnClose(Handle& handle);

  // The caller has checked that the handle may delete its file. After kUnexpectedIoError, the link
  // can be delete-pending. `directory_locks` keep a directory empty. `removed_entry` is the one
  // that RecordRemovedName has published, if any.
  Task<Status> RequestDeletion(Handle& handle, DeletionAcknowledgement acknowledgement,
                               std::vector<EntryLock> directory_locks = {},
                               proto::RemovedEntry removed_entry = {},
                               const Tree* caller = nullptr);

  // Returns the status of `step`, which precedes or makes the deletion on close of `handle`. The
  // storage can block that step for any time, and the deletion must not follow a save by the
  // client's next session. So if the handle's session has ended and `step` takes over 0.5 s, the
  // file or stream becomes delete-pending meanwhile, without a check on the storage.
  //
  // It only awaits `step` if the handle has no delete-on-close, or is that of a directory.
  Task<Status> AwaitDeletionStep(Handle& handle, Task<Status> step);

 private:
  Task<Status> CheckEmptiness(Handle& directory);
  Task<Result<std::vector<EntryLock>>> LockDeletedLink(const Handle& handle);
  Task<Status> ClearDirectory(Handle& directory);
  Task<Result<std::vector<EntryLock>>> LockEmptyDirectory(Handle& handle);
  Task<Status> FindLink(const Handle& handle);
  Task<Result<Location>> ReadDeletedLink(const Handle& handle);
  Task<Status> RecordDeletedName(const Handle& handle, const Result<Location>& location,
                                 bool keeps_creation_time, proto::RemovedEntry& removed_entry);
  Task<Status> PrepareRecycling(Handle& handle, const Tree& caller, const Location& location);
  Task<Status> UpdateDeletion(Handle& handle, locking::LinkUpdate update);
  Task<Status> WaitForFinalName(const Handle& handle);
  Task<bool> IsVolumeFull(const Handle& handle);
  Task<Status> SyncUndeletedFile(Handle& handle);
  Task<> RequestEarlyDeletion(Handle& handle, OperationTracker& deletions);
  Task<Status> AwaitStepWithTimer(Handle& handle, Task<Status> step);

  Services services_;
};

}  // namespace godwit::files
