#include "platform/tls/aead.h"

#include <algorithm>

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "platform/tls/openssl.h"
#include "platform/tls/random.h"

namespace godwit::platform {
namespace {

// The vectorized code has a separate path for many block counts.
TEST(AeadTest, BothImplementationsAgreeForEveryRecordSize) {
  const std::string key = GenerateRandomBytes(16);
  const auto reference = CreateOpenSslAead(*EVP_aes_128_gcm(), ToUnsigned(key));
  const auto vectorized = CreateVectorizedAead(*EVP_aes_128_gcm(), ToUnsigned(key));
  if (vectorized == nullptr) GTEST_SKIP() << "the processor has no AES-NI or no AVX2";
  const std::string data = GenerateRandomBytes(16'385 + Aead::kTagSize);
  for (std::size_t size = 1; size + Aead::kTagSize <= data.size(); ++size) {
    const Aead::Nonce nonce{static_cast<unsigned char>(size), 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
    std::string expected = data.substr(0, size + Aead::kTagSize);
    std::string message = expected;
    reference->Encrypt(nonce, "12345", {expected.data(), size}, expected.data(), &expected[size]);
    vectorized->Encrypt(nonce, "12345", {message.data(), size}, message.data(), &message[size]);
    ASSERT_EQ(message, expected) << "size=" << size;
    std::string plaintext(size, '\0');
    for (Aead* aead : {reference.get(), vectorized.get()}) {
      const std::string_view ciphertext(message.data(), size);
      ASSERT_FALSE(aead->Decrypt(nonce, "12346", ciphertext, &message[size], plaintext.data()));
      ASSERT_TRUE(aead->Decrypt(nonce, "12345", ciphertext, &message[size], plaintext.data()));
      ASSERT_TRUE(data.starts_with(plaintext)) << "size=" << size;
    }
  }
}

// SMB has such sizes, and does not encrypt in place.
TEST(AeadTest, AuthenticatesEmptyAndLargeMessages) {
  const std::string key = GenerateRandomBytes(16);
  const auto reference = CreateOpenSslAead(*EVP_aes_128_gcm(), ToUnsigned(key));
  const auto fastest = CreateAead(*EVP_aes_128_gcm(), ToUnsigned(key));
  for (const std::size_t size : {0, (1 << 20) + 81}) {
    const std::string expected = GenerateRandomBytes(size);
    std::string ciphertext(size, '\0');
    std::array<char, Aead::kTagSize> tag{};
    const auto wrong_tag = tag;
    fastest->Encrypt({}, "header", expected, ciphertext.data(), tag.data());
    for (Aead* aead : {reference.get(), fastest.get()}) {
      std::vector<char> plaintext(size);
      EXPECT_FALSE(aead->Decrypt({}, "header", ciphertext, wrong_tag.data(), plaintext.data()));
      EXPECT_TRUE(aead->Decrypt({}, "header", ciphertext, tag.data(), plaintext.data()));
      EXPECT_TRUE(std::ranges::equal(plaintext, expected)) << "size=" << size;
    }
  }
}

}  // namespace
}  // namespace godwit::platform
