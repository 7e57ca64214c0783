#include "access/intersection.h"

#include <map>

#include "access/posix_mapping.h"

namespace godwit::access {

Acl RestrictDacl(const Acl& dacl, const Acl& limit, const Token& user,
                 const IdentityMap* identities) {
  // An account has its own SID, and that of its Unix ID.
  const auto get_account = [&](const Sid& sid) {
    const std::optional<UnixId> id = MapToUnixId(identities, sid);
    return id ? MakeUnixSid(*id) : sid;
  };
  // Every user of the share has this one, but only members have the SID of the group with that GID.
  const Sid share_group = MakeUnixSid({UnixIdType::kGroup, user.GetOptions().gid});
  AccessMask share_group_access = AccessMask::kNone;
  const Sid own_account = MakeUnixSid({UnixIdType::kUser, user.GetOptions().uid});
  std::map<Sid, AccessMask> leading_denials;
  for (const Ace& ace : dacl) {
    if (!ace.IsDenying()) break;
    if (!ace.HasAnyFlag(Ace::kInheritOnly)) leading_denials[ace.sid] |= ace.access;
  }
  Acl result;
  std::map<Sid, AccessMask> grants;
  for (const Ace& ace : limit) {
    if (ace.HasAnyFlag(Ace::kInheritOnly)) continue;
    if (ace.type == AceType::kAllow) {
      grants[get_account(ace.sid)] |= ace.access;
      if (ace.sid == share_group) share_group_access |= ace.access;
    } else if (ace.IsDenying() && !HasAll(leading_denials[ace.sid], ace.access)) {
      result.push_back({AceType::kDeny, 0, ace.access, ace.sid});
    }
  }
  for (Ace ace : dacl) {
    if (const Sid account = get_account(ace.sid); !ace.IsDenying() && account != own_account) {
      ace.access &= (ace.sid == share_group ? AccessMask::kNone : grants[account]) |
                    share_group_access | grants[kEveryoneSid];
    }
    if (ace.access != AccessMask::kNone) result.push_back(std::move(ace));
  }
  return result;
}

}  // namespace godwit::access
