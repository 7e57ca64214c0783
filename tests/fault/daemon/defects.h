#pragma once

#include <cstdlib>
#include <string_view>

// Whether this process has the defect `name` of defects.cmake.
inline bool HasDefect(std::string_view name) {
  const char* selected_name = std::getenv("GODWIT_DEFECT");
  return selected_name != nullptr && name == selected_name;
}
