#include "files/handles/link_locator.h"

#include "file_store/entry_jobs.h"
#include "files/handles/handle_table.h"
#include "volumes/mount_session.h"

namespace godwit::files {
namespace {

constexpr int kMaxStaleCount = 16;

// After a replacing rename, ceph-fuse 16 can report the old file's other link as absent for some
// milliseconds. See journal/replacing-open-files.md.
constexpr Duration kHiddenNameDelay = 20ms;
constexpr int kMaxHiddenNameDelayCount = 25;

Version GetVersion(const locking::LinkState* link) {
  return link == nullptr ? Version{} : link->version;
}

// Starting at the share's root saves its lookups, and an open of the directory for reading.
SystemResult<> OpenParent(FileSystem& file_system, DescriptorCloser& closer, const ShareRoot& root,
                          Directory& parent) {
  const auto opened =
      IsAtOrBelow(parent.path, root.path)
          ? file_system.OpenFile(*root.descriptor, "." + parent.path.substr(root.path.size()),
                                 OpenMode::kPath)
          : file_system.OpenRoot(ToSystemPath(parent.path));
  if (!opened) return Fail(opened.error());
  parent.descriptor = OwnedDescriptor(closer, *opened);
  return file_system.GetMetadata(*opened).map(
      [&](const FileMetadata& metadata) { parent.metadata = metadata; });
}

SystemResult<FileMetadata> OpenEntry(FileSystem& file_system, DescriptorCloser& closer,
                                     const ShareRoot& root, std::optional<OpenMode> mode,
                                     Coherence coherence, Location& location) {
  const Descriptor directory = *location.parent.descriptor;
  if (!mode) return file_system.GetMetadataAt(directory, location.GetName());
  return file_system.OpenFile(directory, location.GetName(), *mode, root.io_mode)
      .and_then([&](Descriptor file) {
        location.descriptor = OwnedDescriptor(closer, file);
        return file_system.GetMetadata(file, coherence);
      });
}

bool IsOutdatedPathError(std::errc error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
         error == std::errc::is_a_directory || error == std::errc::too_many_symbolic_link_levels;
}

}  // namespace

Task<std::optional<Location>> LinkLocator::LookUpLink(const Handle& handle, EntryLock* lock) {
  const std::vector<std::string> paths =
      GetCandidatePaths(handle, locks_.FindLinkState(*handle.claim));
  const std::string& root_path = handle.tree->root->path;
  if (paths.size() > 1 || !IsAtOrBelow(paths.front(), root_path) ||
      IsInternalName(GetLastName(GetParentPath(paths.front())))) {
    co_return std::nullopt;
  }
  auto location =
      co_await resolver_.ResolvePath(*handle.tree, paths.front().substr(root_path.size()),
                                     {.follows_last_link = false, .lock = lock});
  if (!location || !location->metadata || location->path != paths.front() ||
      GetIdentity(*location->metadata) != handle.identity) {
    co_return std::nullopt;
  }
  co_return *std::move(location);
}

Task<Result<Location>> LinkLocator::ReadLink(const Handle& handle, bool uses_cache,
                                             EntryLock* lock) {
  if (uses_cache) {
    if (auto location = co_await LookUpLink(handle, lock)) co_return *std::move(location);
  }
  DescriptorBudget::Permit permit(budget_, Location::kDescriptorCount, GetJobKey(handle));
  co_await permit.Acquire();
  auto location = co_await LocateLink(handle, OpenMode::kPath);
  if (!location) co_return location;
  const SystemResult<> read =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        // NFS would keep a name for a file that is removed before the DescriptorCloser has run.
        const ScopedDescriptor file(file_system, location->descriptor.Release());
        const auto keys = ExtendedAttributes::List(file_system, *file, "", *location->metadata);
        return keys.and_then(ReadPermissions)
            .and_then([&](FilePermissions permissions) {
              location->permissions = std::move(permissions);
              return ReadStoredAttributes(*keys);
            })
            .map([&](const StoredAttributes& attributes) { location->attributes = attributes; });
      });
  if (!read)
    co_return Fail(IsRemovalError(read.error()) ? Status::kUnexpectedIoError : ToStatus(read));
  location->CloseDescriptors();
  co_return location;
}

Task<Result<Directory>> LinkLocator::OpenCachedParent(const Tree& tree, std::string_view path) {
  const std::string_view parent_path = GetParentPath(path);
  if (!IsBelow(path, tree.root->path) || IsInternalName(GetLastName(parent_path)))
    co_return Fail(Status::kObjectPathNotFound);
  auto parent = co_await resolver_.FindDirectory(tree, std::string(parent_path));
  if (!parent) co_return parent;
  if (parent->path != parent_path) co_return Fail(Status::kObjectPathNotFound);
  const Status status = co_await resolver_.OpenDirectory(tree, *parent);
  if (status != Status::kSuccess) co_return Fail(status);
  co_return parent;
}

