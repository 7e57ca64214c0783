#pragma once

#include <cstdint>

namespace godwit::locking {

// Identifies one open, lock or reservation. The requester assigns it; zero is never used.
enum class EntryId : std::uint64_t {};

constexpr auto format_as(EntryId id) { return static_cast<std::uint64_t>(id); }

}  // namespace godwit::locking
