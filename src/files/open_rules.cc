#include "files/open_rules.h"

#include "files/handle.h"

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
  return GetInitialAccess(options) == Access::kDelete;
}

Status CheckOptions(const Tree& tree, const OpenOptions& options) {
  if (options.disposition > Disposition::kOverwriteIf || options.share > Access::kAll ||
      (options.is_delete_on_close && !HasAny(options.access, AccessMask::kDelete)) ||
      (options.kind == FileKind::kDirectory &&
       (IsTruncating(options.disposition) || IsTemporary(options.dos_attributes)))) {
    return Status::kInvalidParameter;
  }
  const bool is_modifying = HasAny(GetInitialAccess(options), Access::kWrite | Access::kDelete) ||
                            HasAny(options.access, AccessMask::kWriteAttributes);
  return tree.options.is_read_only && is_modifying ? Status::kAccessDenied : Status::kSuccess;
}

Status CheckExistingFile(const Location& location, const OpenOptions& options) {
  const FileMetadata& file = *location.metadata;
  // A client that deletes a symbolic link has seen the type of its target.
  if (!IsDirectory(file) && options.kind == FileKind::kDirectory &&
      !(file.type == FileType::kSymbolicLink && OpensLinkItself(options))) {
    return Status::kNotADirectory;
  }
  if (IsDirectory(file) &&
      (options.kind == FileKind::kRegular || IsTruncating(options.disposition))) {
    return Status::kFileIsADirectory;
  }
  if (IsReadOnly(file) && HasAny(GetInitialAccess(options), Access::kWrite)) {
    return Status::kAccessDenied;
  }
  // Through a symbolic link, a deletion or rename would apply to a name that the client never gave.
  if (HasAny(options.access, AccessMask::kDelete) &&
      (!location.can_remove || location.is_symbolic_link_target)) {
    return Status::kAccessDenied;
  }
  if (options.is_delete_on_close && location.is_root) return Status::kAccessDenied;
  if (options.is_delete_on_close && IsReadOnly(file)) return Status::kCannotDelete;
  return Status::kSuccess;
}

Status CheckNewFile(const Tree& tree, const Location& location, const OpenOptions& options) {
  if (!CanCreate(options.disposition) || location.is_root) return Status::kObjectNameNotFound;
  if (tree.options.is_read_only) return Status::kAccessDenied;
  if (options.is_delete_on_close && options.is_created_read_only) return Status::kCannotDelete;
  return Status::kSuccess;
}

}  // namespace godwit::files
