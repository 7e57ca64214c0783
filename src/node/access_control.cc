#include "node/access_control.h"

namespace godwit::node {

Task<Result<sessions::User>> AccessControl::Authenticate(std::string name, std::string password) {
  if (password.empty() || name != bootstrap_.administrator || password != bootstrap_.password)
    co_return Fail(Status::kLogonFailure);
  co_return sessions::User{.name = std::move(name)};
}

Task<Result<files::TreeOptions>> AccessControl::AuthorizeShare(const sessions::User& /*user*/,
                                                               std::string share) {
  const auto entry = bootstrap_.shares.find(share);
  if (entry == bootstrap_.shares.end()) co_return Fail(Status::kBadNetworkName);
  co_return files::TreeOptions{.root_path = entry->second};
}

Task<sessions::AdminResult> AccessControl::Administer(const sessions::User& /*user*/,
                                                      const proto::AdminRequest& request) {
  if (request.has_cluster_status()) co_return co_await cluster_.GetClusterStatus();
  if (request.has_confirm_dead())
    co_return co_await cluster_.ConfirmDeath(request.confirm_dead().node_id());
  co_return Fail(sessions::AdminError{.status = Status::kNotSupported});
}

}  // namespace godwit::node
