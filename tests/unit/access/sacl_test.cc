#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "access/access_check.h"
#include "access/inheritance.h"
#include "unit/access/fixtures.h"

namespace godwit::access {
namespace {

using enum AccessMask;
using testing::ElementsAre;
using testing::Optional;

constexpr Sid kLowLevel{kLabelAuthority, {0x1000}};
constexpr Sid kHighLevel{kLabelAuthority, {0x3000}};

Ace MakeLabel(const Sid& level, std::uint32_t policy, std::uint8_t flags = 0) {
  return {AceType::kLabel, flags, AccessMask{policy}, level};
}

TEST(SaclTest, EncodingKeepsEntriesOfAnyTypeAndSelectsThemByPart) {
  const Ace object_audit{AceType{7}, 0x40, kDelete, {}, std::string(32, 'x')};
  const Ace attribute{AceType::kResourceAttribute, 0, kNone, kEveryoneSid, "name"};
  const Ace label = MakeLabel(kLowLevel, 1);
  const SecurityDescriptor descriptor{.control = SecurityDescriptor::kSaclProtected,
                                      .sacl = Acl{object_audit, label, attribute}};
  const auto encode_and_decode = [&](DescriptorParts parts) {
    return DecodeDescriptor(EncodeDescriptor(descriptor, parts)).value().values;
  };
  EXPECT_EQ(encode_and_decode(DescriptorParts::kAll), descriptor);
  EXPECT_THAT(encode_and_decode(DescriptorParts::kLabel).sacl, Optional(ElementsAre(label)));
  EXPECT_THAT(encode_and_decode(DescriptorParts::kAuditEntries).sacl,
              Optional(ElementsAre(object_audit)));
  EXPECT_EQ(encode_and_decode(DescriptorParts::kDacl), SecurityDescriptor());
}

TEST(SaclTest, DaclWithAnEntryOfASaclIsMalformed) {
  const SecurityDescriptor descriptor{.dacl = Acl{MakeLabel(kLowLevel, 1)}};
  EXPECT_FALSE(DecodeDescriptor(EncodeDescriptor(descriptor, DescriptorParts::kAll)));
}

TEST(SaclTest, LabelLimitsOnlyUsersBelowItsLevel) {
  const auto get_access = [](const Token& token, const Ace& label) {
    return GetGrantedAccess(token, {.sacl = Acl{label}});
  };
  EXPECT_EQ(get_access(kAliceToken, MakeLabel(kHighLevel, 1)), kFileRead | kFileExecute);
  EXPECT_EQ(get_access(kAliceToken, MakeLabel(kHighLevel, 5)), kFileRead);
  EXPECT_EQ(get_access(kAliceToken, MakeLabel(kHighLevel, 3)),
            kReadAttributes | kReadPermissions | kSynchronize);
  EXPECT_EQ(get_access(kAliceToken, MakeLabel(kHighLevel, 7, Ace::kInheritOnly)), kFileAll);
  EXPECT_EQ(get_access(kAliceToken, MakeLabel(kLowLevel, 7)), kFileAll);
  EXPECT_EQ(get_access(kAdministratorToken, MakeLabel(kHighLevel, 7)), kFileAll);
}

TEST(SaclTest, CreatorsLabelReplacesTheInheritedOneAndKeepsTheAuditEntries) {
  const Ace audit{AceType::kAudit, Ace::kObjectInherit, kDelete, kEveryoneSid};
  const SecurityDescriptor parent{.sacl = Acl{audit, MakeLabel(kLowLevel, 1, Ace::kObjectInherit)}};
  const Ace label = MakeLabel({kLabelAuthority, {0x2000}}, 1);
  const Ace inherited_audit{AceType::kAudit, Ace::kInherited, kDelete, kEveryoneSid};
  // Only a privileged user may keep a file from being audited.
  const DescriptorUpdate requested{
      DescriptorParts::kLabel, {.control = SecurityDescriptor::kSaclProtected, .sacl = Acl{label}}};
  EXPECT_THAT(
      BuildNewDescriptor(kAliceToken, parent, {false, kAlice, kEngineers}, requested).value().sacl,
      Optional(ElementsAre(label, inherited_audit)));
}

TEST(SaclTest, UpdateFailsIfTheKeptAndTheNewEntriesExceedTheEncoding) {
  const Ace attribute{AceType::kResourceAttribute, 0, kNone, kEveryoneSid,
                      std::string(40'000, 'x')};
  const Ace audit{AceType::kConditionalAudit, 0, kDelete, kEveryoneSid, std::string(40'000, 'x')};
  EXPECT_EQ(ApplyUpdate(kAliceToken, {.sacl = Acl{audit}},
                        {DescriptorParts::kResourceAttributes, {.sacl = Acl{attribute}}}),
            Fail(Status::kInvalidParameter));
}

}  // namespace
}  // namespace godwit::access
