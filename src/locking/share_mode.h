#pragma once

#include <cstdint>

namespace godwit::locking {

// A set of access classes. The values are those of the SMB2 ShareAccess field.
enum class Access : std::uint8_t {
  kNone = 0,
  kRead = 1,
  kWrite = 2,
  kDelete = 4,
  kAll = 7,
  // To the data of a named stream. Every handle shares it, so its only effect is that the share
  // mode of its own open counts.
  kStream = 8,
};

constexpr Access operator|(Access left, Access right) {
  return static_cast<Access>(static_cast<unsigned>(left) | static_cast<unsigned>(right));
}

constexpr Access operator&(Access left, Access right) {
  return static_cast<Access>(static_cast<unsigned>(left) & static_cast<unsigned>(right));
}

constexpr bool HasAny(Access set, Access classes) { return (set & classes) != Access::kNone; }
constexpr bool HasAll(Access set, Access classes) { return (set & classes) == classes; }

// A handle needs one of these to lock a range.
inline constexpr Access kDataAccess = Access::kRead | Access::kWrite;

struct ShareMode {
  Access access = Access::kNone;  // kNone is an attribute-only open, which conflicts with nothing.
  Access share = Access::kAll;    // The access that other handles may have.

  friend bool operator==(const ShareMode&, const ShareMode&) = default;
};

constexpr bool HasModeConflict(ShareMode left, ShareMode right) {
  return left.access != Access::kNone && right.access != Access::kNone &&
         (!HasAll(left.share | Access::kStream, right.access) ||
          !HasAll(right.share | Access::kStream, left.access));
}

}  // namespace godwit::locking
