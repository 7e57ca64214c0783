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

}  // namespace

AccessMask GetGrantedAccess(const Token& token, const SecurityDescriptor& descriptor) {
  if (token.GetOptions().has_backup_intent) return kFileAll;
  const AccessMask limit = GetLabelLimit(token, descriptor);
  if (!descriptor.dacl) return limit;
  const bool is_owner = descriptor.owner && token.HasSid(*descriptor.owner);
  AccessMask granted = kNone;
  AccessMask denied = kNone;
  AccessMask implicit_rights = is_owner ? kReadPermissions | kWritePermissions : kNone;
  for (const Ace& ace : *descriptor.dacl) {
    if (ace.HasAnyFlag(Ace::kInheritOnly)) continue;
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

bool IsAboveUserLevel(const Token& token, const Ace& label) {
  const TokenOptions& user = token.GetOptions();
  const Sid& level =
      user.is_administrator || user.is_backup_operator ? kHighLevelSid : kMediumLevelSid;
  return label.sid.GetAuthority() == kLabelAuthority &&
         std::ranges::lexicographical_compare(level.GetSubauthorities(),
                                              label.sid.GetSubauthorities());
}

AccessMask GetLabelLimit(const Token& token, const SecurityDescriptor& descriptor) {
  if (!descriptor.sacl || token.GetOptions().has_backup_intent) return kFileAll;
  const auto label = std::ranges::find_if(*descriptor.sacl, [](const Ace& entry) {
    return entry.type == AceType::kLabel && !entry.HasAnyFlag(Ace::kInheritOnly);
  });
  if (label == descriptor.sacl->end() || !IsAboveUserLevel(token, *label)) return kFileAll;
  // On a file, kExecute lets an SMB client read.
  return kFileAll & ~kModifyingRights &
         ~SelectRights(HasAny(label->access, kNoReadUp),
                       kReadData | kReadExtendedAttributes | kExecute) &
         ~SelectRights(HasAny(label->access, kNoExecuteUp), kExecute);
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
