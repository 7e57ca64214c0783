#include "namespace/resolution/traversal.h"

#include "access/access_check.h"
#include "access/posix_mapping.h"
#include "file_store/access_rules.h"

namespace godwit::files {
namespace {

// Samba leaves traversal to the kernel, so its trees can have descriptors that do not allow it. The
// kernel cannot tell the users of an unprivileged daemon apart, nor a guest from another user.
bool IsTraversable(const Tree& tree, const FilePermissions& directory) {
  if (CanTraverse(tree, directory)) return true;
  const access::TokenOptions& user = tree.token->GetOptions();
  if (!directory.is_stored || !directory.enforces_posix || user.is_guest) return false;
  access::PosixPermissions posix = directory.posix;
  // Every user has the share's GID, but its bits can stand for an entry of that group's members.
  if (std::ranges::count(user.supplementary_gids, user.gid) == 0) {
    if (posix.gid == user.gid) posix.acl.group &= posix.acl.other;
    const auto entry = posix.acl.named_entries.find({access::UnixIdType::kGroup, user.gid});
    if (entry != posix.acl.named_entries.end()) entry->second &= posix.acl.other;
  }
  return HasAny(access::GetGrantedAccess(*tree.token, access::DeriveDescriptor(posix)),
                AccessMask::kExecute);
}

// Returns true if the entries were neither set nor inherited, as after a change of only the
// owner.
bool HasImpliedEntries(const FilePermissions& permissions) {
  const auto is_inherited = [](const access::Ace& entry) {
    return entry.HasAnyFlag(access::Ace::kInherited);
  };
  const access::SecurityDescriptor& descriptor = *permissions.descriptor;
  return !permissions.is_stored ||
         (descriptor.HasControl(access::SecurityDescriptor::kDaclDefaulted) &&
          std::ranges::none_of(access::GetEffectiveDacl(descriptor), is_inherited));
}

}  // namespace

bool Traversal::EnterDirectory(const FilePermissions& directory) {
  descendant_limit_ &= files::GetDescendantLimit(*tree_, directory);
  if (descendant_limit_ == AccessMask::kNone) return false;
  is_directory_stored_ = directory.is_stored;
  const bool is_traversable = IsTraversable(*tree_, directory);
  if (!directory.is_stored) return is_traversable;
  if (is_bypassing_ && HasImpliedEntries(directory)) return tree_->token->IsPrivileged();
  is_bypassing_ = !is_traversable;
  // The limit can come from a chmod that was meant to close the directory.
  return is_traversable || (tree_->options.traverse_bypass_time && !directory.is_limited_by_posix);
}

bool Traversal::IsEntryProtected(const EntryValue& entry) const {
  // An incomplete file is private, and gets its descriptor before its creator releases the name.
  return IsRestricted() && HasImpliedEntries(*entry.permissions) && !IsIncomplete(entry.metadata);
}

}  // namespace godwit::files
