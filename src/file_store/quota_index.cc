#include "file_store/quota_index.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "file_store/entry_jobs.h"
#include "file_store/metadata.h"

namespace godwit::files {
namespace {

using std::errc;

constexpr char kIndexName[] = ".godwit:quotas";  // See IsInternalName.
constexpr std::string_view kTargetPrefix = "..";

std::string FormatLinkName(std::string_view path) {
  return fmt::format("{:016x}", HashStoredPath(path));
}

// Each directory above a quota has a marker, so that only its rename must read the whole index.
constexpr char kMarkerSuffix[] = "-above";

SystemResult<> CreateLink(FileSystem& file_system, Descriptor index, const std::string& name,
                          const std::string& target) {
  const SystemResult<> created = file_system.CreateSymbolicLink(index, name, target);
  return created == Fail(errc::file_exists) ? SystemResult<>() : created;
}

SystemResult<> AddLinks(FileSystem& file_system, Descriptor index,
                        std::span<const std::string> paths) {
  std::set<std::string_view> marked_paths{""};
  for (const std::string& path : paths) {
    for (std::string_view above = path; !above.empty();) {
      above = GetParentPath(above);
      if (!marked_paths.insert(above).second) break;
      const auto marked =
          CreateLink(file_system, index, FormatLinkName(above) + kMarkerSuffix, "above");
      if (!marked) return marked;
    }
    const auto linked =
        CreateLink(file_system, index, FormatLinkName(path), std::string(kTargetPrefix) + path);
    if (!linked) return linked;
  }
  return file_system.SyncFile(index);
}

// Returns the listed paths at or below `directory`.
SystemResult<std::vector<std::string>> ListMovingPaths(FileSystem& file_system, Descriptor root,
                                                       Descriptor index,
                                                       const std::string& directory) {
  const auto marker = file_system.GetMetadataAt(index, FormatLinkName(directory) + kMarkerSuffix);
  if (marker) {
    return ListQuotaIndex(file_system, root, "", SIZE_MAX).map([&](QuotaPathPage page) {
      std::erase_if(page.paths, [&](const auto& path) { return !IsAtOrBelow(path, directory); });
      return std::move(page.paths);
    });
  }
  if (!IsRemovalError(marker.error())) return Fail(marker.error());
  const auto link = file_system.GetMetadataAt(index, FormatLinkName(directory));
  if (!link && !IsRemovalError(link.error())) return Fail(link.error());
  return link ? std::vector{directory} : std::vector<std::string>();
}

}  // namespace

SystemResult<> AddToQuotaIndex(FileSystem& file_system, Descriptor root, const std::string& path) {
  const SystemResult<> created = file_system.CreateDirectory(root, kIndexName, 0700);
  if (!created && created.error() != errc::file_exists) return created;
  return OpenForReading(file_system, root, kIndexName)
      .and_then([&](const auto& index) { return AddLinks(file_system, *index, {&path, 1}); })
      .and_then([&] { return file_system.SyncFile(root); });
}

bool IsInQuotaIndex(FileSystem& file_system, Descriptor root, const std::string& path) {
  return OpenForReading(file_system, root, kIndexName)
      .and_then([&](const ScopedDescriptor& index) {
        return file_system.GetMetadataAt(*index, FormatLinkName(path));
      })
      .has_value();
}

SystemResult<QuotaPathPage> ListQuotaIndex(FileSystem& file_system, Descriptor root,
                                           const std::string& start_after, std::size_t max_count) {
  QuotaPathPage page;
  const auto index = OpenForReading(file_system, root, kIndexName);
  auto entries =
      index.and_then([&](const auto& opened) { return file_system.ListDirectory(*opened); });
  if (entries == Fail(errc::no_such_file_or_directory)) return page;
  if (!entries) return Fail(entries.error());
  std::erase_if(*entries, [&](const DirectoryEntry& entry) {
    return entry.name <= start_after || entry.name.ends_with(kMarkerSuffix);
  });
  std::ranges::sort(*entries, {}, &DirectoryEntry::name);
  if (entries->size() > max_count) {
    entries->resize(max_count);
    page.next = entries->back().name;
  }
  for (const DirectoryEntry& entry : *entries) {
    const auto target = file_system.ReadSymbolicLink(**index, entry.name);
    if (!target && !IsRemovalError(target.error())) return Fail(target.error());
    if (target && target->starts_with(kTargetPrefix))
      page.paths.push_back(target->substr(kTargetPrefix.size()));
  }
  return page;
}

SystemResult<> RenameInQuotaIndexes(FileSystem& file_system,
                                    std::span<const std::string> share_paths,
                                    std::string_view old_path, std::string_view new_path,
                                    absl::FunctionRef<SystemResult<>()> rename_directory) {
  if (share_paths.empty() || old_path == new_path) return rename_directory();
  const auto rename_in_other_indexes = [&] {
    return RenameInQuotaIndexes(file_system, share_paths.subspan(1), old_path, new_path,
                                rename_directory);
  };
  const std::string& share_path = share_paths.front();
  const auto root = OpenAbsolute(file_system, share_path);
  const auto index = root.and_then(
      [&](const auto& opened) { return OpenForReading(file_system, *opened, kIndexName); });
  if (!index && (IsRemovalError(index.error()) || index.error() == errc::permission_denied))
    return rename_in_other_indexes();
  if (!index) return Fail(index.error());
  const std::string old_directory(old_path.substr(share_path.size()));
  const auto old_paths = ListMovingPaths(file_system, **root, **index, old_directory);
  if (!old_paths) return Fail(old_paths.error());
  if (old_paths->empty()) return rename_in_other_indexes();
  std::vector<std::string> new_paths;
  for (const std::string& path : *old_paths) {
    new_paths.push_back(std::string(new_path.substr(share_path.size())) +
                        path.substr(old_directory.size()));
  }
  const SystemResult<> added = AddLinks(file_system, **index, new_paths);
  // The index is only for listing, so its lack of space must not refuse a client's rename.
  if (!added && ToStatus(added) != Status::kDiskFull && added.error() != errc::filename_too_long)
    return added;
  return rename_in_other_indexes().map([&] {
    // A link that remains names no quota, so it is not listed.
    for (const std::string& path : *old_paths)
      std::ignore = file_system.UnlinkFile(**index, FormatLinkName(path));
    std::ignore = file_system.UnlinkFile(**index, FormatLinkName(old_directory) + kMarkerSuffix);
  });
}

SystemResult<bool> RemoveUnusedQuotaIndex(FileSystem& file_system, Descriptor directory) {
  const auto index = OpenForReading(file_system, directory, kIndexName);
  if (index == Fail(errc::no_such_file_or_directory) || index == Fail(errc::permission_denied))
    return false;
  auto entries = index.and_then([&](const auto&) { return file_system.ListDirectory(directory); });
  if (entries && entries->size() > 1) return false;
  if (entries) entries = file_system.ListDirectory(**index);
  if (!entries) return Fail(entries.error());
  for (const DirectoryEntry& entry : *entries) {
    if (const auto removed = file_system.UnlinkFile(**index, entry.name); !removed)
      return Fail(removed.error());
  }
  return file_system.RemoveDirectory(directory, kIndexName).map([] { return true; });
}

}  // namespace godwit::files
