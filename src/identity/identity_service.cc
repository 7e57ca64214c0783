#include "identity/identity_service.h"

namespace godwit::identity {
namespace {

using proto::ShareAccessRequest;

constexpr Duration kBootstrapRetryInterval = 1s;
constexpr std::uint32_t kGuestUid = 65534;  // "nobody"

std::optional<proto::UserRecord> FindUser(const Records& records, const User& user) {
  auto record = records.FindRecord(kUsers, user.name);
  return record && record->sid() == user.sid ? std::move(record) : std::nullopt;
}

}  // namespace

IdentityService::IdentityService(const Dependencies& dependencies)
    : dependencies_(dependencies),
      registry_(dependencies),
      bootstrap_completion_(dependencies.environment.scheduler) {}

Task<RequestResult<>> IdentityService::ApplyBootstrap(Bootstrap bootstrap) {
  is_bootstrapping_ = true;
  RequestResult<> result = co_await BootstrapCluster(dependencies_, registry_, bootstrap);
  while (!result && (result.error().status == Status::kDiskFull ||
                     result.error().status == Status::kUnexpectedIoError)) {
    co_await SleepFor(dependencies_.environment.scheduler, kBootstrapRetryInterval);
    result = co_await BootstrapCluster(dependencies_, registry_, bootstrap);
  }
  is_bootstrapping_ = false;
  bootstrap_completion_.NotifyAll();
  co_return result;
}

Task<Result<User>> IdentityService::Authenticate(std::string name, std::string password) {
  const auto user = co_await FindUserForLogon(name);
  Status status = Status::kLogonFailure;
  if (user && password.size() <= kMaxPasswordSize) {
    status = co_await registry_.GetPasswordChecker().CheckPassword(user->password(), password);
  }
  if (status == Status::kSuccess) co_return User{user->name(), user->sid()};
  if (status == Status::kLogonFailure) {
    co_await SleepFor(dependencies_.environment.scheduler, kLogonFailureDelay);
  }
  co_return Fail(status);
}

Task<std::optional<NtCredential>> IdentityService::FindNtCredential(std::string name) {
  const auto user = co_await FindUserForLogon(name);
  if (!user) co_return std::nullopt;
  auto nt_hash = dependencies_.cryptography.UnsealNtHash(user->password().sealed_nt_hash());
  if (!nt_hash) co_return std::nullopt;
  co_return NtCredential{{user->name(), user->sid()}, std::move(*nt_hash)};
}

Task<Result<ShareGrant>> IdentityService::AuthorizeShare(const User& user, std::string share_name) {
  const Records records = co_await registry_.ReadRecords();
  const auto share = records.FindRecord(kShares, share_name);
  if (!share) co_return Fail(Status::kBadNetworkName);

  Access access = ShareAccessRequest::NONE;
  std::uint32_t uid = kGuestUid;
  if (FindUser(records, user)) {
    access = GetShareAccess(*share, user.name);
    uid = records.FindRecord(kMappingsBySid, user.sid).value().uid();
  } else if (user.sid.empty() && share->allows_guests()) {
    access = std::max(GetShareAccess(*share, kEveryUser), ShareAccessRequest::READ);
  }
  if (access == ShareAccessRequest::NONE) co_return Fail(Status::kAccessDenied);
  // Otherwise clients would save their files in the empty directory on this node's local disk.
  if (share->is_mount_point() && !co_await dependencies_.storage.Run([&](FileSystem& file_system) {
        return IsMountPoint(file_system, share->path());
      })) {
    dependencies_.environment.logger.warn("cannot serve share={:?}: path={:?} is not mounted",
                                          share->name(), share->path());
    co_return Fail(Status::kBadNetworkName);
  }
  co_return ShareGrant{.path = share->path(),
                       .file_system_id = share->file_system_id(),
                       .is_read_only = access == ShareAccessRequest::READ,
                       .credentials = {uid, share->gid()}};
}

Task<std::optional<proto::ShareEntry>> IdentityService::FindShare(std::string name) {
  co_return (co_await registry_.ReadRecords()).FindRecord(kShares, name);
}

Task<std::vector<proto::ShareEntry>> IdentityService::ListShares() {
  std::vector<proto::ShareEntry> shares;
  (co_await registry_.ReadRecords()).ScanRecords(kShares, "", [&](proto::ShareEntry share) {
    shares.push_back(std::move(share));
    return true;
  });
  co_return shares;
}

Task<bool> IdentityService::IsAdministrator(const User& user) {
  const auto record = FindUser(co_await registry_.ReadRecords(), user);
  co_return record.has_value() && record->is_administrator();
}

Task<std::optional<proto::UserRecord>> IdentityService::FindUserForLogon(const std::string& name) {
  while (is_bootstrapping_) co_await bootstrap_completion_.Wait();
  co_return (co_await registry_.ReadRecords()).FindRecord(kUsers, name);
}

}  // namespace godwit::identity
