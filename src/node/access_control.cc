#include "node/access_control.h"

#include "file_store/names.h"
#include "node/dfs_administration.h"

namespace godwit::node {
namespace {

bool IsHelpDeskRequest(const proto::AdminRequest& request) {
  if (!request.has_inspect()) return request.has_cluster_status() || request.has_force_close();
  const proto::InspectRequest::Subject subject = request.inspect().subject();
  return subject == proto::InspectRequest::SESSIONS || subject == proto::InspectRequest::HANDLES ||
         subject == proto::InspectRequest::HOT_FILES;
}

}  // namespace

Task<Result<sessions::User>> AccessControl::Authenticate(sessions::LogonAttempt attempt,
                                                         std::string password) {
  return identities_.Authenticate(std::move(attempt), std::move(password));
}

Task<Result<files::TreeOptions>> AccessControl::AuthorizeShare(const sessions::User& user,
                                                               std::string share) {
  auto grant = co_await identities_.AuthorizeShare(user, std::move(share));
  if (!grant) co_return Fail(grant.error());
  if (grant->share->has_home_directories() &&
      (!files::IsValidName(grant->home_name) || grant->home_name == "." ||
       grant->home_name == "..")) {
    co_return Fail(Status::kAccessDenied);
  }
  const access::TokenOptions& token = grant->token->GetOptions();
  co_return files::TreeOptions{
      .root_path = grant->share->path(),
      .file_system_id = grant->share->file_system_id(),
      .is_read_only = grant->is_read_only,
      .credentials = Credentials{token.uid, token.gid, token.supplementary_gids},
      .volume = identity::GetVolumeIdentity(*grant->share),
      .token = grant->token,
      .identities = &GetIdentityMap(),
      .max_cache_age = grant->share->is_storage_exclusive()
                           ? std::chrono::seconds(identity::kMaxCacheAgeSeconds)
                           : identity::GetMaxCacheAge(*grant->share),
      .traverse_bypass_time = identity::GetTraverseBypassTime(*grant->share),
      .hides_unreadable_entries = grant->share->hides_unreadable_entries(),
      .is_dfs_root = grant->share->is_dfs_root(),
      .is_storage_exclusive = grant->share->is_storage_exclusive(),
      .home_path = grant->home_name.empty() ? "" : "/" + grant->home_name,
      .home_share = grant->home_name.empty() ? "" : grant->share->name(),
      .requires_existing_home = grant->share->requires_existing_home(),
      .blocked_names =
          grant->share->blocked_names().empty()
              ? nullptr
              : std::shared_ptr<const std::string>(grant->share, &grant->share->blocked_names()),
      .recycle_days = grant->share->recycle_days(),
      .user_name = user.name,
      .is_continuously_available = grant->share->is_continuously_available()};
}

Task<sessions::AdminResult> AccessControl::Administer(const sessions::User& user,
                                                      const proto::AdminRequest& request) {
  if (!co_await MayAdminister(user, request)) {
    co_return persistent::FailRequest(Status::kAccessDenied, "user={:?} is not an administrator",
                                      user.name);
  }
  if (request.has_cluster_status()) {
    auto response = co_await cluster_.GetClusterStatus();
    if (response) inspector_->AddAbsentNodes(*response->mutable_cluster_status());
    co_return response;
  }
  if (request.has_confirm_dead())
    co_return co_await cluster_.ConfirmDeath(request.confirm_dead().node_id());
  if (request.has_node_mode()) {
    auto response = co_await cluster_.SetNodeMode(request.node_mode());
    if (response) settings_.RecordModeChange();
    co_return response;
  }
  if (request.has_rebalance()) co_return co_await cluster_.RebalanceClients();
  if (request.has_finalize_upgrade())
    co_return co_await cluster_.FinalizeUpgrade(request.finalize_upgrade().is_forced());
  if (request.has_share_set()) {
    if (auto checked = co_await maintenance_.CheckSnapshotSchedule(request.share_set()); !checked)
      co_return checked;
  }
  if (request.has_quota_set()) co_return co_await maintenance_.SetQuota(request.quota_set());
  if (request.has_quota_list()) co_return co_await maintenance_.ListQuotas(request.quota_list());
  if (request.has_reseal() && request.reseal().start_after().empty()) {
    if (auto resealed = co_await settings_.ResealFenceTests(); !resealed) co_return resealed;
  }
  if (identity::IsIdentityRequest(request)) co_return co_await identities_.ExecuteRequest(request);
  if (request.has_dfs()) co_return co_await ExecuteDfsRequest(files_, identities_, request.dfs());
  if (request.has_node_action())
    co_return co_await inspector_->RunNodeAction(request.node_action());
  if (request.has_fence_test())
    co_return co_await settings_.TestFencing(request.fence_test().node_id());
  if (request.has_setting_list()) co_return co_await settings_.ListSettings();
  if (request.has_setting_set()) {
    auto response = co_await settings_.SetSetting(request.setting_set());
    if (response && request.setting_set().key() == "help_desk_group") {
      co_await settings_.FindHelpDeskSid(/*should_look_up=*/true);
    }
    co_return response;
  }
  if (request.has_inspect()) {
    auto response = co_await inspector_->InspectCluster(request.inspect());
    if (!response) co_return response;
    settings_.AddFencingWarning(*response->mutable_inspect());
    settings_.AddSecretProblem(*response->mutable_inspect());
    co_return response;
  }
  if (request.has_share_refresh()) {
    co_return co_await inspector_->RefreshShare(request.share_refresh().name());
  }
  if (request.has_audit_query()) {
    auto aliases = co_await audit::FindUserAliases(identities_.GetPrincipalLookup(),
                                                   request.audit_query().user());
    co_return co_await audit_log_.QueryLog(request.audit_query(), std::move(aliases));
  }
  if (request.has_force_close()) {
    co_return co_await inspector_->ForceClose(user, request.force_close());
  }
  co_return co_await databases_.ExecuteRequest(request);
}

Task<bool> AccessControl::MayAdminister(const sessions::User& user,
                                        const proto::AdminRequest& request) {
  const identity::Roles roles = co_await identities_.GetRoles(user);
  if (roles.contains(proto::GROUP_ROLE_ADMINISTRATOR)) co_return true;
  if (!IsHelpDeskRequest(request)) co_return false;
  if (roles.contains(proto::GROUP_ROLE_HELP_DESK)) co_return true;
  std::string sid = co_await settings_.FindHelpDeskSid(/*should_look_up=*/false);
  co_return !sid.empty() && co_await identities_.IsInGroup(user, access::ParseSid(sid).value());
}

}  // namespace godwit::node