Task<Result<Location>> LinkLocator::FindLink(const Handle& handle, std::optional<OpenMode> mode) {
  // A new name reaches this node before the rename takes effect, so a search that a rename has
  // defeated finds a new version afterwards.
  for (int delay_count = 0;;) {
    const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
    const Version version = GetVersion(link);
    const bool has_hidden_name = link != nullptr && link->FindHiddenName() != nullptr;
    auto location = co_await SearchPaths(handle, GetCandidatePaths(handle, link), mode);
    if (location || location.error() != Status::kObjectNameNotFound) co_return location;
    if (version != GetVersion(locks_.FindLinkState(*handle.claim))) continue;
    if (!has_hidden_name || ++delay_count > kMaxHiddenNameDelayCount) co_return location;
    co_await SleepFor(environment_.scheduler, kHiddenNameDelay);
  }
}

Task<Result<Location>> LinkLocator::LocateLink(const Handle& handle, std::optional<OpenMode> mode) {
  auto location = co_await FindLink(handle, mode);
  if (location || location.error() != Status::kObjectNameNotFound) co_return location;
  environment_.counters.Increment("files.missing_open_files");
  environment_.logger.warn("open file path={:?} was removed or replaced directly on the storage",
                           GetCandidatePaths(handle, locks_.FindLinkState(*handle.claim)).front());
  co_return Fail(Status::kUnexpectedIoError);
}

Task<Result<Location>> LinkLocator::SearchPaths(const Handle& handle,
                                                std::vector<std::string> paths,
                                                std::optional<OpenMode> mode) {
  if (handle.is_directory && AccessesData(mode)) mode = OpenMode::kRead;
  if (handle.is_special_file && mode) mode = OpenMode::kPath;
  if (paths.size() == 1) {
    if (auto parent = co_await OpenCachedParent(*handle.tree, paths.front())) {
      Location location{.path = paths.front(), .parent = *std::move(parent)};
      if (co_await OpenLocation(handle, mode, location) &&
          GetIdentity(*location.metadata) == handle.identity) {
        co_return location;
      }
    }
  }
  int stale_count = 0;
  for (auto path = paths.begin(); path != paths.end();) {
    Location location{.path = *path,
                      .parent = {.file_system_id = handle.tree->options.file_system_id,
                                 .path = std::string(GetParentPath(*path))}};
    const SystemResult<> opened = co_await OpenLocation(handle, mode, location);
    if (opened && GetIdentity(*location.metadata) == handle.identity) co_return location;
    // This error shows only that the path has changed during the job, not what it names now.
    if (!opened && opened.error() == kStaleFileError && ++stale_count < kMaxStaleCount) continue;
    if (!opened && !IsOutdatedPathError(opened.error())) co_return Fail(ToStatus(opened));
    ++path;
  }
  const Status status = co_await ConfirmMountSession(storage_, *handle.tree->root);
  co_return Fail(status == Status::kSuccess ? Status::kObjectNameNotFound : status);
}

Task<SystemResult<>> LinkLocator::OpenLocation(const Handle& handle, std::optional<OpenMode> mode,
                                               Location& location) {
  while (closer_.IsCongested()) co_await closer_.WaitForBatch();
  const ShareRoot& root = *handle.tree->root;
  // A caller that accesses data needs only the identity, which the lookup has returned.
  const Coherence coherence =
      root.is_on_fuse && AccessesData(mode) && handle.claim != nullptr && !WasRenamed(handle)
          ? GetIdentityCoherence(handle.identity)
          : Coherence::kEnforced;
  const SystemResult<> result =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        SystemResult<> opened;
        if (!location.parent.descriptor.IsOpen())
          opened = OpenParent(file_system, closer_, root, location.parent);
        return opened
            .and_then(
                [&] { return OpenEntry(file_system, closer_, root, mode, coherence, location); })
            .map([&](const FileMetadata& file) { location.metadata = file; });
      });
  if (coherence == Coherence::kSkipped && WasRenamed(handle)) co_return Fail(kStaleFileError);
  co_return result;
}

bool LinkLocator::WasRenamed(const Handle& handle) const {
  const locking::LinkState* link = locks_.FindLinkState(*handle.claim);
  return link != nullptr && !link->names.empty();
}

}  // namespace godwit::files
