#pragma once

#include <algorithm>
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

// Returns the part of `range` that is inside a file of `size` bytes.
constexpr ByteRange ClipRange(ByteRange range, std::uint64_t size) {
  return {range.offset, range.offset < size ? std::min(range.length, size - range.offset) : 0};
}

// kShared and kExclusive are clients' locks. The others are reservations, which last for one
// request. A storage call cannot be recalled, so overlapping changes exclude each other.
enum class RangeMode : std::uint8_t {
  kShared,
  kExclusive,
  kRead,
  kWrite,
  kLockedWrite,  // A write under its handle's exclusive lock, which already excludes other writes.
  kResize,       // A change of the size, which no lock restricts. Its range starts at the new size.
};

inline constexpr std::array kRangeModes = {RangeMode::kShared,      RangeMode::kExclusive,
                                           RangeMode::kRead,        RangeMode::kWrite,
                                           RangeMode::kLockedWrite, RangeMode::kResize};

// Returns the range from `offset` to beyond the end of any file.
constexpr ByteRange MakeUnboundedRange(std::uint64_t offset) {
  return {offset, UINT64_MAX - offset};
}

constexpr bool IsReservation(RangeMode mode) {
  return mode != RangeMode::kShared && mode != RangeMode::kExclusive;
}

struct RangeLock {
  ByteRange range;
  RangeMode mode = RangeMode::kShared;

  friend bool operator==(const RangeLock&, const RangeLock&) = default;
};

}  // namespace godwit::locking
