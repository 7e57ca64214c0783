#include "identity/account_map.h"

#include "identity/accounts.h"
#include "identity/groups.h"
#include "identity/id_map.h"

namespace godwit::identity {

std::optional<access::UnixId> AccountMap::FindUnixId(const access::Sid& sid) const {
  const std::uint64_t version = databases_.GetReservedVersion();
  if (std::exchange(cached_version_, version) != version) unix_ids_.clear();
  if (const auto entry = unix_ids_.find(sid); entry != unix_ids_.end()) return entry->second;
  const auto mapping = Records(databases_.GetStore()).FindRecord(kMappingsBySid, FormatSid(sid));
  if (!mapping) return std::nullopt;
  return unix_ids_[sid] = GetUnixId(*mapping);
}

std::optional<access::Sid> AccountMap::FindSidByUnixId(access::UnixId id) const {
  const auto mapping =
      Records(databases_.GetStore()).FindRecord(GetMappingTable(id.type), std::to_string(id.value));
  return mapping ? access::ParseSid(mapping->sid()) : std::nullopt;
}

std::optional<std::string> AccountMap::FindName(const access::Sid& sid) const {
  const auto entry = Records(databases_.GetStore()).FindRecord(kNamesBySid, FormatSid(sid));
  return entry ? std::optional(entry->name()) : std::nullopt;
}

std::optional<access::Sid> AccountMap::FindSidByName(std::string_view name) const {
  const auto account = FindAccount(Records(databases_.GetStore()), name);
  return account ? access::ParseSid(account->sid) : std::nullopt;
}

bool AccountMap::IsOrdinaryUser(const access::Sid& sid) const {
  const Records records(databases_.GetStore());
  const auto name = FindName(sid);
  const auto user = name ? records.FindRecord(kUsers, *name) : std::nullopt;
  return user && !GetRoles(records, *user, nullptr).contains(proto::GROUP_ROLE_ADMINISTRATOR);
}

}  // namespace godwit::identity
