#include "identity/identity_service.h"

namespace godwit::identity {
namespace {

constexpr Duration kBootstrapRetryInterval = 1s;

}  // namespace

IdentityService::IdentityService(const Dependencies& dependencies)
    : dependencies_(dependencies), registry_(dependencies) {}

Task<RequestResult<>> IdentityService::ApplyBootstrap(Bootstrap bootstrap) {
  authenticator_.SetBootstrapping(true);
  RequestResult<> result = co_await BootstrapCluster(dependencies_, registry_, bootstrap);
  while (!result && (result.error().status == Status::kDiskFull ||
                     result.error().status == Status::kUnexpectedIoError)) {
    co_await SleepFor(dependencies_.environment.scheduler, kBootstrapRetryInterval);
    result = co_await BootstrapCluster(dependencies_, registry_, bootstrap);
  }
  authenticator_.SetBootstrapping(false);
  co_return result;
}

Task<AdminResult> IdentityService::ExecuteRequest(proto::AdminRequest request) {
  if (request.has_domain_join()) co_return co_await membership_.JoinDomain(request.domain_join());
  if (request.has_domain_leave()) co_return co_await membership_.LeaveDomain();
  if (request.has_domain_rotate_password()) co_return co_await membership_.RotatePassword();
  if (request.has_domain_status()) co_return co_await membership_.GetStatus();
  if (auto imported = co_await principals_.ImportAccounts(request); !imported) {
    co_return Fail(imported.error());
  }
  if (request.has_identity_import())
    co_return co_await importer_.ImportIdentities(request.identity_import());
  co_return co_await ExecuteIdentityRequest(registry_, volumes_, request);
}

bool IdentityService::IsActive(const User& user) const {
  return user.IsGuest() || FindActiveUser(Records(dependencies_.databases.GetStore()), user);
}

proto::UserLimit IdentityService::GetUserLimit(const User& user) const {
  const auto record = FindActiveUser(Records(dependencies_.databases.GetStore()), user);
  return record ? record->limit() : proto::UserLimit();
}

Task<Result<ShareGrant>> IdentityService::AuthorizeShare(const User& user, std::string share_name) {
  auto grant = authorizer_.AuthorizeUser(co_await registry_.ReadRecords(), user, share_name);
  if (!grant) co_return grant;
  const auto share = grant->share;
  // With several nodes, only some might have the new mount, and would then serve other files.
  if (dependencies_.is_only_node && co_await AdoptNewMount(*share)) {
    co_return co_await AuthorizeShare(user, std::move(share_name));
  }
  // After a failure, VolumeRegistry::VerifyRoot refuses the share and reports the cause.
  if (!volumes_.IsRegistered(share->name(), share->path()) &&
      co_await volumes_.ResolveRoot(share->name(), share->path())) {
    co_return co_await AuthorizeShare(user, std::move(share_name));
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
  if (const auto share = (co_await registry_.ReadRecords()).FindRecord(kShares, name))
    std::ignore = co_await volumes_.ResolveRoot(share->name(), share->path());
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
  co_return authorizer_.ListReadableShares(co_await registry_.ReadRecords(), user);
}

Task<Roles> IdentityService::GetRoles(const User& user) {
  const Records records = co_await registry_.ReadRecords();
  const auto record = FindActiveUser(records, user);
  co_return record ? identity::GetRoles(records, *record, user.domain_groups.get()) : Roles();
}

Task<bool> IdentityService::IsInGroup(const User& user, access::Sid group) {
  co_return authorizer_.IsInGroup(co_await registry_.ReadRecords(), user, group);
}

}  // namespace godwit::identity
