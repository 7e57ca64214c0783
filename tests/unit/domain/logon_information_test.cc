#include "domain/logon_information.h"

#include <gmock/gmock.h>

#include "unit/domain/logon_information_builder.h"

namespace godwit::domain {
namespace {

TEST(LogonInformationTest, GroupsAreTheUnionOfAllThreeListsAndThePrimaryGroup) {
  const auto logon = DecodeLogonInformation(BuildLogonInformation(1103)).value();
  EXPECT_EQ(logon.user.name, "CORP\\alice");
  EXPECT_EQ(logon.user.sid, kAccountDomain.GetMember(1103));
  EXPECT_THAT(logon.group_sids,
              testing::UnorderedElementsAre(
                  kAccountDomain.GetMember(513), kAccountDomain.GetMember(2000),
                  kAccountDomain.GetMember(2001), kExtraSid, kResourceDomain.GetMember(4000)));
}

TEST(LogonInformationTest, FirstExtraSidIsTheUserWithoutARelativeId) {
  const auto logon = DecodeLogonInformation(BuildLogonInformation(0)).value();
  EXPECT_EQ(logon.user.sid, kExtraSid);
  EXPECT_THAT(logon.group_sids, testing::Not(testing::Contains(kExtraSid)));
}

TEST(LogonInformationTest, RefusesEveryTruncatedBuffer) {
  const std::string buffer = BuildLogonInformation(1103);
  for (std::size_t size = 0; size < buffer.size(); ++size) {
    EXPECT_FALSE(DecodeLogonInformation(buffer.substr(0, size))) << "size=" << size;
  }
}

}  // namespace
}  // namespace godwit::domain
