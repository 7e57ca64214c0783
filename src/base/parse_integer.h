#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

namespace godwit {

// Returns nothing unless `text` consists of digits only, and its value fits in Integer.
template <std::unsigned_integral Integer>
std::optional<Integer> ParseInteger(std::string_view text, int base = 10) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

}  // namespace godwit
