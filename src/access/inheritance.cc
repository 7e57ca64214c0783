#include "access/inheritance.h"

#include <algorithm>
#include <set>
#include <tuple>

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

}  // namespace

Acl InheritEntries(const SecurityDescriptor& parent, const NewFile& file) {
  Acl entries;
  if (!parent.dacl) return entries;
  const std::uint8_t origin_flag =
      parent.HasControl(SecurityDescriptor::kDaclAutoInherited) ? Ace::kInherited : 0;
  for (const Ace& ace : *parent.dacl) {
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
      effective.flags = origin_flag;
      entries.push_back(std::move(effective));
    }
    if (propagates) {
      entries.push_back(ace);
      entries.back().flags = static_cast<std::uint8_t>(
          (ace.flags & Ace::kInheritable) | origin_flag | (is_one_entry ? 0 : Ace::kInheritOnly));
    }
  }
  return entries;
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
  const SecurityDescriptor defaults{.owner = file.owner, .group = file.group};
  auto descriptor = ApplyUpdate(token, defaults, requested);
  if (!descriptor) return descriptor;
  file.owner = descriptor->owner.value();
  file.group = descriptor->group.value();
  if (!HasAny(requested.parts, DescriptorParts::kDacl)) {
    descriptor = InheritDescriptor(parent, file);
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
  if (!CanEncode(*descriptor)) return Fail(Status::kInvalidParameter);
  return descriptor;
}

Result<SecurityDescriptor> ApplyUpdate(const Token& token, SecurityDescriptor current,
                                       const DescriptorUpdate& update) {
  const SecurityDescriptor& values = update.values;
  if (HasAny(update.parts, DescriptorParts::kOwner) && values.owner != current.owner) {
    if (!values.owner) return Fail(Status::kInvalidParameter);
    if (!IsUserSid(token, *values.owner) && !token.GetOptions().is_administrator) {
      return Fail(Status::kInvalidOwner);
    }
    current.owner = values.owner;
  }
  if (HasAny(update.parts, DescriptorParts::kGroup)) {
    if (!values.group) return Fail(Status::kInvalidParameter);
    current.group = values.group;
  }
  if (!HasAny(update.parts, DescriptorParts::kDacl)) return current;

  if (!CanEncode(values)) return Fail(Status::kInvalidParameter);
  // Windows keeps kDaclAutoInherited only if kDaclAutoInheritRequired accompanies it.
  const bool is_auto_inherited = values.HasControl(SecurityDescriptor::kDaclAutoInherited |
                                                   SecurityDescriptor::kDaclAutoInheritRequired);
  current.control =
      static_cast<std::uint16_t>((current.control & SecurityDescriptor::kSaclControl) |
                                 (values.control & SecurityDescriptor::kDaclProtected) |
                                 (is_auto_inherited ? SecurityDescriptor::kDaclAutoInherited : 0));
  current.dacl = values.dacl;
  if (!current.dacl) return current;
  for (Ace& ace : *current.dacl) {
    if (!ace.HasAnyFlag(Ace::kInheritOnly)) ace.access = MapGenericRights(ace.access);
  }
  if (HasContradiction(*current.dacl)) return Fail(Status::kAccessDenied);
  return current;
}

}  // namespace godwit::access
