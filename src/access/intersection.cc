#include "access/intersection.h"

#include <map>

#include "access/membership_condition.h"
#include "access/posix_mapping.h"

namespace godwit::access {
namespace {

// Every user of this share has it, but not the users of an overlapping share with another GID.
Sid GetShareGroupSid(const Token& user) {
  return MakeUnixSid({UnixIdType::kGroup, user.GetOptions().gid});
}

bool IsEffectiveGrant(const Ace& ace) {
  return ace.type == AceType::kAllow && !ace.HasAnyFlag(Ace::kInheritOnly);
}

// Returns a SID of the account `sid` that no guest can have. A guest has the Unix SID of its
// share's GID, but not the SID of the group with that GID.
std::optional<Sid> FindAuthenticatedSid(const Sid& sid, const IdentityMap* identities) {
  constexpr Sid kAccountDomainPrefix{5, {21}};
  const std::optional<UnixId> id = GetUnixId(sid);
  if (id && id->type == UnixIdType::kUser)
    return id->value != kGuestUid ? std::optional(sid) : std::nullopt;
  const std::optional<Sid> account =
      id && identities != nullptr ? identities->FindSidByUnixId(*id) : sid;
  if (!account || account->GetSubauthorities().empty()) return std::nullopt;
  const Sid prefix(account->GetAuthority(), account->GetSubauthorities().first(1));
  const bool is_authenticated =
      prefix == kAccountDomainPrefix || account == kAdministratorsSid || account == kUsersSid;
  return is_authenticated ? account : std::nullopt;
}

// Appends each of `grants` that allows its SID a right that `dacl` does not.
void AppendGrants(Acl& dacl, const Acl& grants) {
  std::map<Sid, AccessMask> granted;
  for (const Ace& ace : dacl) {
    if (IsEffectiveGrant(ace)) granted[ace.sid] |= ace.access;
  }
  for (const Ace& ace : grants) {
    if (!IsEffectiveGrant(ace) || HasAll(granted[ace.sid], ace.access)) continue;
    granted[ace.sid] |= ace.access;
    dacl.push_back({.access = ace.access, .sid = ace.sid});
  }
}

std::size_t GetEntrySize(const Ace& ace) {
  return 8 + GetEncodedSize(ace.sid) + ace.condition.size();
}

std::size_t GetEntriesSize(const Acl& dacl) {
  std::size_t size = 0;
  for (const Ace& ace : dacl) size += GetEntrySize(ace);
  return size;
}

// What an entry allows to a user who has all of `sids`.
struct Grant {
  bool Implies(const Grant& other) const {
    return HasAll(access, other.access) && std::ranges::includes(other.sids, sids);
  }

  std::set<Sid> sids;
  AccessMask access = AccessMask::kNone;
  Sid sid;  // The entry's own.
};

std::vector<Grant> ListGrants(const Acl& dacl) {
  std::vector<Grant> grants;
  for (const Ace& ace : dacl) {
    auto sids = GetRequiredSids(ace);
    // Each file has its own owner.
    if (!sids || ace.HasAnyFlag(Ace::kInheritOnly) || ace.sid == kOwnerRightsSid) continue;
    sids->insert(ace.sid);
    sids->erase(kEveryoneSid);
    grants.push_back({*std::move(sids), MapGenericRights(ace.access), ace.sid});
  }
  return grants;
}

}  // namespace

void AppendJointGrants(Acl& result, const Acl& first, const Acl& second, const Token& user,
                       const IdentityMap* identities) {
  constexpr std::size_t kMaxPairCount = 1024;  // It runs on the record loop.
  if (first.size() * second.size() > kMaxPairCount) return;
  const auto is_user = [&](const Sid& sid) {
    const std::optional<UnixId> id = MapToUnixId(identities, sid);
    return sid == kSystemSid || (id && id->type == UnixIdType::kUser);
  };
  std::vector<Grant> candidates;
  const std::vector<Grant> second_grants = ListGrants(second);
  for (const Grant& left : ListGrants(first)) {
    for (const Grant& right : second_grants) {
      Grant joint{left.sids, left.access & right.access, left.sid};
      joint.sids.insert(right.sids.begin(), right.sids.end());
      if (joint.access != AccessMask::kNone && std::ranges::count_if(joint.sids, is_user) < 2)
        candidates.push_back(std::move(joint));
    }
  }
  std::ranges::sort(candidates, {}, [](const Grant& grant) {
    return std::tuple<std::size_t, const std::set<Sid>&, AccessMask>(grant.sids.size(), grant.sids,
                                                                     ~grant.access);
  });
  std::vector<Grant> grants = ListGrants(result);
  for (Grant& joint : candidates) {
    // AppendAuthenticatedGrants needs no condition for a pair with one of these.
    if (joint.sids.size() == 2 && !joint.sids.contains(GetShareGroupSid(user)) &&
        (joint.sids.contains(kAuthenticatedUsersSid) || joint.sids.contains(kUsersSid))) {
      continue;
    }
    if (std::ranges::any_of(grants, [&](const Grant& grant) { return grant.Implies(joint); }))
      continue;
    grants.push_back(joint);
    joint.sids.erase(joint.sid);
    result.push_back(MakeGrant(joint.sid, joint.sids, joint.access));
  }
}

Acl SelectEntries(const Acl& dacl, std::uint8_t inheritance_flag) {
  Acl entries;
  for (const Ace& ace : dacl) {
    if (inheritance_flag == 0 ? ace.HasAnyFlag(Ace::kInheritOnly)
                              : !ace.HasAnyFlag(inheritance_flag))
      continue;
    // The result's entries propagate, which a grant must not start to do.
    if (inheritance_flag != 0 && ace.HasAnyFlag(Ace::kNoPropagate) && !ace.IsDenying()) continue;
    entries.push_back({ace.type, 0, MapGenericRights(ace.access), ace.sid, ace.condition});
  }
  return entries;
}

Acl RestrictDacl(const Acl& dacl, const Acl& limit, const Token& user,
                 const IdentityMap* identities) {
  // An account has its own SID, and that of its Unix ID.
  const auto get_account = [&](const Sid& sid) {
    const std::optional<UnixId> id = MapToUnixId(identities, sid);
    return id ? MakeUnixSid(*id) : sid;
  };
  // Only members have the SID of the group with that GID.
  const Sid share_group = GetShareGroupSid(user);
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
      ace.access &=
          (ace.sid == share_group ? share_group_access : grants[account]) | grants[kEveryoneSid];
    }
    if (ace.access != AccessMask::kNone) result.push_back(std::move(ace));
  }
  return result;
}

