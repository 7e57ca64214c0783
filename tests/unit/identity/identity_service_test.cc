#include "identity/identity_service.h"

#include <list>
#include <numeric>
#include <set>

#include <google/protobuf/text_format.h>

#include "simulation/fake_cryptography.h"
#include "unit/persistent/database_cluster.h"

namespace godwit::identity {
namespace {

using enum Status;
using persistent::GetStatus;
using simulation::Future;

const Bootstrap kBootstrap = {"Admin", "password", {{"data", "/storage/data"}}};

class IdentityTest : public persistent::DatabaseCluster {
 protected:
  IdentityTest() {
    simulation.GetVolume().CreateDirectories("/storage/data/inner");
    simulation.GetVolume().FindInode("/storage/data")->metadata.gid = 50;
    std::list<Future<RequestResult<>>> bootstraps;
    for (const int id : {0, 1, 2}) {
      bootstraps.emplace_back(AddService(id, cryptography).ApplyBootstrap(kBootstrap));
    }
    for (auto& bootstrap : bootstraps) EXPECT_TRUE(WaitForResult(bootstrap));
  }

  IdentityService& AddService(int id, Cryptography& node_cryptography) {
    persistent::DatabaseNode& node = GetNode(id);
    return services.emplace_back(Dependencies{node.process.GetEnvironment(),
                                              node.process.GetStorage(), node.service,
                                              node_cryptography, persistent::kClusterDirectory});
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
  Status ExecuteChange(const std::string& text) { return GetStatus(ExecuteRequest(text)); }
  Result<User> LogOn(const std::string& name, const std::string& password) {
    return simulation.RunTask(services[2].Authenticate(name, password));
  }
  Result<ShareGrant> AuthorizeShare(const User& user, const std::string& share = "data") {
    return simulation.RunTask(services[2].AuthorizeShare(user, share));
  }

  User AddUser(const std::string& name) {
    EXPECT_EQ(ExecuteChange("user_set { create: true password: 'secret' name: '" + name + "' }"),
              kSuccess);
    return LogOn(name, "secret").value();
  }

  simulation::FakeCryptography cryptography{simulation.GetRandom()};
  simulation::FakeCryptography other_cryptography{simulation.GetRandom(), "other"};
  std::deque<IdentityService> services;
};

TEST_F(IdentityTest, BootstrapAppliesOnce) {
  const User administrator = LogOn("admin", "password").value();
  EXPECT_TRUE(simulation.RunTask(services[1].IsAdministrator(administrator)));
  const ShareGrant grant = AuthorizeShare(administrator, "DATA").value();
  EXPECT_EQ(grant.path, "/storage/data");
  EXPECT_EQ(grant.credentials, (Credentials{0, 50}));
  EXPECT_FALSE(grant.is_read_only);

  ASSERT_EQ(ExecuteChange("user_set { name: 'admin' password: 'changed' }"), kSuccess);
  ASSERT_TRUE(simulation.RunTask(services[2].ApplyBootstrap(kBootstrap)));
  EXPECT_EQ(LogOn("admin", "password"), Fail(kLogonFailure));
  EXPECT_EQ(LogOn("admin", "changed").value().sid, administrator.sid);
}

TEST_F(IdentityTest, NamesIgnoreLetterCaseAndComposition) {
  AddUser("J\u00F6rg");
  EXPECT_EQ(LogOn("JO\u0308RG", "secret").value().name, "J\u00F6rg");
  EXPECT_EQ(LogOn("J\u00F6rg", "SECRET"), Fail(kLogonFailure));
  EXPECT_EQ(ExecuteChange("user_set { name: 'j\u00D6rg' create: true password: 'x' }"),
            kObjectNameCollision);
}

TEST_F(IdentityTest, InvalidRequestsChangeNothing) {
  simulation.GetVolume().CreateSymbolicLink("/storage/link", "data");
  simulation.GetVolume().WriteFile("/storage/file", "");
  const std::string used_sid = LogOn("admin", "password").value().sid;
  const auto add_user = [](const std::string& fields) {
    return "user_set { create: true " + fields + " }";
  };
  const auto add_share = [](const std::string& fields) {
    return "share_set { create: true name: 's' " + fields + " }";
  };
  const std::pair<std::string, Status> test_cases[] = {
      {add_user("name: '' password: 'x'"), kInvalidParameter},
      {add_user("name: '*' password: 'x'"), kInvalidParameter},
      {add_user("name: 'a\\nb' password: 'x'"), kInvalidParameter},
      {add_user("name: 'a\\302\\233b' password: 'x'"), kInvalidParameter},
      {add_user("name: 'a'"), kInvalidParameter},
      {add_user("name: 'a' password: ''"), kInvalidParameter},
      {add_user("name: 'a' password: 'x' sid: 'S-1-5'"), kInvalidParameter},
      {add_user("name: 'a' password: 'x' sid: '" + used_sid + "'"), kObjectNameCollision},
      {add_user("name: 'a' password: 'x' uid: 0"), kObjectNameCollision},
      {add_user("name: 'a' password: 'x' uid: 4294967295"), kInvalidParameter},
      {"user_set { name: 'a' password: 'x' }", kObjectNameNotFound},
      {"id_map_get { sid: 'S-1-5-4294967296' allocate: true }", kInvalidParameter},
      {"id_map_get { sid: 'S-1-5-7' }", kObjectNameNotFound},
      {add_share("path: 'storage/data'"), kInvalidParameter},
      {add_share("path: '/storage/missing'"), kInvalidParameter},
      {add_share("path: '/storage/file'"), kInvalidParameter},
      {add_share("path: '/storage/link/inner'"), kInvalidParameter},
      {add_share("path: '/storage/link'"), kInvalidParameter},
      {add_share("path: '/storage'"), kInvalidParameter},
      {add_share("path: '/..'"), kInvalidParameter},
      {add_share("path: '/storage/data/../cluster'"), kInvalidParameter},
      {add_share("path: '/storage/data/inner' file_system_id: 1"), kInvalidParameter},
      {add_share("path: '/storage/data' read_list: 'unknown'"), kObjectNameNotFound},
      {"share_set { name: 'data' path: '/storage/data/inner' }", kInvalidParameter},
      {"share_set { create: true name: 'Ipc$' path: '/storage/data' }", kInvalidParameter},
      {"share_remove { name: 's' }", kObjectNameNotFound},
  };
  const std::uint64_t version = services[0].GetVersion();
  for (const auto& [text, expected] : test_cases) EXPECT_EQ(ExecuteChange(text), expected) << text;
  EXPECT_EQ(services[0].GetVersion(), version);
}

TEST_F(IdentityTest, ConcurrentRemovalsLeaveOneAdministrator) {
  EXPECT_EQ(ExecuteChange("user_set { name: 'admin' is_administrator: false }"), kAccessDenied);
  AddUser("alice");
  ASSERT_EQ(ExecuteChange("user_set { name: 'alice' is_administrator: true }"), kSuccess);
  Future first(SendRequest(1, "user_remove { name: 'admin' }"));
  Future second(SendRequest(2, "user_remove { name: 'alice' }"));
  EXPECT_THAT((std::array{GetStatus(WaitForResult(first)), GetStatus(WaitForResult(second))}),
              testing::UnorderedElementsAre(kSuccess, kAccessDenied));
}

TEST_F(IdentityTest, EachSidGetsOneUidWhen24NodesRace) {
  std::vector<int> ids(24);
  std::iota(ids.begin(), ids.end(), 0);
  for (int id = 3; id < 24; ++id) {
    StartNode(id);
    AddService(id, cryptography);
  }
  PublishView(ids);
  std::list<Future<AdminResult>> allocations;
  for (int index = 0; index < 24 * 5; ++index) {
    allocations.emplace_back(SendRequest(
        index % 24, fmt::format("id_map_get {{ sid: 'S-1-5-{}' allocate: true }}", index % 5)));
  }
  std::set<std::pair<std::string, std::uint32_t>> mappings;
  std::set<std::uint32_t> uids;
  for (auto& allocation : allocations) {
    const proto::IdMapEntry mapping = WaitForResult(allocation).value().id_map_get();
    mappings.emplace(mapping.sid(), mapping.uid());
    uids.insert(mapping.uid());
  }
  EXPECT_EQ(mappings.size(), 5);
  EXPECT_EQ(uids.size(), 5);
  EXPECT_GT(GetNode(23).GetCount("identity.change_retried"), 0);
}

TEST_F(IdentityTest, AllocationSkipsEveryUidThatWasEverMapped) {
  ASSERT_EQ(ExecuteChange("id_map_set { sid: 's-1-5-007' uid: 1000000 }"), kSuccess);
  ASSERT_EQ(ExecuteChange("id_map_set { sid: 'S-1-5-7' uid: 1000001 }"), kSuccess);
  EXPECT_EQ(
      ExecuteRequest("id_map_get { sid: 'S-1-5-8' allocate: true }").value().id_map_get().uid(),
      1000002);
  EXPECT_EQ(ExecuteChange("id_map_set { sid: 'S-1-5-9' uid: 1000000 }"), kSuccess);
}

TEST_F(IdentityTest, AccessFollowsTheLists) {
  const User alice = AddUser("alice");
  EXPECT_EQ(AuthorizeShare(alice), Fail(kAccessDenied));
  EXPECT_EQ(AuthorizeShare(alice, "missing"), Fail(kBadNetworkName));
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: READ }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(alice).value().is_read_only);
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: 'ALICE' access: WRITE }"), kSuccess);
  EXPECT_FALSE(AuthorizeShare(alice).value().is_read_only);
  EXPECT_EQ(AuthorizeShare(alice).value().credentials, (Credentials{1'000'000, 50}));

