#include "access/access_check.h"

#include "access/membership_condition.h"

namespace godwit::access {
namespace {

using enum AccessMask;

constexpr Sid kMediumLevelSid{kLabelAuthority, {0x2000}};
constexpr Sid kHighLevelSid{kLabelAuthority, {0x3000}};

// The bits of a label's mask. No user can write a file above its level, whatever the mask is.
constexpr AccessMask kNoReadUp{0x2};
constexpr AccessMask kNoExecuteUp{0x4};

constexpr AccessMask SelectRights(bool is_selected, AccessMask rights) {
  return is_selected ? rights : kNone;
}

bool IsAboveLevel(const Sid& level, const Ace& label) {
  return label.sid.GetAuthority() == kLabelAuthority &&
         std::ranges::lexicographical_compare(level.GetSubauthorities(),
                                              label.sid.GetSubauthorities());
}

bool AppliesToOwnFile(const Ace& ace) { return !ace.HasAnyFlag(Ace::kInheritOnly); }

// The rights that the first label for which `applies` holds leaves the user.
AccessMask EvaluateLabel(const Token& token, const SecurityDescriptor& descriptor, auto applies) {
  if (!descriptor.sacl || token.GetOptions().has_backup_intent) return kFileAll;
  const auto label = std::ranges::find_if(*descriptor.sacl, [&](const Ace& entry) {
    return entry.type == AceType::kLabel && applies(entry);
  });
  if (label == descriptor.sacl->end() || !IsAboveUserLevel(token, *label)) return kFileAll;
  // On a file, kExecute lets an SMB client read.
  return kFileAll & ~kModifyingRights &
         ~SelectRights(HasAny(label->access, kNoReadUp),
                       kReadData | kReadExtendedAttributes | kExecute) &
         ~SelectRights(HasAny(label->access, kNoExecuteUp), kExecute);
}

// The rights that the entries for which `applies` holds grant.
AccessMask EvaluateEntries(const Token& token, const SecurityDescriptor& descriptor, bool is_owner,
                           auto applies) {
  if (token.GetOptions().has_backup_intent) return kFileAll;
  const AccessMask limit = EvaluateLabel(token, descriptor, applies);
  if (!descriptor.dacl) return limit;
  AccessMask granted = kNone;
  AccessMask denied = kNone;
  AccessMask implicit_rights = is_owner ? kReadPermissions | kWritePermissions : kNone;
  for (const Ace& ace : *descriptor.dacl) {
    if (!applies(ace)) continue;
    if (is_owner && ace.sid == kOwnerRightsSid) {
      implicit_rights = kNone;
    } else if (!token.HasSid(ace.sid)) {
      continue;
    }
    if (IsGrantFor(token, ace)) granted |= MapGenericRights(ace.access) & ~denied;
    if (ace.IsDenying()) denied |= MapGenericRights(ace.access);
  }
  return (granted | implicit_rights) & limit;
}

}  // namespace

AccessMask GetGrantedAccess(const Token& token, const SecurityDescriptor& descriptor) {
  return EvaluateEntries(token, descriptor, descriptor.owner && token.HasSid(*descriptor.owner),
                         [](const Ace& ace) { return AppliesToOwnFile(ace); });
}

AccessMask GetInheritableAccess(const Token& token, const SecurityDescriptor& directory,
                                std::uint8_t inheritance_flag) {
  return EvaluateEntries(token, directory, /*is_owner=*/false,
                         [=](const Ace& ace) { return ace.HasAnyFlag(inheritance_flag); });
}

bool IsAboveUserLevel(const Token& token, const Ace& label) {
  const TokenOptions& user = token.GetOptions();
  return IsAboveLevel(
      user.is_administrator || user.is_backup_operator ? kHighLevelSid : kMediumLevelSid, label);
}

AccessMask GetLabelLimit(const Token& token, const SecurityDescriptor& descriptor) {
  return EvaluateLabel(token, descriptor, AppliesToOwnFile);
}

std::optional<Acl> RaiseLabel(const SecurityDescriptor& descriptor,
                              const SecurityDescriptor& limit) {
  const auto find_label = [](const std::optional<Acl>& sacl) -> const Ace* {
    if (!sacl) return nullptr;
    const auto label = std::ranges::find_if(*sacl, [](const Ace& entry) {
      return entry.type == AceType::kLabel && IsAboveLevel(kMediumLevelSid, entry);
    });
    return label == sacl->end() ? nullptr : &*label;
  };
  const Ace* const required_label = find_label(limit.sacl);
  if (required_label == nullptr) return std::nullopt;
  Ace label = *required_label;
  label.flags &= ~Ace::kInherited;
  if (const Ace* const own_label = find_label(descriptor.sacl)) {
    const bool has_level = !IsAboveLevel(own_label->sid, label);
    const bool has_scope = AppliesToOwnFile(*own_label) || !AppliesToOwnFile(label);
    if (has_level && has_scope && HasAll(own_label->access, label.access)) return std::nullopt;
    if (has_level) label.sid = own_label->sid;
    if (AppliesToOwnFile(*own_label)) label.flags &= ~Ace::kInheritOnly;
    label.flags |= own_label->flags & Ace::kInheritable;
    label.access |= own_label->access;
  }
  Acl sacl = descriptor.sacl.value_or(Acl());
  std::erase_if(sacl, [](const Ace& entry) { return entry.type == AceType::kLabel; });
  sacl.push_back(std::move(label));
  return sacl;
}

AccessMask GetRightsToQuery(DescriptorParts parts) {
  using enum DescriptorParts;
  return SelectRights(HasAny(parts, kAuditEntries), kSystemSecurity) |
         SelectRights(
             HasAny(parts, kOwner | kGroup | kDacl | kLabel | kResourceAttributes | kScopedPolicy),
             kReadPermissions);
}

AccessMask GetRightsToUpdate(DescriptorParts parts) {
  using enum DescriptorParts;
  return SelectRights(HasAny(parts, kOwner | kGroup | kLabel), kWriteOwner) |
         SelectRights(HasAny(parts, kDacl | kResourceAttributes), kWritePermissions) |
         SelectRights(HasAny(parts, kAuditEntries | kScopedPolicy), kSystemSecurity);
}

}  // namespace godwit::access
