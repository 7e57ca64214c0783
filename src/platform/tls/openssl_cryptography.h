#pragma once

#include <string>

#include "identity/cryptography.h"

namespace godwit::platform {

std::string ComputeNtHash(std::string_view password);

// scrypt, HMAC-SHA-256 and AES key wrap. Their parameters are part of the stored format.
class OpenSslCryptography final : public identity::Cryptography {
 public:
  explicit OpenSslCryptography(std::string_view cluster_secret);

  std::string GenerateRandomBytes(std::size_t size) override;
  // Computes on a thread of low priority.
  std::string DeriveKey(std::string_view password, std::string_view salt) override;
  std::string ComputeKeyedHash(std::string_view data) override;
  std::string SealNtHash(std::string_view password) override;
  std::optional<std::string> UnsealNtHash(std::string_view sealed) override;

 private:
  const std::string hash_key_;
  const std::string wrap_key_;
};

}  // namespace godwit::platform
