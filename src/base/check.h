#pragma once

#include <string_view>

#include <fmt/format.h>

// Aborts unless `condition` holds, in every build: the cluster recovers from a crashed node, but
// not from a wrong grant. The other arguments are a fmt format string and its values. Use it for
// invariants only; invalid input returns an error.
#define GODWIT_CHECK(condition, ...) \
  ((condition) ? void()              \
               : ::godwit::FailCheck(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))

namespace godwit {

[[noreturn, gnu::cold]] void FailCheck(const char* file, int line, const char* condition,
                                       std::string_view message);

}  // namespace godwit
