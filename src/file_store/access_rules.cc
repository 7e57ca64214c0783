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

// The rights that access a file's data, or let their holder get such a right.
constexpr AccessMask kDataRights =
    kReadData | kWriteData | kAppendData | kExecute | kWritePermissions | kWriteOwner;

AccessMask GetShareAccess(const Tree& tree) {
  return tree.options.is_read_only ? kFileAll & ~kModifyingRights : kFileAll;
}

// A change of the snapshots would falsify the previous versions.
AccessMask GetPathAccess(const Tree& tree, std::string_view path) {
  return tree.root->IsInSnapshots(path) ? kFileAll & ~kModifyingRights : GetShareAccess(tree);
}

AccessMask GetDirectoryAccess(const Tree& tree, const Directory& directory) {
  const AccessMask access = GetOwnAccess(tree, directory.permissions.value());
  return directory.is_write_refused ? access & ~kModifyingRights : access;
}

bool IsOwner(const Tree& tree, std::uint32_t uid) {
  return tree.token->HasSid(access::MakeUnixSid({UnixIdType::kUser, uid}));
}

bool IsDescriptorOwner(const Tree& tree, const FilePermissions& file) {
  return file.descriptor->owner && tree.token->HasSid(*file.descriptor->owner);
}

// POSIX leaves deletion to the directory, so for a file without a stored descriptor that decides.
bool CanDelete(const Tree& tree, const Location& location, AccessMask own_access) {
  const FilePermissions& file = location.permissions.value();
  const bool is_parent_stored = location.parent.permissions.value().is_stored;
  const AccessMask parent_access = GetDirectoryAccess(tree, location.parent);
  if (HasAny(parent_access, kDeleteChild)) return true;
  if (file.is_stored && HasAny(own_access, kDelete)) return true;
  if (is_parent_stored && file.is_stored) return false;
  return HasAny(parent_access, kWriteData) &&
         (IsOwner(tree, file.posix.uid) || !file.enforces_posix);
}

