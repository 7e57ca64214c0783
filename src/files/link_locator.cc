#include "files/link_locator.h"

#include "files/handle_table.h"
#include "files/mount_session.h"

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
SystemResult<Descriptor> OpenDirectory(FileSystem& file_system, const ShareRoot& root,
                                       std::string_view path) {
  if (!root.descriptor.IsOpen() || !IsAtOrBelow(path, root.path))
    return file_system.OpenRoot(ToSystemPath(path));
  return file_system.OpenFile(*root.descriptor, "." + std::string(path.substr(root.path.size())),
                              OpenMode::kPath);
}

// Opens `location.path` and its parent.
SystemResult<> OpenLocation(FileSystem& file_system, DescriptorCloser& closer,
                            std::optional<OpenMode> mode, const ShareRoot& root,
                            Location& location) {
  return OpenDirectory(file_system, root, GetParentPath(location.path))
      .and_then([&](Descriptor parent) {
        location.parent.descriptor = OwnedDescriptor(closer, parent);
        return file_system.GetMetadata(parent);
      })
      .and_then([&](const FileMetadata& parent) {
        location.parent.metadata = parent;
        const Descriptor directory = *location.parent.descriptor;
        if (!mode) return file_system.GetMetadataAt(directory, location.GetName());
        return file_system.OpenFile(directory, location.GetName(), *mode, root.io_mode)
            .and_then([&](Descriptor file) {
              location.descriptor = OwnedDescriptor(closer, file);
              return file_system.GetMetadata(file);
            });
      })
      .map([&](const FileMetadata& file) { location.metadata = file; });
}

bool IsOutdatedPathError(std::errc error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
         error == std::errc::is_a_directory || error == std::errc::too_many_symbolic_link_levels;
}

}  // namespace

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
  int stale_count = 0;
  for (auto path = paths.begin(); path != paths.end();) {
    while (closer_.IsCongested()) co_await closer_.WaitForBatch();
    Location location{.path = *path,
                      .parent = {.file_system_id = handle.tree->options.file_system_id}};
    const SystemResult<> opened =
        co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
          return OpenLocation(file_system, closer_, mode, *handle.tree->root, location);
        });
    if (opened && GetIdentity(*location.metadata) == handle.identity) co_return location;
    // This error shows only that the path has changed during the job, not what it names now.
    if (!opened && opened.error() == kStaleFileError && ++stale_count < kMaxStaleCount) continue;
    if (!opened && !IsOutdatedPathError(opened.error())) co_return Fail(ToStatus(opened));
    ++path;
  }
  const Status status = co_await ConfirmMountSession(storage_, *handle.tree->root);
  co_return Fail(status == Status::kSuccess ? Status::kObjectNameNotFound : status);
}

}  // namespace godwit::files
