#pragma once

#include <optional>
#include <tuple>
#include <utility>

#include "effects/file_system.h"

namespace godwit {

// Returns the results of `calls(file_system)` as a tuple; see FileSystem::RunConcurrently.
template <typename... Calls>
auto CallConcurrently(FileSystem& file_system, Calls... calls) {
  return [&]<std::size_t... Indices>(std::index_sequence<Indices...>) {
    std::tuple<std::optional<std::invoke_result_t<Calls&, FileSystem&>>...> results;
    file_system.RunConcurrently(sizeof...(Calls), [&](FileSystem& own, std::size_t index) {
      ((index == Indices ? void(std::get<Indices>(results).emplace(calls(own))) : void()), ...);
    });
    return std::tuple(*std::move(std::get<Indices>(results))...);
  }(std::index_sequence_for<Calls...>());
}

}  // namespace godwit
