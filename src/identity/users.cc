#include "identity/users.h"

#include "identity/id_map.h"
#include "identity/shares.h"

namespace godwit::identity {
namespace {

std::string GenerateSid(Records& records) {
  proto::IdentitySettings settings = records.FindRecord(kSettings, "").value();
  std::string sid;
  do {
    sid = fmt::format("{}-{}", settings.domain_sid(), settings.next_relative_id());
    settings.set_next_relative_id(settings.next_relative_id() + 1);
  } while (records.FindRecord(kMappingsBySid, sid));
  records.PutRecord(kSettings, "", settings);
  return sid;
}

RequestResult<proto::UserRecord> CreateUser(Records& records,
                                            const proto::UserSetRequest& request) {
  if (auto name = ValidateName("user", request.name()); !name) return Fail(name.error());
  if (const auto existing = records.FindRecord(kUsers, request.name())) {
    return FailRequest(Status::kObjectNameCollision, "user={:?} already exists", existing->name());
  }
  if (!request.has_password()) {
    return FailRequest(Status::kInvalidParameter, "a new user requires a password");
  }
  const auto sid = NormalizeSid(request.sid().empty() ? GenerateSid(records) : request.sid());
  if (!sid) return Fail(sid.error());
  if (const auto holder = records.FindRecord(kUserNamesBySid, *sid)) {
    return FailRequest(Status::kObjectNameCollision, "sid={} already belongs to user={:?}", *sid,
                       holder->name());
  }
  proto::UserRecord user;
  user.set_name(request.name());
  records.PutRecord(kUserNamesBySid, *sid, user);
  user.set_sid(*sid);
  return user;
}

RequestResult<> SetAdministratorFlag(Records& records, proto::UserRecord& user,
                                     bool is_administrator) {
  if (user.is_administrator() == is_administrator) return {};
  proto::IdentitySettings settings = records.FindRecord(kSettings, "").value();
  settings.set_administrator_count(settings.administrator_count() + (is_administrator ? 1 : -1));
  if (settings.administrator_count() == 0) {
    return FailRequest(Status::kAccessDenied,
                       "user={:?} is the last administrator; add another one first", user.name());
  }
  records.PutRecord(kSettings, "", settings);
  user.set_is_administrator(is_administrator);
  return {};
}

}  // namespace

RequestResult<proto::UserRecord> GetUser(const Records& records, std::string_view name) {
  if (auto user = records.FindRecord(kUsers, name)) return std::move(*user);
  return FailRequest(Status::kObjectNameNotFound, "user={:?} does not exist",
                     name.substr(0, kMaxNameSize));
}

RequestResult<> SetUser(Records& records, const proto::UserSetRequest& request,
                        const std::optional<proto::PasswordVerifier>& verifier) {
  if (!request.create() && !request.sid().empty()) {
    return FailRequest(Status::kInvalidParameter, "the SID of an existing user cannot change");
  }
  auto user = request.create() ? CreateUser(records, request) : GetUser(records, request.name());
  if (!user) return Fail(user.error());
  const auto mapping = request.has_uid() ? SetMapping(records, user->sid(), request.uid())
                                         : AllocateMapping(records, user->sid());
  if (!mapping) return Fail(mapping.error());
  if (request.has_is_administrator()) {
    if (auto set = SetAdministratorFlag(records, *user, request.is_administrator()); !set)
      return set;
  }
  if (verifier) *user->mutable_password() = *verifier;
  records.PutRecord(kUsers, user->name(), *user);
  return {};
}

RequestResult<> RemoveUser(Records& records, std::string_view name) {
  auto user = GetUser(records, name);
  if (!user) return Fail(user.error());
  if (auto cleared = SetAdministratorFlag(records, *user, false); !cleared) return cleared;
  RevokeAllShareAccess(records, user->name());
  records.DeleteRecord(kUsers, name);
  records.DeleteRecord(kUserNamesBySid, user->sid());
  return {};
}

}  // namespace godwit::identity
