#include "files/directories/previous_versions.h"

#include <ranges>

#include <absl/time/time.h>

#include "base/parse_integer.h"
#include "file_store/location.h"
#include "file_store/names.h"
#include "file_store/owned_descriptor.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

constexpr char kCephDirectory[] = ".snap";
// Separates the derived IDs from those of shares, which are assigned from 0 upwards.
constexpr std::uint32_t kVersionIdFlag = std::uint32_t{1} << 31;

bool IsCeph(const MountInfo& mount) {
  return mount.type == "ceph" || mount.type == "fuse.ceph-fuse";
}

// A snapshot's directory has the times of the directory that it copies, so the time comes from a
// name such as "@GMT-2027.01.31-12.00.00", or from CephFS.
SystemResult<std::optional<VersionTime>> ReadSnapshotTime(FileSystem& file_system, Descriptor root,
                                                          const std::string& path) {
  absl::Time named_time;
  if (absl::ParseTime(kVersionLabelFormat, std::string(GetLastName(path)), &named_time, nullptr)) {
    return VersionTime(std::chrono::seconds(absl::ToUnixSeconds(named_time)));
  }
  const auto value =
      file_system.OpenFile(root, path, OpenMode::kPath).and_then([&](Descriptor file) {
        return file_system.ReadExtendedAttribute(*ScopedDescriptor(file_system, file), "",
                                                 "ceph.snap.btime");
      });
  if (!value) {
    const bool is_absent = value.error() == std::errc::no_message_available ||
                           value.error() == std::errc::operation_not_supported ||
                           IsRemovalError(value.error());
    return is_absent ? SystemResult<std::optional<VersionTime>>() : Fail(value.error());
  }
  const auto seconds = ParseInteger<std::uint32_t>(value->substr(0, value->find('.')));
  return seconds ? std::optional(VersionTime(std::chrono::seconds(*seconds))) : std::nullopt;
}

// Of two snapshots in one second, the one with the first name is served.
SystemResult<std::map<VersionTime, std::string>> ReadSnapshots(FileSystem& file_system,
                                                               Descriptor root,
                                                               const std::string& directory) {
  std::map<VersionTime, std::string> paths;
  auto entries =
      file_system.OpenFile(root, directory, OpenMode::kRead).and_then([&](Descriptor file) {
        return file_system.ListDirectory(*ScopedDescriptor(file_system, file));
      });
  if (entries == Fail(std::errc::no_such_file_or_directory)) return paths;
  if (!entries) return Fail(entries.error());
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  for (const DirectoryEntry& entry : *entries) {
    std::string path = JoinPath(directory, entry.name);
    const auto time = ReadSnapshotTime(file_system, root, path);
    if (!time) return Fail(time.error());
    if (*time) paths.emplace(**time, std::move(path));
  }
  return paths;
}

}  // namespace

Task<Result<std::shared_ptr<const ShareRoot>>> PreviousVersions::OpenSnapshot(const Tree& tree,
                                                                              VersionTime time) {
  const ShareRoot& live_root = *tree.root;
  auto& snapshots = live_root.snapshots;
  if (!snapshots.contains(time)) co_return Fail(Status::kObjectNameNotFound);

  const std::string path = snapshots.at(time).path;
  OwnedDescriptor descriptor;
  const SystemResult<FileMetadata> metadata = co_await storage_.Run(
      MakePathJobKey(tree.options.file_system_id, live_root.path), [&](FileSystem& file_system) {
        return file_system.OpenFile(*live_root.descriptor, path, OpenMode::kRead)
            .and_then([&](Descriptor opened) {
              descriptor = OwnedDescriptor(closer_, opened);
              return ReadSnapshotTime(file_system, *live_root.descriptor, path);
            })
            .and_then([&](std::optional<VersionTime> current_time) -> SystemResult<FileMetadata> {
              // A newer snapshot can have taken the name since the listing.
              if (current_time != time) return Fail(std::errc::no_such_file_or_directory);
              return file_system.GetMetadata(*descriptor);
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
      new ShareRoot{.path = JoinPath(live_root.path, path),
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
  const std::string directory = IsCeph(root.mount.info) ? kCephDirectory : snapshot_directory_;
  if (directory.empty()) co_return std::vector<VersionTime>();
  auto paths = co_await storage_.Run(
      MakeFileJobKey(tree.options.file_system_id, root.inode), [&](FileSystem& file_system) {
        return ReadSnapshots(file_system, *root.descriptor, directory);
      });
  if (!paths) co_return Fail(ToStatus(paths));

  auto& snapshots = root.snapshots;
  std::erase_if(snapshots, [&](const auto& entry) { return !paths->contains(entry.first); });
  std::vector<VersionTime> times;
  for (auto& [time, path] : std::views::reverse(*paths)) {
    snapshots[time].path = std::move(path);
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
  version->options.root_path = (*root)->path;
  // Another snapshot can get the name of one that is withdrawn.
  const std::string name = fmt::format("{} {}", time.time_since_epoch().count(), (*root)->inode);
  version->options.file_system_id =
      kVersionIdFlag | static_cast<std::uint32_t>(HashName(name, tree.options.file_system_id));
  version->options.is_read_only = true;
  version->options.volume = {};
  if (tree.options.traverse_bypass_time >= time) version->options.traverse_bypass_time.reset();
  version->root = *std::move(root);
  version->token = tree.token;
  co_return version;
}

}  // namespace godwit::files
