#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include <openssl/types.h>

namespace godwit::platform {

// Authenticated encryption with associated data (RFC 5116) under one key.
class Aead {
 public:
  static constexpr std::size_t kTagSize = 16;
  using Nonce = std::array<unsigned char, 12>;

  virtual ~Aead() = default;

  // Encrypts `text` in place, and writes kTagSize bytes to `tag`.
  virtual void Encrypt(const Nonce& nonce, std::string_view associated_data, std::span<char> text,
                       char* tag) = 0;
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

}  // namespace godwit::platform