// Returns `current` with `descriptor`, and with the POSIX permissions that follow from it.
FilePermissions AssignDescriptor(const Tree& tree, FilePermissions current,
                                 SecurityDescriptor descriptor) {
  access::PosixPermissions& posix = current.posix;
  if (current.enforces_posix) {
    const auto owner = access::MapToUnixId(tree.options.identities, descriptor.owner.value());
    if (owner && owner->type == UnixIdType::kUser) posix.uid = owner->value;
    const auto group = access::MapToUnixId(tree.options.identities, descriptor.group.value());
    if (group && group->type == UnixIdType::kGroup &&
        (tree.token->HasSid(*descriptor.group) || tree.token->GetOptions().is_administrator)) {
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

// Samba resolves this SID too, whatever SID the user has there.
access::Sid GetOwnerSid(const Tree& tree) {
  return access::MakeUnixSid({UnixIdType::kUser, tree.token->GetOptions().uid});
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

// Returns permissions that keep the limit of `file` when they are written with a digest.
FilePermissions ApplyPosixLimit(const Tree& tree, FilePermissions file) {
  file.descriptor = GetLimitedDescriptor(tree, file);
  file.is_limited_by_posix = false;
  return file;
}

PosixAcl GetInheritedPosixAcl(const FilePermissions& parent) {
  const std::uint32_t mode = GetInheritedMode(parent, /*is_directory=*/false);
  const auto& default_acl = parent.posix.default_acl;
  return default_acl ? default_acl->ApplyCreationMode(mode) : PosixAcl::FromMode(mode);
}

// Returns true if a save would give `target` to an owner who is neither its own nor the user.
bool HasThirdOwner(const Tree& tree, const FilePermissions& source, const FilePermissions& target) {
  return (source.is_stored || source.enforces_posix) && !IsDescriptorOwner(tree, source) &&
         source.descriptor->owner != target.descriptor->owner;
}

// Returns permissions for `source` that allow others no more than it does now, and no more than
// `target` does, or nullopt if it has such permissions. An owner can read, so unless both files
// have the same one, the user becomes that.
std::optional<FilePermissions> IntersectPermissions(const Tree& tree, FilePermissions source,
                                                    const FilePermissions& target) {
  const bool has_third_owner = HasThirdOwner(tree, source, target);
  if (!source.is_stored && !target.is_stored) {
    const std::uint32_t uid = tree.token->GetOptions().uid;
    std::uint32_t limit = target.posix.acl.GetConservativeMode();
    // A member of either group can be in the other file's group, or among its others.
    // Every user is in the share's group.
    if (source.posix.gid != target.posix.gid) {
      if (target.posix.gid == tree.token->GetOptions().gid) limit |= (limit >> 3) & 07;
      limit = (limit & (limit >> 3) & 07) * 011;
    }
    if ((source.posix.acl == target.posix.acl && source.posix.gid == target.posix.gid) ||
        ((source.posix.acl.GetMode() & ~limit & 066) == 0 &&
         (!source.posix.acl.mask || (source.posix.acl.GetMode() & 060) == 0))) {
      source.posix.uid = uid;
      return has_third_owner ? std::optional(std::move(source)) : std::nullopt;
    }
    source.posix.acl = PosixAcl::FromMode(source.posix.acl.GetConservativeMode() & (limit | 0711));
    if (source.enforces_posix && source.posix.uid != target.posix.uid) source.posix.uid = uid;
    return source;
  }
  const access::Acl own_dacl = access::GetEffectiveDacl(*source.descriptor);
  access::Acl target_dacl = access::GetEffectiveDacl(*target.descriptor);
  // A denial for the owner of `target` must not move to the user.
  const std::optional<access::Sid>& target_owner = target.descriptor->owner;
  if (target_owner && target_owner != source.descriptor->owner &&
      !IsDescriptorOwner(tree, target)) {
    for (access::Ace& entry : target_dacl) {
      if (entry.IsDenying() && entry.sid == access::kOwnerRightsSid) entry.sid = *target_owner;
    }
  }
  const access::IdentityMap* identities = tree.options.identities;
  if (!has_third_owner && RestrictDacl(own_dacl, target_dacl, *tree.token, identities) == own_dacl)
    return std::nullopt;
  SecurityDescriptor descriptor = *GetVisibleDescriptor(tree, source);
  descriptor.control |= SecurityDescriptor::kDaclProtected;
  descriptor.dacl = IntersectDacls(target_dacl, own_dacl, *tree.token, identities);
  if (!CanEncode(descriptor)) descriptor.dacl = access::Acl();
  // The user's rights can come from different groups in the two lists. The user could delete
  // `target`, perhaps by a rule that does not apply to a stored descriptor.
  const AccessMask own_access = GetOwnAccess(tree, source) & (GetOwnAccess(tree, target) | kDelete);
  if (!HasAll(access::GetGrantedAccess(*tree.token, descriptor), own_access)) {
    descriptor.dacl->push_back({.access = own_access, .sid = GetOwnerSid(tree)});
  }
  if (!descriptor.owner || descriptor.owner != target.descriptor->owner)
    descriptor.owner = GetOwnerSid(tree);
  descriptor.group =
      descriptor.group.value_or(access::MakeUnixSid({UnixIdType::kGroup, source.posix.gid}));
  return AssignDescriptor(tree, std::move(source), std::move(descriptor));
}

// Returns the permissions that a new file has if PlanNewPermissions has returned `planned`.
FilePermissions GetNewFilePermissions(const Tree& tree, const FilePermissions& parent,
                                      std::optional<FilePermissions> planned) {
  if (planned) return *std::move(planned);
  const Credentials owner = GetNewOwner(tree, parent);
  FilePermissions file{
      .posix = {.uid = owner.uid, .gid = owner.gid, .acl = GetInheritedPosixAcl(parent)},
      .enforces_posix = parent.enforces_posix};
  file.descriptor = DeriveDescriptor(file, {});
  return file;
}

// Returns true if `file` may let another user read or write, and `document` does not.
bool AllowsMoreDataAccess(const Tree& tree, const FilePermissions& file,
                          const FilePermissions& document) {
  if (!file.is_stored && !document.is_stored)
    return IntersectPermissions(tree, file, document).has_value();
  access::Acl dacl = access::GetEffectiveDacl(*file.descriptor);
  for (access::Ace& entry : dacl) {
    if (entry.IsDenying()) continue;
    entry.access &= kDataRights;
    if (document.is_stored) continue;
    // A mode has no such rights, so they count as the access that they lead to.
    entry.access = (HasAny(entry.access, ~(kWriteData | kAppendData)) ? kReadData : kNone) |
                   (HasAny(entry.access, ~(kReadData | kExecute)) ? kWriteData : kNone);
  }
  std::erase_if(dacl, [](const access::Ace& entry) { return entry.access == kNone; });
  return RestrictDacl(dacl, access::GetEffectiveDacl(*GetLimitedDescriptor(tree, document)),
                      *tree.token, tree.options.identities) != dacl;
}

// Returns `file` with its owner's write bit. A mode lacks that because of the read-only attribute,
// which a file that may be unrelated does not take.
FilePermissions AddOwnerWriteBit(FilePermissions file) {
  const std::uint32_t mode = file.posix.acl.GetMode();
  if (file.is_stored || file.posix.acl.mask) return file;
  file.posix.acl = PosixAcl::FromMode(mode | 0200);
  file.descriptor = DeriveDescriptor(file, {});
  return file;
}

}  // namespace

bool HasInheritedPermissions(const FilePermissions& file, const FilePermissions& parent) {
  if (file.is_stored != parent.is_stored) return false;
  if (file.is_stored) {
    const SecurityDescriptor& descriptor = *file.descriptor;
    return descriptor.owner && descriptor.group &&
           descriptor.dacl == access::InheritDescriptor(
                                  *parent.descriptor, {false, *descriptor.owner, *descriptor.group})
                                  .dacl;
  }
  return file.posix.acl == GetInheritedPosixAcl(parent);
}

bool HasOnlyDefaultEntries(const FilePermissions& file) {
  return file.descriptor->HasControl(SecurityDescriptor::kDaclDefaulted) &&
         !file.descriptor->HasControl(SecurityDescriptor::kDaclProtected);
}

bool OwnsFilesOfRoot(const Tree& tree) { return IsOwner(tree, 0); }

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
         GetPathAccess(tree, location.path);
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
  if (!HasAll(available, granted == kNone ? kReadAttributes : granted)) {
    return Fail(Status::kAccessDenied);
  }
  return granted | (desired_access & kStreamData);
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
  if (!shows_own_owner && !limited->HasControl(SecurityDescriptor::kDaclDefaulted)) return limited;
  const auto descriptor = std::make_shared<SecurityDescriptor>(*limited);
  descriptor->control &= ~SecurityDescriptor::kDaclDefaulted;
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

std::optional<FilePermissions> PlanSuccession(const Tree& tree, const FilePermissions& source,
                                              const FilePermissions& predecessor) {
  if (!IsDescriptorOwner(tree, source) && (source.is_stored || source.enforces_posix))
    return std::nullopt;
  if (source.is_stored && !source.descriptor->HasControl(SecurityDescriptor::kDaclDefaulted))
    return std::nullopt;
  return IntersectPermissions(tree, source, ApplyPosixLimit(tree, predecessor));
}

bool IsPrivateFile(const Tree& tree, const FilePermissions& file, const FilePermissions& parent) {
  if (!file.is_limited_by_posix && HasInheritedPermissions(file, parent) &&
      (file.is_stored || file.posix.gid == GetNewOwner(tree, parent).gid)) {
    return false;
  }
  const auto planned = PlanNewPermissions(tree, parent, /*is_directory=*/false, nullptr);
  return planned && AllowsMoreDataAccess(tree, GetNewFilePermissions(tree, parent, *planned), file);
}

std::optional<FilePermissions> PlanRecreation(const Tree& tree, const FilePermissions& parent,
                                              std::optional<FilePermissions> planned,
                                              const FilePermissions& document, bool is_save) {
  const bool is_owner = IsDescriptorOwner(tree, document);
  const AccessMask document_access = GetOwnAccess(tree, document);
  // The new file cannot have the content of a document that its creator cannot read.
  if (!is_owner && !HasAny(document_access, kReadData)) return std::nullopt;
  const FilePermissions file = GetNewFilePermissions(tree, parent, std::move(planned));
  if (is_save && (is_owner || HasAny(document_access, kWriteData))) {
    if (!PlanSuccession(tree, file, document)) return std::nullopt;
    Location source;
    source.metadata = FileMetadata{.link_count = 1};
    source.permissions = file;
    return PlanReplacement(tree, source, document, parent);
  }
  const FilePermissions limit = AddOwnerWriteBit(ApplyPosixLimit(tree, document));
  if (!AllowsMoreDataAccess(tree, file, limit)) return std::nullopt;
  FilePermissions restricted = IntersectPermissions(tree, file, limit).value_or(file);
  if (!restricted.is_stored) {
    restricted.descriptor = DeriveDescriptor(restricted, {});
    return restricted;
  }
  // The file can be unrelated to `document`. So its creator loses no right, and its entries do not
  // count as chosen, which would let it publish a more private file that it replaces.
  SecurityDescriptor descriptor = *restricted.descriptor;
  descriptor.control |= SecurityDescriptor::kDaclDefaulted;
  const AccessMask own_access = GetOwnAccess(tree, file);
  if (!HasAll(access::GetGrantedAccess(*tree.token, descriptor), own_access)) {
    access::Acl& dacl = descriptor.dacl.value();
    dacl.insert(dacl.begin(), {.access = own_access, .sid = GetOwnerSid(tree)});
  }
  return AssignDescriptor(tree, std::move(restricted), std::move(descriptor));
}

bool CanTraverse(const Tree& tree, const FilePermissions& directory) {
  return HasAny(GetOwnAccess(tree, directory), kExecute) ||
         (directory.is_stored && IsDescriptorOwner(tree, directory));
}

bool CanListAndTraverse(const access::Token& token, const SecurityDescriptor& descriptor) {
  return HasAll(access::GetGrantedAccess(token, descriptor), kReadData | kExecute);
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
  return AssignDescriptor(tree, std::move(permissions), *std::move(descriptor));
}

Result<FilePermissions> PlanPermissionUpdate(const Tree& tree, const FilePermissions& current,
                                             const access::DescriptorUpdate& update) {
  const access::DescriptorPointer previous = GetVisibleDescriptor(tree, current);
  auto descriptor = ApplyUpdate(*tree.token, *previous, update);
  if (!descriptor) return Fail(descriptor.error());
  if (*descriptor == *previous && !current.is_stored) return current;
  if (!HasAny(update.parts, access::DescriptorParts::kDacl)) {
    descriptor->control |= current.descriptor->control & SecurityDescriptor::kDaclDefaulted;
  }
  if (!descriptor->owner)
    descriptor->owner = access::MakeUnixSid({UnixIdType::kUser, current.posix.uid});
  if (!descriptor->group)
    descriptor->group = access::MakeUnixSid({UnixIdType::kGroup, current.posix.gid});
  return AssignDescriptor(tree, current, *std::move(descriptor));
}

std::optional<FilePermissions> PlanReplacement(const Tree& tree, const Location& source_location,
                                               FilePermissions permissions,
                                               const FilePermissions& parent) {
  const FilePermissions source = ApplyPosixLimit(tree, source_location.permissions.value());
  permissions = ApplyPosixLimit(tree, std::move(permissions));
  // Otherwise the right to delete another user's file would suffice to read it, after a rename over
  // a file of one's own.
  if (!HasAny(GetOwnAccess(tree, source_location.permissions.value()), kReadData) &&
      !IsDescriptorOwner(tree, source)) {
    return std::nullopt;
  }
  const bool has_other_names = source_location.metadata.value().link_count > 1;
  if (has_other_names && !HasAny(GetOwnAccess(tree, source), kWritePermissions))
    return std::nullopt;
  const bool is_equivalent =
      source.is_stored == permissions.is_stored &&
      (source.is_stored ? source.descriptor->dacl == permissions.descriptor->dacl
                        : source.posix.acl == permissions.posix.acl &&
                              source.posix.gid == permissions.posix.gid);
  const bool has_rights_as_owner =
      permissions.is_stored ? std::ranges::count(access::GetEffectiveDacl(*permissions.descriptor),
                                                 access::kOwnerRightsSid, &access::Ace::sid) > 0
                            : permissions.posix.acl.mask.has_value();
  const bool needs_owner =
      has_rights_as_owner && source.descriptor->owner != permissions.descriptor->owner;
  if (is_equivalent && !needs_owner && !HasThirdOwner(tree, source, permissions))
    return std::nullopt;
  if (has_other_names || !HasInheritedPermissions(source, parent)) {
    // It can be a new version whose directory has changed since, or an older file that was moved
    // or linked here. Without a stored descriptor, nothing records a user's choice either.
    const bool is_chosen = source.is_stored && !HasInheritedPermissions(source, parent) &&
                           !source.descriptor->HasControl(SecurityDescriptor::kDaclDefaulted);
    return is_chosen ? std::nullopt : IntersectPermissions(tree, source, permissions);
  }
  // A user who could not have overwritten the file must not publish content in its owner's name.
  if (!HasAny(GetOwnAccess(tree, permissions), kWriteData)) {
    permissions.posix.uid = source.enforces_posix ? tree.token->GetOptions().uid : source.posix.uid;
    SecurityDescriptor descriptor = *permissions.descriptor;
    descriptor.owner = GetOwnerSid(tree);
    permissions.descriptor = std::make_shared<SecurityDescriptor>(std::move(descriptor));
  }
  return permissions;
}

}  // namespace godwit::files
