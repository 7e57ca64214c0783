#include "platform/tls/openssl_cryptography.h"

#include <boost/algorithm/hex.hpp>
#include <gtest/gtest.h>

#include "unit/platform/thread_limit.h"

namespace godwit::platform {
namespace {

using boost::algorithm::hex_lower;

// The expected values were computed with Python's hashlib and hmac. Stored verifiers rely on them.
TEST(OpenSslCryptographyTest, HashesAreStable) {
  OpenSslCryptography cryptography({"secret"});
  EXPECT_EQ(hex_lower(cryptography.DeriveKey("password", "salt")),
            "4bc0fd507e93a600768021341ec726c57c00cb55a4702a1650131365500cf471");
  EXPECT_EQ(hex_lower(cryptography.ComputeKeyedHashes("data").front()),
            "87c6accc33dcbdafdfc8e35ffb8ea2d9879679a4a5db8cb735056bf3fe0c46ee");
}

TEST(OpenSslCryptographyTest, DerivesAKeyAtTheThreadLimit) {
  OpenSslCryptography cryptography({"secret"});
  const std::string expected = cryptography.DeriveKey("password", "salt");
  const ThreadLimit limit;
  EXPECT_EQ(cryptography.DeriveKey("password", "salt"), expected);
}

TEST(OpenSslCryptographyTest, OnlyTheSameSecretUnsealsTheNtHash) {
  OpenSslCryptography cryptography({"secret"});
  const std::string sealed = cryptography.SealNtHash(ComputeNtHash("Password"));
  EXPECT_EQ(hex_lower(cryptography.UnsealNtHash(sealed).value()),
            "a4f49c406510bdcab6824ee7c30fd852");
  EXPECT_NE(cryptography.SealNtHash(ComputeNtHash("Password")), sealed);
  EXPECT_EQ(OpenSslCryptography({"other"}).UnsealNtHash(sealed), std::nullopt);
  EXPECT_EQ(OpenSslCryptography({std::string("other"), "secret"}).UnsealNtHash(sealed),
            ComputeNtHash("Password"));
  EXPECT_EQ(cryptography.UnsealNtHash(""), std::nullopt);
}

}  // namespace
}  // namespace godwit::platform
