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
  bool needs_permissions = false;
  // If false, an absent entry may still exist under a last name that differs in case.
  bool needs_proof_of_absence = true;
  // The caller's permit, if it holds no name lock and no descriptor. A lookup that loses a race
  // with a rename then waits for the name lock, so further renames cannot starve it.
  DescriptorBudget::Permit* revocable_permit = nullptr;
};

// Finds the directory entry that a client's path names, with the client's credentials. It ignores
// case, and follows symbolic links that stay inside the share. A path in the stored case and
// without symbolic links takes one storage job.
class PathResolver {
 public:
  PathResolver(Storage& storage, DescriptorCloser& closer, DirectoryCache& directories,
               records::LockService& locks)
      : storage_(storage), closer_(closer), directories_(directories), locks_(locks) {}

  // `path` is from NormalizePath. Succeeds if the entry's parent exists.
  // Requires: a permit for Location::kDescriptorCount descriptors.
  Task<Result<Location>> ResolvePath(const Tree& tree, std::string path, ResolveOptions options) {
    return Resolve(tree, std::move(path), options, nullptr);
  }

  // After Location::CloseDescriptors, opens the parent again, and with `mode` the entry too. Fails
  // with kRetry if one of them has been removed or replaced.
  Task<Status> ReopenLocation(const Tree& tree, Location& location, std::optional<OpenMode> mode);

 private:
  // `outer_link_count` counts the symbolic links of the resolution that this one is part of.
  Task<Result<Location>> Resolve(const Tree& tree, std::string path, ResolveOptions options,
                                 int* outer_link_count);

  Storage& storage_;
  DescriptorCloser& closer_;
  DirectoryCache& directories_;
  records::LockService& locks_;
};

}  // namespace godwit::files
