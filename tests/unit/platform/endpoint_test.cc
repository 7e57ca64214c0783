#include "platform/network/endpoint.h"

#include <gtest/gtest.h>

namespace godwit::platform {
namespace {

TEST(EndpointTest, FormatsWhatItParsed) {
  for (const char* text : {"127.0.0.1:4455", "0.0.0.0:0", "[::1]:65535", "[2001:db8::1]:1"}) {
    EXPECT_EQ(Endpoint::Parse(text).value().ToString(), text);
  }
  EXPECT_EQ(Endpoint().ToString(), "0.0.0.0:0");
}

TEST(EndpointTest, RejectsMalformedText) {
  for (const char* text :
       {"", ":", "127.0.0.1", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:-1", "127.0.0.1:80 ",
        "127.0.1:80", "localhost:80", "::1:80", "[127.0.0.1]:80"}) {
    EXPECT_FALSE(Endpoint::Parse(text)) << text;
  }
}

}  // namespace
}  // namespace godwit::platform
