#include "file_store/hidden_links.h"

#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr char kDirectoryName[] = ".godwit:links";  // See IsInternalName.
constexpr std::string_view kStreamInfix = "-stream-";

// Another request removes the directory with its last link, which can happen between two calls.
constexpr int kMaxCreationAttemptCount = 16;

SystemResult<ScopedDescriptor> OpenShareRoot(FileSystem& file_system, std::string_view link_path) {
  return file_system.OpenRoot(ToSystemPath(GetParentPath(GetParentPath(link_path))))
      .map([&](Descriptor root) { return ScopedDescriptor(file_system, root); });
}

SystemResult<ScopedDescriptor> OpenHiddenDirectory(FileSystem& file_system, Descriptor root) {
  const auto opened = file_system.OpenFile(root, kDirectoryName, OpenMode::kPath);
  if (!opened) return Fail(opened.error());
  ScopedDescriptor directory(file_system, *opened);
  const auto metadata = file_system.GetMetadata(*directory);
  if (!metadata) return Fail(metadata.error());
  // A user with direct access to the storage could have created it, to read other users' files.
  if (!IsDirectory(*metadata) || metadata->uid != file_system.GetUserId()) {
    return Fail(errc::operation_not_permitted);
  }
  return directory;
}

// Fails harmlessly while the directory has another link.
void RemoveHiddenDirectory(FileSystem& file_system, Descriptor root) {
  std::ignore = file_system.RemoveDirectory(root, kDirectoryName);
}

}  // namespace

std::string GetHiddenLinkPath(const Tree& tree, FileIdentity file, std::string_view tag) {
  return fmt::format("{}/{}/{:x}-{}", tree.root->path, kDirectoryName, file.inode, tag);
}

std::string GetStreamLinkPath(std::string_view root_path, records::RecordKey stream_key) {
  return fmt::format("{}/{}/{:x}{}{}", root_path, kDirectoryName, stream_key.inode, kStreamInfix,
                     stream_key.name_hash);
}

std::optional<records::RecordKey> FindStreamKey(const Location& link) {
  const std::string_view name = GetLastName(link.path);
  const std::size_t index = name.find(kStreamInfix);
  if (index == std::string_view::npos) return std::nullopt;
  records::RecordKey key = link.GetFileKey();
  std::from_chars(name.data() + index + kStreamInfix.size(), name.data() + name.size(),
                  key.name_hash);
  return key;
}

SystemResult<ScopedDescriptor> CreateHiddenLink(FileSystem& file_system, const Tree& tree,
                                                const EntryName& source, FileIdentity file,
                                                std::string_view path) {
  // link() needs one mount, and `path` leads to another once the share was mounted again.
  const Descriptor root = *tree.root->descriptor;
  for (int attempt_count = 1;; ++attempt_count) {
    const auto created = file_system.CreateDirectory(root, kDirectoryName, 0700);
    auto directory = OpenHiddenDirectory(file_system, root);
    const auto add_link = [&] {
      return LinkEntry(file_system, source, {**directory, std::string(GetLastName(path))}, file);
    };
    SystemResult<> linked = directory.and_then([&](const ScopedDescriptor&) { return add_link(); });
    // The directory has inherited the project of the share's root, and the file is in another.
    ProjectQuotas* const projects = tree.root->project_quotas;
    if (linked == Fail(errc::cross_device_link) && projects != nullptr && directory &&
        OpenForReading(file_system, **directory, "").and_then([&](const ScopedDescriptor& opened) {
          return projects->SetProjectId(*opened, 0, /*is_directory=*/true);
        })) {
      linked = add_link();
    }
    if (linked) return directory;
    if (!directory && !created && created.error() != errc::file_exists) linked = created;
    if (!IsRemovalError(linked.error()) || attempt_count == kMaxCreationAttemptCount) {
      RemoveHiddenDirectory(file_system, root);
      return Fail(linked.error());
    }
  }
}

SystemResult<> CopyHiddenLink(FileSystem& file_system, std::string_view path,
                              const EntryName& target, FileIdentity file) {
  const auto directory =
      OpenShareRoot(file_system, path).and_then([&](const ScopedDescriptor& root) {
        return OpenHiddenDirectory(file_system, *root);
      });
  if (!directory)
    return IsRemovalError(directory.error()) ? SystemResult<>() : Fail(directory.error());
  const EntryName source{**directory, std::string(GetLastName(path))};
  return RefersToFile(file_system, source, file).and_then([&](bool exists) {
    return exists ? LinkEntry(file_system, source, target, file) : SystemResult<>();
  });
}

SystemResult<> RemoveHiddenLink(FileSystem& file_system, std::string_view path, FileIdentity file) {
  const auto root = OpenShareRoot(file_system, path);
  if (!root) return Fail(root.error());
  const auto removed =
      OpenHiddenDirectory(file_system, **root).and_then([&](const ScopedDescriptor& directory) {
        return RemoveEntry(file_system, {*directory, std::string(GetLastName(path))}, file,
                           /*is_directory=*/false)
            .map([](bool) {});
      });
  if (removed) RemoveHiddenDirectory(file_system, **root);
  return !removed && IsRemovalError(removed.error()) ? SystemResult<>() : removed;
}

SystemResult<bool> HasOnlyHiddenLinks(FileSystem& file_system,
                                      const std::set<std::string>& root_paths, FileIdentity file) {
  const std::string prefix = fmt::format("{:x}-", file.inode);
  std::uint64_t hidden_count = 0;
  std::uint64_t link_count = 0;  // The maximum, since links can be removed during the loop.
  for (const std::string& path : root_paths) {
    const auto directory = file_system.OpenRoot(ToSystemPath(path)).and_then([&](Descriptor root) {
      return OpenHiddenDirectory(file_system, *ScopedDescriptor(file_system, root));
    });
    const auto entries = directory.and_then(
        [&](const ScopedDescriptor& opened) { return file_system.ListDirectory(*opened); });
    if (!entries && IsRemovalError(entries.error())) continue;
    if (!entries) return Fail(entries.error());
    for (const DirectoryEntry& entry : *entries) {
      if (!entry.name.starts_with(prefix)) continue;
      const auto metadata = file_system.GetMetadataAt(**directory, entry.name);
      if (!metadata && !IsRemovalError(metadata.error())) return Fail(metadata.error());
      if (!metadata || GetIdentity(*metadata) != file) continue;
      ++hidden_count;
      link_count = std::max<std::uint64_t>(link_count, metadata->link_count);
    }
  }
  return hidden_count >= link_count;
}

SystemResult<std::vector<Location>> ListHiddenLinks(FileSystem& file_system, const Tree& tree) {
  const auto directory = OpenHiddenDirectory(file_system, *tree.root->descriptor);
  const auto entries = directory.and_then(
      [&](const ScopedDescriptor& opened) { return file_system.ListDirectory(*opened); });
  std::vector<Location> links;
  if (!entries && IsRemovalError(entries.error())) return links;
  if (!entries) return Fail(entries.error());
  if (entries->empty()) RemoveHiddenDirectory(file_system, *tree.root->descriptor);
  for (const DirectoryEntry& entry : *entries) {
    const auto metadata = file_system.GetMetadataAt(**directory, entry.name);
    if (!metadata && IsRemovalError(metadata.error())) continue;
    if (!metadata) return Fail(metadata.error());
    links.push_back({.path = JoinPath(JoinPath(tree.root->path, kDirectoryName), entry.name),
                     .parent = {.file_system_id = tree.options.file_system_id},
                     .metadata = *metadata});
  }
  return links;
}

}  // namespace godwit::files
