#pragma once

#include <filesystem>
#include <string>

#include <fmt/format.h>

namespace godwit::fault {

// Returns "" for an invalid descriptor. May change errno.
inline std::string GetDescriptorPath(int descriptor) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
}

}  // namespace godwit::fault
