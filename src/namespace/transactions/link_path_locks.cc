#include "namespace/transactions/link_path_locks.h"

#include "namespace/transactions/removal_target.h"

namespace godwit::files {

Task<> LinkPathLocks::LockPaths(records::RecordKey key, locking::LinkState link) {
  // This node can get the duty to unlink, at a path that the deleter had through another mount.
  if (link.names.empty() && link.is_delete_pending) link.names = {GetRemovedName(link)};
  for (const locking::LinkName& name : link.names)
    co_await used_directories_.LockParents(key.file_system_id, name);
}

void LinkPathLocks::RetainPaths(const locking::LinkState& link) {
  for (const locking::LinkName& name : link.names)
    retained_paths_.push_back(used_directories_.PinPath(name.path));
}

}  // namespace godwit::files
