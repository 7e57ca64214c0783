#pragma once

#include <string>
#include <string_view>

namespace godwit::names {

// A *deletion claim* says that the entry with `key` may be delete-pending. It has no spelling, and
// a key of its own, so the entry stays cached. That key directly follows `key` in the order.
inline std::string MakeDeletionKey(std::string key) { return key += '\0'; }

inline bool IsDeletionKeyOf(std::string_view other, std::string_view key) {
  return other.size() == key.size() + 1 && other.back() == '\0' && other.starts_with(key);
}

}  // namespace godwit::names
