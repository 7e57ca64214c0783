#include "access/inheritance.h"

#include <gtest/gtest.h>

#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

using enum AccessMask;

constexpr NewFile kFile{false, kAlice, kEngineers};
constexpr NewFile kDirectory{true, kAlice, kEngineers};

TEST(InheritanceTest, FollowsTheFlagsOfEachEntry) {
  const Acl defaults{MakeAllowEntry(kAlice, kFileAll), MakeAllowEntry(kSystemSid, kFileAll)};
  const auto make_acl = [](std::uint8_t flags) { return Acl{MakeDenyEntry(kBob, kDelete, flags)}; };
  const struct {
    std::uint8_t flags;
    Acl expected_for_file;
    Acl expected_for_directory;
  } test_cases[] = {
      {0, defaults, defaults},
      {Ace::kObjectInherit, make_acl(0), make_acl(Ace::kObjectInherit | Ace::kInheritOnly)},
      {Ace::kContainerInherit, defaults, make_acl(Ace::kContainerInherit)},
      {Ace::kInheritable | Ace::kInheritOnly, make_acl(0), make_acl(Ace::kInheritable)},
      {Ace::kInheritable | Ace::kNoPropagate, make_acl(0), make_acl(0)},
      {Ace::kObjectInherit | Ace::kNoPropagate, make_acl(0), defaults},
  };
  for (const auto& [flags, expected_for_file, expected_for_directory] : test_cases) {
    SCOPED_TRACE(+flags);
    EXPECT_EQ(InheritDescriptor({.dacl = make_acl(flags)}, kFile).dacl, expected_for_file);
    EXPECT_EQ(InheritDescriptor({.dacl = make_acl(flags)}, kDirectory).dacl,
              expected_for_directory);
  }
}

TEST(InheritanceTest, ReplacesPlaceholdersAndPassesThemOn) {
  const SecurityDescriptor parent{
      .control = SecurityDescriptor::kDaclAutoInherited,
      .dacl = Acl{MakeAllowEntry(kCreatorOwnerSid, kGenericAll, Ace::kInheritable)}};
  EXPECT_EQ(InheritDescriptor(parent, kDirectory).dacl,
            (Acl{MakeAllowEntry(kAlice, kFileAll, Ace::kInherited),
                 MakeAllowEntry(kCreatorOwnerSid, kGenericAll,
                                Ace::kInherited | Ace::kInheritable | Ace::kInheritOnly)}));
}

TEST(InheritanceTest, AddsInheritedEntriesOnlyToAnExplicitUnprotectedDacl) {
  const SecurityDescriptor parent{
      .control = SecurityDescriptor::kDaclAutoInherited,
      .dacl = Acl{MakeAllowEntry(kEngineers, kFileRead, Ace::kInheritable)}};
  const auto build_dacl = [&](std::uint16_t control, const Ace& ace) {
    const DescriptorUpdate requested{DescriptorParts::kDacl,
                                     {.control = control, .dacl = Acl{ace}}};
    return BuildNewDescriptor(kAliceToken, parent, kFile, requested).value().dacl;
  };
  const Ace explicit_ace = MakeAllowEntry(kBob, kFileAll);
  const Ace copied_ace = MakeAllowEntry(kBob, kFileAll, Ace::kInherited);
  EXPECT_EQ(build_dacl(0, explicit_ace),
            (Acl{explicit_ace, MakeAllowEntry(kEngineers, kFileRead, Ace::kInherited)}));
  EXPECT_EQ(build_dacl(SecurityDescriptor::kDaclProtected, explicit_ace), Acl{explicit_ace});
  EXPECT_EQ(build_dacl(0, copied_ace), Acl{copied_ace});
}

TEST(InheritanceTest, OnlyAnAdministratorGivesAFileAway) {
  const DescriptorUpdate update{DescriptorParts::kOwner, {.owner = kBob}};
  EXPECT_EQ(ApplyUpdate(kAliceToken, {.owner = kAlice}, update), Fail(Status::kInvalidOwner));
  EXPECT_EQ(ApplyUpdate(kAliceToken, {.owner = kBob}, update).value().owner, kBob);
  EXPECT_EQ(ApplyUpdate(kBobToken, {.owner = kAlice}, update).value().owner, kBob);
  EXPECT_EQ(ApplyUpdate(kAdministratorToken, {.owner = kAlice}, update).value().owner, kBob);
}

TEST(InheritanceTest, RefusesADenialThatRepeatsAnEarlierGrant) {
  const auto apply_dacl = [](Acl dacl) {
    return ApplyUpdate(kAliceToken, {}, {DescriptorParts::kDacl, {.dacl = std::move(dacl)}});
  };
  EXPECT_EQ(apply_dacl({MakeAllowEntry(kBob, kFileAll), MakeDenyEntry(kBob, kFileAll)}),
            Fail(Status::kAccessDenied));
  EXPECT_TRUE(apply_dacl({MakeDenyEntry(kBob, kFileAll), MakeAllowEntry(kBob, kFileAll)}));
  EXPECT_TRUE(
      apply_dacl({MakeAllowEntry(kBob, kFileAll), MakeDenyEntry(kBob, kFileAll, Ace::kInherited)}));
}

TEST(InheritanceTest, RefusesADaclThatCannotBeEncoded) {
  const DescriptorUpdate update{DescriptorParts::kDacl,
                                {.dacl = Acl(3000, MakeAllowEntry(kBob, kFileAll))}};
  EXPECT_EQ(ApplyUpdate(kAliceToken, {}, update), Fail(Status::kInvalidParameter));
}

}  // namespace
}  // namespace godwit::access