  EXPECT_EQ(AuthorizeShare(User{}), Fail(kAccessDenied));
  ASSERT_EQ(ExecuteChange("share_set { name: 'data' allows_guests: true }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(User{}).value().is_read_only);
}

TEST_F(IdentityTest, TheVersionChangesBeforeAnyNodeSeesAChange) {
  const std::uint64_t version = services[2].GetVersion();
  PutValue("key", "value");
  EXPECT_EQ(services[2].GetVersion(), version);
  simulation.GetNetwork().HoldLink(NodeId{2}, NodeId{0});
  const Future removal(SendRequest(0, "share_remove { name: 'data' }"));
  simulation.RunFor(1s);
  EXPECT_FALSE(removal.IsReady());
  EXPECT_NE(services[2].GetVersion(), version);
}

TEST_F(IdentityTest, ALaterUserWithTheSameNameInheritsNothing) {
  const User removed = AddUser("alice");
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: 'alice' access: WRITE }"), kSuccess);
  ASSERT_EQ(ExecuteChange("user_remove { name: 'alice' }"), kSuccess);
  const User later = AddUser("alice");
  EXPECT_EQ(AuthorizeShare(later), Fail(kAccessDenied));
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: WRITE }"), kSuccess);
  EXPECT_EQ(AuthorizeShare(later).value().credentials.uid, 1'000'001);
  EXPECT_EQ(AuthorizeShare(removed), Fail(kAccessDenied));
}

