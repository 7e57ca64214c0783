#pragma once

// What a tree's user may do with a file, and which permissions a file gets. Nothing here does I/O.
// docs/permissions.md states the rules.

#include <optional>

#include "file_store/location.h"
#include "file_store/tree.h"
#include "file_store/types.h"

namespace godwit::files {

// The rights that access a file's data, or let their holder get such a right.
inline constexpr AccessMask kDataRights = AccessMask::kReadData | AccessMask::kWriteData |
                                          AccessMask::kAppendData | AccessMask::kExecute |
                                          AccessMask::kWritePermissions | AccessMask::kWriteOwner;

// Returns the SID with which the user owns files. Samba resolves it too, whatever SID the user has
// there.
access::Sid GetOwnerSid(const Tree& tree);

// Returns true if a directory with `descriptor` can be the user's home. The user owns it, or may
// add files while no other ordinary user owns it. Otherwise it can stem from an earlier account of
// that name, or from a colleague who would read it. Another owner is trusted if an entry names the
// user, unless `is_parent_writable`: the user could have created the directory without a privilege.
bool IsHomeOfUser(const Tree& tree, const access::SecurityDescriptor& descriptor,
                  bool is_parent_writable = false);

bool IsDescriptorOwner(const Tree& tree, const FilePermissions& file);

// Returns `current` with `descriptor`, and with the POSIX permissions that follow from it.
FilePermissions AssignDescriptor(const Tree& tree, FilePermissions current,
                                 access::SecurityDescriptor descriptor);

// Returns the tree in which an open with `desired_access` runs. That is `tree`, unless the open has
// the backup intent of a backup operator: then it is a copy whose token has that intent.
const Tree& SelectTree(const Tree& tree, AccessMask desired_access);
const Tree& SelectTree(Tree&& tree, AccessMask desired_access) = delete;

// Returns true if the user has rights that the kernel does not know of: the owner's to root's
// files, or those of backup intent.
bool CanOverridePosix(const Tree& tree);

// Returns the rights that `file` itself grants.
AccessMask GetOwnAccess(const access::Token& token, const FilePermissions& file);
// The same, within those that the share does.
AccessMask GetOwnAccess(const Tree& tree, const FilePermissions& file);

// Returns true if the entries of `file` stem from POSIX permissions or from a save, so that nobody
// has chosen them. They rely on the directories above. Copying, inheriting or adding to them does
// not change that; only replacing them or protecting the DACL does.
bool HasImpliedEntries(const FilePermissions& file);

// Returns the rights that `file` grants at the end of a path with `limit`.
AccessMask GetEntryAccess(const Tree& tree, const PathLimit& limit, const FilePermissions& file);

// The user's access to a path, which every route to a file checks: what its entries and label
// grant, with the rights that the parent adds, and within the limits of the ancestors and the
// share. The ancestors count if `location` has its parent's permissions. Requires:
// location.permissions.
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

// The same for a client. With backup intent, it has the hidden bits that protect a copy.
access::DescriptorPointer GetQueriedDescriptor(const Tree& tree, const FilePermissions& file);

// Returns a descriptor that by itself grants other users no more than `file` does.
access::DescriptorPointer GetLimitedDescriptor(const Tree& tree, const FilePermissions& file);

// As in Samba, the owner in a stored descriptor needs no entry for it.
bool CanTraverse(const Tree& tree, const FilePermissions& directory);

// Extends the path of `limit` by `directory`. One with kDaclLimitsDescendants allows no more below
// it than on itself, nor than it passes on.
void ApplyDescendantLimit(const Tree& tree, const FilePermissions& directory, PathLimit& limit);

// Returns true if listings and notifications omit the files to which `token` lacks
// access::kVisibilityRights. An administrator sees all, or its recursive change of permissions
// would miss some.
bool HidesUnreadableEntries(const Tree& tree, const access::Token& token);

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

// Returns `current` with `sacl`. Its entries do not become anybody's choice by that.
FilePermissions AssignSacl(const Tree& tree, const FilePermissions& current, access::Acl sacl);

// Returns the permissions that result from `update`. Fails as access::ApplyUpdate does.
Result<FilePermissions> PlanPermissionUpdate(const Tree& tree, const FilePermissions& current,
                                             const access::DescriptorUpdate& update);

}  // namespace godwit::files
