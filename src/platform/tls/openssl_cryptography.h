#pragma once

#include <string>
#include <vector>

#include "identity/cryptography.h"

namespace godwit::platform {

std::string ComputeNtHash(std::string_view password);

// scrypt, HMAC-SHA-256 and AES key wrap. Their parameters are part of the stored format.
class OpenSslCryptography final : public identity::Cryptography {
 public:
  // Requires: `cluster_secrets` is not empty.
  explicit OpenSslCryptography(const std::vector<std::string>& cluster_secrets);

  std::string GenerateRandomBytes(std::size_t size) override;
  // Computes on a thread of low priority.
  std::string DeriveKey(std::string_view password, std::string_view salt) override;
  std::vector<std::string> ComputeKeyedHashes(std::string_view data) override;
  std::string ComputeNtHash(std::string_view password) override {
    return platform::ComputeNtHash(password);
  }
  std::string SealNtHash(std::string_view nt_hash) override;
  std::optional<std::string> UnsealNtHash(std::string_view sealed) override;
  std::string SealSecret(std::string_view secret) override;
  std::optional<std::string> UnsealSecret(std::string_view sealed) override;

 private:
  std::vector<std::string> hash_keys_;
  std::vector<std::string> wrap_keys_;  // For NT hashes.
  std::vector<std::string> secret_wrap_keys_;
};

}  // namespace godwit::platform
