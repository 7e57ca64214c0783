#pragma once

#include <algorithm>
#include <cstddef>

#include <absl/functional/function_ref.h>

#include "base/task.h"
#include "platform/runtime/event_loop.h"

namespace godwit::bench {

// Runs `loop` until make_task(index) has completed for each index below `task_count`. The tasks
// start in order, and at most `max_concurrency` run at a time.
inline void RunTasks(platform::EventLoop& loop, std::size_t task_count,
                     absl::FunctionRef<Task<>(std::size_t)> make_task,
                     std::size_t max_concurrency = SIZE_MAX) {
  std::size_t next_index = 0;
  std::size_t completed_count = 0;
  const auto run_sequence = [&]() -> Task<> {
    while (next_index < task_count) {
      co_await make_task(next_index++);
      if (++completed_count == task_count) loop.Stop();
    }
  };
  TaskScope scope;
  for (std::size_t count = std::min(task_count, max_concurrency); count > 0; --count) {
    scope.Spawn(run_sequence());
  }
  if (task_count > 0) loop.Run();
}

}  // namespace godwit::bench
