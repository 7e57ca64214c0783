#pragma once

#include "file_store/location.h"
#include "files/handles/handle.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

struct Context;

proto::RemovalTarget DescribeRemovalTarget(const Tree& tree, std::string path, FileIdentity file);
proto::RemovalTarget DescribeRemovalTarget(const Handle& handle);
proto::RemovalTarget DecodeRemovalTarget(const locking::LinkState& link);

// This node need not have the target's share connected. That verifies the volume and admits its
// mount. Any failure gives kRetry.
Task<Result<TreePointer>> ConnectRemovalTree(Context& context, std::uint32_t file_system_id,
                                             const proto::RemovalTarget& target);

// Returns the update that makes the handle's link delete-pending.
locking::LinkUpdate MakeDeletion(const Handle& handle);

// Names the lock that the creator of `location` holds while its file's record refuses it.
records::RecordKey GetInodeReuseLockKey(const Location& location);

// Returns true if a later attempt can succeed without an administrator's change of the file.
constexpr bool IsTransientFailure(Status status) {
  return status == Status::kUnexpectedIoError || status == Status::kInsufficientResources ||
         status == Status::kDiskFull;
}

// The duty of a link's last handle: durably removes the names in `link` that still refer to its
// file. Returns kRetry if the storage keeps failing, unless the handle `is_only_deleter`.
Task<Status> RemoveNames(Context& context, const Handle& handle, const locking::LinkState& link);

// Delays the renames of the directories above a delete-pending `link` that has no handle.
records::ScopedLock PinOrphanedLink(Context& context, const locking::LinkState& link);

// RemoveNames without a handle.
Task<Status> TryRemoveOrphanedLink(Context& context, records::RecordKey key,
                                   const locking::LinkState& link);
// Repeats that for as long as it returns kRetry.
Task<Status> RemoveOrphanedLink(Context& context, records::RecordKey key,
                                const locking::LinkState& link);

}  // namespace godwit::files
