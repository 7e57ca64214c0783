#include "namespace/resolution/outer_directories.h"

#include "file_store/access_rules.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

// Sets the metadata and permissions of the directory at `directory.path`, inside a Storage job.
SystemResult<> ReadDirectoryByPath(FileSystem& file_system, Directory& directory) {
  const auto opened = file_system.OpenRoot(ToSystemPath(directory.path));
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor descriptor(file_system, *opened);
  return ExtendedAttributes::List(file_system, *opened)
      .and_then([&](const ExtendedAttributes& attributes) {
        directory.metadata = attributes.GetMetadata();
        return ReadPermissions(attributes);
      })
      .map([&](FilePermissions permissions) { directory.permissions = std::move(permissions); });
}

bool LimitsDescendants(const Directory& directory) {
  return directory.permissions.value().descriptor->HasControl(
      access::SecurityDescriptor::kDaclLimitsDescendants);
}

}  // namespace

Task<Result<Directory>> ReadOuterDirectory(Storage& storage, const Tree& tree, std::string path) {
  Directory directory{.file_system_id = tree.options.file_system_id, .path = std::move(path)};
  const SystemResult<> read = co_await storage.Run(
      MakePathJobKey(directory.file_system_id, directory.path),
      [&](FileSystem& file_system) { return ReadDirectoryByPath(file_system, directory); });
  if (read) co_return directory;
  co_return Fail(IsRemovalError(read.error()) ? Status::kObjectPathNotFound : ToStatus(read));
}

Task<Result<std::vector<std::string>>> ListLimitingPaths(Storage& storage, const Tree& tree) {
  std::vector<std::string> paths;
  // "/" never gets a name.
  const std::string_view parent_path = GetParentPath(tree.root->path);
  if (parent_path.empty()) co_return paths;
  const SystemResult<> listed = co_await storage.Run(
      MakePathJobKey(tree.options.file_system_id, tree.root->path),
      [&](FileSystem& file_system) -> SystemResult<> {
        for (std::string_view path = parent_path; !path.empty(); path = GetParentPath(path)) {
          Directory directory{.path = std::string(path)};
          const SystemResult<> read = ReadDirectoryByPath(file_system, directory);
          // A daemon can read the descriptor of each directory that it has restricted.
          if (!read && read.error() != std::errc::permission_denied) return read;
          if (read && LimitsDescendants(directory)) paths.emplace_back(path);
        }
        return {};
      });
  if (listed) co_return paths;
  co_return Fail(IsRemovalError(listed.error()) ? Status::kBadNetworkName
                                                : Status::kUnexpectedIoError);
}

// No hold covers a directory outside the tree, so each request reads its current entries.
Task<Result<PathLimit>> ReadOuterLimit(Storage& storage, const Tree& tree) {
  PathLimit limit;
  const std::vector<std::string> paths = tree.root->limiting_paths;
  for (const std::string& path : paths) {
    const auto directory = co_await ReadOuterDirectory(storage, tree, path);
    if (!directory) co_return Fail(directory.error());
    ApplyDescendantLimit(tree, directory->permissions.value(), limit);
  }
  co_return limit;
}

}  // namespace godwit::files
