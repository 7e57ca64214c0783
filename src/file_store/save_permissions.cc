#include "file_store/save_permissions.h"

#include "access/access_check.h"
#include "access/inheritance.h"
#include "access/intersection.h"
#include "access/posix_mapping.h"
#include "file_store/access_rules.h"

namespace godwit::files {
namespace {

using enum AccessMask;
using access::PosixAcl;
using access::SecurityDescriptor;
using access::UnixIdType;

// Returns permissions that keep the limit of `file` when they are written with a digest.
FilePermissions ApplyPosixLimit(const Tree& tree, FilePermissions file) {
  file.descriptor = GetLimitedDescriptor(tree, file);
  file.is_limited_by_posix = false;
  return file;
}

PosixAcl GetInheritedPosixAcl(const FilePermissions& parent, bool is_directory) {
  const std::uint32_t mode = GetInheritedMode(parent, is_directory);
  const auto& default_acl = parent.posix.default_acl;
  return default_acl ? default_acl->ApplyCreationMode(mode) : PosixAcl::FromMode(mode);
}

// An account has a SID of its own, and one for its UID.
bool HaveSameOwner(const Tree& tree, const SecurityDescriptor& first,
                   const SecurityDescriptor& second) {
  if (first.owner == second.owner) return true;
  if (!first.owner || !second.owner) return false;
  const auto first_id = access::MapToUnixId(tree.options.identities, *first.owner);
  return first_id && first_id == access::MapToUnixId(tree.options.identities, *second.owner);
}

// Returns true if a save would give `target` to an owner who is neither its own nor the user.
bool HasThirdOwner(const Tree& tree, const FilePermissions& source, const FilePermissions& target) {
  return (source.is_stored || source.enforces_posix) && !IsDescriptorOwner(tree, source) &&
         !HaveSameOwner(tree, *source.descriptor, *target.descriptor);
}

access::Ace MakeOwnEntry(const Tree& tree, const FilePermissions& file, AccessMask own_access) {
  return {.flags = file.posix.is_directory ? access::Ace::kInheritable : std::uint8_t{0},
          .access = own_access,
          .sid = GetOwnerSid(tree)};
}

// Inherited grants are nobody's choice for this file, whichever program has stored them. Only a
// file that the cluster has created has kDaclDefaulted.
bool HasChosenEntries(const FilePermissions& file, const std::optional<FilePermissions>& parent) {
  const SecurityDescriptor& descriptor = *file.descriptor;
  if (!file.is_stored || descriptor.HasControl(SecurityDescriptor::kDaclDefaulted)) return false;
  if (descriptor.HasControl(SecurityDescriptor::kDaclProtected)) return true;
  if (file.posix.is_directory && !descriptor.HasControl(SecurityDescriptor::kDaclAutoInherited))
    return false;
  return !(parent && HasInheritedPermissions(file, *parent)) &&
         std::ranges::any_of(access::GetEffectiveDacl(descriptor), [](const access::Ace& entry) {
           return !entry.IsDenying() && !entry.HasAnyFlag(access::Ace::kInherited);
         });
}

// Returns true if the modes of two files suffice to compare and intersect their permissions.
bool CanIntersectModes(const FilePermissions& source, const FilePermissions& target) {
  if (source.is_stored || target.is_stored) return false;
  if (!source.enforces_posix) return true;
  if (target.posix.default_acl && target.posix.default_acl != source.posix.default_acl)
    return false;
  const PosixAcl& own_acl = source.posix.acl;
  const PosixAcl& acl = target.posix.acl;
  const bool has_same_group = source.posix.gid == target.posix.gid;
  if ((own_acl.GetMode() & 077) == 0 || (acl.GetMode() & 077) == 0) return true;
  // A mode would lock out the users of named entries, and those who are in both files' groups.
  if (own_acl.mask || acl.mask) return has_same_group && own_acl == acl;
  return has_same_group || own_acl.group == own_acl.other || (acl.group & ~acl.other) == 0;
}

// IntersectPermissions for two files that have only modes.
std::optional<FilePermissions> IntersectModes(const Tree& tree, FilePermissions source,
                                              const FilePermissions& target) {
  const bool has_third_owner = HasThirdOwner(tree, source, target);
  const bool is_directory = source.posix.is_directory;
  const std::uint32_t uid = tree.token->GetOptions().uid;
  std::uint32_t limit = target.posix.acl.GetConservativeMode();
  // The right to traverse reaches public files, so only those who could also list keep it.
  if (is_directory) limit &= 0666 | ((limit & 0444) >> 2);
  const std::uint32_t limited_bits = is_directory ? 077 : 066;
  const PosixAcl& acl = source.posix.acl;
  // A group that has only the others' rights can be replaced without effect.
  if (source.enforces_posix && !acl.mask && acl.group == acl.other &&
      ((limit >> 3) & ~limit & acl.group) != 0) {
    source.posix.gid = target.posix.gid;
  }
  // A member of either group can be in the other file's group, or among its others.
  if (source.posix.gid != target.posix.gid) limit = (limit & (limit >> 3) & 07) * 011;
  if ((acl == target.posix.acl && source.posix.gid == target.posix.gid) ||
      ((acl.GetMode() & ~limit & limited_bits) == 0 &&
       (!acl.mask || (acl.GetMode() & limited_bits & 070) == 0))) {
    source.posix.uid = uid;
    return has_third_owner ? std::optional(std::move(source)) : std::nullopt;
  }
  source.posix.acl = PosixAcl::FromMode(acl.GetConservativeMode() & (limit | ~limited_bits));
  if (source.enforces_posix && source.posix.uid != target.posix.uid) source.posix.uid = uid;
  return source;
}

// No mode limits the group of `source` to the users of this share, who all have the share's group.
// Returns the mode that treats that group as everybody, if it is the group of `target`.
std::optional<std::uint16_t> ComputeFallbackMode(const Tree& tree, const FilePermissions& source,
                                                 FilePermissions target) {
  if (source.is_stored || target.is_stored || source.posix.acl.mask || target.posix.acl.mask ||
      target.posix.gid != tree.token->GetOptions().gid) {
    return std::nullopt;
  }
  target.posix.acl.other = target.posix.acl.group;
  return IntersectModes(tree, source, target).value_or(source).posix.acl.GetMode();
}

// A mode has no right to delete, which CanDelete gives to the writers whom the directory admits.
void AddDeletionToWriteAccess(const FilePermissions& file, access::Acl& derived_dacl) {
  for (access::Ace& entry : derived_dacl) {
    const bool is_sticky =
        file.posix.IsStickyDirectory() && entry.HasAnyFlag(access::Ace::kInheritOnly);
    if (HasAny(entry.access, kWriteData) && !is_sticky) entry.access |= kDelete;
  }
}

// Returns permissions for `source` that allow others no more than it does now, and no more than
// `target` does, or nullopt if it has such permissions. An owner can read, so unless both files
// have the same one, the user becomes that.
std::optional<FilePermissions> IntersectPermissions(const Tree& tree, FilePermissions source,
                                                    const FilePermissions& target) {
  if (CanIntersectModes(source, target)) return IntersectModes(tree, std::move(source), target);
  const bool has_third_owner = HasThirdOwner(tree, source, target);
  const bool is_directory = source.posix.is_directory;
  source.fallback_mode = ComputeFallbackMode(tree, source, target);
  const access::Acl own_dacl = access::GetEffectiveDacl(*source.descriptor);
  access::Acl target_dacl = access::GetEffectiveDacl(*target.descriptor);
  if (!target.is_stored) AddDeletionToWriteAccess(target, target_dacl);
  // A denial for the owner of `target` must not move to the user.
  const std::optional<access::Sid>& target_owner = target.descriptor->owner;
  if (target_owner && target_owner != source.descriptor->owner &&
      !IsDescriptorOwner(tree, target)) {
    for (access::Ace& entry : target_dacl) {
      if (entry.IsDenying() && entry.sid == access::kOwnerRightsSid) entry.sid = *target_owner;
    }
  }
  const access::IdentityMap* identities = tree.options.identities;
  if (!has_third_owner && !is_directory &&
      RestrictDacl(own_dacl, target_dacl, *tree.token, identities) == own_dacl)
    return std::nullopt;
  SecurityDescriptor descriptor = *GetVisibleDescriptor(tree, source);
  // The entries do not count as chosen, which would let them reach past a closed directory, and
  // publish a more private file that this one replaces.
  descriptor.control |= SecurityDescriptor::kDaclProtected | SecurityDescriptor::kDaclDefaulted;
  const auto intersect = is_directory ? access::IntersectDirectoryDacls : access::IntersectDacls;
  descriptor.dacl = intersect(target_dacl, own_dacl, *tree.token, identities);
  if (!CanEncode(descriptor)) descriptor.dacl = access::Acl();
  // The user's rights can come from different groups in the two lists. The user could delete
  // `target`, perhaps by a rule that does not apply to a stored descriptor.
  const AccessMask own_access = GetOwnAccess(tree, source) & (GetOwnAccess(tree, target) | kDelete);
  if (!HasAll(access::GetGrantedAccess(*tree.token, descriptor), own_access)) {
    descriptor.dacl->push_back(MakeOwnEntry(tree, source, own_access));
  }
  if (!descriptor.owner || !HaveSameOwner(tree, descriptor, *target.descriptor))
    descriptor.owner = GetOwnerSid(tree);
  descriptor.group =
      descriptor.group.value_or(access::MakeUnixSid({UnixIdType::kGroup, source.posix.gid}));
  return AssignDescriptor(tree, std::move(source), std::move(descriptor));
}

// Returns true if `dacl` may let another user read or write, and `document_dacl` does not.
bool GrantsMoreDataAccess(const Tree& tree, access::Acl dacl, const access::Acl& document_dacl,
                          bool is_document_stored) {
  for (access::Ace& entry : dacl) {
    if (entry.IsDenying()) continue;
    entry.access &= kDataRights;
    if (is_document_stored) continue;
    // A mode has no such rights, so they count as the access that they lead to.
    entry.access = (HasAny(entry.access, ~(kWriteData | kAppendData)) ? kReadData : kNone) |
                   (HasAny(entry.access, ~(kReadData | kExecute)) ? kWriteData : kNone);
  }
  std::erase_if(dacl, [](const access::Ace& entry) {
    return entry.access == kNone || entry.HasAnyFlag(access::Ace::kInheritOnly) ||
           entry.sid == access::kCreatorOwnerSid;
  });
  return RestrictDacl(dacl, document_dacl, *tree.token, tree.options.identities) != dacl;
}

// The same for two files, or for two directories and what they pass on.
bool AllowsMoreDataAccess(const Tree& tree, const FilePermissions& file,
                          const FilePermissions& document) {
  if (CanIntersectModes(file, document)) return IntersectModes(tree, file, document).has_value();
  const access::Acl dacl = access::GetEffectiveDacl(*file.descriptor);
  const access::Acl document_dacl = access::GetEffectiveDacl(*GetLimitedDescriptor(tree, document));
  const auto passes_on_more = [&](std::uint8_t flag) {
    return GrantsMoreDataAccess(tree, SelectEntries(dacl, flag), SelectEntries(document_dacl, flag),
                                document.is_stored);
  };
  return GrantsMoreDataAccess(tree, dacl, document_dacl, document.is_stored) ||
         (file.posix.is_directory && document.posix.is_directory &&
          (passes_on_more(access::Ace::kObjectInherit) ||
           passes_on_more(access::Ace::kContainerInherit)));
}

// Returns `file` with its owner's write bit. A mode lacks that because of the read-only attribute,
// which a file that may be unrelated does not take.
FilePermissions AddOwnerWriteBit(FilePermissions file) {
  const std::uint32_t mode = file.posix.acl.GetMode();
  if (file.is_stored || file.posix.acl.mask || file.posix.is_directory) return file;
  file.posix.acl = PosixAcl::FromMode(mode | 0200);
  file.descriptor = DeriveDescriptor(file, {});
  return file;
}

// Returns permissions for an entry of the other type that give the same users its content.
FilePermissions ChangeEntryType(FilePermissions entry) {
  const bool is_directory = entry.posix.is_directory = !entry.posix.is_directory;
  const std::uint32_t mode = entry.posix.acl.GetConservativeMode();
  entry.posix.acl =
      PosixAcl::FromMode(is_directory ? mode | ((mode & 0444) >> 2) : mode & ((mode & 0111) * 06));
  entry.posix.default_acl.reset();
  if (!entry.is_stored) {
    entry.descriptor = DeriveDescriptor(entry, {});
    return entry;
  }
  const auto descriptor = std::make_shared<SecurityDescriptor>(*entry.descriptor);
  access::Acl& dacl = descriptor->dacl.emplace(access::GetEffectiveDacl(*entry.descriptor));
  std::erase_if(dacl,
                [](const access::Ace& ace) { return ace.HasAnyFlag(access::Ace::kInheritOnly); });
  for (access::Ace& ace : dacl) {
    ace.flags = is_directory ? access::Ace::kInheritable : 0;
    if (is_directory && !ace.IsDenying() && HasAny(ace.access, kReadData)) ace.access |= kExecute;
  }
  if (descriptor->sacl) {
    for (access::Ace& ace : *descriptor->sacl)
      ace.flags = is_directory ? access::Ace::kInheritable : 0;
  }
  entry.descriptor = descriptor;
  return entry;
}

FilePermissions LimitDescendants(FilePermissions directory) {
  const auto descriptor = std::make_shared<SecurityDescriptor>(*directory.descriptor);
  descriptor->control |= SecurityDescriptor::kDaclLimitsDescendants;
  directory.descriptor = descriptor;
  return directory;
}

// Returns `directory`, which has only a mode, with a descriptor that limits its files too if that
// mode does not: it lets some users reach them who could change `previous`, but not `directory`.
FilePermissions LimitWritesBelow(FilePermissions directory, const FilePermissions& previous) {
  const std::uint32_t mode = directory.posix.acl.GetMode();
  const std::uint32_t lost_write_bits = previous.posix.acl.GetMode() & ~mode & 022;
  if (!directory.enforces_posix || ((lost_write_bits >> 1) & mode) == 0) return directory;
  const auto descriptor = std::make_shared<SecurityDescriptor>(*directory.descriptor);
  descriptor->control |=
      SecurityDescriptor::kDaclDefaulted | SecurityDescriptor::kDaclLimitsDescendants;
  directory.descriptor = descriptor;
  return directory;
}

// Returns permissions for `file` whose entries allow others only what those of `limit` do too.
std::optional<FilePermissions> RestrictEntries(const Tree& tree, const FilePermissions& file,
                                               const FilePermissions& limit) {
  const FilePermissions own = ApplyPosixLimit(tree, file);
  if (*own.descriptor == *limit.descriptor || !AllowsMoreDataAccess(tree, own, limit))
    return std::nullopt;
  FilePermissions restricted = IntersectPermissions(tree, own, limit).value_or(own);
  if (!restricted.is_stored) {
    restricted.descriptor = DeriveDescriptor(restricted, {});
    return file.posix.is_directory ? LimitWritesBelow(std::move(restricted), own) : restricted;
  }
  // The file can be unrelated to the removed one, so its owner loses no right.
  SecurityDescriptor descriptor = *restricted.descriptor;
  descriptor.control |= SecurityDescriptor::kDaclDefaulted;
  if (file.posix.is_directory) descriptor.control |= SecurityDescriptor::kDaclLimitsDescendants;
  const AccessMask own_access = GetOwnAccess(tree, file);
  if (!HasAll(access::GetGrantedAccess(*tree.token, descriptor), own_access)) {
    access::Acl& dacl = descriptor.dacl.value();
    dacl.insert(dacl.begin(), MakeOwnEntry(tree, file, own_access));
  }
  restricted = AssignDescriptor(tree, std::move(restricted), std::move(descriptor));
  // WritePermissions then falls back to the mode on storage that keeps no descriptor.
  restricted.is_stored = file.is_stored || limit.is_stored;
  return restricted;
}

}  // namespace

std::optional<FilePermissions> RestrictLabel(const Tree& tree, const FilePermissions& file,
                                             std::optional<FilePermissions> restricted,
                                             const FilePermissions& document) {
  auto sacl = RaiseLabel(*file.descriptor, *document.descriptor);
  if (!sacl) return restricted;
  FilePermissions labeled = AssignSacl(tree, restricted.value_or(file), *std::move(sacl));
  return file.posix.is_directory ? LimitDescendants(std::move(labeled)) : labeled;
}

bool HasInheritedPermissions(const FilePermissions& file, const FilePermissions& parent) {
  if (file.is_stored != parent.is_stored) return false;
  if (file.is_stored) {
    const SecurityDescriptor& descriptor = *file.descriptor;
    return descriptor.owner && descriptor.group &&
           descriptor.dacl == access::InheritDescriptor(
                                  *parent.descriptor,
                                  {file.posix.is_directory, *descriptor.owner, *descriptor.group})
                                  .dacl;
  }
  return file.posix.acl == GetInheritedPosixAcl(parent, file.posix.is_directory) &&
         (!file.posix.is_directory || file.posix.default_acl == parent.posix.default_acl);
}

FilePermissions GetNewFilePermissions(const Tree& tree, const FilePermissions& parent,
                                      std::optional<FilePermissions> planned, bool is_directory) {
  if (planned) return *std::move(planned);
  const Credentials owner = GetNewOwner(tree, parent);
  FilePermissions file{.posix = {.is_directory = is_directory,
                                 .uid = owner.uid,
                                 .gid = owner.gid,
                                 .acl = GetInheritedPosixAcl(parent, is_directory)},
                       .enforces_posix = parent.enforces_posix};
  if (is_directory) {
    file.posix.special_bits = parent.posix.special_bits & kSetGroupIdBit;
    file.posix.default_acl = parent.posix.default_acl;
  }
  file.descriptor = DeriveDescriptor(file, {});
  return file;
}

bool IsPrivateFile(const Tree& tree, const FilePermissions& file, const FilePermissions& parent) {
  if (!file.is_limited_by_posix && !file.descriptor->sacl &&
      HasInheritedPermissions(file, parent) &&
      (file.is_stored || file.posix.gid == GetNewOwner(tree, parent).gid)) {
    return false;
  }
  const bool is_directory = file.posix.is_directory;
  const auto planned = PlanNewPermissions(tree, parent, is_directory, nullptr);
  if (!planned) return false;
  const FilePermissions next = GetNewFilePermissions(tree, parent, *planned, is_directory);
  if (RaiseLabel(*next.descriptor, *file.descriptor)) return true;
  if (file.is_stored && !file.is_limited_by_posix && HasInheritedPermissions(file, parent))
    return false;
  return AllowsMoreDataAccess(tree, next, file);
}

std::optional<FilePermissions> ComputeRestrictedPermissions(
    const Tree& tree, const FilePermissions& file, const std::optional<FilePermissions>& parent,
    const FilePermissions& removed) {
  // A save can give its new file to the document's owner first.
  const bool can_restrict = IsDescriptorOwner(tree, file) ||
                            (HaveSameOwner(tree, *file.descriptor, *removed.descriptor) &&
                             HasAny(GetOwnAccess(tree, file), kWritePermissions));
  if (!can_restrict && (file.is_stored || file.enforces_posix)) return std::nullopt;
  FilePermissions limit = AddOwnerWriteBit(ApplyPosixLimit(tree, removed));
  if (limit.posix.is_directory != file.posix.is_directory)
    limit = ChangeEntryType(std::move(limit));
  return RestrictLabel(
      tree, file,
      HasChosenEntries(file, parent) ? std::nullopt : RestrictEntries(tree, file, limit), limit);
}

std::optional<FilePermissions> PlanReplacement(const Tree& tree, const Location& source_location,
                                               FilePermissions permissions,
                                               const FilePermissions& parent) {
  const FilePermissions source = ApplyPosixLimit(tree, source_location.permissions.value());
  permissions = ApplyPosixLimit(tree, std::move(permissions));
  // Otherwise the right to delete another user's file would suffice to read it, after a rename over
  // a file of one's own.
  const AccessMask source_access = GetMaximalAccess(tree, source_location);
  if (!HasAny(source_access, kReadData) && !IsDescriptorOwner(tree, source)) return std::nullopt;
  const bool has_other_names = source_location.metadata.value().link_count > 1;
  if (has_other_names && !HasAny(source_access, kWritePermissions)) return std::nullopt;
  const bool is_equivalent =
      source.is_stored == permissions.is_stored &&
      (source.is_stored ? source.descriptor->dacl == permissions.descriptor->dacl
                        : source.posix.acl == permissions.posix.acl &&
                              source.posix.gid == permissions.posix.gid);
  const bool has_rights_as_owner =
      permissions.is_stored ? std::ranges::count(access::GetEffectiveDacl(*permissions.descriptor),
                                                 access::kOwnerRightsSid, &access::Ace::sid) > 0
                            : permissions.posix.acl.mask.has_value();
  const bool can_overwrite =
      HasAny(GetEntryAccess(tree, source_location.parent.limit, permissions), kWriteData);
  const bool needs_owner = (has_rights_as_owner || can_overwrite) &&
                           !HaveSameOwner(tree, *source.descriptor, *permissions.descriptor);
  const bool needs_sacl =
      permissions.descriptor->sacl && permissions.descriptor->sacl != source.descriptor->sacl &&
      std::ranges::all_of(
          source.descriptor->sacl.value_or(access::Acl()),
          [](const access::Ace& entry) { return entry.HasAnyFlag(access::Ace::kInherited); });
  if (is_equivalent && !needs_sacl && !needs_owner && !HasThirdOwner(tree, source, permissions))
    return std::nullopt;
  if (has_other_names || !HasInheritedPermissions(source, parent)) {
    // It can be a new version whose directory has changed since, or an older file that was moved
    // or linked here. Without a stored descriptor, nothing records a user's choice either.
    std::optional<FilePermissions> restricted;
    if (!HasChosenEntries(source, parent))
      restricted = IntersectPermissions(tree, source, permissions);
    // WritePermissions then falls back to the mode on storage that keeps no descriptor.
    if (restricted) restricted->is_stored = source.is_stored || permissions.is_stored;
    if (!needs_sacl) return RestrictLabel(tree, source, std::move(restricted), permissions);
    const SecurityDescriptor& document = *permissions.descriptor;
    return AssignSacl(tree, restricted.value_or(source),
                      RaiseLabel(document, *source.descriptor).value_or(document.sacl.value()));
  }
  // A user who could not have overwritten the file must not publish content in its owner's name.
  if (!can_overwrite) {
    permissions.posix.uid = source.enforces_posix ? tree.token->GetOptions().uid : source.posix.uid;
    SecurityDescriptor descriptor = *permissions.descriptor;
    descriptor.owner = GetOwnerSid(tree);
    permissions.descriptor = std::make_shared<SecurityDescriptor>(std::move(descriptor));
  }
  return permissions;
}

}  // namespace godwit::files
