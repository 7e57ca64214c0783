#pragma once

#include <string>
#include <utility>

#include <fmt/format.h>

#include "base/status.h"

namespace godwit::persistent {

// A refused or failed request, as its client receives it.
struct Error {
  Status status = Status::kInvalidParameter;
  std::string message;
};

template <typename Value = void>
using RequestResult = Result<Value, Error>;

template <typename... Values>
[[nodiscard]] tl::unexpected<Error> FailRequest(Status status, fmt::format_string<Values...> format,
                                                Values&&... values) {
  return Fail(Error{status, fmt::format(format, std::forward<Values>(values)...)});
}

}  // namespace godwit::persistent
