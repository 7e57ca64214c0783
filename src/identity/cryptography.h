#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace godwit::identity {

// The primitives behind password verifiers, keyed by the cluster secrets. Methods are thread-safe.
class Cryptography {
 public:
  virtual ~Cryptography() = default;

  virtual std::string GenerateRandomBytes(std::size_t size) = 0;

  // A deliberately slow hash that does not use the secret. Blocks, so it runs in a Storage job.
  virtual std::string DeriveKey(std::string_view password, std::string_view salt) = 0;

  // Returns one hash for each secret, in their order.
  virtual std::vector<std::string> ComputeKeyedHashes(std::string_view data) = 0;

  // `password` is UTF-8.
  virtual std::string ComputeNtHash(std::string_view password) = 0;

  // Encrypts with the first secret. Equal hashes give different results.
  virtual std::string SealNtHash(std::string_view nt_hash) = 0;
  // Returns nullopt unless `sealed` was produced with one of the secrets.
  virtual std::optional<std::string> UnsealNtHash(std::string_view sealed) = 0;

  // The same for any other secret, which is not empty.
  virtual std::string SealSecret(std::string_view secret) = 0;
  virtual std::optional<std::string> UnsealSecret(std::string_view sealed) = 0;
};

}  // namespace godwit::identity
