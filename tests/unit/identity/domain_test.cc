#include <set>

#include <gmock/gmock.h>

#include "unit/identity/identity_fixture.h"

namespace godwit::identity {
namespace {

using simulation::Future;
using enum Status;

class DomainTest : public IdentityTest {
 protected:
  DomainTest() { Join(); }

  void Join() {
    EXPECT_EQ(ExecuteChange("domain_join { realm: 'corp.example' keytab { keys { "
                            "principal: 'FILES$@CORP.EXAMPLE' value: 'key' } } }"),
              kSuccess);
  }

  Task<Result<TicketLogon, std::string>> StartLogon(int id, std::string ticket) {
    return services[id].GetLogonService().AuthenticateWithTicket(std::move(ticket),
                                                                 LogonProtocol::kSmb);
  }
  User LogOnWithTicket(const std::string& ticket) {
    return simulation.RunTask(StartLogon(2, ticket)).value().user;
  }
  void GrantWriteAccess(const std::string& name) {
    proto::AdminRequest request;
    request.mutable_share_access()->set_share("data");
    request.mutable_share_access()->set_user(name);
    request.mutable_share_access()->set_access(proto::ShareAccessRequest::WRITE);
    EXPECT_TRUE(simulation.RunTask(services[0].ExecuteRequest(request)));
  }
  access::TokenOptions GetToken(const User& user) {
    return AuthorizeShare(user).value().token->GetOptions();
  }
};

TEST_F(DomainTest, FirstLogonsShareTransactionsAndInvalidateNoTree) {
  constexpr int kUserCount = 30'000;
  GrantWriteAccess("*");
  const std::uint64_t version = services[1].GetVersion();
  std::list<Future<Result<TicketLogon, std::string>>> logons;
  for (int index = 0; index < kUserCount; ++index) {
    const std::string name = fmt::format("user{}", index);
    domain.SetUser(name, 10'000 + index, {FakeDomain::kSid.GetMember(2000 + index % 50)});
    // The same first logon runs on two nodes at once.
    for (const int id : {index % 3, (index + 1) % 3}) logons.emplace_back(StartLogon(id, name));
  }
  std::set<std::uint32_t> uids;
  for (auto& logon : logons) {
    const access::TokenOptions token = GetToken(WaitForResult(logon).value().user);
    EXPECT_EQ(token.supplementary_gids.size(), 1);
    uids.insert(token.uid);
  }
  EXPECT_EQ(uids.size(), kUserCount);
  EXPECT_LT(GetNode(1).GetCount("persistent.batch_applied"), kUserCount / 20);
  EXPECT_EQ(services[1].GetVersion(), version);
}

TEST_F(DomainTest, UserHasItsUidAgainAfterARestoreAndNobodyElseGetsIt) {
  GrantWriteAccess("*");
  const std::string backup = simulation.RunTask(GetNode(0).service.CreateBackup());
  domain.SetUser("alice", 1101);
  domain.SetUser("bob", 1102);
  const std::uint32_t uid = GetToken(LogOnWithTicket("alice")).uid;
  ASSERT_TRUE(simulation.RunTask(
      GetNode(0).service.RestoreBackup(std::string(persistent::kTransactionIdSize, 'r'), backup,
                                       persistent::RestoreScope::kAllDatabases)));
  EXPECT_NE(GetToken(LogOnWithTicket("bob")).uid, uid);
  EXPECT_NE(GetToken(AddUser("local")).uid, uid);
  EXPECT_EQ(GetToken(LogOnWithTicket("alice")).uid, uid);
}

TEST_F(DomainTest, RangeDecidesTheIdsOfUsersAndGroups) {
  GrantWriteAccess("*");
  ASSERT_EQ(ExecuteChange("id_range_add { domain_sid: 'S-1-5-21-1-2-3' first_id: 100000 "
                          "last_id: 199999 }"),
            kSuccess);
  domain.SetUser("alice", 1101, {FakeDomain::kSid.GetMember(513)});
  const access::TokenOptions token = GetToken(LogOnWithTicket("alice"));
  EXPECT_EQ(token.uid, 101'101);
  EXPECT_EQ(token.supplementary_gids, std::vector<std::uint32_t>{100'513});
}

TEST_F(DomainTest, RightsFollowTheSidThroughARenameAndNeverAReusedName) {
  domain.SetUser("alice", 1101);
  GrantWriteAccess("CORP\\alice");
  const User first_session = LogOnWithTicket("alice");
  domain.SetUser("alice", 1102);
  EXPECT_EQ(AuthorizeShare(LogOnWithTicket("alice")).error(), kAccessDenied);
  EXPECT_TRUE(AuthorizeShare(first_session));
  domain.SetUser("alicia", 1101);
  EXPECT_TRUE(AuthorizeShare(LogOnWithTicket("alicia")));
  EXPECT_TRUE(services[2].IsActive(first_session));
  EXPECT_EQ(simulation.RunTask(services[1].FindShare("data")).value().write_list(1),
            "CORP\\alicia");
}

TEST_F(DomainTest, TicketCannotClaimALocalOrWellKnownSid) {
  GrantWriteAccess("*");
  const access::Sid local_sid = access::ParseSid(LogOn("admin", "password").value().sid).value();
  const access::Sid root_sid = access::MakeUnixSid({access::UnixIdType::kUser, 0});
  domain.SetUser("alice", 1101, {local_sid, root_sid, access::kAdministratorsSid});
  EXPECT_TRUE(GetToken(LogOnWithTicket("alice")).group_sids.empty());
  domain.logons["alice"].user.sid = local_sid;
  EXPECT_FALSE(simulation.RunTask(StartLogon(2, "alice")));
}

TEST_F(DomainTest, UserOfATrustedDomainLogsOnOnlyUnderThatDomainsName) {
  domain.logons["bob"].user = {{5, {21, 4, 5, 6, 1101}}, "corp\\alice"};
  EXPECT_FALSE(simulation.RunTask(StartLogon(2, "bob")));
  domain.logons["bob"].user.name = "PARTNER\\bob";
  EXPECT_EQ(LogOnWithTicket("bob").name, "PARTNER\\bob");
}

TEST_F(DomainTest, ReplacedMappingReachesTheTokensOfMembers) {
  GrantWriteAccess("*");
  domain.SetUser("alice", 1101, {FakeDomain::kSid.GetMember(513)});
  const User user = LogOnWithTicket("alice");
  const auto earlier_grant = AuthorizeShare(user);
  ASSERT_EQ(ExecuteChange("id_map_set { sid: 'S-1-5-21-1-2-3-513' gid: 5000 }"), kSuccess);
  EXPECT_EQ(GetToken(user).supplementary_gids, std::vector<std::uint32_t>{5000});
}

TEST_F(DomainTest, EachSessionHasTheGroupsOfItsOwnTicket) {
  domain.accounts["staff"] = {FakeDomain::kSid.GetMember(2000), "CORP\\staff", /*is_group=*/true};
  GrantWriteAccess("corp.example\\staff");
  domain.SetUser("alice", 1101, {domain.accounts["staff"].sid});
  const User member = LogOnWithTicket("alice");
  const auto grant = AuthorizeShare(member);
  domain.SetUser("alice", 1101);
  EXPECT_EQ(AuthorizeShare(LogOnWithTicket("alice")).error(), kAccessDenied);
  EXPECT_EQ(AuthorizeShare(member).value().token, grant.value().token);
}

TEST_F(DomainTest, KnownUserWithANewGroupAndNameLogsOnWhileTheVolumeIsFull) {
  domain.SetUser("alice", 1101);
  GrantWriteAccess("CORP\\alice");
  LogOnWithTicket("alice");
  simulation.GetVolume().SetCapacity(0);
  const access::Sid group = FakeDomain::kSid.GetMember(2000);
  domain.SetUser("alicia", 1101, {group});
  EXPECT_THAT(GetToken(LogOnWithTicket("alicia")).group_sids, testing::Contains(group));
  domain.SetUser("bob", 1102);
  EXPECT_FALSE(simulation.RunTask(StartLogon(2, "bob")));
}

TEST_F(DomainTest, DomainWithTheLocalNameKeepsBothKindsOfUserApart) {
  ASSERT_EQ(ExecuteChange("domain_leave {}"), kSuccess);
  domain.name = kLocalDomain;
  Join();
  const User local_user = AddUser("alice");
  domain.SetUser("alice", 1101);
  GrantWriteAccess("GODWIT\\alice");
  EXPECT_TRUE(AuthorizeShare(LogOnWithTicket("alice")));
  EXPECT_EQ(AuthorizeShare(local_user).error(), kAccessDenied);
  EXPECT_EQ(LogOn("GODWIT\\alice", "secret").value().sid, local_user.sid);
}

TEST_F(DomainTest, DomainUserTakesNoPasswordAndIsNotTheLastAdministrator) {
  domain.SetUser("alice", 1101);
  EXPECT_EQ(ExecuteChange(R"(user_set { name: 'CORP\\alice' password: 'x' })"), kInvalidParameter);
  EXPECT_EQ(ExecuteChange(R"(user_set { name: 'CORP\\alice' is_administrator: true })"), kSuccess);
  EXPECT_TRUE(simulation.RunTask(services[2].GetRoles(LogOnWithTicket("alice")))
                  .contains(proto::GROUP_ROLE_ADMINISTRATOR));
  EXPECT_EQ(ExecuteChange("user_remove { name: 'admin' }"), kAccessDenied);
}

TEST_F(DomainTest, RotationWithALostAnswerIsCompletedWithTheSamePassword) {
  domain.loses_answers = true;
  EXPECT_EQ(ExecuteChange("domain_rotate_password {}"), kUnexpectedIoError);
  domain.loses_answers = false;
  EXPECT_EQ(ExecuteChange("domain_rotate_password {}"), kSuccess);
  EXPECT_EQ(domain.password, "password 1");
  EXPECT_EQ(ExecuteChange("domain_rotate_password {}"), kSuccess);
  EXPECT_EQ(domain.password, "password 2");
  ASSERT_EQ(ExecuteChange("domain_leave {}"), kSuccess);
  EXPECT_EQ(ExecuteChange("domain_rotate_password {}"), kObjectNameNotFound);
}

TEST_F(DomainTest, LeavingEndsTheSessionsOfItsUsers) {
  domain.SetUser("alice", 1101);
  const User user = LogOnWithTicket("alice");
  ASSERT_EQ(ExecuteChange("domain_leave {}"), kSuccess);
  EXPECT_FALSE(services[2].IsActive(user));
  EXPECT_FALSE(simulation.RunTask(StartLogon(2, "alice")));
}

TEST_F(DomainTest, NodeWithAnotherSecretCannotUseTheKeys) {
  domain.SetUser("alice", 1101);
  AddService(2, other_cryptography);
  EXPECT_THAT(simulation.RunTask(StartLogon(3, "alice")).error(),
              testing::HasSubstr("cluster.secret_file"));
}

}  // namespace
}  // namespace godwit::identity