TEST_F(IdentityTest, WrongPasswordsDelayNoCorrectLogonAndCostNoSlowHash) {
  const std::uint64_t hash_count = GetNode(2).GetCount("identity.key_derived");
  std::list<Future<Result<User>>> attempts;
  for (int index = 0; index < 2000; ++index) {
    attempts.emplace_back(
        services[2].Authenticate(index % 2 == 0 ? "admin" : "unknown", std::to_string(index)));
  }
  EXPECT_TRUE(Future(services[2].Authenticate("admin", "password")).GetResult());
  simulation.RunFor(200ms);
  for (const auto& attempt : attempts) ASSERT_FALSE(attempt.IsReady());
  for (auto& attempt : attempts) ASSERT_EQ(WaitForResult(attempt), Fail(kLogonFailure));
  EXPECT_EQ(GetNode(2).GetCount("identity.key_derived"), hash_count);
}

TEST_F(IdentityTest, AnotherSecretFallsBackToABoundedNumberOfSlowHashes) {
  IdentityService& service = AddService(2, other_cryptography);
  EXPECT_TRUE(simulation.RunTask(services[2].FindNtCredential("admin")));
  EXPECT_FALSE(simulation.RunTask(service.FindNtCredential("admin")));
  EXPECT_EQ(simulation.RunTask(service.Authenticate("admin", "wrong")), Fail(kLogonFailure));

  const std::uint64_t hash_count = GetNode(2).GetCount("identity.key_derived");
  std::list<Future<Result<User>>> logons;
  for (int count = 0; count < 65; ++count)
    logons.emplace_back(service.Authenticate("admin", "password"));
  EXPECT_EQ(logons.back().GetResult(), Fail(kRetry));
  logons.pop_back();
  for (auto& logon : logons) EXPECT_TRUE(WaitForResult(logon));
  EXPECT_EQ(simulation.RunTask(service.Authenticate("admin", "wrong")), Fail(kLogonFailure));
  EXPECT_EQ(GetNode(2).GetCount("identity.key_derived"), hash_count + 2);
}

TEST_F(IdentityTest, LogonsWorkWhileFencingIsStuck) {
  PublishView({0, 2}, {1});
  EXPECT_TRUE(AuthorizeShare(LogOn("admin", "password").value()));
}

}  // namespace
}  // namespace godwit::identity
