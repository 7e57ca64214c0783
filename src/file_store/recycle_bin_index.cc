#include "file_store/recycle_bin_index.h"

#include <fmt/format.h>

#include "file_store/location.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

using std::errc;

// It has a symbolic link to each path.
constexpr char kBinIndexName[] = "recycle-bins";
constexpr std::uint32_t kIndexMode = 0700;

SystemResult<ScopedDescriptor> OpenIndex(FileSystem& file_system,
                                         const std::string& cluster_directory) {
  const auto opened = file_system.OpenRoot(cluster_directory);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor parent(file_system, *opened);
  auto index = file_system.OpenFile(*parent, kBinIndexName, OpenMode::kRead);
  if (index == Fail(errc::no_such_file_or_directory)) {
    const SystemResult<> created = file_system.CreateDirectory(*parent, kBinIndexName, kIndexMode);
    if (!created && created.error() != errc::file_exists) return Fail(created.error());
    index = file_system.SyncFile(*parent).and_then(
        [&] { return file_system.OpenFile(*parent, kBinIndexName, OpenMode::kRead); });
  }
  return index.map([&](Descriptor directory) { return ScopedDescriptor(file_system, directory); });
}

std::string FormatLinkName(const std::string& path) {
  return fmt::format("{:016x}", HashStoredPath(path));
}

}  // namespace

SystemResult<> AddToBinIndex(FileSystem& file_system, const std::string& cluster_directory,
                             const std::string& path) {
  return OpenIndex(file_system, cluster_directory).and_then([&](const ScopedDescriptor& index) {
    const auto created = file_system.CreateSymbolicLink(*index, FormatLinkName(path), path);
    return created || created.error() == errc::file_exists ? file_system.SyncFile(*index) : created;
  });
}

SystemResult<> RemoveFromBinIndex(FileSystem& file_system, const std::string& cluster_directory,
                                  const std::string& path) {
  return OpenIndex(file_system, cluster_directory).and_then([&](const ScopedDescriptor& index) {
    const SystemResult<> removed = file_system.UnlinkFile(*index, FormatLinkName(path));
    return !removed && IsRemovalError(removed.error()) ? SystemResult<>() : removed;
  });
}

SystemResult<std::set<std::string>> ReadBinIndex(FileSystem& file_system,
                                                 const std::string& cluster_directory) {
  const auto index = OpenIndex(file_system, cluster_directory);
  const auto entries = index.and_then(
      [&](const ScopedDescriptor& opened) { return file_system.ListDirectory(*opened); });
  if (!entries) return Fail(entries.error());
  std::set<std::string> paths;
  for (const DirectoryEntry& entry : *entries) {
    const auto path = file_system.ReadSymbolicLink(**index, entry.name);
    if (!path && !IsRemovalError(path.error())) return Fail(path.error());
    if (path) paths.insert(*path);
  }
  return paths;
}

SystemResult<WallTime> ReadStorageClock(FileSystem& file_system,
                                        const std::string& cluster_directory) {
  const auto index = OpenIndex(file_system, cluster_directory);
  const auto mount = index.and_then(
      [&](const ScopedDescriptor& opened) { return file_system.GetMountInfo(*opened); });
  if (!mount) return Fail(mount.error());
  if (IsCephfs(*mount)) return Fail(errc::operation_not_supported);
  return file_system.SetMode(**index, kIndexMode)
      .and_then([&] { return file_system.GetMetadata(**index); })
      .map([](const FileMetadata& metadata) { return metadata.change_time; });
}

}  // namespace godwit::files
