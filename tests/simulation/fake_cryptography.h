#pragma once

#include <string>
#include <utility>

#include <fmt/format.h>

#include "identity/cryptography.h"
#include "simulation/random.h"

namespace godwit::simulation {

// Deterministic, fast and not secure: each result is the concatenation of its inputs.
class FakeCryptography final : public identity::Cryptography {
 public:
  explicit FakeCryptography(Random& random, std::string secret = "secret")
      : random_(random), prefix_(std::move(secret) + ":") {}

  std::string GenerateRandomBytes(std::size_t size) override { return random_.DrawBytes(size); }

  std::string DeriveKey(std::string_view password, std::string_view salt) override {
    return fmt::format("{}{}", salt, password);
  }

  std::vector<std::string> ComputeKeyedHashes(std::string_view data) override {
    return {prefix_ + std::string(data)};
  }

  std::string ComputeNtHash(std::string_view password) override { return std::string(password); }

  std::string SealNtHash(std::string_view nt_hash) override {
    return prefix_ + std::string(nt_hash);
  }

  std::optional<std::string> UnsealNtHash(std::string_view sealed) override {
    if (!sealed.starts_with(prefix_)) return std::nullopt;
    return std::string(sealed.substr(prefix_.size()));
  }

  std::string SealSecret(std::string_view secret) override { return SealNtHash(secret); }
  std::optional<std::string> UnsealSecret(std::string_view sealed) override {
    return UnsealNtHash(sealed);
  }

 private:
  Random& random_;
  const std::string prefix_;
};

}  // namespace godwit::simulation
