#include "file_store/access_rules.h"

#include "access/access_check.h"
#include "access/inheritance.h"
#include "access/intersection.h"
#include "access/posix_mapping.h"
#include "file_store/recycle_bin_format.h"
#include "file_store/stored_permissions.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using enum AccessMask;
using access::Ace;
using access::PosixAcl;
using access::SecurityDescriptor;
using access::UnixIdType;

AccessMask GetShareAccess(const Tree& tree) {
  return tree.options.is_read_only ? kFileAll & ~kModifyingRights : kFileAll;
}

// A change of the snapshots would falsify the previous versions.
AccessMask GetPathAccess(const Tree& tree, const Location& location) {
  if (tree.root->IsInSnapshots(location.path)) return kFileAll & ~kModifyingRights;
  return GetShareAccess(tree) & GetRecycleBinLimit(tree, location);
}

AccessMask GetDirectoryAccess(const Tree& tree, const Directory& directory) {
  const AccessMask access =
      GetOwnAccess(tree, directory.permissions.value()) & directory.limit.directory_access;
  return directory.is_write_refused ? access & ~kModifyingRights : access;
}

bool IsOwner(const Tree& tree, std::uint32_t uid) {
  return tree.token->HasSid(access::MakeUnixSid({UnixIdType::kUser, uid}));
}

// POSIX leaves deletion to the directory, so for a file without a stored descriptor that decides.
bool CanDelete(const Tree& tree, const Location& location, AccessMask own_access) {
  const FilePermissions& file = location.permissions.value();
  const FilePermissions& parent = location.parent.permissions.value();
  const AccessMask parent_access = GetDirectoryAccess(tree, location.parent);
  if (!HasAny(access::GetLabelLimit(*tree.token, *file.descriptor), kDelete)) return false;
  if (HasAny(parent_access, kDeleteChild)) return true;
  if (file.is_stored && HasAny(own_access, kDelete)) return true;
  if ((parent.is_stored && file.is_stored) || !HasAny(parent_access, kWriteData)) return false;
  if (IsOwner(tree, file.posix.uid) || !file.enforces_posix) return true;
  // The right to delete each new file extends to an older one whose content the user could destroy.
  return parent.is_stored && HasAny(own_access, kWriteData) &&
         HasAny(GetInheritableAccess(*tree.token, *parent.descriptor, Ace::kObjectInherit),
                kDelete);
}

bool IsInherited(const Ace& entry) { return entry.HasAnyFlag(Ace::kInherited); }

// Returns the entries that somebody has set on `file` itself, as opposed to inherited ones.
SecurityDescriptor SelectChosenEntries(const FilePermissions& file) {
  const SecurityDescriptor& descriptor = *file.descriptor;
  SecurityDescriptor chosen{.dacl = access::Acl()};
  if (HasImpliedEntries(file)) return chosen;
  if (descriptor.HasControl(SecurityDescriptor::kDaclProtected)) {
    chosen.dacl = descriptor.dacl;
  } else if (descriptor.HasControl(SecurityDescriptor::kDaclAutoInherited)) {
    std::ranges::remove_copy_if(access::GetEffectiveDacl(descriptor),
                                std::back_inserter(*chosen.dacl), IsInherited);
  }
  return chosen;
}

// Returns the most that `limit` allows on `file`.
AccessMask SelectLimit(const Tree& tree, const PathLimit& limit, const FilePermissions& file) {
  if (limit.is_bypassing && HasImpliedEntries(file)) return kNone;
  const AccessMask inheriting_access =
      file.posix.is_directory ? limit.inheriting_directory_access : limit.inheriting_file_access;
  if (inheriting_access == kFileAll || IsDescriptorOwner(tree, file)) return limit.entry_access;
  return limit.entry_access &
         (inheriting_access | access::GetGrantedAccess(*tree.token, SelectChosenEntries(file)));
}

// Returns true if an entry of `descriptor` for the user's own account allows adding files.
bool HasOwnWriteEntry(const Tree& tree, const SecurityDescriptor& descriptor) {
  return std::ranges::any_of(access::GetEffectiveDacl(descriptor), [&](const Ace& entry) {
    return entry.type == access::AceType::kAllow && HasAny(entry.access, kWriteData) &&
           (entry.sid == tree.token->GetOptions().user_sid || entry.sid == GetOwnerSid(tree));
  });
}

