#include "identity/identity_service.h"

#include <list>
#include <numeric>
#include <set>

#include "identity/id_map.h"
#include "unit/identity/identity_fixture.h"

namespace godwit::identity {
namespace {

using enum Status;
using persistent::GetStatus;
using simulation::Future;

TEST_F(IdentityTest, BootstrapAppliesOnce) {
  const User administrator = LogOn("admin", "password").value();
  EXPECT_TRUE(simulation.RunTask(services[1].GetRoles(administrator))
                  .contains(proto::GROUP_ROLE_ADMINISTRATOR));
  const ShareGrant grant = AuthorizeShare(administrator, "DATA").value();
  EXPECT_EQ(grant.share->path(), "/storage/data");
  EXPECT_GE(grant.token->GetOptions().uid, kFirstAllocatedId);
  EXPECT_EQ(grant.token->GetOptions().gid, 50);
  EXPECT_TRUE(grant.token->HasSid(access::MakeUnixSid({access::UnixIdType::kUser, 0})));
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
      {add_user("name: 'a' password: 'x' uid: 0"), kInvalidParameter},
      {add_user("name: '\\357\\273\\277a' password: 'x'"), kInvalidParameter},
      {add_user("name: 'a' password: 'x '"), kInvalidParameter},
      {"group_add { name: 'ADMIN' }", kObjectNameCollision},
      {"group_add { name: 'g' gid: 0 }", kInvalidParameter},
      {"group_add { name: 'g' sid: '" + used_sid + "' }", kObjectNameCollision},
      {"group_member { group: 'admin' users: 'admin' is_member: true }", kObjectNameNotFound},
      {"id_map_set { sid: '" + used_sid + "' gid: 7 }", kObjectNameCollision},
      {"user_set { name: 'admin' is_disabled: true }", kAccessDenied},
      {"share_set { name: 'data' gid: 0 }", kInvalidParameter},
      {"identity_import { users { fields { name: 'a' } } users { fields { name: '*' } } }",
       kInvalidParameter},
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
  const std::uint32_t next_uid = GetUid(LogOn("admin", "password").value().sid) + 1;
  const auto set_uid = [&](std::string_view sid, std::uint32_t uid) {
    return ExecuteChange(fmt::format("id_map_set {{ sid: '{}' uid: {} }}", sid, uid));
  };
  ASSERT_EQ(set_uid("s-1-5-007", next_uid), kSuccess);
  ASSERT_EQ(set_uid("S-1-5-7", next_uid + 1), kSuccess);
  EXPECT_EQ(GetUid("S-1-5-8"), next_uid + 2);
  EXPECT_EQ(set_uid("S-1-5-9", next_uid), kSuccess);
}

TEST_F(IdentityTest, ARestoreReissuesNoSidAndNoUid) {
  persistent::DatabaseService& databases = GetNode(1).service;
  const std::string backup = simulation.RunTask(databases.CreateBackup());
  const User lost = AddUser("alice");
  const std::uint32_t lost_uid = GetUid(lost.sid);
  ASSERT_TRUE(simulation.RunTask(databases.RestoreBackup(std::string(16, 'r'), backup,
                                                         persistent::RestoreScope::kAllDatabases)));
  EXPECT_FALSE(services[2].IsActive(lost));
  const User later = AddUser("bob");
  EXPECT_NE(later.sid, lost.sid);
  EXPECT_GT(GetUid(later.sid), lost_uid);
}

TEST_F(IdentityTest, ARangeMapsItsRelativeIds) {
  const auto add_range = [&](const std::string& fields) {
    return ExecuteChange("id_range_add { domain_sid: 'S-1-5-21-7' " + fields + " }");
  };
  ASSERT_EQ(add_range("first_id: 5000 last_id: 5099 first_relative_id: 100"), kSuccess);
  EXPECT_EQ(add_range("first_id: 5099 last_id: 6000 first_relative_id: 900"), kObjectNameCollision);
  EXPECT_EQ(add_range("first_id: 7000 last_id: 7100"), kObjectNameCollision);
  EXPECT_EQ(GetUid("S-1-5-21-7-100"), 5000);
  EXPECT_EQ(GetUid("S-1-5-21-7-199"), 5099);
  for (const char* sid : {"S-1-5-21-7-99", "S-1-5-21-7-200", "S-1-5-21-77-100"}) {
    EXPECT_GE(GetUid(sid), kFirstAllocatedId) << sid;
  }
}

TEST_F(IdentityTest, AShareOnADirectoryOfRootGivesNoRootGroup) {
  ASSERT_EQ(ExecuteChange(
                "share_set { create: true name: 's' path: '/storage/data/inner' read_list: '*' }"),
            kSuccess);
  const access::TokenPointer token = AuthorizeShare(AddUser("alice"), "s").value().token;
  EXPECT_EQ(token->GetOptions().gid, kAnonymousId);
  for (const auto type : {access::UnixIdType::kUser, access::UnixIdType::kGroup}) {
    EXPECT_FALSE(token->HasSid(access::MakeUnixSid({type, 0})));
  }
}

TEST_F(IdentityTest, OnlyTheLocalDomainQualifiesALocalUser) {
  AddUser("alice");
  for (const char* name : {"godwit\\alice", "WORKGROUP\\alice", "Alice@Godwit"}) {
    EXPECT_EQ(LogOn(name, "secret").value().name, "alice");
  }
  for (const char* name : {"CORP\\alice", "alice@corp.example"}) {
    EXPECT_EQ(LogOn(name, "secret"), Fail(kLogonFailure));
  }
}

TEST_F(IdentityTest, ADisabledUserHasNoAccessUntilItIsEnabled) {
  const User alice = AddUser("alice");
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: READ }"), kSuccess);
  const ShareGrant earlier_grant = AuthorizeShare(alice).value();
  for (const bool is_disabled : {true, false}) {
    ASSERT_EQ(
        ExecuteChange(fmt::format("user_set {{ name: 'alice' is_disabled: {} }}", is_disabled)),
        kSuccess);
    EXPECT_NE(services[2].IsActive(alice), is_disabled);
    EXPECT_NE(LogOn("alice", "secret").has_value(), is_disabled);
    EXPECT_NE(AuthorizeShare(alice).has_value(), is_disabled);
  }
}

TEST_F(IdentityTest, GuessesFromOneHostAreTestedAtTheThrottledRateInAnySpelling) {
  int test_count = 0;
  const auto count_test = [&](std::string_view /*nt_hash*/) { return ++test_count == 0; };
  std::list<Future<Result<User>>> attempts;
  for (int index = 0; index < 6000; ++index) {
    const LogonAttempt attempt{index % 2 == 0 ? "ADMIN" : "admin@godwit",
                               fmt::format("other:{}", index)};
    attempts.emplace_back(StartNtlmLogon(services[2], attempt, count_test));
    simulation.RunFor(10ms);
  }
  EXPECT_NEAR(test_count, LogonThrottle::kBurstCount + 60s / LogonThrottle::kInterval, 1);
  EXPECT_TRUE(Future(services[2].Authenticate({"admin", "host:1"}, "password")).GetResult());
  simulation.RunFor(20s);
  EXPECT_TRUE(Future(services[2].Authenticate({"admin", "other:1"}, "password")).GetResult());
}

TEST_F(IdentityTest, AccessFollowsTheLists) {
  const User alice = AddUser("alice");
  EXPECT_EQ(AuthorizeShare(alice), Fail(kAccessDenied));
  EXPECT_EQ(AuthorizeShare(alice, "missing"), Fail(kBadNetworkName));
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: READ }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(alice).value().is_read_only);
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: 'ALICE' access: WRITE }"), kSuccess);
  EXPECT_FALSE(AuthorizeShare(alice).value().is_read_only);

  EXPECT_EQ(AuthorizeShare(User{}), Fail(kAccessDenied));
  ASSERT_EQ(ExecuteChange("share_set { name: 'data' allows_guests: true }"), kSuccess);
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: WRITE }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(User{}).value().is_read_only);
  ASSERT_EQ(ExecuteChange("share_set { name: 'data' allows_guest_writes: true }"), kSuccess);
  EXPECT_FALSE(AuthorizeShare(User{}).value().is_read_only);
  ASSERT_EQ(ExecuteChange("share_set { name: 'data' allows_guests: true }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(User{}).value().is_read_only);
}

TEST_F(IdentityTest, TheListOfSharesFollowsEachChange) {
  using Names = std::vector<std::string>;
  const User alice = AddUser("alice");
  const auto list_shares = [&](const User& user) {
    return simulation.RunTask(services[2].ListReadableShares(user));
  };
  EXPECT_EQ(list_shares(alice), Names());
  EXPECT_EQ(AuthorizeShare(alice, "alice"), Fail(kBadNetworkName));
  ASSERT_EQ(ExecuteChange("group_add { name: 'staff' }"), kSuccess);
  ASSERT_EQ(ExecuteChange("share_set { create: true name: 'homes' path: '/storage/data/inner' "
                          "has_home_directories: true write_list: 'staff' }"),
            kSuccess);
  EXPECT_EQ(list_shares(alice), Names());
  ASSERT_EQ(ExecuteChange("group_member { group: 'staff' users: 'alice' is_member: true }"),
            kSuccess);
  EXPECT_EQ(list_shares(alice), Names({"homes", "alice"}));
  EXPECT_EQ(AuthorizeShare(alice, "alice").value().home_name, "alice");

  // Every token in `data` has that share's GID, 50.
  ASSERT_EQ(ExecuteChange("group_add { name: 'unix' sid: 'S-1-22-2-50' }"), kSuccess);
  ASSERT_EQ(ExecuteChange("share_access { share: 'data' user: 'unix' access: READ }"), kSuccess);
  ASSERT_EQ(ExecuteChange("share_remove { name: 'homes' }"), kSuccess);
  EXPECT_TRUE(AuthorizeShare(alice));
  EXPECT_EQ(list_shares(alice), Names({"data"}));
  EXPECT_EQ(AuthorizeShare(alice, "alice"), Fail(kBadNetworkName));
  EXPECT_EQ(list_shares(User{}), Names());
  ASSERT_EQ(ExecuteChange("share_set { name: 'data' allows_guests: true }"), kSuccess);
  EXPECT_EQ(list_shares(User{}), Names({"data"}));
}

TEST_F(IdentityTest, ANewShareProbesOnlyOneOtherShareOfItsVolume) {
  simulation.GetVolume().SetMountInfo({.type = "simulated", .is_local = false});
  std::set<std::string> probed_paths;
  simulation.GetVolume().SetFaultInjector([&](const simulation::FileCall& call) {
    if (call.path.starts_with("/storage/share-")) probed_paths.emplace(call.path.substr(0, 17));
    return std::optional<simulation::FileFault>();
  });
  for (int index = 10; index < 30; ++index) {
    const std::string path = fmt::format("/storage/share-{}", index);
    simulation.GetVolume().CreateDirectories(path);
    probed_paths.clear();
    ASSERT_EQ(ExecuteChange(
                  fmt::format("share_set {{ create: true name: 's{}' path: '{}' }}", index, path)),
              kSuccess);
    EXPECT_EQ(probed_paths, std::set{path});  // The other one is `data`.
  }
  simulation.GetVolume().SetFaultInjector(nullptr);
}

TEST_F(IdentityTest, ANewUserLeavesTheSharesRegisteredAndDecodesNone) {
  VolumeRegistry& volumes = services[2].GetVolumes();
  const Counters& counters = GetNode(2).process.GetCounters();
  ASSERT_TRUE(volumes.IsRegistered("data", "/storage/data"));
  const std::uint64_t count = counters.GetCount("volumes.roots_decoded");
  AddUser("alice");
  EXPECT_TRUE(volumes.IsRegistered("data", "/storage/data"));
  EXPECT_EQ(counters.GetCount("volumes.roots_decoded"), count);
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
  EXPECT_EQ(AuthorizeShare(later).value().token->GetOptions().uid, GetUid(removed.sid) + 1);
  EXPECT_EQ(AuthorizeShare(removed), Fail(kAccessDenied));
}

TEST_F(IdentityTest, WrongPasswordsDelayNoCorrectLogonAndCostNoSlowHash) {
  const std::uint64_t hash_count = GetNode(2).GetCount("identity.key_derived");
  std::list<Future<Result<User>>> attempts;
  for (int index = 0; index < 2000; ++index) {
    attempts.emplace_back(services[2].Authenticate(
        {index % 2 == 0 ? "admin" : "unknown", "other:1"}, std::to_string(index)));
  }
  EXPECT_TRUE(Future(services[2].Authenticate({"admin", "host:1"}, "password")).GetResult());
  simulation.RunFor(200ms);
  for (const auto& attempt : attempts) ASSERT_FALSE(attempt.IsReady());
  for (auto& attempt : attempts) ASSERT_EQ(WaitForResult(attempt), Fail(kLogonFailure));
  EXPECT_EQ(GetNode(2).GetCount("identity.key_derived"), hash_count);
}

TEST_F(IdentityTest, AnotherSecretFallsBackToABoundedNumberOfSlowHashes) {
  IdentityService& service = AddService(2, other_cryptography);
  const auto accept_hash = [](std::string_view /*nt_hash*/) { return true; };
  EXPECT_TRUE(simulation.RunTask(StartNtlmLogon(services[2], {"admin"}, accept_hash)));
  EXPECT_FALSE(simulation.RunTask(StartNtlmLogon(service, {"admin"}, accept_hash)));
  EXPECT_EQ(simulation.RunTask(service.Authenticate({"admin"}, "wrong")), Fail(kLogonFailure));

  const std::uint64_t hash_count = GetNode(2).GetCount("identity.key_derived");
  std::list<Future<Result<User>>> logons;
  for (int count = 0; count < 65; ++count)
    logons.emplace_back(service.Authenticate({"admin", std::to_string(count)}, "password"));
  EXPECT_EQ(logons.back().GetResult(), Fail(kRetry));
  logons.pop_back();
  for (auto& logon : logons) EXPECT_TRUE(WaitForResult(logon));
  EXPECT_EQ(simulation.RunTask(service.Authenticate({"admin"}, "wrong")), Fail(kLogonFailure));
  EXPECT_EQ(GetNode(2).GetCount("identity.key_derived"), hash_count + 2);
}

TEST_F(IdentityTest, LogonsWorkWhileFencingIsStuck) {
  PublishView({0, 2}, {1});
  EXPECT_TRUE(AuthorizeShare(LogOn("admin", "password").value()));
}

}  // namespace
}  // namespace godwit::identity
