#include "access/sid.h"

#include <gtest/gtest.h>

namespace godwit::access {
namespace {

TEST(SidTest, FormatsWhatItParses) {
  for (const char* text : {"S-1-1-0", "S-1-5-21-7-8-9-4294967295", "S-1-281474976710655-1",
                           "S-1-5-1-2-3-4-5-6-7-8-9-10-11-12-13-14-15"}) {
    EXPECT_EQ(FormatSid(ParseSid(text).value()), text);
  }
  EXPECT_EQ(ParseSid("s-1-05-32-544"), kAdministratorsSid);
}

TEST(SidTest, RejectsMalformedText) {
  for (const char* text :
       {"", "S-1-", "S-1-5", "S-2-5-1", "S-1-5-", "S-1-5--1", "S-1-5-1x", "S-1-5-4294967296",
        "S-1-281474976710656-1", "S-1-5-1-2-3-4-5-6-7-8-9-10-11-12-13-14-15-16"}) {
    EXPECT_EQ(ParseSid(text), std::nullopt) << text;
  }
}

TEST(SidTest, ConvertsUnixIds) {
  EXPECT_EQ(FormatSid(MakeUnixSid({UnixIdType::kUser, 7})), "S-1-22-1-7");
  EXPECT_EQ(GetUnixId(Sid(22, {2, 8})), (UnixId{UnixIdType::kGroup, 8}));
  for (const Sid& sid : {Sid(), Sid(22, {1}), Sid(22, {3, 8}), Sid(22, {1, 2, 8}), kUsersSid}) {
    EXPECT_EQ(GetUnixId(sid), std::nullopt) << FormatSid(sid);
  }
}

}  // namespace
}  // namespace godwit::access
