#pragma once

#include "namespace/transactions/deletion_request.h"

namespace godwit::files {

// The deletions that handles request, and the removal of names at a last close.
class LinkDeleter {
 public:
  explicit LinkDeleter(Context& context) : context_(context) {}

  // See FileService::SetDeletePending.
  Task<Status> SetDeletePending(Handle& handle, bool is_delete_pending);
  // Makes the link of a handle without a stream delete-pending, if the handle may delete it.
  Task<Status> DeleteLink(Handle& handle, DeletionAcknowledgement acknowledgement);
  Task<Status> DeleteOnClose(Handle& handle);

  // See deletion.h and deletion_request.h.
  Task<Status> AwaitDeletionStep(Handle& handle, Task<Status> step);
  Task<Status> RemoveNames(const Handle& handle, const locking::LinkState& link);
  Task<Status> TryRemoveOrphanedLink(records::RecordKey key, const locking::LinkState& link);
  Task<Status> RequestStreamDeletion(Handle& handle, DeletionAcknowledgement acknowledgement);
  Task<Status> CancelStreamDeletion(Handle& handle);
  Task<> RemoveStreamLink(records::RecordKey stream_key, proto::RemovalTarget target);

 private:
  Context& context_;
};

}  // namespace godwit::files
