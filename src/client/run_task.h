#pragma once

#include <optional>
#include <utility>

#include "base/task.h"
#include "platform/runtime/event_loop.h"

namespace godwit::client {

// Runs `loop` until `task` has finished, and returns its result: the entry point for a program
// that is otherwise synchronous. Requires: the loop is not running, and nothing else stops it.
template <typename Value>
Value RunTask(platform::EventLoop& loop, Task<Value> task) {
  std::optional<Value> result;
  // The task is a parameter because GCC 12 tries to copy an awaitable that a lambda has captured.
  const auto store_result = [&](Task<Value> awaited_task) -> Task<> {
    result.emplace(co_await awaited_task);
    loop.Stop();
  };
  TaskScope scope;
  scope.Spawn(store_result(std::move(task)));
  loop.Run();
  return std::move(*result);
}

}  // namespace godwit::client
