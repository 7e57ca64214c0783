#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace godwit::platform {

// Returns true if the value of this setting or fence parameter must appear in no message.
inline bool IsSecretKey(std::string_view key) {
  constexpr std::array kSubstrings = {"pass", "secret", "token", "key", "community"};
  return std::ranges::any_of(kSubstrings, [key](const char* substring) {
    return key.find(substring) != std::string_view::npos;
  });
}

}  // namespace godwit::platform
