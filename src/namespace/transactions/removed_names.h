#pragma once

// Keeps a document private through a save that removes its name first, also if the client's node
// fails between the two steps. docs/permissions.md states the rules.

#include "files/context.h"

namespace godwit::files {

// Returns what a rename of `source` to `new_name` in `new_parent` implies.
TunnelCache::Removal ClassifyRename(const Location& source, const Directory& new_parent,
                                    std::string_view new_name, WallTime now);

// Returns the TunnelCache's entry for the name of `file`, if the user removes it.
TunnelCache::Predecessor MakePredecessor(const Tree& tree, const Location& file,
                                         FileTime creation_time, TunnelCache::Removal removal);

// Returns the name of the symbolic link `link` with the metadata, permissions and attributes of its
// target, if that is a private regular file.
Task<std::optional<Location>> ResolvePrivateTarget(Context& context, const Tree& tree,
                                                   const Location& link);

// Adds the name of `file` to this node's TunnelCache, and to every member's if the file is private.
// It waits only briefly for a silent member.
Task<> RememberName(Context& context, const Location& file, TunnelCache::Predecessor predecessor);

// Handles a message of RememberName.
void ImportRemovedNames(Context& context, NodeId sender, const proto::FilesMessage& message);

// Returns the result of PlanNewPermissions for the entry at `location`, or narrower permissions if
// it may be the next version of a document that the user has renamed.
Result<std::optional<FilePermissions>> PlanCreation(TunnelCache& tunnels, const Tree& tree,
                                                    const Location& location, bool is_directory,
                                                    const access::DescriptorUpdate* requested);

}  // namespace godwit::files
