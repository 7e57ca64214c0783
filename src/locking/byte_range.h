#pragma once

#include <array>
#include <compare>
#include <cstdint>

namespace godwit::locking {

// An exclusive range end, which can be 2^64.
using RangeEnd = __uint128_t;

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // Zero is valid.

  constexpr RangeEnd GetEnd() const { return RangeEnd{offset} + length; }
  constexpr bool IsValid() const { return GetEnd() <= RangeEnd{1} << 64; }
  constexpr bool Contains(ByteRange other) const {
    return offset <= other.offset && other.GetEnd() <= GetEnd();
  }

  friend auto operator<=>(const ByteRange&, const ByteRange&) = default;
};

// Returns true if each range starts before the other ends. Adjacent ranges do not overlap, and an
// empty range overlaps only a range that has bytes on both sides of it.
constexpr bool HasOverlap(ByteRange left, ByteRange right) {
  return left.offset < right.GetEnd() && right.offset < left.GetEnd();
}

// kShared and kExclusive are clients' locks. The others are reservations, which last for one I/O
// call. kAppend conflicts with the same locks as kWrite. These two also delay each other, so no
// other handle extends the file between an append's reading of the size and its write.
enum class RangeMode : std::uint8_t { kShared, kExclusive, kRead, kWrite, kAppend };

inline constexpr std::array kRangeModes = {RangeMode::kShared, RangeMode::kExclusive,
                                           RangeMode::kRead, RangeMode::kWrite, RangeMode::kAppend};

constexpr bool IsReservation(RangeMode mode) {
  return mode != RangeMode::kShared && mode != RangeMode::kExclusive;
}

struct RangeLock {
  ByteRange range;
  RangeMode mode = RangeMode::kShared;

  friend bool operator==(const RangeLock&, const RangeLock&) = default;
};

}  // namespace godwit::locking
