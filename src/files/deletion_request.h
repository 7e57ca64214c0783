#pragma once

// Sets and clears delete-pending. A deletion has an intent (see intents.h) from before its
// acknowledgement until its name is removed, and only while its link is delete-pending. So a link
// that has an intent and is not delete-pending has lost its state with the nodes that knew it.

#include "files/handle.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

struct Context;
class FileService;

enum class DeletionAcknowledgement : std::uint8_t {
  kImmediate,
  kAfterClose,  // The link's only handle then needs no intent.
};

// FileService::SetDeletePending(handle, true) for a handle without a stream. It is in close.cc.
Task<Status> DeleteLink(FileService& service, Context& context, Handle& handle,
                        DeletionAcknowledgement acknowledgement);

// The caller has checked that the handle may delete its file. After kUnexpectedIoError, the link
// can be delete-pending.
Task<Status> RequestDeletion(Context& context, Handle& handle,
                             DeletionAcknowledgement acknowledgement);
Task<Status> CancelDeletion(Context& context, Handle& handle);

// Removes the intents of all candidate names of `link`.
Task<Status> RemoveDeletionIntents(Context& context, records::RecordKey key,
                                   const locking::LinkState& link);

// Makes the intent's link delete-pending unless it is, and removes it unless it has a handle.
Task<Status> RestoreDeletion(Context& context, const proto::Intent& intent);

}  // namespace godwit::files
