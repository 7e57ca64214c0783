#pragma once

#include "namespace/resolution/path_resolver.h"
#include "namespace/resolution/used_directories.h"

namespace godwit::files {

// Takes the use locks of a path that has been looked up without them, and confirms that lookup.
class PathPinner {
 public:
  PathPinner(Scheduler& scheduler, Storage& storage, PathResolver& resolver,
             UsedDirectories& used_directories)
      : scheduler_(scheduler),
        storage_(storage),
        resolver_(resolver),
        used_directories_(used_directories) {}

  // No node renames `directory` or an ancestor while the result exists, or while a handle that is
  // opened meanwhile does. It takes no message if they are in use. Fails with kRetry if one has
  // been renamed, and with kWithdrawn.
  //
  // A caller that holds an entry lock clears `can_wait`, and gets kPending instead of waiting for a
  // rename.
  Task<Result<records::ScopedLock>> PinDirectory(const Tree& tree, const Directory& directory,
                                                 bool can_wait = true);

  // The same for the tree's root, for as long as that exists.
  Task<Status> PinRoot(const Tree& tree);

  // Reads those of the directory at the absolute `path`, up to the root of its volume.
  Task<SystemResult<Ancestors>> ReadAncestors(const Tree& tree, const std::string& path);

 private:
  Scheduler& scheduler_;
  Storage& storage_;
  PathResolver& resolver_;
  UsedDirectories& used_directories_;
};

}  // namespace godwit::files