// Only its creator has access to such an entry, and completes or deletes it.
bool IsInterruptedCreation(const FileMetadata& file) {
  return IsIncomplete(file) && (file.mode & 077) == 0 && (IsDirectory(file) || file.size == 0);
}

// The rights of a new file's group must not pass to the share's, which every user has.
bool NeedsParentGroup(const FilePermissions& parent) {
  const PosixAcl acl = parent.posix.default_acl.value_or(parent.posix.acl);
  return parent.enforces_posix && !parent.is_stored && acl.ApplyMask(acl.group) != acl.other;
}

// Group 0 is a default rather than a choice, so only a default ACL's entry passes it on.
bool InheritsGroup(const FilePermissions& parent) {
  return (parent.posix.special_bits & kSetGroupIdBit) != 0 ||
         (NeedsParentGroup(parent) && (parent.posix.gid != 0 || parent.posix.default_acl));
}

// Returns the rights that a new file can give to the share's group, which every user has. If only
// the named entries of `directory` admit users, that group stands for them.
access::PosixRights GetShareGroupRights(const PosixAcl& directory) {
  if (directory.named_entries.empty() || (directory.other & access::kPosixExecute) != 0)
    return directory.other;
  access::PosixRights common_rights = access::kPosixAll;
  for (const auto& [id, rights] : directory.named_entries) {
    if ((rights & access::kPosixExecute) != 0) common_rights &= rights;
  }
  return common_rights;
}

// Stores `descriptor` for `current`, with its POSIX owner and group if it names none.
FilePermissions CompleteAndAssignDescriptor(const Tree& tree, const FilePermissions& current,
                                            SecurityDescriptor descriptor) {
  if (!descriptor.owner)
    descriptor.owner = access::MakeUnixSid({UnixIdType::kUser, current.posix.uid});
  if (!descriptor.group)
    descriptor.group = access::MakeUnixSid({UnixIdType::kGroup, current.posix.gid});
  return AssignDescriptor(tree, current, std::move(descriptor));
}

// Returns the hidden bits that `file` has after a change that leaves its DACL as it is.
std::uint16_t GetRetainedControl(const FilePermissions& file) {
  // Storing the entries that a mode implies does not make them anybody's choice.
  return (file.descriptor->control & SecurityDescriptor::kHiddenControl) |
         (file.is_stored ? 0 : SecurityDescriptor::kDaclDefaulted);
}

// Returns true if `current` is the result of a save, and `updated` chooses no other grants.
bool KeepsSavedGrants(const SecurityDescriptor& current, const SecurityDescriptor& updated) {
  const auto list_grants = [](const SecurityDescriptor& descriptor) {
    access::Acl grants = access::GetEffectiveDacl(descriptor);
    std::erase_if(grants, [](const Ace& entry) { return entry.type != access::AceType::kAllow; });
    return grants;
  };
  return current.HasControl(SecurityDescriptor::kDaclProtected |
                            SecurityDescriptor::kDaclDefaulted) &&
         updated.HasControl(SecurityDescriptor::kDaclProtected) &&
         list_grants(current) == list_grants(updated);
}

// Returns a DACL that allows everything except what the kernel refuses of the accesses to data, and
// of the changes that would lift the limit.
access::Acl DerivePosixLimit(const access::PosixPermissions& posix) {
  access::Acl limit{{.access = kFileAll & ~kDataRights, .sid = access::kEveryoneSid},
                    {.access = kFileAll, .sid = access::kCreatorOwnerSid}};
  const SecurityDescriptor derived = access::DeriveDescriptor(posix);
  if ((posix.acl.owner & access::kPosixWrite) == 0) {
    limit.push_back({access::AceType::kDeny, 0, kWriteData | kAppendData, derived.owner.value()});
  }
  for (access::Ace entry : derived.dacl.value()) {
    entry.access &= kDataRights;
    if (entry.access != kNone) limit.push_back(std::move(entry));
  }
  return limit;
}

}  // namespace

bool IsDescriptorOwner(const Tree& tree, const FilePermissions& file) {
  return file.descriptor->owner && tree.token->HasSid(*file.descriptor->owner);
}

