#pragma once

// Reads and writes a file's permissions; docs/permissions.md has the formats. The functions run
// inside a Storage job, with the daemon's credentials.

#include "access/posix_acl.h"
#include "access/security_descriptor.h"
#include "file_store/extended_attributes.h"

namespace godwit::files {

// Independent of the user who reads them.
struct FilePermissions {
  access::PosixPermissions posix;
  access::DescriptorPointer descriptor;  // Never null. An undecodable one has an empty DACL.
  bool is_stored = false;                // Otherwise `descriptor` shows what `posix` allows.
  // The daemon runs as root. In any other, all users have the daemon's POSIX identity, so a file
  // without a stored descriptor allows everything.
  bool enforces_posix = true;
  // `posix` restricts the stored descriptor, which has no digest that could show a chmod.
  bool is_limited_by_posix = false;
  // WritePermissions has not finished storing this directory's first kUnprivilegedNtaclKey.
  bool is_incomplete = false;
  // Replaces the ACL of `posix` if the storage cannot keep a descriptor that a save has planned.
  std::optional<std::uint16_t> fallback_mode;
};

// Returns true if `current` has the access ACL that WritePermissions stores for `planned` together
// with kUnprivilegedNtaclKey.
bool HasPlannedAcl(const FilePermissions& current, const FilePermissions& planned);

SystemResult<FilePermissions> ReadPermissions(const ExtendedAttributes& file);

// The descriptor takes effect in one step, before `posix` does. The storage may get narrower POSIX
// permissions than those, if it has no POSIX ACLs or no space for them.
// Requires: the file's attribute lock, or that no other client can reach the file.
SystemResult<> WritePermissions(const ExtendedAttributes& file, const FilePermissions& permissions);

// The same with one call, if `current`, which was read under that lock, differs from `permissions`
// only in the stored descriptor.
SystemResult<> ReplacePermissions(const ExtendedAttributes& file, const FilePermissions& current,
                                  const FilePermissions& permissions);

// Syncs the file through a new descriptor. An error in `sync_result` can be the storage's only
// report that writes to the file are lost, so the caller passes it to LostWrites.
SystemResult<> SyncPermissions(const ExtendedAttributes& file, SystemResult<>& sync_result);

// WritePermissions and SyncPermissions.
SystemResult<> WriteDurablePermissions(const ExtendedAttributes& file,
                                       const FilePermissions& permissions,
                                       SystemResult<>& sync_result);

// Gives a new regular file `permissions` with the fewest calls, except for their mode, which the
// caller sets next. Returns false if that needs WritePermissions, which may follow whatever this
// has written.
bool TryPrepareNewPermissions(FileSystem& file_system, Descriptor file,
                              const FileMetadata& metadata, bool has_inherited_acl,
                              const FilePermissions& permissions);

// Returns true if one call shows that the file still has the stored descriptor of `permissions`, or
// still has none. False proves nothing.
bool HasSameDescriptor(FileSystem& file_system, Descriptor file, const FileMetadata& metadata,
                       const FilePermissions& permissions);
// The same for the owner, group and mode of `metadata`, and the file's POSIX ACLs.
bool HasSamePosixPermissions(FileSystem& file_system, Descriptor file, const FileMetadata& metadata,
                             const FilePermissions& permissions);

// Makes a daemon that runs as root trust the file's kUnprivilegedNtaclKey. Returns false if the
// file has no such attribute that could apply. Requires: the caller runs as root.
SystemResult<bool> AdoptDescriptor(const ExtendedAttributes& file);

// On a file, the right to traverse lets an SMB client read. This takes it from each stored entry
// that lacks the right to read, and that a file has or would inherit: an inherited entry need not
// have that flag. Returns true if it has changed the descriptor.
SystemResult<bool> RestrictStoredTraversal(const ExtendedAttributes& file);

// Returns the descriptor of a file that has none stored.
access::DescriptorPointer DeriveDescriptor(const FilePermissions& permissions,
                                           const FileMetadata& file);

}  // namespace godwit::files
