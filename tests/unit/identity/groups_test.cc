#include "identity/groups.h"

#include "unit/identity/identity_fixture.h"

namespace godwit::identity {
namespace {

using enum Status;
using testing::ElementsAre;

constexpr access::Sid kGroupSid{5, {21, 7, 513}};
constexpr char kAddGroup[] = "group_add { name: 'Staff' sid: 'S-1-5-21-7-513' gid: 2000 }";

class GroupTest : public IdentityTest {
 protected:
  GroupTest() {
    EXPECT_EQ(ExecuteChange(kAddGroup), kSuccess);
    EXPECT_EQ(ExecuteChange("group_member { group: 'staff' users: 'ALICE' is_member: true }"),
              kSuccess);
    EXPECT_EQ(ExecuteChange("share_access { share: 'data' user: '*' access: READ }"), kSuccess);
    EXPECT_EQ(ExecuteChange("share_access { share: 'data' user: 'staff' access: WRITE }"),
              kSuccess);
    first_grant = AuthorizeShare(alice).value();
  }

  const User alice = AddUser("alice");
  ShareGrant first_grant;  // Keeps the token in the cache.
};

TEST_F(GroupTest, AMemberHasTheGroupsSidGidAndAccess) {
  EXPECT_FALSE(first_grant.is_read_only);
  EXPECT_TRUE(first_grant.token->HasSid(kGroupSid));
  EXPECT_THAT(first_grant.token->GetOptions().supplementary_gids, ElementsAre(2000));
  EXPECT_TRUE(AuthorizeShare(AddUser("bob")).value().is_read_only);
}

TEST_F(GroupTest, TheIdentityMapTranslatesAGroup) {
  const access::IdentityMap& map = services[2].GetIdentityMap();
  const access::UnixId gid{access::UnixIdType::kGroup, 2000};
  EXPECT_EQ(map.FindUnixId(kGroupSid), gid);
  EXPECT_EQ(map.FindSidByUnixId(gid), kGroupSid);
  EXPECT_EQ(map.FindSidByUnixId({access::UnixIdType::kUser, 2000}), std::nullopt);
  EXPECT_EQ(map.FindName(kGroupSid), "Staff");
  EXPECT_EQ(map.FindSidByName("GODWIT\\staff"), kGroupSid);
}

TEST_F(GroupTest, AnUnrelatedChangeRebuildsNeitherTheTokenNorTheShare) {
  AddUser("bob");
  GetUid("S-1-5-21-9-1");
  ASSERT_EQ(ExecuteChange("group_member { group: 'staff' users: 'bob' is_member: true }"),
            kSuccess);
  const ShareGrant grant = AuthorizeShare(alice).value();
  EXPECT_EQ(grant.token, first_grant.token);
  EXPECT_EQ(grant.share, first_grant.share);
}

TEST_F(GroupTest, ANewGidReachesACachedToken) {
  ASSERT_EQ(ExecuteChange("id_map_set { sid: 'S-1-5-21-7-513' gid: 2001 }"), kSuccess);
  EXPECT_THAT(AuthorizeShare(alice).value().token->GetOptions().supplementary_gids,
              ElementsAre(2001));
}

TEST_F(GroupTest, ALaterGroupWithTheSameNameAndSidInheritsNothing) {
  ASSERT_EQ(ExecuteChange("group_remove { name: 'staff' }"), kSuccess);
  ASSERT_EQ(ExecuteChange(kAddGroup), kSuccess);
  EXPECT_FALSE(AuthorizeShare(alice).value().token->HasSid(kGroupSid));
  ASSERT_EQ(ExecuteChange("group_member { group: 'staff' users: 'alice' is_member: true }"),
            kSuccess);
  EXPECT_TRUE(AuthorizeShare(alice).value().is_read_only);
}

}  // namespace
}  // namespace godwit::identity
