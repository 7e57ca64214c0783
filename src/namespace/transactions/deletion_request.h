#pragma once

// Sets and clears delete-pending. The LockService stores each deletion, and its end, as an intent;
// see DeletionIntents. A link that has one and is not delete-pending has lost its state with the
// nodes that had it open.

#include "files/handles/handle.h"
#include "namespace/intents/intents.h"

namespace godwit::files {

struct Context;

// Returns the key of the lock of one of the handle's GetCandidateNames.
records::RecordKey GetNameKey(const Handle& handle, const locking::LinkName& name);

enum class DeletionAcknowledgement : std::uint8_t {
  kImmediate,
  kAfterClose,  // The link's only handle then needs no intent.
};

// Returns the lock of the name under which the handle was opened, or kObjectNameNotFound if a
// rename has given its link another one.
Task<Result<records::ScopedLock>> LockOpenedName(Context& context, const Handle& handle);

// What the deleter of a directory holds, in the order of acquisition.
struct DeletionLocks {
  records::ScopedLock name_lock;  // If the handle `is_bound_to_name`.
  records::ScopedLock addition_lock;
};

// The caller has checked that the handle may delete its file. After kUnexpectedIoError, the link
// can be delete-pending. `removed_entry` is the one that RecordRemovedName has published, if any.
Task<Status> RequestDeletion(Context& context, Handle& handle,
                             DeletionAcknowledgement acknowledgement, DeletionLocks locks,
                             proto::RemovedEntry removed_entry = {});
Task<Status> CancelDeletion(Context& context, Handle& handle);

// Returns the status of `step`, which precedes or makes the deletion on close of `handle`. The
// storage can block that step for any time, and the deletion must not follow a save by the client's
// next session. So if the handle's session has ended and `step` takes over 0.5 s, the file or
// stream becomes delete-pending meanwhile, without a check on the storage.
//
// It only awaits `step` if the handle has no delete-on-close, or is that of a directory.
Task<Status> AwaitDeletionStep(Context& context, Handle& handle, Task<Status> step);

// The same two for the handle's stream.
Task<Status> RequestStreamDeletion(Context& context, Handle& handle,
                                   DeletionAcknowledgement acknowledgement);
Task<Status> CancelStreamDeletion(Context& context, Handle& handle);
// Removes the hidden link that a stream's deletion has made; see GetStreamLinkPath.
Task<> RemoveStreamLink(Context& context, records::RecordKey stream_key,
                        proto::RemovalTarget target);

// Refuses a rename or link with kSharingViolation, since a stream's deletion may know one path.
// Fails with kRetry as ProbeOpen does. Requires: the caller holds the lock of that name.
Task<Status> CheckNoStreamIsDeleted(Context& context, Handle& handle);

// Makes the intent's link delete-pending unless it is, and removes it unless it has a handle.
Task<Status> RestoreDeletion(Context& context, const UnfinishedIntent& intent);
// Returns kRetry while that is still needed.
Task<Status> CheckDeletionIsRestored(Context& context, const UnfinishedIntent& intent);

}  // namespace godwit::files
