#pragma once

#include <optional>
#include <string>

#include "file_store/dfs_format.h"
#include "file_store/location.h"
#include "file_store/tree.h"
#include "namespace/intents/recovery_gate.h"
#include "namespace/resolution/path_cache.h"

namespace godwit::files {

class UsedDirectories;

struct ResolveOptions {
  // How the caller is going to open the entry. A mode that accesses data refuses symbolic links
  // and special files.
  std::optional<OpenMode> mode;
  // If false, a symbolic link in the last name is the result. It also is if its target cannot be
  // reached, unless `mode` accesses data.
  bool follows_last_link = true;
  // The last name is read from the storage, because the caller has seen a sign of a direct change.
  bool bypasses_cache = false;
  // The lookup waits for the entry lock of a directory that is being created, instead of being
  // refused by its temporary permissions, and for that of a name whose races it keeps losing. It
  // also waits at the RecoveryGate. Requires: the caller holds no entry lock.
  bool can_lock_names = false;
  // If the lookup opens a regular file with OpenMode::kPath, the result keeps that descriptor, so
  // that the file's open needs no second lookup. The caller accounts for it in the budget.
  bool keeps_descriptor = false;
  // The last name is not looked up, and the result states that it is absent.
  bool skips_last_name = false;
  EntryLock* lock = nullptr;  // See LookupOptions.
  // The caller is going to pin the entry's directory, whose locks are requested with the last name.
  UsedDirectories* used_directories = nullptr;
};

// The directory at which a path enters another volume.
struct MountPoint {
  std::string path;  // Absolute and as stored.
  std::uint64_t device = 0;
  std::string remaining_path;  // Relative to `path`.
};

// Returns true if a path names nothing that the client can reach, and false after a storage error.
bool IsUnreachable(const Result<Location>& location);

// Finds the directory entry that a client's path names, if it may traverse each directory. It
// ignores case, and follows symbolic links that stay inside the share. A path in use takes one
// round trip and no storage call, at any depth.
class PathResolver {
 public:
  PathResolver(Storage& storage, EntryLocks& locks, names::NameService& names,
               DirectoryDescriptors& descriptors, NameLookup& lookup, PathCache& paths,
               RecoveryGate& gate)
      : storage_(storage),
        locks_(locks),
        names_(names),
        descriptors_(descriptors),
        lookup_(lookup),
        paths_(paths),
        gate_(gate) {}

  // `path` is from NormalizePath. Succeeds if the entry's parent exists. Fails with kNotSameDevice
  // if `path` enters another volume, and with kAccessDenied if a symbolic link does.
  Task<Result<Location>> ResolvePath(const Tree& tree, std::string path, ResolveOptions options);

  // Fails with kNotSameDevice if `path` does not enter another volume.
  Task<Result<MountPoint>> FindMountPoint(const Tree& tree, std::string path);

  // Fails with kObjectNameNotFound if `path` enters no DFS link.
  Task<Result<DfsLink>> FindDfsLink(const Tree& tree, std::string path);

  // Finds the directory with an absolute, stored path, which can be outside the tree. It checks no
  // access and follows no link. Fails with kObjectPathNotFound if there is none.
  Task<Result<Directory>> FindDirectory(const Tree& tree, std::string path);

  // The same for the user, and so with the limit on its entries. Fails with kAccessDenied if the
  // user cannot reach them through this tree.
  Task<Result<Directory>> EnterDirectory(const Tree& tree, std::string path);

  // Sets `directory.descriptor`. Fails with kRetry if the directory no longer has its path; the
  // next lookup then does not find it there.
  Task<Status> OpenDirectory(const Tree& tree, Directory& directory);

  // Returns true if OpenDirectory would make a call that is slow enough to be overlapped.
  bool NeedsPrefetch(const Tree& tree, const Directory& directory);
  // Makes that call, and needs no permit. It leaves any error to OpenDirectory.
  Task<> PrefetchDirectory(const Tree& tree, Directory directory);

  // Fails as OpenDirectory does, but compares the path on the storage: a cached descriptor follows
  // a directory that was moved directly, even out of the share. Precedes each change of an entry.
  Task<Status> VerifyDirectory(const Tree& tree, const Directory& directory);

  // Returns true if no node has changed the entry since ResolvePath, so that `location` still
  // describes it. False proves nothing. It takes at most one round trip.
  Task<bool> IsUnchanged(const Location& location);

  // Returns kAccessDenied if the storage has permissions of its own kind, as NFS does, that refuse
  // the user such an open of the directory.
  Task<Status> CheckStorageAccess(const Tree& tree, Directory& directory, OpenMode mode);

  // Sets `directory.is_write_refused`, before a check that lets the daemon remove or add one of its
  // entries.
  Task<Status> CheckStorageWriteAccess(const Tree& tree, Directory& directory);

 private:
  class Walk;

  // Reads every name of the directory's path from the storage, which corrects the caches.
  Task<> RefreshPath(const Tree& tree, const Directory& directory);

  Storage& storage_;
  EntryLocks& locks_;
  names::NameService& names_;
  DirectoryDescriptors& descriptors_;
  NameLookup& lookup_;
  PathCache& paths_;
  RecoveryGate& gate_;
};

}  // namespace godwit::files
