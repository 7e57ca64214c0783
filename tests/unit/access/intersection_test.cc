#include "access/intersection.h"

#include <random>

#include <gtest/gtest.h>

#include "access/access_check.h"
#include "access/membership_condition.h"
#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

using enum AccessMask;

constexpr std::uint32_t kGroupCount = 4;

Sid MakeGroupSid(std::uint32_t index) { return {5, {21, 1, 3000 + index}}; }

// Each bit of `groups` is a membership.
Token MakeToken(std::uint32_t uid, std::uint32_t groups) {
  TokenOptions options{.user_sid = {5, {21, 1, uid}}, .uid = uid, .gid = 2001};
  for (std::uint32_t index = 0; index < kGroupCount; ++index) {
    if ((groups >> index & 1) != 0) options.group_sids.push_back(MakeGroupSid(index));
  }
  return Token(std::move(options));
}

Acl GenerateDacl(std::mt19937& random, bool has_denials) {
  const std::array sids{
      MakeGroupSid(0), MakeGroupSid(1), MakeGroupSid(2),       MakeGroupSid(3), kBob,
      kEngineers,      kEveryoneSid,    kAuthenticatedUsersSid};
  Acl dacl(random() % 5);
  for (Ace& ace : dacl) {
    const auto access = static_cast<AccessMask>(1 + random() % 7);
    const bool is_denying = has_denials && random() % 4 == 0;
    ace = (is_denying ? MakeDenyEntry : MakeAllowEntry)(sids.at(random() % sids.size()), access, 0);
  }
  return dacl;
}

// Alice saves, twice. A denial can take a right that an earlier grant of its list has given.
TEST(IntersectionTest, AllowsOthersWhatBothListsAllowWhateverTheirGroups) {
  std::mt19937 random(1);
  for (int index = 0; index < 4000; ++index) {
    const bool has_denials = index % 2 == 1;
    const Acl document = GenerateDacl(random, has_denials);
    const Acl directory = GenerateDacl(random, has_denials);
    const Acl first = IntersectDacls(document, directory, kAliceToken, nullptr);
    const Acl second = IntersectDacls(first, directory, kAliceToken, nullptr);
    for (std::uint32_t groups = 0; groups < 2 << kGroupCount; ++groups) {
      const Token token = MakeToken(1002 + (groups >> kGroupCount), groups);
      const AccessMask expected = GetGrantedAccess(token, {.dacl = document}) &
                                  GetGrantedAccess(token, {.dacl = directory});
      for (const Acl& result : {first, second}) {
        const AccessMask actual = GetGrantedAccess(token, {.dacl = result});
        ASSERT_TRUE(has_denials ? HasAll(expected, actual) : actual == expected)
            << testing::PrintToString(std::tuple(document, directory, result, groups));
      }
    }
  }
}

TEST(IntersectionTest, RepeatedSavesAddNoEntry) {
  const Acl directory{MakeAllowEntry(MakeGroupSid(0), kFileAll),
                      MakeAllowEntry(MakeGroupSid(1), kFileRead)};
  const Acl first =
      IntersectDacls({MakeAllowEntry(MakeGroupSid(2), kFileAll)}, directory, kAliceToken, nullptr);
  EXPECT_EQ(first, (Acl{MakeGrant(MakeGroupSid(2), {MakeGroupSid(0)}, kFileAll),
                        MakeGrant(MakeGroupSid(2), {MakeGroupSid(1)}, kFileRead)}));
  EXPECT_EQ(IntersectDacls(first, directory, kAliceToken, nullptr), first);
}

TEST(MembershipConditionTest, EvaluatesOnlyOneCompleteExpression) {
  const Ace grant = MakeGrant(kAlice, {kAdministratorsSid}, kFileRead);
  // (Member_of {SID(BA)})
  ASSERT_EQ(grant.condition, DecodeHex("61727478"
                                       "5015000000"
                                       "5110000000"
                                       "01020000000000052000000020020000"
                                       "8900"));
  EXPECT_TRUE(IsGrantFor(kAdministratorToken, grant));
  EXPECT_FALSE(IsGrantFor(kAliceToken, grant));
  Ace other = grant;
  other.condition.back() = '\xa2';  // The operator "not".
  EXPECT_FALSE(IsGrantFor(kAdministratorToken, other));
  for (std::size_t size = 0; size < grant.condition.size() - 1; ++size) {
    other.condition = grant.condition.substr(0, size);
    EXPECT_FALSE(IsGrantFor(kAdministratorToken, other)) << size;
  }
}

}  // namespace
}  // namespace godwit::access
