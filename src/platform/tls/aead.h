#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <string_view>

#include <openssl/types.h>

namespace godwit::platform {

// Authenticated encryption with associated data (RFC 5116) under one key.
class Aead {
 public:
  static constexpr std::size_t kTagSize = 16;
  using Nonce = std::array<unsigned char, 12>;

  virtual ~Aead() = default;

  // Writes plaintext.size() bytes to `ciphertext`, which may be plaintext.data(), and kTagSize
  // bytes to `tag`.
  virtual void Encrypt(const Nonce& nonce, std::string_view associated_data,
                       std::string_view plaintext, char* ciphertext, char* tag) = 0;
  // Writes ciphertext.size() bytes to `plaintext`. Returns false if they are not authentic.
  [[nodiscard]] virtual bool Decrypt(const Nonce& nonce, std::string_view associated_data,
                                     std::string_view ciphertext, const char* tag,
                                     char* plaintext) = 0;
};

// `key` has the key length of `cipher`.
std::unique_ptr<Aead> CreateOpenSslAead(const EVP_CIPHER& cipher, const unsigned char* key);

// Uses the intel-ipsec-mb library, which is several times as fast as OpenSSL 3.0; see
// journal/tls-records.md. Returns null except for AES-128-GCM on x86-64 with AES-NI and AVX2.
std::unique_ptr<Aead> CreateVectorizedAead(const EVP_CIPHER& cipher, const unsigned char* key);

// Returns the fastest implementation of `cipher` on this processor.
inline std::unique_ptr<Aead> CreateAead(const EVP_CIPHER& cipher, const unsigned char* key) {
  std::unique_ptr<Aead> aead = CreateVectorizedAead(cipher, key);
  return aead != nullptr ? std::move(aead) : CreateOpenSslAead(cipher, key);
}

}  // namespace godwit::platform
