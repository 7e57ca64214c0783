#pragma once

// Sets and clears delete-pending. A deletion has an intent (see intents.h) from before its
// acknowledgement until its name is removed, and only while its link is delete-pending. So a link
// that has an intent and is not delete-pending has lost its state with the nodes that knew it.

#include "files/handles/handle.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

struct Context;
class FileService;

// Returns the key of the lock of one of the handle's GetCandidateNames.
records::RecordKey GetNameKey(const Handle& handle, const locking::LinkName& name);

enum class DeletionAcknowledgement : std::uint8_t {
  kImmediate,
  kAfterClose,  // The link's only handle then needs no intent.
};

// Makes a change of delete-pending and that of its intent one step. It precedes name locks.
Task<records::ScopedLock> LockIntents(Context& context, records::RecordKey key);

// Returns the lock of the name under which the handle was opened, or kObjectNameNotFound if a
// rename has given its link another one.
Task<Result<records::ScopedLock>> LockOpenedName(Context& context, const Handle& handle);

// What the deleter of a directory holds, in the order of acquisition.
struct DeletionLocks {
  std::optional<records::ScopedLock> intent_lock;
  records::ScopedLock name_lock;  // If the handle `is_bound_to_name`.
  records::ScopedLock addition_lock;
};

// FileService::SetDeletePending(handle, true) for a handle without a stream. It is in close.cc.
Task<Status> DeleteLink(FileService& service, Context& context, Handle& handle,
                        DeletionAcknowledgement acknowledgement);

// The caller has checked that the handle may delete its file. After kUnexpectedIoError, the link
// can be delete-pending.
Task<Status> RequestDeletion(Context& context, Handle& handle,
                             DeletionAcknowledgement acknowledgement, DeletionLocks locks);
Task<Status> CancelDeletion(Context& context, Handle& handle);

// Returns the status of `step`, which precedes or makes the deletion on close of `handle`. The
// storage can block that step for any time, and the deletion must not follow a save by the client's
// next session. So if the handle's session has ended and `step` takes over 0.5 s, the file or
// stream becomes delete-pending meanwhile, without a check on the storage.
//
// It only awaits `step` if the handle has no delete-on-close, or is that of a directory.
Task<Status> AwaitDeletionStep(Context& context, Handle& handle, Task<Status> step);

// Precedes the removal of a delete-pending name or stream. An adopted deletion can have been
// completed, and its name used again. So unless the entry's identity tells, it needs its intent.
// Returns kObjectNameNotFound without one, and kRetry if the storage fails.
Task<Status> VerifyDeletion(Context& context, records::RecordKey key,
                            const locking::LinkState& link);

// Removes the intents of all candidate names of `link`.
Task<Status> RemoveDeletionIntents(Context& context, records::RecordKey key,
                                   const locking::LinkState& link);

// The same three for the handle's stream. Its intent has the hash of the stream's record key.
Task<Status> RequestStreamDeletion(Context& context, Handle& handle,
                                   DeletionAcknowledgement acknowledgement);
Task<Status> CancelStreamDeletion(Context& context, Handle& handle);
// It also removes the hidden link that the deletion has made; see GetStreamLinkPath.
Task<Status> RemoveStreamIntent(Context& context, records::RecordKey stream_key,
                                proto::RemovalTarget target);

// Refuses a rename or link with kSharingViolation, since a stream's deletion may know one path.
// Fails with kRetry as ProbeOpen does. Requires: the caller holds the lock of that name.
Task<Status> CheckNoStreamIsDeleted(Context& context, Handle& handle);

// Makes the intent's link delete-pending unless it is, and removes it unless it has a handle.
// It uses only the fields of the intent's name.
Task<Status> RestoreDeletion(Context& context, const proto::Intent& intent);

}  // namespace godwit::files
