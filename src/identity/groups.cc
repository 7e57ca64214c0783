#include "identity/groups.h"

#include <algorithm>

#include "base/ids.h"
#include "identity/accounts.h"
#include "identity/id_map.h"
#include "identity/users.h"

namespace godwit::identity {
namespace {

// That of a Windows token.
constexpr int kMaxGroupCountPerUser = 1015;

RequestResult<proto::GroupRecord> GetGroup(const Records& records, std::string_view name) {
  if (auto group = FindByName(records, kGroups, name)) return std::move(*group);
  return DescribeAbsentAccount("group", name);
}

RequestResult<> SetMembership(Records& records, proto::UserRecord user, std::uint32_t group_id,
                              bool is_member) {
  std::vector<std::uint32_t> ids(user.group_ids().begin(), user.group_ids().end());
  std::erase(ids, group_id);
  if (is_member) ids.insert(std::ranges::upper_bound(ids, group_id), group_id);
  if (ids.size() > kMaxGroupCountPerUser) {
    std::erase_if(ids, [&](std::uint32_t id) {
      return records.FindEncodedRecord(kGroupsById, std::to_string(id)) == nullptr;
    });
  }
  if (ids.size() > kMaxGroupCountPerUser) {
    return FailRequest(Status::kInsufficientResources, "user={:?} cannot be in more than {} groups",
                       user.name(), kMaxGroupCountPerUser);
  }
  user.mutable_group_ids()->Assign(ids.begin(), ids.end());
  records.PutRecord(kUsers, user.name(), user);
  return {};
}

}  // namespace

RequestResult<> AddGroup(Records& records, const proto::GroupEntry& request) {
  const auto account = RegisterAccount(records, "group", request.name(), request.sid());
  if (!account) return Fail(account.error());
  const auto gid = request.has_gid() ? std::optional(request.gid()) : std::nullopt;
  const auto mapping = AllocateMapping(records, account->sid, access::UnixIdType::kGroup, gid);
  return mapping.map([&](const proto::IdMapEntry& /*entry*/) { PutNewGroup(records, *account); });
}

void PutNewGroup(Records& records, const Account& account) {
  proto::IdentitySettings settings = records.FindRecord(kSettings, "").value();
  settings.set_last_group_id(settings.last_group_id() + 1);
  records.PutRecord(kSettings, "", settings);
  proto::GroupRecord group;
  group.set_name(account.name);
  group.set_sid(account.sid);
  group.set_id(settings.last_group_id());
  records.PutRecord(kGroups, group.name(), group);
  records.PutRecord(kGroupsById, std::to_string(group.id()), group);
  // After a restore, a new group can get the ID of one that a cached token has.
  records.InvalidateTokens();
}

RequestResult<> RemoveGroup(Records& records, std::string_view name) {
  return GetGroup(records, name).map([&](const proto::GroupRecord& group) {
    UnregisterAccount(records, {group.name(), group.sid()});
    records.DeleteRecord(kGroups, group.name());
    records.DeleteRecord(kGroupsById, std::to_string(group.id()));
    records.InvalidateTokens();
  });
}

RequestResult<> SetMembers(Records& records, const proto::GroupMemberRequest& request) {
  if (request.users_size() > kMaxChangeCount) {
    return FailRequest(Status::kInvalidParameter, "user_count={} is invalid; expected at most {}",
                       request.users_size(), kMaxChangeCount);
  }
  const auto group = GetGroup(records, request.group());
  if (!group) return Fail(group.error());
  if (IsDomainAccountName(group->name())) {
    return FailRequest(Status::kInvalidParameter, "group={:?} gets its members from its domain",
                       group->name());
  }
  for (const std::string& name : request.users()) {
    auto changed = GetUser(records, name).and_then([&](proto::UserRecord user) {
      return SetMembership(records, std::move(user), group->id(), request.is_member());
    });
    if (!changed) return changed;
  }
  return {};
}

RequestResult<> SetRole(Records& records, const proto::GroupRoleRequest& request) {
  if (request.role() == proto::GROUP_ROLE_NONE || !proto::GroupRole_IsValid(request.role())) {
    return FailRequest(Status::kInvalidParameter, "role={} is invalid; expected 1 to {}",
                       ToInteger(request.role()), ToInteger(proto::GroupRole_MAX));
  }
  return GetGroup(records, request.group()).map([&](proto::GroupRecord group) {
    std::set<int> roles(group.roles().begin(), group.roles().end());
    roles.erase(request.role());
    if (request.is_granted()) roles.insert(request.role());
    group.mutable_roles()->Assign(roles.begin(), roles.end());
    records.PutRecord(kGroups, group.name(), group);
    records.PutRecord(kGroupsById, std::to_string(group.id()), group);
    records.InvalidateTokens();
  });
}

std::vector<proto::GroupRecord> GetGroups(const Records& records, const proto::UserRecord& user) {
  std::vector<proto::GroupRecord> groups;
  for (const std::uint32_t id : user.group_ids()) {
    if (auto group = records.FindRecord(kGroupsById, std::to_string(id))) {
      groups.push_back(std::move(*group));
    }
  }
  return groups;
}

Roles GetRoles(const Records& records, const proto::UserRecord& user,
               const DomainGroups* domain_groups) {
  Roles roles;
  if (user.is_administrator()) roles.insert(proto::GROUP_ROLE_ADMINISTRATOR);
  const auto add_roles = [&](const proto::GroupRecord& group) {
    for (const int role : group.roles()) roles.insert(static_cast<proto::GroupRole>(role));
  };
  std::ranges::for_each(GetGroups(records, user), add_roles);
  if (domain_groups == nullptr) return roles;
  for (const access::Sid& sid : domain_groups->sids) {
    const auto entry = records.FindRecord(kNamesBySid, FormatSid(sid));
    if (const auto group = entry ? records.FindRecord(kGroups, entry->name()) : std::nullopt)
      add_roles(*group);
  }
  return roles;
}

}  // namespace godwit::identity
