#pragma once

#include <optional>
#include <string>

#include "files/directory_cache.h"
#include "files/location.h"
#include "files/tree.h"
#include "records/lock_service.h"

namespace godwit::files {

struct ResolveOptions {
  // The mode of Location::descriptor; a directory is never writable. nullopt opens nothing.
  std::optional<OpenMode> mode;
  // Location gets the entry's permissions and attributes. It also gets those of the parent if only
  // they can let the user see the entry. The caller checks them.
  bool needs_permissions = false;
  bool needs_parent_permissions = false;
  // If false, a symbolic link in the last name is the result. It also is if its target cannot be
  // reached, unless `mode` accesses data. Such a mode refuses links and special files.
  bool follows_last_link = true;
  // If false, an absent entry may still exist under a last name that differs in case.
  bool needs_proof_of_absence = true;
  // The caller's permit, if it holds no name lock and no descriptor. A lookup that loses a race
  // with a rename then waits for the name lock, so further renames cannot starve it. On network
  // storage it takes that lock before any scan.
  DescriptorBudget::Permit* revocable_permit = nullptr;
};

// Returns true if a path names nothing that the client can reach, and false after a storage error.
bool IsUnreachable(const Result<Location>& location);

// Finds the directory entry that a client's path names, if it may traverse each directory. It
// ignores case, and follows symbolic links that stay inside the share. A path in the stored case
// and without symbolic links takes one storage job, and any other calls in proportion to its depth.
class PathResolver {
 public:
  PathResolver(Scheduler& scheduler, Storage& storage, DescriptorCloser& closer,
               DirectoryCache& directories, records::LockService& locks)
      : scheduler_(scheduler),
        storage_(storage),
        closer_(closer),
        directories_(directories),
        locks_(locks) {}

  // `path` is from NormalizePath. Succeeds if the entry's parent exists.
  // Requires: a permit for Location::kDescriptorCount descriptors.
  Task<Result<Location>> ResolvePath(const Tree& tree, std::string path, ResolveOptions options);

  // After Location::CloseDescriptors, opens the parent again, and with `mode` the entry too. Fails
  // with kRetry if one of them has been removed or replaced.
  Task<Status> ReopenLocation(const Tree& tree, Location& location, std::optional<OpenMode> mode);

 private:
  class Walk;

  Scheduler& scheduler_;
  Storage& storage_;
  DescriptorCloser& closer_;
  DirectoryCache& directories_;
  records::LockService& locks_;
};

}  // namespace godwit::files
