#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <openssl/ssl.h>

#include "platform/tls/aead.h"
#include "platform/tls/openssl.h"

namespace godwit::platform {

// An application traffic secret (RFC 8446, section 7.1).
struct TrafficSecret {
  ~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

  std::array<unsigned char, EVP_MAX_MD_SIZE> bytes{};
  std::size_t size = 0;
};

// Protects the records of one direction of a TLS 1.3 connection (RFC 8446, sections 5.2 and 5.3).
class TlsCipher {
 public:
  static constexpr std::size_t kHeaderSize = 5;
  static constexpr std::size_t kTagSize = Aead::kTagSize;

  TlsCipher(const SSL_CIPHER& suite, const TrafficSecret& secret);

  // `record` starts with its header. Fills the rest with the encryption of `content` and
  // `content_type`, and with the tag.
  void EncryptRecord(std::string_view content, std::uint8_t content_type, std::span<char> record);
  // Decrypts the bytes between the header and the tag of `record` to `plaintext`. Returns false if
  // they are not authentic. Requires: record.size() >= kHeaderSize + kTagSize.
  [[nodiscard]] bool DecryptRecord(std::string_view record, char* plaintext);

  // Continues with the next traffic secret (section 7.2).
  void UpdateKey();
  // Returns the number of records under the current key.
  std::uint64_t GetRecordCount() const { return record_count_; }

 private:
  void DeriveKey();
  Aead::Nonce TakeNonce();

  std::unique_ptr<Aead> aead_;
  std::uint64_t record_count_ = 0;
  Aead::Nonce initialization_vector_{};
  const SSL_CIPHER& suite_;
  TrafficSecret secret_;
};

}  // namespace godwit::platform
