#include "files/directories/previous_versions.h"

#include <ranges>

#include "file_store/location.h"
#include "file_store/names.h"
#include "file_store/owned_descriptor.h"
#include "file_store/snapshot_jobs.h"
#include "records/directories/version_ids.h"
#include "volumes/mount_session.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Separates the derived IDs from those of shares, which are assigned from 0 upwards.

// Omits the directories inside another share, where its clients could create a false snapshot.
std::vector<std::string> ListBasePaths(const ShareRoot& root) {
  std::vector<std::string> paths{root.path};
  if (root.protected_paths == nullptr) return paths;
  const std::string outermost_path = *root.protected_paths->ListOverlappingRoots(root.path).begin();
  for (std::string_view path = root.path; !path.empty();) {
    path = GetParentPath(path);
    if (!IsBelow(path, outermost_path) || root.IsShareRoot(path)) paths.emplace_back(path);
  }
  return paths;
}

}  // namespace

Task<Result<std::shared_ptr<const ShareRoot>>> PreviousVersions::OpenSnapshot(const Tree& tree,
                                                                              VersionTime time) {
  const ShareRoot& live_root = *tree.root;
  auto& snapshots = live_root.snapshots;
  if (!snapshots.contains(time)) co_return Fail(Status::kObjectNameNotFound);

  const SnapshotAddress address{snapshots.at(time).path, snapshots.at(time).suffix};
  OwnedDescriptor descriptor;
  const SystemResult<FileMetadata> metadata = co_await storage_.Run(
      MakePathJobKey(tree.options.file_system_id, live_root.path), [&](FileSystem& file_system) {
        return OpenSnapshotRoot(file_system, {*live_root.descriptor, live_root.path}, address, time)
            .and_then([&](Descriptor opened) {
              descriptor = OwnedDescriptor(closer_, opened);
              return file_system.GetMetadata(opened);
            });
      });
  if (!metadata) co_return Fail(ToStatus(metadata));
  if (!IsDirectory(*metadata)) co_return Fail(Status::kObjectNameNotFound);
  const auto entry = snapshots.find(time);
  if (entry == snapshots.end()) co_return Fail(Status::kObjectNameNotFound);
  if (const auto root = entry->second.root.lock();
      root && root->device == metadata->device && root->inode == metadata->inode) {
    co_return root;
  }
  const std::shared_ptr<const ShareRoot> root(
      new ShareRoot{.path = address.path + address.suffix,
                    .descriptor = std::move(descriptor),
                    .device = metadata->device,
                    .previous_device = metadata->device,
                    .io_mode = live_root.io_mode.load(),
                    .is_on_fuse = live_root.is_on_fuse.load(),
                    .inode = metadata->inode,
                    .mount = live_root.mount,
                    .limiting_paths = live_root.limiting_paths});
  entry->second.root = root;
  co_return root;
}

Task<Result<std::vector<VersionTime>>> PreviousVersions::ListVersions(const Tree& tree) {
  const ShareRoot& root = *tree.root;
  const std::string directory =
      IsCephfs(root.mount.info) ? kCephSnapshotDirectory : snapshot_directory_;
  if (directory.empty()) co_return std::vector<VersionTime>();
  const std::vector<std::string> base_paths = ListBasePaths(root);
  auto paths = co_await storage_.Run(
      MakeFileJobKey(tree.options.file_system_id, root.inode), [&](FileSystem& file_system) {
        return ListSnapshots(file_system, {*root.descriptor, root.path}, base_paths, directory);
      });
  if (!paths) co_return Fail(ToStatus(paths));

  auto& snapshots = root.snapshots;
  std::erase_if(snapshots, [&](const auto& entry) { return !paths->contains(entry.first); });
  std::vector<VersionTime> times;
  for (auto& [time, address] : std::views::reverse(*paths)) {
    snapshots[time].path = std::move(address.path);
    snapshots[time].suffix = std::move(address.suffix);
    times.push_back(time);
  }
  co_return times;
}

Task<Result<TreePointer>> PreviousVersions::ConnectVersion(const Tree& tree, VersionTime time) {
  auto root = co_await OpenSnapshot(tree, time);
  if (root == Fail(Status::kObjectNameNotFound)) {
    const auto times = co_await ListVersions(tree);
    if (!times) co_return Fail(times.error());
    root = co_await OpenSnapshot(tree, time);
  }
  if (!root) co_return Fail(root.error());
  const boost::intrusive_ptr<Tree> version(new Tree());
  version->options = tree.options;
  version->options.live_root = std::make_shared<LiveRoot>(
      LiveRoot{tree.options.root_path, tree.options.file_system_id, tree.options.volume, time});
  version->options.root_path = (*root)->path;
  // Another snapshot can get the name of one that is withdrawn.
  const std::string name = fmt::format("{} {}", time.time_since_epoch().count(), (*root)->inode);
  version->options.file_system_id = names::kVersionIdFlag | static_cast<std::uint32_t>(HashName(
                                                                name, tree.options.file_system_id));
  version->options.is_read_only = true;
  version->options.volume = {};
  if (tree.options.traverse_bypass_time >= time) version->options.traverse_bypass_time.reset();
  version->root = *std::move(root);
  version->token = tree.token;
  co_return version;
}

}  // namespace godwit::files
