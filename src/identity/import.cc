#include "identity/import.h"

#include <optional>
#include <vector>

#include "identity/accounts.h"
#include "identity/groups.h"
#include "identity/id_map.h"
#include "identity/users.h"

namespace godwit::identity {
namespace {

using ImportedUser = proto::IdentityImportRequest::User;
using Verifier = std::optional<proto::PasswordVerifier>;

RequestResult<> JoinGroup(Records& records, const std::string& user, const std::string& group) {
  if (!FindByName(records, kGroups, group)) {
    proto::GroupEntry entry;
    entry.set_name(group);
    if (auto added = AddGroup(records, entry); !added) return added;
  }
  proto::GroupMemberRequest membership;
  membership.set_group(group);
  membership.add_users(user);
  membership.set_is_member(true);
  return SetMembers(records, membership);
}

RequestResult<> ImportUser(Records& records, const ImportedUser& user, const Verifier& verifier) {
  proto::UserSetRequest fields = user.fields();
  fields.set_create(!GetUser(records, fields.name()));
  RequestResult<> result;
  if (fields.has_password()) result = ValidatePassword(fields.password());
  if (result) result = SetUser(records, fields, verifier);
  for (const std::string& group : user.groups()) {
    if (result) result = JoinGroup(records, fields.name(), group);
  }
  if (result) return {};
  return FailRequest(result.error().status, "cannot import user={:?}: {}",
                     fields.name().substr(0, kMaxNameSize), result.error().message);
}

RequestResult<> ApplyImport(Records& records, const proto::IdentityImportRequest& request,
                            const std::vector<Verifier>& verifiers) {
  RequestResult<> result;
  for (const proto::IdMapEntry& mapping : request.mappings()) {
    if (result) result = SetMapping(records, mapping);
  }
  for (int index = 0; result && index < request.users_size(); ++index) {
    result = ImportUser(records, request.users(index), verifiers[index]);
  }
  return result;
}

RequestResult<> CheckLimits(const proto::IdentityImportRequest& request) {
  const int entry_count = request.users_size() + request.mappings_size();
  int membership_count = 0;
  for (const ImportedUser& user : request.users()) membership_count += user.groups_size();
  if (entry_count <= kMaxChangeCount && membership_count <= kMaxMembershipCount) return {};
  return FailRequest(Status::kInvalidParameter,
                     "entry_count={} membership_count={} is invalid; expected at most {} and {}",
                     entry_count, membership_count, kMaxChangeCount, kMaxMembershipCount);
}

}  // namespace

Task<persistent::AdminResult> ImportIdentities(Registry& registry,
                                               const proto::IdentityImportRequest& request) {
  if (auto checked = CheckLimits(request); !checked) co_return Fail(checked.error());
  // An invalid request fails before its slow hashes.
  std::vector<Verifier> verifiers(request.users_size());
  Records draft = co_await registry.ReadRecords();
  RequestResult<> result = ApplyImport(draft, request, verifiers);
  if (result && !request.is_dry_run()) {
    for (int index = 0; index < request.users_size(); ++index) {
      const proto::UserSetRequest& user = request.users(index).fields();
      if (!user.has_password()) continue;
      verifiers[index] = co_await registry.GetPasswordChecker().CreateVerifier(user.password());
    }
    result = co_await registry.CommitChange(
        [&](Records& records) { return ApplyImport(records, request, verifiers); });
  }
  co_return result.map([] { return proto::AdminResponse(); });
}

}  // namespace godwit::identity