FilePermissions AssignDescriptor(const Tree& tree, FilePermissions current,
                                 SecurityDescriptor descriptor) {
  access::PosixPermissions& posix = current.posix;
  if (current.enforces_posix) {
    const auto owner = access::MapToUnixId(tree.options.identities, descriptor.owner.value());
    if (owner && owner->type == UnixIdType::kUser) posix.uid = owner->value;
    const auto group = access::MapToUnixId(tree.options.identities, descriptor.group.value());
    if (group && group->type == UnixIdType::kGroup &&
        (tree.token->HasSid(*descriptor.group) || tree.token->IsPrivileged())) {
      posix.gid = group->value;
    }
    posix = ProjectDescriptor(descriptor, tree.options.identities, posix);
  } else {
    // The daemon remains the owner. The host's other users lose rights, and gain none.
    const PosixAcl acl = ProjectDescriptor(descriptor, tree.options.identities, posix).acl;
    posix.acl = PosixAcl::FromMode((acl.GetConservativeMode() & posix.acl.GetConservativeMode()) |
                                   (posix.is_directory ? 0700 : 0600));
    posix.default_acl.reset();
  }
  current.descriptor = std::make_shared<SecurityDescriptor>(std::move(descriptor));
  current.is_stored = true;
  return current;
}

access::Sid GetOwnerSid(const Tree& tree) {
  return access::MakeUnixSid({UnixIdType::kUser, tree.token->GetOptions().uid});
}

const Tree& SelectTree(const Tree& tree, AccessMask desired_access) {
  if (!HasAny(desired_access, kBackupIntent)) return tree;
  if (!tree.backup_tree) {
    access::TokenPointer token = access::EnableBackupIntent(tree.token);
    if (token == tree.token) return tree;
    auto backup_tree = std::make_unique<Tree>();
    backup_tree->options = tree.options;
    backup_tree->root = tree.root;
    backup_tree->token = backup_tree->options.token = std::move(token);
    tree.backup_tree = backup_tree.release();
  }
  return *tree.backup_tree;
}

bool CanOverridePosix(const Tree& tree) {
  return IsOwner(tree, 0) || tree.token->GetOptions().has_backup_intent;
}

AccessMask GetOwnAccess(const access::Token& token, const FilePermissions& file) {
  AccessMask access = access::GetGrantedAccess(token, *file.descriptor);
  if (file.is_limited_by_posix) {
    access &= access::GetGrantedAccess(token, {.dacl = DerivePosixLimit(file.posix)});
  }
  if (!file.is_stored) {
    // POSIX shows a file's attributes and permissions to whoever reaches it, and exempts UID 0.
    access |=
        token.GetOptions().uid == 0 ? kFileAll : kReadAttributes | kReadPermissions | kSynchronize;
  }
  return access;
}

AccessMask GetOwnAccess(const Tree& tree, const FilePermissions& file) {
  return GetOwnAccess(*tree.token, file) & GetShareAccess(tree);
}

bool HasImpliedEntries(const FilePermissions& file) {
  if (!file.is_stored) return true;
  const SecurityDescriptor& descriptor = *file.descriptor;
  if (!descriptor.dacl) return false;
  const bool is_defaulted = descriptor.HasControl(SecurityDescriptor::kDaclDefaulted);
  if (descriptor.HasControl(SecurityDescriptor::kDaclProtected)) return is_defaulted;
  if (HasDerivedOwnerEntry(*descriptor.dacl)) return true;
  return std::ranges::any_of(*descriptor.dacl, [&](const Ace& entry) {
    // A daemon that does not run as root derives only this entry.
    const bool allows_everything = entry.type == access::AceType::kAllow &&
                                   entry.access == kFileAll && entry.sid == access::kEveryoneSid;
    return allows_everything && (!file.enforces_posix || (is_defaulted && !IsInherited(entry)));
  });
}

AccessMask GetEntryAccess(const Tree& tree, const PathLimit& limit, const FilePermissions& file) {
  return GetOwnAccess(tree, file) & SelectLimit(tree, limit, file);
}

