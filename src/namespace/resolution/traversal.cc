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

}  // namespace

bool Traversal::EnterDirectory(const FilePermissions& directory) {
  ApplyDescendantLimit(*tree_, directory, limit_);
  if (limit_.entry_access == AccessMask::kNone) return false;
  is_directory_stored_ = directory.is_stored;
  const bool is_traversable = IsTraversable(*tree_, directory);
  if (!directory.is_stored) return is_traversable;
  // An administrator must reach a file to give it a descriptor.
  const bool is_privileged = tree_->token->IsPrivileged();
  if (is_bypassing_ && HasImpliedEntries(directory)) return is_privileged;
  is_bypassing_ = !is_traversable;
  limit_.is_bypassing = is_bypassing_ && !is_privileged;
  // The limit can come from a chmod that was meant to close the directory.
  return is_traversable || (tree_->options.traverse_bypass_time && !directory.is_limited_by_posix &&
                            (is_privileged || !HasImpliedEntries(directory)));
}

bool Traversal::IsEntryProtected(const EntryValue& entry) const {
  // An incomplete entry can get its descriptor before its creator releases the name, for which an
  // open waits. GetMaximalAccess decides afterwards.
  return limit_.is_bypassing && HasImpliedEntries(*entry.permissions) &&
         (!IsIncomplete(entry.metadata) ||
          (!IsDirectory(entry.metadata) && entry.metadata.size != 0));
}

}  // namespace godwit::files
