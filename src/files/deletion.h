#pragma once

#include "files/handle.h"
#include "files/location.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

struct Context;

proto::RemovalTarget DescribeRemovalTarget(const Handle& handle);

// Returns the update that makes the handle's link delete-pending.
locking::LinkUpdate MakeDeletion(const Handle& handle);

// Names the lock that the creator of `location` holds while its file's record refuses it.
records::RecordKey GetInodeReuseLockKey(const Location& location);

// The duty of a link's last handle: removes the names in `link` that still refer to its file.
Task<Status> RemoveNames(Context& context, const Handle& handle, const locking::LinkState& link);

// Does the same for a link whose last handle was lost with its node.
Task<Status> RemoveOrphanedLink(Context& context, records::RecordKey key,
                                const locking::LinkState& link);

}  // namespace godwit::files
