// FileService::List and FileService::ListPath.

#include "files/access_rules.h"
#include "files/case_variant_search.h"
#include "files/context.h"
#include "files/directory_lister.h"
#include "files/spelling_lock.h"

namespace godwit::files {

Task<Result<ListPage>> FileService::List(Handle& directory, ListOptions options) {
  if (!directory.is_directory) co_return Fail(Status::kInvalidParameter);
  if (!HasAny(directory.access, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
  const HandleTable::Call call(context_->handles, directory);
  const records::ScopedLock spelling_lock = co_await LockSpellings(
      context_->locks, *directory.tree, GetFileKey(directory), locking::RangeMode::kShared);
  DescriptorBudget::Permit permit(context_->budget, Location::kDescriptorCount);
  co_await permit.Acquire();
  const auto pin = co_await context_->descriptors.AcquireDescriptor(directory, /*has_permit=*/true);
  if (!pin) co_return Fail(pin.error());
  const auto metadata = co_await context_->storage.Run(
      GetJobKey(directory), JobLength::kShort,
      [&](FileSystem& file_system) { return file_system.GetMetadata(*(*pin)->descriptor); });
  if (!metadata) co_return Fail(ToStatus(metadata));

  const Tree& tree = *directory.tree;
  const auto paths = GetCandidatePaths(directory, context_->locks.FindLinkState(*directory.claim));
  const Directory opened{tree.options.file_system_id, (*pin)->descriptor.Borrow(), *metadata};
  auto page = co_await DirectoryLister(*context_, tree, opened, paths.front()).ReadPage(options);
  // No client can remove an open directory.
  if (!page && page.error() == Status::kRetry) co_return Fail(Status::kUnexpectedIoError);
  co_return page;
}

Task<Result<ListPage>> FileService::ListPath(const Tree& tree, std::string_view path,
                                             ListOptions options) {
  const auto normalized_path = NormalizePath(path);
  if (!normalized_path) co_return Fail(normalized_path.error());
  Result<Location> location;
  // For the directory and for the target of one symbolic link.
  DescriptorBudget::Permit permit(context_->budget, 2 * Location::kDescriptorCount,
                                  [&location] { location = Location(); });
  records::ScopedLock spelling_lock;
  std::optional<records::RecordKey> locked_directory;
  co_await permit.Acquire();
  for (int attempt_count = 0; attempt_count < kMaxLookupRaceCount; ++attempt_count) {
    location = Location();
    location = co_await context_->resolver.ResolvePath(
        tree, *normalized_path,
        {.mode = OpenMode::kRead,
         .needs_permissions = true,
         .revocable_permit = locked_directory ? nullptr : &permit});
    if (!location) co_return Fail(location.error());
    if (!location->metadata) co_return Fail(Status::kObjectNameNotFound);
    if (!IsDirectory(*location->metadata)) co_return Fail(Status::kNotADirectory);
    if (!GrantAccess(tree, *location, AccessMask::kReadData)) co_return Fail(Status::kAccessDenied);
    if (locked_directory != location->GetFileKey()) {
      locked_directory = location->GetFileKey();
      spelling_lock = {};
      permit.AllowRevocation();
      spelling_lock = co_await LockSpellings(context_->locks, tree, *locked_directory,
                                             locking::RangeMode::kShared);
      co_await permit.Acquire();
      if (!location->descriptor.IsOpen()) continue;
    }
    const Directory opened{tree.options.file_system_id, location->descriptor.Borrow(),
                           *location->metadata};
    auto page = co_await DirectoryLister(*context_, tree, opened, location->path).ReadPage(options);
    if (page || page.error() != Status::kRetry) co_return page;
  }
  co_return Fail(Status::kUnexpectedIoError);
}

}  // namespace godwit::files
