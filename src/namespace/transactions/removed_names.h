#pragma once

// Keeps a document private through a save that removes its name first. RemovedEntries has the
// state, and ComputeRestrictedPermissions the rule.

#include "namespace/resolution/path_resolver.h"
#include "namespace/transactions/removed_entries.h"

namespace godwit::files {

// Precedes the removal of the name `file`, which must not be acknowledged after a failure. After
// kDiskFull, every member has the entry, but this node has no intent log. Sets `published` as
// RemovedEntries::RecordRemoval does.
Task<Status> RecordRemovedName(RemovedEntries& removed_entries, PathResolver& resolver,
                               const Tree& tree, const Location& file,
                               proto::RemovedEntry* published = nullptr);

// Returns the result of PlanNewPermissions for the entry at `location`, restricted if the user has
// just removed a private file of that name.
Task<Result<std::optional<FilePermissions>>> PlanCreation(
    RemovedEntries& removed_entries, const Tree& tree, const Location& location, bool is_directory,
    const access::DescriptorUpdate* requested);

// Returns the permissions that `source` must get, if any, before a rename or hard link gives it the
// absent `name`.
Task<Result<std::optional<FilePermissions>>> PlanNewName(RemovedEntries& removed_entries,
                                                         const Tree& tree, const Location& source,
                                                         const Directory& directory,
                                                         std::string_view name);

// Returns the same as PlanNewName would after a removal of `target`, which `source` replaces.
// Nothing happens between those steps, so this publishes no entry.
Task<std::optional<FilePermissions>> PlanReplacedName(PathResolver& resolver, const Tree& tree,
                                                      const Location& source,
                                                      const Location& target);

}  // namespace godwit::files
