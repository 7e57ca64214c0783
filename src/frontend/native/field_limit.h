#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace godwit::frontend::native {

// Twice what the largest valid request has. An empty element of a repeated field takes 2 bytes in a
// frame, but 60 bytes and an allocation when it is parsed.
inline constexpr int kMaxFieldCount = 1 << 17;

struct ExcessField {
  int number = 0;          // In proto::Request.
  std::size_t offset = 0;  // The encoded fields before it are within the limit.
};

// Counts the fields of an encoded proto::Request at all depths, without parsing it. Returns the
// top-level field in which the count exceeds kMaxFieldCount, if any.
std::optional<ExcessField> FindExcessField(std::string_view payload);

}  // namespace godwit::frontend::native
