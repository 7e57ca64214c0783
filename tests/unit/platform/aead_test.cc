#include "platform/aead.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "platform/openssl.h"
#include "platform/random.h"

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
    reference->Encrypt(nonce, "12345", {expected.data(), size}, &expected[size]);
    vectorized->Encrypt(nonce, "12345", {message.data(), size}, &message[size]);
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

}  // namespace
}  // namespace godwit::platform
