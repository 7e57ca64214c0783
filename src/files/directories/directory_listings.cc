#include "files/directories/directory_listings.h"

#include "file_store/access_rules.h"
#include "file_store/client_paths.h"
#include "files/handles/handle_table.h"
#include "namespace/resolution/directory_lister.h"
#include "namespace/resolution/nested_volumes.h"
#include "namespace/resolution/path_resolver.h"
#include "records/lock_service.h"

namespace godwit::files {

Task<Result<ListPage>> DirectoryListings::List(Handle& handle, ListOptions options) {
  if (!handle.is_directory) co_return Fail(Status::kInvalidParameter);
  if (!HasAny(handle.access, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(handles_, handle);
  Directory directory{.file_system_id = handle.tree->options.file_system_id,
                      .metadata = {.type = FileType::kDirectory,
                                   .inode = handle.identity.inode,
                                   .birth_time = handle.identity.birth_time}};
  // During a rename the directory has one of several paths.
  for (int attempt_count = 0; attempt_count < kMaxLookupRaceCount; ++attempt_count) {
    const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
    for (std::string& path : GetCandidatePaths(handle, link)) {
      directory.path = std::move(path);
      auto page = co_await lister_.ReadPage(*handle.tree, directory, options);
      if (page || page.error() != Status::kRetry) co_return page;
    }
  }
  // No client can remove an open directory.
  co_return Fail(Status::kUnexpectedIoError);
}

Task<Result<ListPage>> DirectoryListings::ListPath(const Tree& tree, std::string_view path,
                                                   ListOptions options) {
  const auto normalized_path = NormalizeClientPath(tree, path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  for (int attempt_count = 0; attempt_count < kMaxLookupRaceCount; ++attempt_count) {
    auto location = co_await resolver_.ResolvePath(
        tree, *normalized_path,
        {.mode = OpenMode::kRead, .bypasses_cache = attempt_count > 0, .can_lock_names = true});
    if (!location && location.error() == Status::kNotSameDevice) {
      const auto nested = co_await volumes_.EnterVolume(tree, path);
      if (!nested) co_return Fail(nested.error());
      co_return co_await ListPath(*nested->tree, nested->path, options);
    }
    if (!location) co_return Fail(location.error());
    if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
    if (!IsDirectory(*location->metadata)) co_return Fail(Status::kNotADirectory);
    if (!GrantAccess(tree, *location, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
    Directory directory{.file_system_id = tree.options.file_system_id,
                        .metadata = *location->metadata,
                        .permissions = std::move(location->permissions),
                        .path = std::move(location->path)};
    const Status status = co_await resolver_.CheckStorageAccess(tree, directory, OpenMode::kRead);
    if (status == Status::kRetry) continue;
    if (status != Status::kSuccess) co_return Fail(status);
    auto page = co_await lister_.ReadPage(tree, directory, options);
    if (page || page.error() != Status::kRetry) co_return page;
  }
  co_return Fail(Status::kUnexpectedIoError);
}

}  // namespace godwit::files
