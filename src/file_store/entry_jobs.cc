#include "file_store/entry_jobs.h"

#include "effects/rename_by_link.h"

namespace godwit::files {
namespace {

using std::errc;

// Returns the result of a call that failed with `error`.
SystemResult<> ResolveFailure(errc error, SystemResult<bool> has_taken_effect) {
  if (has_taken_effect == true) return {};
  // A name that the storage refuses to look up cannot have been changed.
  const bool is_known = has_taken_effect || has_taken_effect.error() == errc::permission_denied ||
                        has_taken_effect.error() == errc::filename_too_long;
  return Fail(is_known ? error : errc::io_error);
}

SystemResult<> CallRename(FileSystem& file_system, const EntryName& source, const EntryName& target,
                          RenameMode mode, const SplitRenameHook& before_split) {
  const bool changes_only_case =
      source.directory == target.directory && FoldName(source.name) == FoldName(target.name);
  if (mode == RenameMode::kNoReplace && !changes_only_case) {
    return RenameWithoutReplacing(file_system, source.directory, source.name, target.directory,
                                  target.name, before_split);
  }
  const auto renamed =
      file_system.RenameFile(source.directory, source.name, target.directory, target.name, mode);
  if (mode == RenameMode::kReplace || renamed != Fail(errc::invalid_argument)) return renamed;
  // A link and an unlink would give the directory two equivalent names, and a crash could keep
  // them.
  return file_system.RenameFile(source.directory, source.name, target.directory, target.name);
}

SystemResult<> ResolveRename(FileSystem& file_system, const EntryName& source,
                             const EntryName& target, FileIdentity file, SystemResult<> renamed) {
  if (renamed) return {};
  const auto has_new_name = RefersToFile(file_system, target, file);
  // RenameWithoutReplacing can fail between its two steps.
  if (has_new_name == true && RefersToFile(file_system, source, file) != false) {
    return Fail(errc::io_error);
  }
  return ResolveFailure(renamed.error(), has_new_name);
}

}  // namespace

bool IsNfsTemporaryName(const MountInfo& mount, std::string_view name) {
  constexpr std::string_view kPrefix = ".nfs";
  constexpr std::size_t kDigitCount = 24;
  return IsNfs(mount) && name.size() == kPrefix.size() + kDigitCount && name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

SystemResult<ScopedDescriptor> OpenAbsolute(FileSystem& file_system, std::string_view path) {
  return file_system.OpenRoot(ToSystemPath(path)).map([&](Descriptor opened) {
    return ScopedDescriptor(file_system, opened);
  });
}

SystemResult<ScopedDescriptor> OpenForReading(FileSystem& file_system, Descriptor directory,
                                              const std::string& path) {
  return file_system.OpenFile(directory, path, OpenMode::kRead).map([&](Descriptor opened) {
    return ScopedDescriptor(file_system, opened);
  });
}

SystemResult<bool> RefersToFile(FileSystem& file_system, const EntryName& entry,
                                FileIdentity file) {
  const auto metadata =
      file_system.GetMetadataAt(entry.directory, entry.name, GetIdentityCoherence(file));
  if (metadata) return GetIdentity(*metadata) == file;
  if (metadata.error() != errc::no_such_file_or_directory) return Fail(metadata.error());
  // A fenced ceph-fuse mount gives that error for every stat, also for that of the directory.
  const auto directory = file_system.GetMetadata(entry.directory);
  if (directory) return false;
  return Fail(IsRemovalError(directory.error()) ? kStaleFileError : directory.error());
}

SystemResult<> RenameEntry(FileSystem& file_system, const EntryName& source,
                           const EntryName& target, FileIdentity file, RenameMode mode,
                           const SplitRenameHook& before_split) {
  return ResolveRename(file_system, source, target, file,
                       CallRename(file_system, source, target, mode, before_split));
}

SystemResult<> RenameEntryByLink(FileSystem& file_system, const EntryName& source,
                                 const EntryName& target, FileIdentity file) {
  return ResolveRename(file_system, source, target, file,
                       RenameByLink(file_system, source.directory, source.name, file.inode,
                                    target.directory, target.name));
}

SystemResult<> LinkEntry(FileSystem& file_system, const EntryName& source, const EntryName& target,
                         FileIdentity file) {
  // The name that refuses a link can be gone by its lookup: the HiddenLinkSweeper removes a dead
  // node's. But GlusterFS can refuse an absent name that the file has had before, however often
  // that is tried.
  constexpr int kMaxAttemptCount = 2;
  SystemResult<> linked;
  for (int attempt_count = 1;; ++attempt_count) {
    linked = file_system.LinkFile(source.directory, source.name, target.directory, target.name);
    if (linked) return {};
    if (linked.error() != errc::file_exists) break;
    const auto existing = file_system.GetMetadataAt(target.directory, target.name);
    if (existing || existing.error() != errc::no_such_file_or_directory) break;
    if (attempt_count == kMaxAttemptCount) return Fail(errc::io_error);
  }
  const auto has_new_name = RefersToFile(file_system, target, file);
  // Another host has removed the target's directory, which therefore did not have the new name.
  if (IsRemovalError(linked.error()) && has_new_name == Fail(kStaleFileError)) return linked;
  return ResolveFailure(linked.error(), has_new_name);
}

SystemResult<bool> RemoveEntry(FileSystem& file_system, const EntryName& entry, FileIdentity file,
                               bool is_directory) {
  const auto exists = RefersToFile(file_system, entry, file);
  if (exists != true) return exists;
  const auto removed = is_directory ? file_system.RemoveDirectory(entry.directory, entry.name)
                                    : file_system.UnlinkFile(entry.directory, entry.name);
  if (removed) return true;
  const auto is_gone = RefersToFile(file_system, entry, file).map(std::logical_not());
  // The caller would take no_such_file_or_directory for a completed removal.
  return ResolveFailure(IsRemovalError(removed.error()) ? errc::io_error : removed.error(), is_gone)
      .map([] { return true; });
}

Task<Status> SyncNameOfEmptyParent(Storage& storage, const Tree& tree, const Location& location) {
  const std::string_view parent_path = GetParentPath(location.path);
  if (!location.is_parent_empty || !IsBelow(parent_path, tree.root->path)) {
    co_return Status::kSuccess;
  }
  const JobKey key = MakePathJobKey(tree.options.file_system_id, parent_path);
  const auto synced = co_await storage.Run(key, [&](FileSystem& file_system) {
    return file_system.OpenRoot(ToSystemPath(GetParentPath(parent_path)))
        .and_then([&](Descriptor directory) {
          return file_system.SyncFile(*ScopedDescriptor(file_system, directory));
        });
  });
  co_return ToRetryOrStatus(synced);
}

}  // namespace godwit::files
