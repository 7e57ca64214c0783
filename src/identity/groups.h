#pragma once

// Local groups. Every group has its own SID and a GID. Its members are users, whose records list
// it, so that building a token reads no member list.

#include <set>
#include <string_view>
#include <vector>

#include "identity/accounts.h"
#include "identity/user.h"

namespace godwit::identity {

RequestResult<> AddGroup(Records& records, const proto::GroupEntry& request);
// Requires: the account is registered, and has a GID.
void PutNewGroup(Records& records, const Account& account);
RequestResult<> RemoveGroup(Records& records, std::string_view name);
RequestResult<> SetMembers(Records& records, const proto::GroupMemberRequest& request);
RequestResult<> SetRole(Records& records, const proto::GroupRoleRequest& request);

std::vector<proto::GroupRecord> GetGroups(const Records& records, const proto::UserRecord& user);

using Roles = std::set<proto::GroupRole>;

// Returns the roles of `user` itself, of its local groups, and of `domain_groups`, which can be
// null.
Roles GetRoles(const Records& records, const proto::UserRecord& user,
               const DomainGroups* domain_groups);

}  // namespace godwit::identity