AccessMask GetMaximalAccess(const Tree& tree, const Location& location) {
  const FilePermissions& file = location.permissions.value();
  const AccessMask own_access = GetOwnAccess(tree, file);
  AccessMask access = own_access & ~kDelete;
  if (location.parent.permissions) {
    if (HasAny(GetDirectoryAccess(tree, location.parent), kReadData)) access |= kReadAttributes;
    // Through a symbolic link, a deletion or rename would apply to a name that the client never
    // gave.
    if (!location.is_symbolic_link_target && CanDelete(tree, location, own_access))
      access |= kDelete;
    PathLimit limit = location.parent.limit;
    if (location.metadata && IsInterruptedCreation(*location.metadata)) limit.is_bypassing = false;
    access &= SelectLimit(tree, limit, file);
  }
  // An SMB client can read with this right, and nobody can correct a snapshot's inherited entry.
  if (!file.posix.is_directory && !HasAny(access, kReadData) &&
      (tree.root->protected_paths == nullptr || tree.root->IsInSnapshots(location.path))) {
    access &= ~kExecute;
  }
  return access & GetPathAccess(tree, location);
}

bool IsHomeOfUser(const Tree& tree, const SecurityDescriptor& descriptor, bool is_parent_writable) {
  if (descriptor.owner && tree.token->HasSid(*descriptor.owner)) return true;
  if (is_parent_writable &&
      descriptor.owner == access::MakeUnixSid({UnixIdType::kUser, access::kGuestUid})) {
    return false;
  }
  const bool is_provisioned = !is_parent_writable && HasOwnWriteEntry(tree, descriptor);
  if (const access::IdentityMap* identities = tree.options.identities;
      !is_provisioned && identities != nullptr && descriptor.owner) {
    const auto id = access::GetUnixId(*descriptor.owner);
    const auto owner = id ? identities->FindSidByUnixId(*id) : descriptor.owner;
    if (owner && identities->IsOrdinaryUser(*owner)) return false;
  }
  return HasAny(access::GetGrantedAccess(*tree.token, descriptor), kWriteData);
}

Result<AccessMask> GrantAccess(const Tree& tree, const Location& location,
                               AccessMask desired_access, bool is_reconnection) {
  AccessMask maximal_access = GetMaximalAccess(tree, location);
  const FileMetadata& file = location.metadata.value();
  if (file.type != FileType::kRegular && !IsDirectory(file)) {
    maximal_access &= ~(kReadData | kWriteData | kAppendData | kExecute);
  } else if (!IsDirectory(file) && location.IsReadOnly() && !is_reconnection) {
    maximal_access &= ~(kWriteData | kAppendData);
    // MS-FSA 2.1.5.1.2.1
    if (!HasAny(desired_access, kDeleteChild)) maximal_access &= ~kDeleteChild;
  }
  // A home directory is the root of its tree.
  if (!tree.options.home_path.empty() && tree.options.path_in_share.empty() &&
      location.parent.path == tree.root->path) {
    maximal_access &= ~kDelete;
  }
  AccessMask available = maximal_access;
  if (tree.token->GetOptions().is_administrator) {
    available |= access::kAdministratorRights & GetPathAccess(tree, location);
  }
  AccessMask required = desired_access & kFileAll;
  // Many programs request all rights to a file that they only edit. POSIX reserves these two for
  // the owner, so such a program gets its handle without them.
  if (!location.permissions.value().is_stored)
    required &= available | ~(kWritePermissions | kWriteOwner);
  const AccessMask granted =
      required | (HasAny(desired_access, kMaximumAllowed) ? maximal_access : kNone);
  // Every open shows the file's attributes.
  const bool is_empty = granted == kNone && !HasAny(desired_access, kSystemSecurity);
  if (!HasAll(available, is_empty ? kReadAttributes : granted)) return Fail(Status::kAccessDenied);
  return granted | (desired_access & kUncheckedRights);
}

Result<FileInfo> GetVisibleInfo(const Tree& tree, const Location& location) {
  return GrantAccess(tree, location, kReadAttributes).map([&](AccessMask) {
    return ToFileInfo(location.metadata.value(), location.attributes.value());
  });
}

access::DescriptorPointer GetVisibleDescriptor(const Tree& tree, const FilePermissions& file) {
  const bool shows_own_owner = !file.is_stored && !file.enforces_posix;
  // A program can copy these entries to the document's next version.
  access::DescriptorPointer limited = GetLimitedDescriptor(tree, file);
  if (!shows_own_owner && (limited->control & SecurityDescriptor::kHiddenControl) == 0)
    return limited;
  const auto descriptor = std::make_shared<SecurityDescriptor>(*limited);
  descriptor->control &= ~SecurityDescriptor::kHiddenControl;
  if (shows_own_owner) descriptor->owner = GetOwnerSid(tree);
  return descriptor;
}

