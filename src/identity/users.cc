#include "identity/users.h"

#include "identity/accounts.h"
#include "identity/id_map.h"

namespace godwit::identity {
namespace {

RequestResult<proto::UserRecord> CreateUser(Records& records,
                                            const proto::UserSetRequest& request) {
  return RegisterAccount(records, "user", request.name(), request.sid())
      .map([](const Account& account) {
        proto::UserRecord user;
        user.set_name(account.name);
        user.set_sid(account.sid);
        return user;
      });
}

// A domain's user does not count, because it cannot log on to repair the domain's keys.
bool CanAdminister(const proto::UserRecord& user) {
  return user.is_administrator() && !user.is_disabled() && user.has_password() &&
         !IsDomainAccountName(user.name());
}

RequestResult<> CheckAdministratorRemains(const Records& records, const std::string& name) {
  if (records.HasRecord(kUsers, CanAdminister)) return {};
  return FailRequest(Status::kAccessDenied,
                     "user={:?} is the last administrator; add another one first", name);
}

}  // namespace

RequestResult<proto::UserRecord> GetUser(const Records& records, std::string_view name) {
  if (auto user = FindByName(records, kUsers, name)) return std::move(*user);
  return DescribeAbsentAccount("user", name);
}

RequestResult<> SetUser(Records& records, const proto::UserSetRequest& request,
                        const std::optional<proto::PasswordVerifier>& verifier) {
  auto user = request.create() ? CreateUser(records, request) : GetUser(records, request.name());
  if (!user) return Fail(user.error());
  if (!request.sid().empty() && NormalizeSid(request.sid()).value_or("") != user->sid()) {
    return FailRequest(Status::kInvalidParameter, "user={:?} has sid={}, which cannot change",
                       user->name(), user->sid());
  }
  if (verifier && IsDomainAccountName(user->name())) {
    return FailRequest(Status::kInvalidParameter, "user={:?} has its password in its domain",
                       user->name());
  }
  const auto uid = request.has_uid() ? std::optional(request.uid()) : std::nullopt;
  const auto mapping = AllocateMapping(records, user->sid(), access::UnixIdType::kUser, uid);
  if (!mapping) return Fail(mapping.error());

  const bool could_administer = CanAdminister(*user);
  if (request.has_is_administrator()) user->set_is_administrator(request.is_administrator());
  if (request.has_is_disabled()) user->set_is_disabled(request.is_disabled());
  if (verifier) *user->mutable_password() = *verifier;
  if (request.has_limit()) user->mutable_limit()->MergeFrom(request.limit());
  records.PutRecord(kUsers, user->name(), *user);
  if (!could_administer || CanAdminister(*user)) return {};
  return CheckAdministratorRemains(records, user->name());
}

RequestResult<> RemoveUser(Records& records, std::string_view name) {
  const auto user = GetUser(records, name);
  if (!user) return Fail(user.error());
  UnregisterAccount(records, {user->name(), user->sid()});
  records.DeleteRecord(kUsers, user->name());
  if (!CanAdminister(*user)) return {};
  return CheckAdministratorRemains(records, user->name());
}

}  // namespace godwit::identity
