#pragma once

#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Runs a task beside its owner's next steps. The owner awaits WaitForCompletion before it returns,
// because the task can have a Storage job that refers to the owner's state.
class BackgroundTask {
 public:
  explicit BackgroundTask(Scheduler& scheduler) : scheduler_(scheduler), completion_(scheduler) {}

  // Runs `task` until its first suspension. It inherits no Interruption.
  void Start(Task<> task) { scope_.Spawn(RunTask(std::move(task))); }

  // Completes at once if no task is running.
  Task<> WaitForCompletion() {
    while (!scope_.IsEmpty()) co_await completion_.Wait();
  }

  // The same for at most `timeout`. Returns false if a task is still running.
  Task<bool> WaitForCompletion(Duration timeout) {
    if (scope_.IsEmpty()) co_return true;
    Timer timer(scheduler_);
    timer.Start(timeout, [this] { completion_.NotifyAll(); });
    while (!scope_.IsEmpty() && timer.IsPending()) co_await completion_.Wait();
    co_return scope_.IsEmpty();
  }

 private:
  Task<> RunTask(Task<> task) {
    co_await task;
    completion_.NotifyAll();
  }

  Scheduler& scheduler_;
  WaitQueue completion_;
  TaskScope scope_;
};

}  // namespace godwit
