#include "files/open/open_rules.h"

#include "access/access_check.h"
#include "file_store/access_rules.h"
#include "file_store/blocked_names.h"
#include "files/handles/handle.h"
#include "volumes/share_roots.h"

namespace godwit::files {

using locking::Access;

bool CanCreate(Disposition disposition) {
  return disposition != Disposition::kOpen && disposition != Disposition::kOverwrite;
}

CreateAction GetActionOnExistingFile(Disposition disposition) {
  if (disposition == Disposition::kSupersede) return CreateAction::kSuperseded;
  const bool is_overwrite =
      disposition == Disposition::kOverwrite || disposition == Disposition::kOverwriteIf;
  return is_overwrite ? CreateAction::kOverwritten : CreateAction::kOpened;
}

bool IsTruncating(Disposition disposition) {
  return GetActionOnExistingFile(disposition) != CreateAction::kOpened;
}

Access GetInitialAccess(const OpenOptions& options) {
  return GetAccessClasses(options.access) |
         (IsTruncating(options.disposition) ? Access::kWrite : Access::kNone) |
         (options.disposition == Disposition::kSupersede ? Access::kDelete : Access::kNone);
}

bool OpensLinkItself(const OpenOptions& options) {
  return options.is_for_restoration || GetInitialAccess(options) == Access::kDelete;
}

Status CheckOptions(const Tree& tree, const OpenOptions& options) {
  if (options.disposition > Disposition::kOverwriteIf || options.share > Access::kAll ||
      (options.is_delete_on_close && !HasAny(options.access, AccessMask::kDelete)) ||
      (options.kind == FileKind::kDirectory &&
       (IsTruncating(options.disposition) || IsTemporary(options.dos_attributes)))) {
    return Status::kInvalidParameter;
  }
  if (HasAny(options.access, AccessMask::kSystemSecurity) && !tree.token->IsPrivileged())
    return access::kPrivilegeNotHeld;
  const bool is_modifying = HasAny(GetInitialAccess(options), Access::kWrite | Access::kDelete) ||
                            HasAny(options.access, AccessMask::kWriteAttributes);
  return tree.options.is_read_only && is_modifying ? Status::kAccessDenied : Status::kSuccess;
}

Result<AccessMask> CheckExistingFile(const Tree& tree, const Location& location,
                                     const OpenOptions& options) {
  const FileMetadata& file = *location.metadata;
  // A client that deletes a symbolic link has seen the type of its target.
  if (!IsDirectory(file) && options.kind == FileKind::kDirectory &&
      !(file.type == FileType::kSymbolicLink && OpensLinkItself(options))) {
    return Fail(Status::kNotADirectory);
  }
  if (IsDirectory(file) &&
      (options.kind == FileKind::kRegular || IsTruncating(options.disposition))) {
    return Fail(Status::kFileIsADirectory);
  }
  if (options.is_for_restoration) return options.access & AccessMask::kBackupIntent;
  // Only its client vouches for a lost handle's access, but this user could clear the attribute.
  const bool is_reconnection =
      (options.is_replay || (options.lease != nullptr && options.lease->lost_grant_id)) &&
      HasAny(GetMaximalAccess(tree, location), AccessMask::kWriteAttributes);
  const auto access = GrantAccess(tree, location, options.access, is_reconnection);
  const AccessMask overwrite_rights =
      AccessMask::kWriteData |
      (options.is_created_read_only ? AccessMask::kWriteAttributes : AccessMask::kNone);
  if (!access ||
      (IsTruncating(options.disposition) && !GrantAccess(tree, location, overwrite_rights)) ||
      (options.is_delete_on_close && (location.is_root || tree.root->IsShareRoot(location.path)))) {
    return Fail(Status::kAccessDenied);
  }
  if (options.is_delete_on_close && location.IsReadOnly()) return Fail(Status::kCannotDelete);
  return access;
}

Result<AccessMask> CheckNewFile(const Tree& tree, const Location& location,
                                const OpenOptions& options, bool is_existing_name) {
  if (!CanCreate(options.disposition) || location.is_root) return Fail(Status::kObjectNameNotFound);
  if (!CanAddEntry(tree, location.parent, options.kind == FileKind::kDirectory) ||
      tree.root->IsInSnapshots(location.path) ||
      IsBlockedPath(tree, location.path, is_existing_name)) {
    return Fail(Status::kAccessDenied);
  }
  if (options.is_delete_on_close && options.is_created_read_only)
    return Fail(Status::kCannotDelete);
  // As in Windows, a creator gets what it requests, whatever the new file's descriptor says.
  using enum AccessMask;
  return (options.access & (kFileAll | kUncheckedRights)) |
         (HasAny(options.access, kMaximumAllowed) ? kFileAll : kNone);
}

std::optional<AttributeUpdate> GetAttributeUpdate(const OpenOptions& options,
                                                  const FileInfo& info) {
  const DosAttributes attributes =
      SetSparse(options.dos_attributes.value_or(info.dos_attributes),
                IsSparse(info.dos_attributes)) |
      (info.is_directory ? DosAttributes::kNone : DosAttributes::kArchive);
  if (attributes == info.dos_attributes && options.is_created_read_only == info.is_read_only)
    return std::nullopt;
  return AttributeUpdate{.is_read_only = options.is_created_read_only,
                         .dos_attributes = attributes};
}

}  // namespace godwit::files