access::DescriptorPointer GetQueriedDescriptor(const Tree& tree, const FilePermissions& file) {
  access::DescriptorPointer visible = GetVisibleDescriptor(tree, file);
  const SecurityDescriptor& stored = *file.descriptor;
  const bool is_restricted =
      stored.HasControl(SecurityDescriptor::kDaclLimitsDescendants) ||
      stored.HasControl(SecurityDescriptor::kDaclProtected | SecurityDescriptor::kDaclDefaulted);
  if (!is_restricted || !tree.token->GetOptions().has_backup_intent) return visible;
  const auto descriptor = std::make_shared<SecurityDescriptor>(*visible);
  descriptor->control |= GetRetainedControl(file) | SecurityDescriptor::kReservedByteValid;
  return descriptor;
}

access::DescriptorPointer GetLimitedDescriptor(const Tree& tree, const FilePermissions& file) {
  if (!file.is_limited_by_posix) return file.descriptor;
  const auto descriptor = std::make_shared<SecurityDescriptor>(*file.descriptor);
  const access::Acl own_dacl = access::GetEffectiveDacl(*descriptor);
  const access::Acl limit = DerivePosixLimit(file.posix);
  const access::IdentityMap* identities = tree.options.identities;
  access::Acl& dacl =
      descriptor->dacl.emplace(RestrictDacl(own_dacl, limit, *tree.token, identities));
  // The limit's accounts keep what the descriptor grants to everybody.
  for (access::Ace& entry : RestrictDacl(limit, own_dacl, *tree.token, identities)) {
    if (entry.flags == 0 && (entry.IsDenying() || access::GetUnixId(entry.sid)))
      dacl.push_back(std::move(entry));
  }
  AppendAuthenticatedGrants(dacl, limit, own_dacl, identities);
  AppendJointGrants(dacl, own_dacl, limit, *tree.token, identities);
  const AccessMask own_access = GetOwnAccess(*tree.token, file);
  if (!HasAll(access::GetGrantedAccess(*tree.token, *descriptor), own_access)) {
    dacl.insert(dacl.begin(), {.access = own_access, .sid = GetOwnerSid(tree)});
  }
  if (!CanEncode(*descriptor)) descriptor->dacl = access::Acl();
  return descriptor;
}

bool CanTraverse(const Tree& tree, const FilePermissions& directory) {
  return HasAny(GetOwnAccess(tree, directory), kExecute) ||
         (directory.is_stored && IsDescriptorOwner(tree, directory));
}

void ApplyDescendantLimit(const Tree& tree, const FilePermissions& directory, PathLimit& limit) {
  limit.directory_access = SelectLimit(tree, limit, directory);
  const SecurityDescriptor& descriptor = *directory.descriptor;
  if (!descriptor.HasControl(SecurityDescriptor::kDaclLimitsDescendants)) {
    if (HasAll(limit.inheriting_file_access & limit.inheriting_directory_access, kFileAll)) return;
    const SecurityDescriptor chosen = SelectChosenEntries(directory);
    limit.inheriting_file_access |= GetInheritableAccess(*tree.token, chosen, Ace::kObjectInherit);
    limit.inheriting_directory_access |=
        GetInheritableAccess(*tree.token, chosen, Ace::kContainerInherit);
    return;
  }
  if (tree.token->IsPrivileged() || IsDescriptorOwner(tree, directory)) return;
  const AccessMask access = GetOwnAccess(*tree.token, directory);
  if (!HasAny(access, kExecute)) limit.entry_access = kNone;
  if (!HasAny(access, kReadData))
    limit.entry_access &= ~(kDataRights & ~(kWriteData | kAppendData));
  if (!HasAny(access, kWriteData)) limit.entry_access &= ~kModifyingRights;
  limit.directory_access &= limit.entry_access;
  const AccessMask common_access = kReadAttributes | kReadPermissions | kSynchronize |
                                   (HasAny(access, kDeleteChild) ? kDelete : kNone);
  limit.inheriting_file_access &=
      common_access | GetInheritableAccess(*tree.token, descriptor, Ace::kObjectInherit);
  limit.inheriting_directory_access &=
      common_access | GetInheritableAccess(*tree.token, descriptor, Ace::kContainerInherit);
}

