#include "access/posix_mapping.h"

#include <random>

#include <gtest/gtest.h>

#include "access/access_check.h"
#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

using enum AccessMask;

constexpr std::uint32_t kIdCount = 3;  // The file has UID 0 and GID 0.
constexpr Sid kUnmappedGroup{5, {21, 1, 513}};

// Returns a token for each combination of a user and groups.
std::vector<Token> MakeAllTokens() {
  std::vector<Token> tokens;
  for (std::uint32_t uid = 0; uid <= kIdCount; ++uid) {
    for (std::uint32_t groups = 0; groups < 2U << kIdCount; ++groups) {
      TokenOptions options{.uid = uid, .gid = kIdCount};
      for (std::uint32_t gid = 0; gid < kIdCount; ++gid) {
        if ((groups >> gid & 1) != 0) options.supplementary_gids.push_back(gid);
      }
      if (groups >> kIdCount != 0) options.group_sids.push_back(kUnmappedGroup);
      tokens.emplace_back(options);
    }
  }
  return tokens;
}

// The algorithm of acl(5).
PosixRights GetPosixRights(const PosixAcl& acl, const TokenOptions& user) {
  if (user.uid == 0) return acl.owner;
  if (const auto entry = acl.named_entries.find({UnixIdType::kUser, user.uid});
      entry != acl.named_entries.end()) {
    return acl.ApplyMask(entry->second);
  }
  std::optional<PosixRights> rights;
  for (const std::uint32_t gid : user.supplementary_gids) {
    if (gid == 0) rights = rights.value_or(0) | acl.group;
    const auto entry = acl.named_entries.find({UnixIdType::kGroup, gid});
    if (entry != acl.named_entries.end()) rights = rights.value_or(0) | entry->second;
  }
  return rights ? acl.ApplyMask(*rights) : acl.other;
}

PosixRights ToPosixRights(AccessMask access) {
  return (HasAny(access, kReadData) ? kPosixRead : 0) |
         (HasAny(access, kWriteData) ? kPosixWrite : 0);
}

TEST(PosixMappingTest, DerivedDescriptorGrantsExactlyThePosixRights) {
  std::mt19937 random(1);
  const std::vector<Token> tokens = MakeAllTokens();
  for (int iteration = 0; iteration < 2000; ++iteration) {
    PosixAcl acl = PosixAcl::FromMode((random() & 0666) | 0200);
    for (auto count = random() % 4; count > 0; --count) {
      const auto type = random() % 2 == 0 ? UnixIdType::kUser : UnixIdType::kGroup;
      acl.named_entries[{type, static_cast<std::uint32_t>(random() % kIdCount)}] = random() & 6;
      acl.mask = random() & 6;
    }
    ASSERT_EQ(DecodePosixAcl(EncodePosixAcl(acl)), acl);
    const SecurityDescriptor descriptor = DeriveDescriptor({.acl = acl});
    const PosixAcl conservative_acl = PosixAcl::FromMode(acl.GetConservativeMode());
    for (const Token& token : tokens) {
      const PosixRights expected = GetPosixRights(acl, token.GetOptions());
      ASSERT_EQ(ToPosixRights(GetGrantedAccess(token, descriptor)), expected) << iteration;
      ASSERT_EQ(GetPosixRights(conservative_acl, token.GetOptions()) & ~expected, 0) << iteration;
    }
  }
}

TEST(PosixMappingTest, ProjectionGrantsNothingThatTheDaclDoesNot) {
  std::mt19937 random(1);
  const std::vector<Token> tokens = MakeAllTokens();
  std::vector<Sid> sids{kEveryoneSid, kUnmappedGroup};
  for (std::uint32_t id = 0; id < kIdCount; ++id) {
    sids.push_back(MakeUnixSid({UnixIdType::kUser, id}));
    sids.push_back(MakeUnixSid({UnixIdType::kGroup, id}));
  }
  for (int iteration = 0; iteration < 2000; ++iteration) {
    Acl dacl;
    for (auto count = random() % 6; count > 0; --count) {
      dacl.push_back({random() % 3 == 0 ? AceType::kDeny : AceType::kAllow, 0,
                      static_cast<AccessMask>(random() % 4), sids[random() % sids.size()]});
    }
    const SecurityDescriptor descriptor{.dacl = dacl};
    const PosixAcl acl = ProjectDescriptor(descriptor, nullptr, {}).acl;
    for (const Token& token : tokens) {
      const PosixRights granted = ToPosixRights(GetGrantedAccess(token, descriptor));
      ASSERT_EQ(GetPosixRights(acl, token.GetOptions()) & ~granted, 0)
          << testing::PrintToString(dacl);
    }
  }
}

TEST(PosixMappingTest, ProjectionKeepsTheGrantsToUnixIds) {
  const SecurityDescriptor descriptor{
      .owner = kAlice,
      .dacl = Acl{MakeAllowEntry(kBob, kFileAll, Ace::kInheritable),
                  MakeAllowEntry(kEngineers, kFileRead | kFileExecute)}};
  const PosixPermissions projected =
      ProjectDescriptor(descriptor, nullptr, {.is_directory = true, .uid = 1001, .gid = 2001});
  const std::map<UnixId, PosixRights> bob_entry{{{UnixIdType::kUser, 1002}, 7}};
  EXPECT_EQ(projected.acl, (PosixAcl{7, 5, 0, 7, bob_entry}));
  EXPECT_EQ(projected.default_acl, (PosixAcl{7, 0, 0, 7, bob_entry}));
}

TEST(PosixMappingTest, OnlyTheOwnerOfAStickyDirectoryDeletesEveryChild) {
  const SecurityDescriptor descriptor = DeriveDescriptor(
      {.is_directory = true, .uid = 1001, .special_bits = 01000, .acl = PosixAcl::FromMode(0777)});
  EXPECT_TRUE(HasAll(GetGrantedAccess(kAliceToken, descriptor), kDeleteChild));
  EXPECT_TRUE(HasAll(GetGrantedAccess(kBobToken, descriptor), kWriteData));
  EXPECT_FALSE(HasAll(GetGrantedAccess(kBobToken, descriptor), kDeleteChild));
}

}  // namespace
}  // namespace godwit::access
