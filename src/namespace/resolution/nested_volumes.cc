#include "namespace/resolution/nested_volumes.h"

#include "file_store/client_paths.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

Status ToVolumeStatus(Status status) {
  return status == Status::kBadNetworkName ? Status::kAccessDenied : status;
}

}  // namespace

Task<Result<TreePath>> NestedVolumes::EnterVolume(const Tree& tree, std::string_view path) {
  auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  auto mount_point = co_await resolver_.FindMountPoint(tree, *std::move(normalized_path));
  if (!mount_point) co_return Fail(mount_point.error());
  const auto address = co_await callbacks_.resolve_nested_volume(mount_point->path);
  roots_.SetRegistrationError(mount_point->path, address ? "" : address.error().message);
  if (!address) co_return Fail(ToVolumeStatus(address.error().status));
  const auto known = tree.nested_trees.find(mount_point->path);
  if (known != tree.nested_trees.end() && known->second->root->HasDevice(mount_point->device) &&
      known->second->options.file_system_id == address->file_system_id &&
      known->second->root->check_time) {
    co_return TreePath{known->second, std::move(mount_point->remaining_path)};
  }

  TreeOptions options = tree.options;
  options.root_path = mount_point->path;
  options.file_system_id = address->file_system_id;
  options.volume = address->volume;
  options.path_in_share += mount_point->path.substr(tree.root->path.size());
  auto nested = co_await connect_tree_(std::move(options));
  // The volume's file system ID can have been replaced during the connect, or a restore can have
  // deleted its record. A registration that begins after this call finds the root of `nested`.
  const auto latest = co_await callbacks_.resolve_nested_volume(mount_point->path);
  if (latest && latest->file_system_id != address->file_system_id) {
    nested = TreePointer();
    co_return co_await EnterVolume(tree, path);
  }
  if (!nested) co_return Fail(ToVolumeStatus(nested.error()));
  if (!latest) co_return Fail(ToVolumeStatus(latest.error().status));
  // It has been unmounted meanwhile.
  if (!(*nested)->root->HasDevice(mount_point->device)) co_return Fail(Status::kAccessDenied);
  tree.nested_trees.insert_or_assign(mount_point->path, *nested);
  co_return TreePath{*nested, std::move(mount_point->remaining_path)};
}

}  // namespace godwit::files
