#include "access/access_check.h"

#include <gtest/gtest.h>

#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

using enum AccessMask;

TEST(AccessCheckTest, GrantsWhatTheFirstApplicableEntryOfEachRightAllows) {
  constexpr AccessMask kOwnerRights = kReadPermissions | kWritePermissions;
  const struct {
    const char* name;
    std::optional<Acl> dacl;
    AccessMask expected_for_owner;
    AccessMask expected_for_colleague;
  } test_cases[] = {
      {"null DACL", std::nullopt, kFileAll, kFileAll},
      {"empty DACL", Acl(), kOwnerRights, kNone},
      {"group", Acl{MakeAllowEntry(kEngineers, kReadData)}, kOwnerRights | kReadData, kReadData},
      {"denial first", Acl{MakeDenyEntry(kBob, kWriteData), MakeAllowEntry(kEngineers, kFileAll)},
       kFileAll, kFileAll & ~kWriteData},
      {"denial last", Acl{MakeAllowEntry(kEngineers, kFileAll), MakeDenyEntry(kBob, kWriteData)},
       kFileAll, kFileAll},
      {"generic denial",
       Acl{MakeDenyEntry(kEveryoneSid, kGenericAll), MakeAllowEntry(kEngineers, kFileAll)},
       kOwnerRights, kNone},
      {"inherit only", Acl{MakeAllowEntry(kBob, kFileAll, Ace::kInheritOnly)}, kOwnerRights, kNone},
      {"owner rights", Acl{MakeAllowEntry(kOwnerRightsSid, kReadData)}, kReadData, kNone},
      {"creator owner", Acl{MakeAllowEntry(kCreatorOwnerSid, kFileAll)}, kOwnerRights, kNone},
      {"conditions",
       Acl{{AceType::kConditionalAllow, 0, kFileAll, kAlice},
           {AceType::kConditionalDeny, 0, kReadData, kBob},
           MakeAllowEntry(kBob, kReadData | kExecute)},
       kOwnerRights, kExecute},
  };
  for (const auto& [name, dacl, expected_for_owner, expected_for_colleague] : test_cases) {
    SCOPED_TRACE(name);
    const SecurityDescriptor descriptor{.owner = kAlice, .dacl = dacl};
    EXPECT_EQ(GetGrantedAccess(kAliceToken, descriptor), expected_for_owner);
    EXPECT_EQ(GetGrantedAccess(kBobToken, descriptor), expected_for_colleague);
  }
}

}  // namespace
}  // namespace godwit::access
