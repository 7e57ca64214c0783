#pragma once

#include <map>
#include <string>

#include "node/cluster_administration.h"
#include "sessions/access_policy.h"

namespace godwit::node {

struct Bootstrap {
  std::string administrator;
  std::string password;
  std::map<std::string, std::string> shares;  // Names and directories.
};

// Admits the bootstrap administrator to the bootstrap shares.
class AccessControl final : public sessions::AccessPolicy {
 public:
  AccessControl(Bootstrap bootstrap, ClusterAdministration& cluster)
      : bootstrap_(std::move(bootstrap)), cluster_(cluster) {}

  Task<Result<sessions::User>> Authenticate(std::string name, std::string password) override;
  Task<Result<files::TreeOptions>> AuthorizeShare(const sessions::User& user,
                                                  std::string share) override;
  Task<sessions::AdminResult> Administer(const sessions::User& user,
                                         const proto::AdminRequest& request) override;
  std::uint64_t GetVersion() const override { return 0; }

 private:
  Bootstrap bootstrap_;
  ClusterAdministration& cluster_;
};

}  // namespace godwit::node
