#pragma once

#include "effects/environment.h"
#include "file_store/location.h"
#include "files/handles/handle.h"
#include "namespace/resolution/path_resolver.h"

namespace godwit::files {

// Finds the directory entry through which a handle is open. It uses the daemon's credentials,
// because the open has checked the client's. The entry can be outside the handle's share after a
// rename through an enclosing share.
class LinkLocator {
 public:
  LinkLocator(Environment environment, Storage& storage, DescriptorCloser& closer,
              const records::LockService& locks, PathResolver& resolver, DescriptorBudget& budget)
      : environment_(environment),
        storage_(storage),
        closer_(closer),
        locks_(locks),
        resolver_(resolver),
        budget_(budget) {}

  // Returns what a lookup of the handle's path finds, and so usually makes no storage call. Returns
  // nullopt if that is not its file, during a rename, and if its user cannot reach that path.
  Task<std::optional<Location>> LookUpLink(const Handle& handle, EntryLock* lock = nullptr);

  // Returns the entry with its permissions and attributes, and without descriptors. It tries
  // LookUpLink first if it `uses_cache`, and otherwise fails as LocateLink does.
  Task<Result<Location>> ReadLink(const Handle& handle, bool uses_cache, EntryLock* lock = nullptr);

  // Returns the open directory that the cached paths have above the absolute `path`. After a direct
  // change it need not contain that entry.
  Task<Result<Directory>> OpenCachedParent(const Tree& tree, std::string_view path);

  // Returns true if a rename or replacement of the link has begun while it was open. Some FUSE
  // servers bind a lookup to its path, so the open that follows one can then find another file.
  bool WasRenamed(const Handle& handle) const;

  // The remaining methods verify the file's identity on the storage, and open the parent and, with
  // a `mode`, the file. The caller holds a permit for Location::kDescriptorCount descriptors.

  // Follows concurrent renames. Fails with kUnexpectedIoError if a program that bypasses the
  // cluster has removed, renamed or replaced the file.
  Task<Result<Location>> LocateLink(const Handle& handle, std::optional<OpenMode> mode);

  // The same for a link that may have been deleted, which gives kObjectNameNotFound.
  Task<Result<Location>> FindLink(const Handle& handle, std::optional<OpenMode> mode);

  // Returns the first of `paths` that refers to the handle's file, or fails with
  // kObjectNameNotFound. The handle need not have a claim.
  Task<Result<Location>> SearchPaths(const Handle& handle, std::vector<std::string> paths,
                                     std::optional<OpenMode> mode);

 private:
  Task<SystemResult<>> OpenLocation(const Handle& handle, std::optional<OpenMode> mode,
                                    Location& location);

  Environment environment_;
  Storage& storage_;
  DescriptorCloser& closer_;
  const records::LockService& locks_;
  PathResolver& resolver_;
  DescriptorBudget& budget_;
};

}  // namespace godwit::files
