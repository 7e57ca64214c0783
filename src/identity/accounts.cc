#include "identity/accounts.h"

#include "identity/id_map.h"
#include "identity/shares.h"

namespace godwit::identity {

std::optional<Account> FindAccount(const Records& records, std::string_view name) {
  if (const auto user = FindByName(records, kUsers, name))
    return Account{user->name(), user->sid()};
  const auto group = FindByName(records, kGroups, name);
  return group ? std::optional(Account{group->name(), group->sid()}) : std::nullopt;
}

tl::unexpected<persistent::Error> DescribeAbsentAccount(std::string_view kind,
                                                        std::string_view name) {
  return FailRequest(Status::kObjectNameNotFound, "{}={:?} does not exist", kind,
                     name.substr(0, kMaxNameSize));
}

RequestResult<Account> RegisterAccount(Records& records, std::string_view kind,
                                       const std::string& qualified_name, const std::string& sid) {
  const std::string name(RemoveLocalDomain(qualified_name).value_or(qualified_name));
  if (auto validated = ValidateName(kind, name); !validated) return Fail(validated.error());
  if (RemoveLocalDomain(name)) {
    return FailRequest(Status::kInvalidParameter, "{}={:?} is invalid; expected at most one domain",
                       kind, qualified_name);
  }
  // Releases before 0.3.0 stored a qualified name as it was.
  for (const char* suffix : {"", "@godwit", "@workgroup"}) {
    if (const auto user = records.FindRecord(kUsers, name + suffix)) {
      return FailRequest(Status::kObjectNameCollision, "user={:?} already exists", user->name());
    }
    if (const auto group = records.FindRecord(kGroups, name + suffix)) {
      return FailRequest(Status::kObjectNameCollision, "group={:?} already exists", group->name());
    }
  }
  auto normalized_sid = NormalizeSid(sid.empty() ? GenerateSid(records) : sid);
  if (!normalized_sid) return Fail(normalized_sid.error());
  if (const auto holder = records.FindRecord(kNamesBySid, *normalized_sid)) {
    return FailRequest(Status::kObjectNameCollision, "sid={} already belongs to {:?}",
                       *normalized_sid, holder->name());
  }
  proto::UserRecord entry;
  entry.set_name(name);
  records.PutRecord(kNamesBySid, *normalized_sid, entry);
  return Account{name, std::move(*normalized_sid)};
}

void UnregisterAccount(Records& records, const Account& account) {
  RevokeAllShareAccess(records, account.name);
  records.DeleteRecord(kNamesBySid, account.sid);
}

}  // namespace godwit::identity
