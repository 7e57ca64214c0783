#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace godwit::platform {

// Cryptographically secure and thread-safe.
std::string GenerateRandomBytes(std::size_t size);
std::uint64_t GenerateRandomInteger();

}  // namespace godwit::platform
