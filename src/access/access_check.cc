#include "access/access_check.h"

namespace godwit::access {

AccessMask GetGrantedAccess(const Token& token, const SecurityDescriptor& descriptor) {
  using enum AccessMask;
  if (!descriptor.dacl) return kFileAll;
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
    if (ace.type == AceType::kAllow) granted |= MapGenericRights(ace.access) & ~denied;
    if (ace.IsDenying()) denied |= MapGenericRights(ace.access);
  }
  return (granted | implicit_rights) & kFileAll;
}

}  // namespace godwit::access
