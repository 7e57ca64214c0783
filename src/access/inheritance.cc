#include "access/inheritance.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "access/access_check.h"

namespace godwit::access {
namespace {

// Returns true if an entry denies exactly what an earlier one allows, and so has no effect.
bool HasContradiction(const Acl& dacl) {
  std::set<std::tuple<Sid, AccessMask, std::uint8_t>> grants;
  for (const Ace& ace : dacl) {
    const std::tuple key(ace.sid, ace.access, ace.flags);
    if (ace.type == AceType::kAllow) grants.insert(key);
    if (ace.type == AceType::kDeny && !ace.HasAnyFlag(Ace::kInherited) && grants.contains(key))
      return true;
  }
  return false;
}

// An owner can always change the entries, so a group as the owner would give that to its members.
bool IsUserSid(const Token& token, const Sid& sid) {
  const TokenOptions& user = token.GetOptions();
  return sid == user.user_sid || sid == MakeUnixSid({UnixIdType::kUser, user.uid});
}

Acl InheritAcl(const Acl& parent_acl, std::uint8_t origin_flag, const NewFile& file) {
  constexpr std::uint8_t kAuditFlags = 0xC0;  // Whether successes and failures are audited.
  Acl entries;
  for (const Ace& ace : parent_acl) {
    const auto own_flags = static_cast<std::uint8_t>(origin_flag | (ace.flags & kAuditFlags));
    const bool applies =
        ace.HasAnyFlag(file.is_directory ? Ace::kContainerInherit : Ace::kObjectInherit);
    const bool propagates = file.is_directory && ace.HasAnyFlag(Ace::kInheritable) &&
                            !ace.HasAnyFlag(Ace::kNoPropagate);
    Ace effective = ace;
    effective.access = MapGenericRights(ace.access);
    if (ace.sid == kCreatorOwnerSid) effective.sid = file.owner;
    if (ace.sid == kCreatorGroupSid) effective.sid = file.group;
    // A placeholder SID or a generic right must reach the next level as it is, in its own entry.
    const bool is_one_entry = applies && propagates && effective == ace;
    if (applies && !is_one_entry) {
      effective.flags = own_flags;
      entries.push_back(std::move(effective));
    }
    if (propagates) {
      entries.push_back(ace);
      entries.back().flags = static_cast<std::uint8_t>((ace.flags & Ace::kInheritable) | own_flags |
                                                       (is_one_entry ? 0 : Ace::kInheritOnly));
    }
  }
  return entries;
}

// Appends what `file` inherits to the SACL of `descriptor`. A file has only one label.
void InheritSacl(const SecurityDescriptor& parent, const NewFile& file,
                 SecurityDescriptor& descriptor) {
  if (!parent.sacl || descriptor.HasControl(SecurityDescriptor::kSaclProtected)) return;
  Acl sacl = descriptor.sacl.value_or(Acl());
  const bool has_label = std::ranges::count(sacl, AceType::kLabel, &Ace::type) > 0;
  std::erase_if(sacl, [](const Ace& ace) {
    return ace.type != AceType::kLabel && ace.HasAnyFlag(Ace::kInherited);
  });
  for (Ace& ace : InheritAcl(*parent.sacl, Ace::kInherited, file)) {
    if (!has_label || ace.type != AceType::kLabel) sacl.push_back(std::move(ace));
  }
  if (sacl.empty()) return;
  descriptor.sacl = std::move(sacl);
  descriptor.control |= parent.control & SecurityDescriptor::kSaclAutoInherited;
}

// Windows keeps an ACL's bit `auto_inherited` only if the bit `required` accompanies it.
std::uint16_t GetStoredControl(const SecurityDescriptor& values, std::uint16_t protection,
                               std::uint16_t auto_inherited, std::uint16_t required) {
  return (values.control & protection) |
         (values.HasControl(auto_inherited | required) ? auto_inherited : 0);
}

// Replaces the entries of the parts of `update`, and keeps the others.
void UpdateSacl(const DescriptorUpdate& update, SecurityDescriptor& descriptor) {
  const auto is_updated = [&](const Ace& ace) { return HasAny(update.parts, GetSaclPart(ace)); };
  const SecurityDescriptor& values = update.values;
  Acl sacl = descriptor.sacl.value_or(Acl());
  std::erase_if(sacl, is_updated);
  if (values.sacl) std::ranges::copy_if(*values.sacl, std::back_inserter(sacl), is_updated);
  const bool sets_audit_entries = HasAny(update.parts, DescriptorParts::kAuditEntries);
  if (!sacl.empty() || (sets_audit_entries ? values.sacl : descriptor.sacl)) {
    descriptor.sacl = std::move(sacl);
  } else {
    descriptor.sacl.reset();
  }
  if (!sets_audit_entries) return;
  descriptor.control = (descriptor.control & ~SecurityDescriptor::kSaclControl) |
                       GetStoredControl(values, SecurityDescriptor::kSaclProtected,
                                        SecurityDescriptor::kSaclAutoInherited,
                                        SecurityDescriptor::kSaclAutoInheritRequired);
}

void UpdateDacl(const SecurityDescriptor& values, SecurityDescriptor& descriptor) {
  descriptor.control = (descriptor.control & SecurityDescriptor::kSaclControl) |
                       GetStoredControl(values, SecurityDescriptor::kDaclProtected,
                                        SecurityDescriptor::kDaclAutoInherited,
                                        SecurityDescriptor::kDaclAutoInheritRequired);
  descriptor.dacl = values.dacl;
  if (!descriptor.dacl) return;
  for (Ace& ace : *descriptor.dacl) {
    if (!ace.HasAnyFlag(Ace::kInheritOnly)) ace.access = MapGenericRights(ace.access);
  }
}

bool SetsLabelAboveUser(const Token& token, const DescriptorUpdate& update) {
  return HasAny(update.parts, DescriptorParts::kLabel) && update.values.sacl &&
         std::ranges::any_of(*update.values.sacl, [&](const Ace& ace) {
           return ace.type == AceType::kLabel && IsAboveUserLevel(token, ace);
         });
}

}  // namespace

Acl InheritEntries(const SecurityDescriptor& parent, const NewFile& file) {
  if (!parent.dacl) return {};
  const bool is_auto_inherited = parent.HasControl(SecurityDescriptor::kDaclAutoInherited);
  return InheritAcl(*parent.dacl, is_auto_inherited ? Ace::kInherited : 0, file);
}

SecurityDescriptor InheritDescriptor(const SecurityDescriptor& parent, const NewFile& file) {
  SecurityDescriptor descriptor{.control = static_cast<std::uint16_t>(
                                    parent.control & SecurityDescriptor::kDaclAutoInherited),
                                .owner = file.owner,
                                .group = file.group,
                                .dacl = InheritEntries(parent, file)};
  if (descriptor.dacl->empty()) {
    descriptor.dacl = {{.access = AccessMask::kFileAll, .sid = file.owner},
                       {.access = AccessMask::kFileAll, .sid = kSystemSid}};
  }
  return descriptor;
}

Result<SecurityDescriptor> BuildNewDescriptor(const Token& token, const SecurityDescriptor& parent,
                                              NewFile file, const DescriptorUpdate& requested) {
  if (HasAny(GetRightsToUpdate(requested.parts), AccessMask::kSystemSecurity) &&
      !token.IsPrivileged())
    return Fail(kPrivilegeNotHeld);
  const SecurityDescriptor defaults{.owner = file.owner, .group = file.group};
  auto descriptor = ApplyUpdate(token, defaults, requested);
  if (!descriptor) return descriptor;
  file.owner = descriptor->owner.value();
  file.group = descriptor->group.value();
  if (!HasAny(requested.parts, DescriptorParts::kDacl)) {
    SecurityDescriptor inherited = InheritDescriptor(parent, file);
    descriptor->control |= inherited.control;
    descriptor->dacl = std::move(inherited.dacl);
  } else if (descriptor->dacl && parent.HasControl(SecurityDescriptor::kDaclAutoInherited) &&
             !descriptor->HasControl(SecurityDescriptor::kDaclProtected)) {
    // An entry that was inherited elsewhere is kept, and inheriting others as well would widen the
    // copy of a file that has been moved here from a more private directory.
    Acl& dacl = *descriptor->dacl;
    if (std::ranges::none_of(dacl,
                             [](const Ace& ace) { return ace.HasAnyFlag(Ace::kInherited); })) {
      std::ranges::move(InheritEntries(parent, file), std::back_inserter(dacl));
    }
    descriptor->control |= SecurityDescriptor::kDaclAutoInherited;
  }
  InheritSacl(parent, file, *descriptor);
  if (!CanEncode(*descriptor)) return Fail(Status::kInvalidParameter);
  return descriptor;
}

Result<SecurityDescriptor> ApplyUpdate(const Token& token, SecurityDescriptor current,
                                       const DescriptorUpdate& update) {
  const SecurityDescriptor& values = update.values;
  if (HasAny(update.parts, DescriptorParts::kOwner) && values.owner != current.owner) {
    if (!values.owner) return Fail(Status::kInvalidParameter);
    if (!IsUserSid(token, *values.owner) && !token.IsPrivileged()) {
      return Fail(Status::kInvalidOwner);
    }
    current.owner = values.owner;
  }
  if (HasAny(update.parts, DescriptorParts::kGroup)) {
    if (!values.group) return Fail(Status::kInvalidParameter);
    current.group = values.group;
  }
  if (!token.IsPrivileged() && SetsLabelAboveUser(token, update)) return Fail(kPrivilegeNotHeld);
  if (HasAny(update.parts, DescriptorParts::kSacl)) UpdateSacl(update, current);
  if (HasAny(update.parts, DescriptorParts::kDacl)) {
    UpdateDacl(values, current);
    if (token.GetOptions().has_backup_intent)
      current.control |= values.control & SecurityDescriptor::kHiddenControl;
    if (current.dacl && !token.GetOptions().has_backup_intent && HasContradiction(*current.dacl))
      return Fail(Status::kAccessDenied);
  }
  if (!CanEncode(current)) return Fail(Status::kInvalidParameter);
  return current;
}

}  // namespace godwit::access
