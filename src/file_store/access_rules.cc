#include "file_store/access_rules.h"

#include "access/access_check.h"
#include "access/inheritance.h"
#include "access/intersection.h"
#include "access/posix_mapping.h"
#include "file_store/stored_permissions.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using enum AccessMask;
using access::PosixAcl;
using access::SecurityDescriptor;
using access::UnixIdType;

AccessMask GetShareAccess(const Tree& tree) {
  return tree.options.is_read_only ? kFileAll & ~kModifyingRights : kFileAll;
}

// A change of the snapshots would falsify the previous versions.
AccessMask GetPathAccess(const Tree& tree, std::string_view path) {
  return tree.root->IsInSnapshots(path) ? kFileAll & ~kModifyingRights : GetShareAccess(tree);
}

AccessMask GetDirectoryAccess(const Tree& tree, const Directory& directory) {
  const AccessMask access =
      GetOwnAccess(tree, directory.permissions.value()) & directory.descendant_limit;
  return directory.is_write_refused ? access & ~kModifyingRights : access;
}

bool IsOwner(const Tree& tree, std::uint32_t uid) {
  return tree.token->HasSid(access::MakeUnixSid({UnixIdType::kUser, uid}));
}

// POSIX leaves deletion to the directory, so for a file without a stored descriptor that decides.
bool CanDelete(const Tree& tree, const Location& location, AccessMask own_access) {
  const FilePermissions& file = location.permissions.value();
  const bool is_parent_stored = location.parent.permissions.value().is_stored;
  const AccessMask parent_access = GetDirectoryAccess(tree, location.parent);
  if (!HasAny(access::GetLabelLimit(*tree.token, *file.descriptor), kDelete)) return false;
  if (HasAny(parent_access, kDeleteChild)) return true;
  if (file.is_stored && HasAny(own_access, kDelete)) return true;
  if (is_parent_stored && file.is_stored) return false;
  return HasAny(parent_access, kWriteData) &&
         (IsOwner(tree, file.posix.uid) || !file.enforces_posix);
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

AccessMask GetMaximalAccess(const Tree& tree, const Location& location) {
  const AccessMask own_access = GetOwnAccess(tree, location.permissions.value());
  if (!location.parent.permissions)
    return own_access & ~kDelete & GetPathAccess(tree, location.path);
  const bool can_list = HasAny(GetDirectoryAccess(tree, location.parent), kReadData);
  // Through a symbolic link, a deletion or rename would apply to a name that the client never gave.
  const bool can_delete =
      !location.is_symbolic_link_target && CanDelete(tree, location, own_access);
  return ((own_access & ~kDelete) | (can_list ? kReadAttributes : kNone) |
          (can_delete ? kDelete : kNone)) &
         GetPathAccess(tree, location.path) & location.parent.descendant_limit;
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
  // An SMB client can read with this right, and nobody can correct a snapshot's inherited entry.
  if (!IsDirectory(file) && !HasAny(maximal_access, kReadData) &&
      (tree.root->protected_paths == nullptr || tree.root->IsInSnapshots(location.path))) {
    maximal_access &= ~kExecute;
  }
  AccessMask available = maximal_access;
  if (tree.token->GetOptions().is_administrator) {
    available |= access::kAdministratorRights & GetPathAccess(tree, location.path);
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

AccessMask GetDescendantLimit(const Tree& tree, const FilePermissions& directory) {
  if (!directory.descriptor->HasControl(SecurityDescriptor::kDaclLimitsDescendants) ||
      tree.token->IsPrivileged() || IsDescriptorOwner(tree, directory)) {
    return kFileAll;
  }
  const AccessMask access = GetOwnAccess(*tree.token, directory);
  if (!HasAny(access, kExecute)) return kNone;
  AccessMask limit = kFileAll;
  if (!HasAny(access, kReadData)) limit &= ~(kDataRights & ~(kWriteData | kAppendData));
  if (!HasAny(access, kWriteData)) limit &= ~kModifyingRights;
  return limit;
}

bool HidesUnreadableEntries(const Tree& tree, const access::Token& token) {
  return tree.options.hides_unreadable_entries && !token.IsPrivileged();
}

bool CanAddEntry(const Tree& tree, const Directory& directory, bool is_directory) {
  return HasAny(GetDirectoryAccess(tree, directory), is_directory ? kAppendData : kWriteData);
}

std::uint32_t GetInheritedMode(const FilePermissions& parent, bool is_directory) {
  const std::uint32_t mode =
      parent.posix.default_acl ? 0777 : parent.posix.acl.GetConservativeMode() | 0700;
  return is_directory ? mode : mode & 0666;
}

Credentials GetNewOwner(const Tree& tree, const FilePermissions& parent) {
  const access::TokenOptions& user = tree.token->GetOptions();
  // The rights of the directory's group must not pass to the share's, which every user has.
  const access::PosixPermissions& posix = parent.posix;
  const PosixAcl acl = posix.default_acl.value_or(posix.acl);
  const bool has_group_rights =
      !parent.is_stored && posix.gid != 0 && (acl.group & ~acl.other) != 0 &&
      (IsOwner(tree, posix.uid) ||
       tree.token->HasSid(access::MakeUnixSid({UnixIdType::kGroup, posix.gid})));
  const bool inherits_group = has_group_rights || (posix.special_bits & kSetGroupIdBit) != 0;
  return {user.uid, inherits_group ? parent.posix.gid : user.gid};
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

Result<FilePermissions> PlanPermissionUpdate(const Tree& tree, const FilePermissions& current,
                                             const access::DescriptorUpdate& update) {
  const access::DescriptorPointer previous = GetVisibleDescriptor(tree, current);
  auto descriptor = ApplyUpdate(*tree.token, *previous, update);
  if (!descriptor) return Fail(descriptor.error());
  if (*descriptor == *previous && !current.is_stored) return current;
  // Storing the entries that a mode implies does not make them anybody's choice.
  if (!HasAny(update.parts, access::DescriptorParts::kDacl) &&
      (!current.is_stored || current.descriptor->HasControl(SecurityDescriptor::kDaclDefaulted))) {
    descriptor->control |= SecurityDescriptor::kDaclDefaulted;
  }
  // The files below still have the entries that they inherited before the save.
  if (!HasAny(update.parts, access::DescriptorParts::kDacl) ||
      descriptor->HasControl(SecurityDescriptor::kDaclProtected)) {
    descriptor->control |= current.descriptor->control & SecurityDescriptor::kDaclLimitsDescendants;
  }
  if (!descriptor->owner)
    descriptor->owner = access::MakeUnixSid({UnixIdType::kUser, current.posix.uid});
  if (!descriptor->group)
    descriptor->group = access::MakeUnixSid({UnixIdType::kGroup, current.posix.gid});
  return AssignDescriptor(tree, current, *std::move(descriptor));
}

}  // namespace godwit::files
