#pragma once

#include <vector>

#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Starts all `tasks`, and returns their results, in the same order, when the last has completed.
template <typename Value>
Task<std::vector<Value>> RunConcurrently(Scheduler& scheduler, std::vector<Task<Value>> tasks) {
  std::vector<Value> results(tasks.size());
  WaitQueue completion(scheduler);
  const auto run_task = [&](std::size_t index) -> Task<> {
    results[index] = co_await tasks[index];
    completion.NotifyAll();
  };
  TaskScope scope;
  for (std::size_t index = 0; index < tasks.size(); ++index) scope.Spawn(run_task(index));
  while (!scope.IsEmpty()) co_await completion.Wait();
  co_return results;
}

}  // namespace godwit
