#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace godwit::platform {

inline std::string DescribeErrno(int error = errno) {
  return std::generic_category().message(error);
}

}  // namespace godwit::platform
