#include "access/token.h"

#include <gtest/gtest.h>

namespace godwit::access {
namespace {

TEST(TokenTest, HasItsOwnAndTheImplicitSids) {
  const Token token({.user_sid = {5, {21, 7, 1000}},
                     .group_sids = {{5, {21, 7, 513}}},
                     .uid = 10,
                     .gid = 20,
                     .supplementary_gids = {30}});
  for (const char* text : {"S-1-5-21-7-1000", "S-1-5-21-7-513", "S-1-22-1-10", "S-1-22-2-20",
                           "S-1-22-2-30", "S-1-1-0", "S-1-5-11", "S-1-5-32-545"}) {
    EXPECT_TRUE(token.HasSid(ParseSid(text).value())) << text;
  }
  for (const char* text : {"S-1-5-22-7-1000", "S-1-22-1-20", "S-1-5-32-544", "S-1-5-32-546"}) {
    EXPECT_FALSE(token.HasSid(ParseSid(text).value())) << text;
  }
}

TEST(TokenTest, GuestIsNotAuthenticated) {
  const Token token({.is_guest = true});
  EXPECT_TRUE(token.HasSid(kGuestsSid));
  EXPECT_FALSE(token.HasSid(kAuthenticatedUsersSid));
  EXPECT_FALSE(token.HasSid(kUsersSid));
}

}  // namespace
}  // namespace godwit::access