void AppendAuthenticatedGrants(Acl& restricted, const Acl& dacl, const Acl& limit,
                               const IdentityMap* identities) {
  AccessMask common_access = AccessMask::kNone;
  for (const Ace& ace : limit) {
    if (IsEffectiveGrant(ace) && (ace.sid == kAuthenticatedUsersSid || ace.sid == kUsersSid))
      common_access |= ace.access;
  }
  if (common_access == AccessMask::kNone) return;
  Acl grants;
  for (const Ace& ace : dacl) {
    if (!IsEffectiveGrant(ace)) continue;
    if (const std::optional<Sid> sid = FindAuthenticatedSid(ace.sid, identities))
      grants.push_back({.access = ace.access & common_access, .sid = *sid});
  }
  AppendGrants(restricted, grants);
}

Acl IntersectDacls(const Acl& first, const Acl& second, const Token& user,
                   const IdentityMap* identities) {
  Acl result = RestrictDacl(first, second, user, identities);
  const std::size_t required_count = result.size();
  Acl second_grants = RestrictDacl(second, first, user, identities);
  const UnixId own_id{UnixIdType::kUser, user.GetOptions().uid};
  std::erase_if(second_grants,
                [&](const Ace& ace) { return MapToUnixId(identities, ace.sid) == own_id; });
  AppendGrants(result, second_grants);
  AppendAuthenticatedGrants(result, first, second, identities);
  AppendAuthenticatedGrants(result, second, first, identities);
  AppendJointGrants(result, first, second, user, identities);
  // The storage has space for each list, but need not have it for the principals of both. Without
  // an appended grant, the result only allows less.
  constexpr std::size_t kPortableSize = 3 << 10;  // ext4 has 4 KiB for all attributes of a file.
  const std::size_t max_size =
      std::max({GetEntriesSize(first), GetEntriesSize(second), kPortableSize});
  for (std::size_t size = GetEntriesSize(result); size > max_size && result.size() > required_count;
       result.pop_back()) {
    size -= GetEntrySize(result.back());
  }
  return result;
}

Acl IntersectDirectoryDacls(const Acl& first, const Acl& second, const Token& user,
                            const IdentityMap* identities) {
  std::vector<std::pair<Acl, std::uint8_t>> parts;
  for (const std::uint8_t flag : {std::uint8_t{0}, Ace::kObjectInherit, Ace::kContainerInherit}) {
    Acl entries =
        IntersectDacls(SelectEntries(first, flag), SelectEntries(second, flag), user, identities);
    const auto equal_part = std::ranges::find(parts, entries, &decltype(parts)::value_type::first);
    if (equal_part != parts.end()) {
      equal_part->second |= flag;
    } else {
      parts.emplace_back(std::move(entries), flag == 0 ? 0 : flag | Ace::kInheritOnly);
    }
  }
  Acl result;
  for (auto& [entries, flags] : parts) {
    for (Ace& ace : entries) {
      ace.flags = flags;
      result.push_back(std::move(ace));
    }
  }
  return result;
}

}  // namespace godwit::access
