#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace godwit::identity {

// The primitives behind password verifiers, keyed by the cluster secret. Methods are thread-safe.
class Cryptography {
 public:
  virtual ~Cryptography() = default;

  virtual std::string GenerateRandomBytes(std::size_t size) = 0;

  // A deliberately slow hash that does not use the secret. Blocks, so it runs in a Storage job.
  virtual std::string DeriveKey(std::string_view password, std::string_view salt) = 0;

  virtual std::string ComputeKeyedHash(std::string_view data) = 0;

  // Returns the NT hash of a UTF-8 `password`, encrypted. Equal passwords give different results.
  virtual std::string SealNtHash(std::string_view password) = 0;
  // Returns nullopt unless `sealed` was produced with this secret.
  virtual std::optional<std::string> UnsealNtHash(std::string_view sealed) = 0;
};

}  // namespace godwit::identity
