#pragma once

#include <deque>
#include <list>
#include <string>

#include <google/protobuf/text_format.h>

#include "identity/identity_service.h"
#include "simulation/fake_cryptography.h"
#include "unit/identity/fake_domain.h"
#include "unit/persistent/database_cluster.h"

namespace godwit::identity {

inline const Bootstrap kBootstrap = {"Admin", "password", {{"data", "/storage/data"}}};

inline Task<Result<User>> StartNtlmLogon(IdentityService& service, LogonAttempt attempt,
                                         NtlmProof::Verifier verify) {
  return service.GetLogonService().AuthenticateWithNtlm(std::move(attempt), {{}, verify, verify});
}

class IdentityTest : public persistent::DatabaseCluster {
 protected:
  IdentityTest() {
    simulation.GetVolume().CreateDirectories("/storage/data/inner");
    simulation.GetVolume().FindInode("/storage/data")->metadata.gid = 50;
    std::list<simulation::Future<RequestResult<>>> bootstraps;
    for (const int id : {0, 1, 2}) {
      bootstraps.emplace_back(AddService(id, cryptography).ApplyBootstrap(kBootstrap));
    }
    for (auto& bootstrap : bootstraps) EXPECT_TRUE(WaitForResult(bootstrap));
  }

  IdentityService& AddService(int id, Cryptography& node_cryptography) {
    persistent::DatabaseNode& node = GetNode(id);
    return services.emplace_back(Dependencies{
        node.process.GetEnvironment(), node.process.GetStorage(), node.service, node_cryptography,
        persistent::kClusterDirectory, /*is_only_node=*/false, &domain});
  }

  Task<AdminResult> SendRequest(int id, std::string text) {
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    co_return co_await services[id].ExecuteRequest(request);
  }

  // Changes go through node 0, and logons and share checks through node 2.
  AdminResult ExecuteRequest(const std::string& text) {
    return simulation.RunTask(SendRequest(0, text));
  }
  Status ExecuteChange(const std::string& text) {
    return persistent::GetStatus(ExecuteRequest(text));
  }
  Result<User> LogOn(const std::string& name, const std::string& password) {
    return simulation.RunTask(services[2].Authenticate({name, "host:1"}, password));
  }
  Result<ShareGrant> AuthorizeShare(const User& user, const std::string& share = "data") {
    return simulation.RunTask(services[2].AuthorizeShare(user, share));
  }

  std::uint32_t GetUid(const std::string& sid) {
    return ExecuteRequest("id_map_get { allocate: true sid: '" + sid + "' }")
        .value()
        .id_map_get()
        .uid();
  }

  User AddUser(const std::string& name) {
    EXPECT_EQ(ExecuteChange("user_set { create: true password: 'secret' name: '" + name + "' }"),
              Status::kSuccess);
    return LogOn(name, "secret").value();
  }

  simulation::FakeCryptography cryptography{simulation.GetRandom()};
  simulation::FakeCryptography other_cryptography{simulation.GetRandom(), "other"};
  FakeDomain domain;
  std::deque<IdentityService> services;
};

}  // namespace godwit::identity
