#pragma once

#include <optional>
#include <utility>

#include "base/task.h"
#include "platform/event_loop.h"

namespace godwit::client {

// Runs `loop` until `task` has finished, and returns its result: the entry point for a program
// that is otherwise synchronous. Requires: the loop is not running, and nothing else stops it.
template <typename Value>
Value RunTask(platform::EventLoop& loop, Task<Value> task) {
  std::optional<Value> result;
  const auto store_result = [&]() -> Task<> {
    result.emplace(co_await task);
    loop.Stop();
  };
  TaskScope scope;
  scope.Spawn(store_result());
  loop.Run();
  return std::move(*result);
}

}  // namespace godwit::client
