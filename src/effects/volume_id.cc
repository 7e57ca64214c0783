#include "effects/volume_id.h"

#include <charconv>

#include <fmt/format.h>

namespace godwit {
namespace {

using std::errc;

constexpr std::string_view kAttributePrefix = "user.godwit.volume.";
constexpr std::size_t kMaxUnrecordedIdCount = 16;

std::string GetAttributeKey(std::uint64_t id) {
  return fmt::format("{}{:016x}", kAttributePrefix, id);
}
std::string GetFileName(std::uint64_t id) { return fmt::format(".godwit:volume:{:016x}", id); }

bool IsOnDevice(FileSystem& file_system, const std::string& path, std::uint64_t device) {
  const auto metadata = file_system.OpenRoot(path).and_then([&](Descriptor directory) {
    return file_system.GetMetadata(*ScopedDescriptor(file_system, directory));
  });
  return metadata && metadata->device == device;
}

}  // namespace

SystemResult<Descriptor> OpenRootWithoutLinks(FileSystem& file_system, const std::string& path) {
  return file_system.OpenRoot("/").and_then([&](Descriptor root) {
    return file_system.OpenFile(*ScopedDescriptor(file_system, root), "." + path + "/.",
                                OpenMode::kRead);
  });
}

SystemResult<VolumeIdentity> StoreVolumeId(FileSystem& file_system, const std::string& path,
                                           std::uint64_t id, const std::string& cluster_directory) {
  const auto opened = file_system.OpenRoot(path);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  const auto metadata = file_system.GetMetadata(*directory);
  if (!metadata) return Fail(metadata.error());
  VolumeIdentity identity{id};
  if (IsOnDevice(file_system, cluster_directory, metadata->device))
    identity.colocated_path = cluster_directory;

  // CephFS treats an empty value as a removal.
  auto stored =
      file_system.WriteExtendedAttribute(*directory, "", GetAttributeKey(id).c_str(), "1");
  if (!stored && !identity.colocated_path.empty()) return identity;
  if (!stored && stored.error() == errc::operation_not_supported) {
    stored =
        file_system.CreateFile(*directory, GetFileName(id), 0400).and_then([&](Descriptor file) {
          return file_system.CloseFile(file);
        });
  }
  if (stored) return file_system.SyncFile(*directory).map([&] { return identity; });
  const bool is_read_only = stored.error() == errc::read_only_file_system ||
                            stored.error() == errc::permission_denied ||
                            stored.error() == errc::operation_not_permitted;
  return is_read_only ? SystemResult<VolumeIdentity>() : Fail(stored.error());
}

void RemoveVolumeId(FileSystem& file_system, const std::string& path, std::uint64_t id) {
  const auto opened = file_system.OpenRoot(path);
  if (!opened) return;
  const ScopedDescriptor directory(file_system, *opened);
  if (!file_system.RemoveExtendedAttribute(*directory, "", GetAttributeKey(id).c_str()))
    std::ignore = file_system.UnlinkFile(*directory, GetFileName(id));
}

std::set<std::uint64_t> ListSurplusVolumeIds(FileSystem& file_system, const std::string& path,
                                             const std::set<std::uint64_t>& recorded_ids) {
  const auto keys = file_system.OpenRoot(path).and_then([&](Descriptor directory) {
    return file_system.ListExtendedAttributes(*ScopedDescriptor(file_system, directory), "");
  });
  if (!keys) return {};
  std::set<std::uint64_t> ids;
  for (const std::string& key : *keys) {
    if (!key.starts_with(kAttributePrefix)) continue;
    std::uint64_t id = 0;
    std::from_chars(key.data() + kAttributePrefix.size(), key.data() + key.size(), id, 16);
    if (key == GetAttributeKey(id) && !recorded_ids.contains(id)) ids.insert(id);
  }
  if (ids.size() < kMaxUnrecordedIdCount) return {};
  return ids;
}

SystemResult<bool> IsOnVolume(FileSystem& file_system, Descriptor directory, std::uint64_t device,
                              const VolumeIdentity& identity) {
  if (identity.id == 0) return true;
  const auto value =
      file_system.ReadExtendedAttribute(directory, "", GetAttributeKey(identity.id).c_str());
  if (value) return true;
  if (!identity.colocated_path.empty() && IsOnDevice(file_system, identity.colocated_path, device))
    return true;
  const auto file = file_system.GetMetadataAt(directory, GetFileName(identity.id));
  if (file) return true;
  if (value.error() != errc::no_message_available &&
      value.error() != errc::operation_not_supported) {
    return Fail(value.error());
  }
  return file.error() == errc::no_such_file_or_directory ? SystemResult<bool>(false)
                                                         : Fail(file.error());
}

}  // namespace godwit
