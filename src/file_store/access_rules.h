#pragma once

// What a tree's user may do with a file, and which permissions a file gets. Nothing here does I/O.
// docs/permissions.md states the rules.

#include <optional>

#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

// Returns true if the user has the owner's rights to root's files, which the kernel does not know.
bool OwnsFilesOfRoot(const Tree& tree);

// Returns the rights that `file` itself grants.
AccessMask GetOwnAccess(const access::Token& token, const FilePermissions& file);
// The same, within those that the share does.
AccessMask GetOwnAccess(const Tree& tree, const FilePermissions& file);

// Adds the rights that the parent grants, if `location` has its permissions.
// Requires: location.permissions.
AccessMask GetMaximalAccess(const Tree& tree, const Location& location);

// Returns the access of a handle for which the user has requested `desired_access`, or fails with
// kAccessDenied. Only a reconnection can write a read-only file. Requires: location.permissions.
Result<AccessMask> GrantAccess(const Tree& tree, const Location& location,
                               AccessMask desired_access, bool is_reconnection = false);

// Returns what a stat shows, or fails with kAccessDenied. Requires: location.permissions.
Result<FileInfo> GetVisibleInfo(const Tree& tree, const Location& location);

// Each user of an unprivileged daemon acts as that daemon, and so as the owner of a file without a
// stored descriptor.
access::DescriptorPointer GetVisibleDescriptor(const Tree& tree, const FilePermissions& file);

// Returns a descriptor that by itself grants other users no more than `file` does.
access::DescriptorPointer GetLimitedDescriptor(const Tree& tree, const FilePermissions& file);

// Returns true if `file` has the permissions that `parent` passes on.
bool HasInheritedPermissions(const FilePermissions& file, const FilePermissions& parent);

// Returns true if nobody has set the entries of `file`, or of a document that has restricted it.
bool HasOnlyDefaultEntries(const FilePermissions& file);

// Returns the permissions that `source` must get, if any, before it takes the name that
// `predecessor` has just lost. That need not be a save, so they allow nothing new.
std::optional<FilePermissions> PlanSuccession(const Tree& tree, const FilePermissions& source,
                                              const FilePermissions& predecessor);

// Returns true if a file that the user creates in `parent` may let others read or write, and `file`
// does not.
bool IsPrivateFile(const Tree& tree, const FilePermissions& file, const FilePermissions& parent);

// Returns the permissions that a new file must get instead of `planned`, the result of
// PlanNewPermissions, if it takes the name of `document` and they would allow more. Unless
// `is_save`, the file can be unrelated, so they allow others only what both do.
std::optional<FilePermissions> PlanRecreation(const Tree& tree, const FilePermissions& parent,
                                              std::optional<FilePermissions> planned,
                                              const FilePermissions& document, bool is_save);

// As in Samba, the owner in a stored descriptor needs no entry for it.
bool CanTraverse(const Tree& tree, const FilePermissions& directory);

// Returns true if the user can see the names in a directory with `descriptor`, and those below it.
bool CanListAndTraverse(const access::Token& token, const access::SecurityDescriptor& descriptor);

// Requires: directory.permissions.
bool CanAddEntry(const Tree& tree, const Directory& directory, bool is_directory);

// Returns the permission bits of a new file without a stored descriptor. It takes them from
// `parent`, so that those who share a directory share its files, or leaves them to a default ACL.
std::uint32_t GetInheritedMode(const FilePermissions& parent, bool is_directory);

// Returns the UID and GID of a new file.
Credentials GetNewOwner(const Tree& tree, const FilePermissions& parent);

// Returns the permissions to store on a new file, or nullopt if GetInheritedMode gives them.
// `requested` can be null. Fails as access::BuildNewDescriptor does.
Result<std::optional<FilePermissions>> PlanNewPermissions(
    const Tree& tree, const FilePermissions& parent, bool is_directory,
    const access::DescriptorUpdate* requested);

// Returns the permissions that result from `update`. Fails as access::ApplyUpdate does.
Result<FilePermissions> PlanPermissionUpdate(const Tree& tree, const FilePermissions& current,
                                             const access::DescriptorUpdate& update);

// A save renames a new file over the old one, which has `permissions`, in the directory `parent`.
// Returns those that the source needs so that this widens no access, or nullopt if it keeps its
// own: because they are equivalent, a user has chosen them, or this user may not change them.
std::optional<FilePermissions> PlanReplacement(const Tree& tree, const Location& source_location,
                                               FilePermissions permissions,
                                               const FilePermissions& parent);

}  // namespace godwit::files
