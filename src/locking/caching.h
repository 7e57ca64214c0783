#pragma once

#include <cstdint>

namespace godwit::locking {

// What a client may cache of a file. The first three values are those of the SMB2 LeaseState field.
enum class Caching : std::uint8_t {
  kNone = 0,
  kRead = 1,    // Data and attributes.
  kHandle = 2,  // A handle that its application has closed.
  kWrite = 4,   // Writes and byte-range locks.
  kAll = 7,
};

constexpr Caching operator|(Caching left, Caching right) {
  return static_cast<Caching>(static_cast<unsigned>(left) | static_cast<unsigned>(right));
}

constexpr Caching operator&(Caching left, Caching right) {
  return static_cast<Caching>(static_cast<unsigned>(left) & static_cast<unsigned>(right));
}

constexpr Caching operator-(Caching left, Caching right) {
  return static_cast<Caching>(static_cast<unsigned>(left) & ~static_cast<unsigned>(right));
}

constexpr bool HasAny(Caching set, Caching kinds) { return (set & kinds) != Caching::kNone; }
constexpr bool HasAll(Caching set, Caching kinds) { return (set & kinds) == kinds; }

}  // namespace godwit::locking
