#include "identity/identity_service.h"

#include "identity/accounts.h"

namespace godwit::identity {
namespace {

constexpr Duration kBootstrapRetryInterval = 1s;
// Hides whether the user exists.
constexpr Duration kLogonFailureDelay = 250ms;

// Every spelling of a name gives the same result.
std::string GetThrottleSource(const LogonAttempt& attempt) {
  const std::string& address = attempt.client_address;
  return fmt::format("{} {}", address.substr(0, address.rfind(':')),
                     FoldName(RemoveLocalDomain(attempt.name).value_or(attempt.name)));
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

Task<> IdentityService::IdentifyShares() {
  for (const proto::ShareEntry& share : co_await ListShares()) {
    if (share.volume_id() != 0) continue;
    auto directory = co_await registry_.InspectDirectory(share.path());
    const DeviceMap host_devices = co_await dependencies_.storage.Run(
        [](FileSystem& file_system) { return ReadDevices(file_system, {"/."}); });
    // Without its volume, the path names a directory of this host's root file system.
    if (!directory || (share.is_mount_point() && !directory->is_mount_point) ||
        host_devices.empty() || host_devices.begin()->second == directory->device)
      continue;
    if (!co_await registry_.IdentifyDirectory(*directory) || directory->volume.id == 0) continue;
    std::ignore = co_await registry_.CommitChange([&](Records& records) {
      const auto current = records.FindRecord(kShares, share.name());
      return current && current->volume_id() == 0
                 ? AdoptDirectory(records, share.name(), *directory)
                 : RequestResult<>();
    });
  }
}

Task<Result<User>> IdentityService::Authenticate(LogonAttempt attempt, std::string password) {
  co_return co_await RunLogon(
      attempt, [&](const proto::PasswordVerifier& verifier) -> Task<Status> {
        if (password.size() > kMaxPasswordSize) co_return Status::kLogonFailure;
        co_return co_await registry_.GetPasswordChecker().CheckPassword(verifier, password);
      });
}

Task<Result<User>> IdentityService::AuthenticateWithNtlm(LogonAttempt attempt,
                                                         NtHashVerifier verify) {
  co_return co_await RunLogon(
      attempt, [&](const proto::PasswordVerifier& verifier) -> Task<Status> {
        const auto nt_hash = dependencies_.cryptography.UnsealNtHash(verifier.sealed_nt_hash());
        co_return nt_hash&& verify(*nt_hash) ? Status::kSuccess : Status::kLogonFailure;
      });
}

Task<Result<User>> IdentityService::RunLogon(const LogonAttempt& attempt,
                                             PasswordCheck check_password) {
  Scheduler& scheduler = dependencies_.environment.scheduler;
  while (is_bootstrapping_) co_await bootstrap_completion_.Wait();
  // Otherwise right passwords that wait here together, as when a node starts, would fill the
  // bucket.
  co_await registry_.ReadRecords();
  const std::string source = GetThrottleSource(attempt);
  const LogonThrottle::Admission admission = throttle_.AdmitAttempt(source, scheduler.GetTime());
  if (admission.test_delay > Duration{}) {
    dependencies_.environment.counters.Increment("identity.logon_throttled");
    co_await SleepFor(scheduler, admission.test_delay);
  }
  const auto user = FindByName(Records(dependencies_.databases.GetStore()), kUsers, attempt.name);
  if (admission.is_tested && user && user->has_password() && !user->is_disabled()) {
    const Status status = co_await check_password(user->password());
    if (status == Status::kSuccess) {
      throttle_.RecordSuccess(source, scheduler.GetTime());
      co_return User{user->name(), user->sid()};
    }
    if (status != Status::kLogonFailure) co_return Fail(status);
  }
  co_await SleepFor(scheduler, admission.failure_delay + kLogonFailureDelay);
  co_return Fail(Status::kLogonFailure);
}

bool IdentityService::IsActive(const User& user) const {
  return user.IsGuest() || FindActiveUser(Records(dependencies_.databases.GetStore()), user);
}

Task<Result<ShareGrant>> IdentityService::AuthorizeShare(const User& user, std::string share_name) {
  auto grant = authorizer_.AuthorizeUser(co_await registry_.ReadRecords(), user, share_name);
  if (!grant) co_return grant;
  const auto share = grant->share;
  // With several nodes, only some might have the new mount, and would then serve other files.
  if (dependencies_.is_only_node && co_await AdoptNewMount(*share)) {
    co_return co_await AuthorizeShare(user, std::move(share_name));
  }
  // Otherwise clients would save their files in the empty directory on this node's local disk.
  if (share->is_mount_point() && !co_await dependencies_.storage.Run([&](FileSystem& file_system) {
        return IsMountPoint(file_system, share->path());
      })) {
    dependencies_.environment.logger.warn("cannot serve share={:?}: path={:?} is not mounted",
                                          share->name(), share->path());
    co_return Fail(Status::kBadNetworkName);
  }
  co_return grant;
}

Task<bool> IdentityService::AdoptNewMount(const proto::ShareEntry& share) {
  if (share.is_mount_point()) co_return false;
  const auto directory = co_await registry_.InspectDirectory(share.path());
  if (!directory || !directory->is_mount_point) co_return false;
  proto::AdminRequest request;
  request.mutable_share_set()->set_name(share.name());
  request.mutable_share_set()->set_adopt_directory(true);
  if (!co_await ExecuteRequest(request)) co_return false;
  dependencies_.environment.logger.warn("share={:?} now serves the volume mounted on path={:?}",
                                        share.name(), share.path());
  co_return true;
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

Task<std::vector<std::string>> IdentityService::ListReadableShares(const User& user) {
  const Records records = co_await registry_.ReadRecords();
  std::vector<std::string> names;
  records.ScanRecords(kShares, "", [&](const proto::ShareEntry& share) {
    if (authorizer_.AuthorizeUser(records, user, share.name())) names.push_back(share.name());
    return true;
  });
  co_return names;
}

Task<bool> IdentityService::IsAdministrator(const User& user) {
  const auto record = FindActiveUser(co_await registry_.ReadRecords(), user);
  co_return record.has_value() && record->is_administrator();
}

}  // namespace godwit::identity
