#include "files/nested_volumes.h"

#include <xxhash.h>

#include "files/file_service.h"
#include "files/share_roots.h"

namespace godwit::files {
namespace {

// Separates the derived IDs from those of shares, which are assigned from 0 upwards.
constexpr std::uint32_t kDerivedIdFlag = std::uint32_t{1} << 31;

SystemResult<FileMetadata> ReadRootMetadata(FileSystem& file_system, const std::string& path) {
  return file_system.OpenRoot(ToSystemPath(path)).and_then([&](Descriptor root) {
    return file_system.GetMetadata(*ScopedDescriptor(file_system, root));
  });
}

}  // namespace

Task<Result<TreePath>> NestedVolumes::EnterVolume(FileService& service, const Tree& tree,
                                                  std::string_view path) {
  auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  auto mount_point = co_await resolver_.FindMountPoint(tree, *std::move(normalized_path));
  if (!mount_point) co_return Fail(mount_point.error());
  const std::uint32_t file_system_id =
      co_await SelectFileSystemId(mount_point->path, mount_point->device);
  const auto known = tree.nested_trees.find(mount_point->path);
  if (known != tree.nested_trees.end() && known->second->root->HasDevice(mount_point->device) &&
      known->second->options.file_system_id == file_system_id) {
    co_return TreePath{known->second, std::move(mount_point->remaining_path)};
  }

  TreeOptions options = tree.options;
  options.root_path = mount_point->path;
  options.file_system_id = file_system_id;
  options.volume = {};
  options.path_in_share += mount_point->path.substr(tree.root->path.size());
  const auto nested = co_await service.ConnectTree(std::move(options));
  if (!nested) {
    co_return Fail(nested.error() == Status::kBadNetworkName ? Status::kAccessDenied
                                                             : nested.error());
  }
  // It has been unmounted meanwhile.
  if (!(*nested)->root->HasDevice(mount_point->device)) co_return Fail(Status::kAccessDenied);
  tree.nested_trees.insert_or_assign(mount_point->path, *nested);
  co_return TreePath{*nested, std::move(mount_point->remaining_path)};
}

// Every node selects the same ID: that of the volume's shares, or else a hash of `mount_path`.
Task<std::uint32_t> NestedVolumes::SelectFileSystemId(std::string mount_path,
                                                      std::uint64_t device) {
  std::vector<ShareAddress> shares;
  if (list_shares_) shares = co_await list_shares_();
  const auto known = selections_.find(mount_path);
  if (known != selections_.end() && known->second.device == device &&
      known->second.shares == shares)
    co_return known->second.file_system_id;

  std::uint32_t id = kDerivedIdFlag |
                     static_cast<std::uint32_t>(XXH3_64bits(mount_path.data(), mount_path.size()));
  for (const ShareAddress& share : shares) {
    const auto root = co_await storage_.Run(
        [&](FileSystem& file_system) { return ReadRootMetadata(file_system, share.path); });
    if (root && root->device == device) id = share.file_system_id;
  }
  selections_[mount_path] = {device, std::move(shares), id};
  co_return id;
}

}  // namespace godwit::files
