#include "identity/import.h"

#include <optional>
#include <vector>

#include "identity/accounts.h"
#include "identity/groups.h"
#include "identity/id_map.h"
#include "identity/users.h"

namespace godwit::identity {
namespace {

constexpr Duration kDraftLifetime = 60s;  // After its latest part.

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

// They say only which users get a password.
std::vector<Verifier> MakeEmptyVerifiers(const proto::IdentityImportRequest& request) {
  std::vector<Verifier> verifiers(request.users_size());
  for (int index = 0; index < request.users_size(); ++index) {
    if (request.users(index).fields().has_password()) verifiers[index].emplace();
  }
  return verifiers;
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

RequestResult<> Importer::ExtendDraft(const Records& latest,
                                      const proto::IdentityImportRequest& request) {
  const std::uint64_t id = request.draft_id();
  if (request.part_index() == 0) drafts_.erase(id);
  Draft& draft = drafts_.try_emplace(id, scheduler_, latest).first->second;
  draft.timer.Start(kDraftLifetime, [this, id] { drafts_.erase(id); });
  if (draft.part_count != request.part_index()) {
    return FailRequest(
        Status::kObjectNameNotFound,
        "this node has not checked the parts before part_index={}; repeat the import",
        request.part_index());
  }
  ++draft.part_count;
  RequestResult<> result = ApplyImport(draft.records, request, MakeEmptyVerifiers(request));
  if (!result) drafts_.erase(id);
  return result;
}

Task<persistent::AdminResult> Importer::ImportIdentities(
    const proto::IdentityImportRequest& request) {
  if (auto checked = CheckLimits(request); !checked) co_return Fail(checked.error());
  // An invalid request fails before its slow hashes.
  std::vector<Verifier> verifiers = MakeEmptyVerifiers(request);
  Records latest = co_await registry_.ReadRecords();
  RequestResult<> result = request.is_dry_run() && request.draft_id() != 0
                               ? ExtendDraft(latest, request)
                               : ApplyImport(latest, request, verifiers);
  if (result && !request.is_dry_run()) {
    for (int index = 0; index < request.users_size(); ++index) {
      const proto::UserSetRequest& user = request.users(index).fields();
      if (!user.has_password()) continue;
      verifiers[index] = co_await registry_.GetPasswordChecker().CreateVerifier(user.password());
    }
    result = co_await registry_.CommitChange(
        [&](Records& records) { return ApplyImport(records, request, verifiers); });
  }
  co_return result.map([] { return proto::AdminResponse(); });
}

}  // namespace godwit::identity
