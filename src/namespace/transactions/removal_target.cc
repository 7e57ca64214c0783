#include "namespace/transactions/removal_target.h"

#include "base/check.h"
#include "files/handles/handle_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {

void SetRemovedName(proto::RemovalTarget& target, const locking::LinkName& name) {
  target.set_opened_path(name.path);
  target.mutable_ancestors()->Assign(name.ancestors.begin(), name.ancestors.end());
}

proto::RemovalTarget DescribeRemovalTarget(const Tree& tree, const locking::LinkName& name,
                                           FileIdentity file) {
  proto::RemovalTarget target;
  SetRemovedName(target, name);
  target.set_root_path(tree.root->path);
  target.set_volume_id(tree.options.volume.id);
  target.set_colocated_path(tree.options.volume.colocated_path);
  target.set_birth_time(file.birth_time.time_since_epoch().count());
  return target;
}

proto::RemovalTarget DescribeRemovalTarget(const Handle& handle) {
  proto::RemovalTarget target = DescribeRemovalTarget(
      *handle.tree, GetCandidateNames(handle, nullptr).front(), handle.identity);
  target.set_is_directory(handle.is_directory);
  return target;
}

proto::RemovalTarget DecodeRemovalTarget(const locking::LinkState& link) {
  proto::RemovalTarget target;
  GODWIT_CHECK(target.ParseFromString(link.removal_target), "a removal target is malformed");
  return target;
}

std::optional<proto::RecycleTarget> FindRecycleTarget(const locking::LinkState* link) {
  if (link == nullptr || !link->is_delete_pending) return std::nullopt;
  const proto::RemovalTarget target = DecodeRemovalTarget(*link);
  return target.has_recycle() ? std::optional(target.recycle()) : std::nullopt;
}

locking::LinkName GetRemovedName(const locking::LinkState& link) {
  if (!link.names.empty()) return link.names.front();
  const proto::RemovalTarget target = DecodeRemovalTarget(link);
  const locking::Ancestors ancestors(target.ancestors().begin(), target.ancestors().end());
  return {link.original_name, target.opened_path(), ancestors.empty() ? 0 : ancestors.back(),
          ancestors};
}

locking::LinkUpdate MakeDeletion(const proto::RemovalTarget& target) {
  return {.is_delete_pending = true, .removal_target = target.SerializeAsString()};
}

}  // namespace godwit::files
