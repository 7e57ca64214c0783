#pragma once

#include <string_view>

#include <openssl/crypto.h>

namespace godwit::identity {

// For secrets: the time that it takes depends on the sizes only.
inline bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace godwit::identity
