#pragma once

// A *removal target* is what a node without a handle needs to remove a delete-pending link.

#include "files/handles/handle.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

proto::RemovalTarget DescribeRemovalTarget(const Tree& tree, const locking::LinkName& name,
                                           FileIdentity file);
proto::RemovalTarget DescribeRemovalTarget(const Handle& handle);
void SetRemovedName(proto::RemovalTarget& target, const locking::LinkName& name);
proto::RemovalTarget DecodeRemovalTarget(const locking::LinkState& link);
// Returns the bin that is going to keep `link`, which can be null.
std::optional<proto::RecycleTarget> FindRecycleTarget(const locking::LinkState* link);
// Requires: the link has a name or is delete-pending. A deletion of release 0.3.0 has no parent.
locking::LinkName GetRemovedName(const locking::LinkState& link);

// Returns the update that makes a link delete-pending.
locking::LinkUpdate MakeDeletion(const proto::RemovalTarget& target);

// Returns true if a later attempt can succeed without an administrator's change of the file.
constexpr bool IsTransientFailure(Status status) {
  return status == Status::kUnexpectedIoError || status == Status::kInsufficientResources ||
         status == Status::kDiskFull;
}

}  // namespace godwit::files
