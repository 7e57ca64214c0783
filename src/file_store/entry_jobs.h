#pragma once

// The storage calls that change a directory entry. Each runs inside a Storage job, under the
// entry's lock.
//
// A call can fail although it took effect: if a reply is lost, an NFS client repeats the request,
// and reports the error of that second execution. After an error, these functions therefore read
// the entries, and succeed if the change has been made. They fail with io_error if that is unknown.

#include <string>

#include "file_store/location.h"
#include "file_store/tree.h"
#include "volumes/share_roots.h"

namespace godwit::files {

struct EntryName {
  Descriptor directory;
  std::string name;
};

inline EntryName GetEntryName(const Location& location) {
  return {*location.parent.descriptor, location.GetName()};
}

// If this host unlinks or replaces a file that it has open, NFS and libfuse first rename it to a
// name of their own. The replacement is then not atomic, and clients see that name.
inline bool RenamesOpenFiles(const MountInfo& mount) {
  return !mount.is_local && mount.type.find("ceph") == std::string::npos;
}

// NFS does that also during a lookup of the file, which no lock excludes.
inline bool IsNfs(const MountInfo& mount) { return mount.type.starts_with("nfs"); }

// Returns true for such a name, whose file has been deleted or replaced.
bool IsNfsTemporaryName(const MountInfo& mount, std::string_view name);

// After a rename over a file, ceph-fuse reports that file's other links as absent on this host.
// Such a target is unlinked first, so a lookup that misses a known name waits for its entry lock.
inline bool HidesOtherLinksOfReplacedFiles(const MountInfo& mount) {
  return mount.type == "fuse.ceph-fuse";
}

// A lookup returns the inode number, so only a birth time needs a second request.
inline Coherence GetIdentityCoherence(FileIdentity file) {
  return file.birth_time == WallTime() ? Coherence::kSkipped : Coherence::kEnforced;
}

SystemResult<ScopedDescriptor> OpenForReading(FileSystem& file_system, Descriptor directory,
                                              const std::string& path);
SystemResult<ScopedDescriptor> OpenAbsolute(FileSystem& file_system, std::string_view path);

// Returns false if `entry` is absent or refers to another file.
SystemResult<bool> RefersToFile(FileSystem& file_system, const EntryName& entry, FileIdentity file);

// `source` refers to `file`. RenameWithoutReplacing describes `before_split`.
SystemResult<> RenameEntry(FileSystem& file_system, const EntryName& source,
                           const EntryName& target, FileIdentity file, RenameMode mode,
                           const SplitRenameHook& before_split = nullptr);
SystemResult<> RenameEntryByLink(FileSystem& file_system, const EntryName& source,
                                 const EntryName& target, FileIdentity file);
SystemResult<> LinkEntry(FileSystem& file_system, const EntryName& source, const EntryName& target,
                         FileIdentity file);

// Does nothing, and returns false, unless `entry` refers to `file`.
SystemResult<bool> RemoveEntry(FileSystem& file_system, const EntryName& entry, FileIdentity file,
                               bool is_directory);

// Returns kRetry if the addition of an entry lost a race: its directory was removed, or a program
// that bypasses the cluster has removed its source or taken its name.
inline Status ToRetryOrStatus(const SystemResult<>& result) {
  const bool is_race =
      !result && (IsRemovalError(result.error()) || result.error() == std::errc::file_exists);
  return is_race ? Status::kRetry : ToStatus(result);
}

// Precedes the addition of the entry at `location`. If its directory is empty, the request that
// created it may still be in progress or have died, so this makes the directory's name durable.
// Syncing a file's own directory then suffices to make its whole path durable.
Task<Status> SyncNameOfEmptyParent(Storage& storage, const Tree& tree, const Location& location);

}  // namespace godwit::files
