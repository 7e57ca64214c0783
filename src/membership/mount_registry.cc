#include "membership/mount_registry.h"

namespace godwit::membership {

LogResult<std::set<std::uint64_t>> MountRegistry::OpenFencedMounts(FileSystem& file_system) const {
  std::set<std::uint64_t> devices;
  if (options_.fencing_method != FencingMethod::kCephFs) return devices;
  std::vector<std::string> paths = options_.cephfs_mounts;
  paths.push_back(options_.cluster_directory);
  std::vector<ScopedDescriptor> directories;
  for (const std::string& path : paths) {
    const auto metadata = file_system.OpenRoot(path).and_then([&](Descriptor directory) {
      return file_system.GetMetadata(*directories.emplace_back(file_system, directory));
    });
    if (!metadata) return Fail(Directory::DescribeError(metadata.error(), "open", path));
    devices.insert(metadata->device);
  }
  // They stay open, so that no later mount gets one of their device numbers.
  for (ScopedDescriptor& directory : directories) std::ignore = directory.Release();
  return devices;
}

void MountRegistry::Start(const Registration& registration,
                          std::set<std::uint64_t> fenced_devices) {
  fenced_devices_ = std::move(fenced_devices);
  has_remote_mount_ = !AreWritesCompleteAtExit(registration.mount, registration.fencing_method);
}

Task<Result<void, std::string>> MountRegistry::AdmitMount(std::uint64_t device, MountInfo mount) {
  const FencingMethod method = options_.fencing_method;
  if (method == FencingMethod::kCephFs && !fenced_devices_.contains(device)) {
    co_return Fail(std::string(
        "a fence would not stop this node's writes through its mount; expected the mount of "
        "cluster.directory, or one that cluster.cephfs_mounts listed when the node started"));
  }
  if (has_remote_mount_ || AreWritesCompleteAtExit(mount, method)) co_return {};
  const auto published = co_await incarnations_.RunJob([this](const Directory& directory) {
    return PublishRemoteStorageUse(directory, node_.self);
  });
  if (!published) co_return Fail(published.error().message);
  has_remote_mount_ = true;
  co_return {};
}

}  // namespace godwit::membership
