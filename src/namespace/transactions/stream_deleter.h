#pragma once

#include "effects/storage.h"
#include "file_store/location.h"
#include "namespace/transactions/removal_target.h"

namespace godwit::files {

class DescriptorBudget;
class EntryClaims;
class EntryLocks;
class LinkLocator;

enum class DeletionAcknowledgement : std::uint8_t {
  kImmediate,
  kAfterClose,  // The link's only handle then needs no intent.
};

bool IsSessionEnding(records::LockService& locks, const Handle& handle);
// Returns true if a deletion through `handle` must not begin, because its session has ended before
// the answer. An open with delete-on-close has had its answer.
bool IsDeletionAbandoned(records::LockService& locks, const Handle& handle);

// Sets and clears delete-pending for a handle's stream, as LinkDeleter does for its file.
class StreamDeleter {
 public:
  struct Services {
    Storage& storage;
    records::LockService& locks;
    EntryClaims& claims;
    EntryLocks& entry_locks;
    DescriptorBudget& budget;
    LinkLocator& locator;
  };

  explicit StreamDeleter(Services services) : services_(services) {}

  Task<Status> RequestStreamDeletion(Handle& handle, DeletionAcknowledgement acknowledgement);
  Task<Status> CancelStreamDeletion(Handle& handle);
  // Removes the hidden link that a stream's deletion has made; see GetStreamLinkPath.
  Task<> RemoveStreamLink(records::RecordKey stream_key, proto::RemovalTarget target);

  // Refuses a rename or link with kSharingViolation, since a stream's deletion may know one path.
  // Fails with kRetry as ProbeOpen does. Requires: the caller holds the lock of `entry`,
  // which is the handle's, has read it under that lock, and has opened its parent.
  Task<Status> CheckNoStreamIsDeleted(const Handle& handle, const Location& entry);

 private:
  Task<records::ScopedLock> LockStreamDeletions(const Handle& handle);
  Task<Status> CreateStreamLink(const Handle& handle);
  Task<Status> StoreStreamDeletion(Handle& handle, const Location& location,
                                   std::optional<Version> own_deletion);

  Services services_;
};

}  // namespace godwit::files