bool HidesUnreadableEntries(const Tree& tree, const access::Token& token) {
  return tree.options.hides_unreadable_entries && !token.IsPrivileged();
}

bool CanAddEntry(const Tree& tree, const Directory& directory, bool is_directory) {
  // Its expiry ignores permissions, so only a restore from a backup adds to a recycle bin.
  if (directory.recycle_bin_path_size != 0 && !tree.token->GetOptions().has_backup_intent)
    return false;
  return HasAny(GetDirectoryAccess(tree, directory), is_directory ? kAppendData : kWriteData);
}

std::uint32_t GetInheritedMode(const FilePermissions& parent, bool is_directory) {
  std::uint32_t mode =
      parent.posix.default_acl ? 0777 : parent.posix.acl.GetConservativeMode() | 0700;
  if (NeedsParentGroup(parent) && !InheritsGroup(parent))
    mode &= 0707 | (GetShareGroupRights(parent.posix.acl) << 3);
  return is_directory ? mode : mode & 0666;
}

Credentials GetNewOwner(const Tree& tree, const FilePermissions& parent) {
  const access::TokenOptions& user = tree.token->GetOptions();
  return {user.uid, InheritsGroup(parent) ? parent.posix.gid : user.gid};
}

Result<std::optional<FilePermissions>> PlanNewPermissions(
    const Tree& tree, const FilePermissions& parent, bool is_directory,
    const access::DescriptorUpdate* requested) {
  if (!parent.is_stored &&
      (requested == nullptr || requested->parts == access::DescriptorParts::kNone)) {
    return std::nullopt;
  }
  const Credentials owner = GetNewOwner(tree, parent);
  FilePermissions permissions{
      .posix = {.is_directory = is_directory, .uid = owner.uid, .gid = owner.gid},
      .enforces_posix = parent.enforces_posix};
  const access::NewFile file{is_directory, GetOwnerSid(tree),
                             access::MakeUnixSid({UnixIdType::kGroup, permissions.posix.gid})};
  auto descriptor =
      BuildNewDescriptor(*tree.token, *parent.descriptor, file,
                         requested != nullptr ? *requested : access::DescriptorUpdate());
  if (!descriptor) return Fail(descriptor.error());
  if (!is_directory &&
      (requested == nullptr || !HasAny(requested->parts, access::DescriptorParts::kDacl))) {
    descriptor->control |= SecurityDescriptor::kDaclDefaulted;
  }
  permissions = AssignDescriptor(tree, std::move(permissions), *std::move(descriptor));
  // WritePermissions then falls back to the mode, which limits a directory's files too.
  if (permissions.descriptor->HasControl(SecurityDescriptor::kDaclLimitsDescendants) &&
      is_directory)
    permissions.is_stored = false;
  return permissions;
}

FilePermissions AssignSacl(const Tree& tree, const FilePermissions& current, access::Acl sacl) {
  SecurityDescriptor descriptor = *GetVisibleDescriptor(tree, current);
  descriptor.control |= GetRetainedControl(current);
  descriptor.sacl = std::move(sacl);
  return CompleteAndAssignDescriptor(tree, current, std::move(descriptor));
}

Result<FilePermissions> PlanPermissionUpdate(const Tree& tree, const FilePermissions& current,
                                             const access::DescriptorUpdate& update) {
  const access::DescriptorPointer previous = GetVisibleDescriptor(tree, current);
  auto descriptor = ApplyUpdate(*tree.token, *previous, update);
  if (!descriptor) return Fail(descriptor.error());
  if (*descriptor == *previous && !current.is_stored) return current;
  if (!HasAny(update.parts, access::DescriptorParts::kDacl) ||
      KeepsSavedGrants(*current.descriptor, *descriptor)) {
    descriptor->control |= GetRetainedControl(current);
  } else if (descriptor->HasControl(SecurityDescriptor::kDaclProtected) ||
             update.values.HasControl(SecurityDescriptor::kDaclLimitsDescendants) ||
             std::ranges::none_of(access::GetEffectiveDacl(*descriptor), IsInherited)) {
    // The files below still have the entries that they inherited before the save.
    descriptor->control |= current.descriptor->control & SecurityDescriptor::kDaclLimitsDescendants;
  }
  return CompleteAndAssignDescriptor(tree, current, *std::move(descriptor));
}

}  // namespace godwit::files
