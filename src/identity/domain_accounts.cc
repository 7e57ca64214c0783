#include "identity/domain_accounts.h"

#include <algorithm>

#include "identity/groups.h"
#include "identity/id_map.h"
#include "identity/shares.h"

namespace godwit::identity {
namespace {

using access::Sid;
using access::UnixIdType;

// S-1-5-21-A-B-C-RID
bool IsDomainAccountSid(const Sid& sid) {
  const auto parts = sid.GetSubauthorities();
  return sid.GetAuthority() == 5 && parts.size() == 5 && parts.front() == 21;
}

bool IsCurrentName(const std::string& stored_name, const DomainAccount& account) {
  return stored_name == account.name || !IsDomainAccountName(stored_name);
}

// A SID of another domain can be a user's former one, so its type is not known.
bool NeedsGid(const access::IdentityMap& identities, const DomainLogon& logon,
              const Sid& group_sid) {
  return group_sid.GetDomain() == logon.user.sid.GetDomain() && !identities.FindUnixId(group_sid);
}

void RenameAccount(Records& records, const std::string& old_name, const std::string& new_name) {
  proto::UserRecord name_entry;
  name_entry.set_name(new_name);
  if (auto user = records.FindRecord(kUsers, old_name)) {
    records.DeleteRecord(kUsers, old_name);
    user->set_name(new_name);
    records.PutRecord(kUsers, new_name, *user);
    records.PutRecord(kNamesBySid, user->sid(), name_entry);
  } else {
    proto::GroupRecord group = records.FindRecord(kGroups, old_name).value();
    records.DeleteRecord(kGroups, old_name);
    group.set_name(new_name);
    records.PutRecord(kGroups, new_name, group);
    records.PutRecord(kGroupsById, std::to_string(group.id()), group);
    records.PutRecord(kNamesBySid, group.sid(), name_entry);
  }
  RenameInShareLists(records, old_name, new_name);
  records.InvalidateTokens();
}

// The previous holder of `name` was renamed or deleted in the domain. It keeps its rights under the
// name DOMAIN\SID, so none passes to the new holder.
void ReleaseName(Records& records, const std::string& name, const std::string& new_sid) {
  const auto release_name = [&](const auto& holder) {
    if (!holder || holder->sid() == new_sid) return;
    RenameAccount(records, holder->name(), name.substr(0, name.find('\\') + 1) + holder->sid());
  };
  release_name(records.FindRecord(kUsers, name));
  release_name(records.FindRecord(kGroups, name));
}

}  // namespace

std::optional<std::string> GetDomainQuery(const proto::DomainRecord& domain,
                                          std::string_view name) {
  if (name.size() > kMaxNameSize) return std::nullopt;
  if (const auto sid = access::ParseSid(name)) {
    if (FormatSid(sid->GetDomain()) != domain.sid()) return std::nullopt;
    return FormatSid(*sid);
  }
  const auto is_domain = [&](std::string_view text) {
    return FoldName(text) == FoldName(domain.name()) || FoldName(text) == FoldName(domain.realm());
  };
  if (const std::size_t index = name.find('\\'); index != std::string_view::npos) {
    if (!is_domain(name.substr(0, index))) return std::nullopt;
    return std::string(name.substr(index + 1));
  }
  const std::size_t index = name.rfind('@');
  if (index == std::string_view::npos || IsLocalDomain(name.substr(index + 1))) return std::nullopt;
  return std::string(name);
}

bool FilterSids(const Records& records, DomainLogon& logon) {
  const auto local_domain = access::ParseSid(GetLocalDomainSid(records));
  const auto is_invalid = [&](const Sid& sid) {
    return !IsDomainAccountSid(sid) || sid.GetDomain() == local_domain;
  };
  std::erase_if(logon.group_sids, is_invalid);
  std::ranges::sort(logon.group_sids);
  const auto duplicates = std::ranges::unique(logon.group_sids);
  logon.group_sids.erase(duplicates.begin(), duplicates.end());
  const auto joined = records.FindDomain();
  const bool has_false_name = joined && GetDomainQuery(*joined, logon.user.name) &&
                              FormatSid(logon.user.sid.GetDomain()) != joined->sid();
  return !is_invalid(logon.user.sid) && !has_false_name;
}

bool IsLogonRegistered(const Records& records, const access::IdentityMap& identities,
                       const DomainLogon& logon) {
  const auto entry = records.FindRecord(kNamesBySid, FormatSid(logon.user.sid));
  return entry && IsCurrentName(entry->name(), logon.user) &&
         std::ranges::none_of(logon.group_sids,
                              [&](const Sid& sid) { return NeedsGid(identities, logon, sid); });
}

RequestResult<std::string> RegisterDomainAccount(Records& records, const DomainAccount& account) {
  const std::string sid = FormatSid(account.sid);
  const auto entry = records.FindRecord(kNamesBySid, sid);
  if (entry && IsCurrentName(entry->name(), account)) return entry->name();
  if (auto validated = ValidateDomainAccountName(account.name); !validated) {
    return Fail(validated.error());
  }
  const UnixIdType type = account.is_group ? UnixIdType::kGroup : UnixIdType::kUser;
  if (auto mapping = AllocateDomainMapping(records, account.sid, type); !mapping) {
    return Fail(mapping.error());
  }
  ReleaseName(records, account.name, sid);
  if (entry) {
    RenameAccount(records, entry->name(), account.name);
    return account.name;
  }
  proto::UserRecord user;
  user.set_name(account.name);
  records.PutRecord(kNamesBySid, sid, user);
  if (account.is_group) {
    PutNewGroup(records, {account.name, sid});
  } else {
    user.set_sid(sid);
    records.PutRecord(kUsers, account.name, user);
  }
  return account.name;
}

RequestResult<> RegisterDomainLogon(Records& records, const access::IdentityMap& identities,
                                    const DomainLogon& logon) {
  return RegisterDomainAccount(records, logon.user).map([&](const std::string& /*name*/) {
    for (const Sid& sid : logon.group_sids) {
      // If another SID has its GID, the group still counts in descriptors and share lists.
      if (NeedsGid(identities, logon, sid)) {
        std::ignore = AllocateDomainMapping(records, sid, UnixIdType::kGroup);
      }
    }
  });
}

}  // namespace godwit::identity
