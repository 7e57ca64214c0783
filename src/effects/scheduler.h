#pragma once

#include <cstdint>
#include <optional>

#include "base/function.h"
#include "base/task.h"
#include "base/time.h"

namespace godwit {

// The clock and the callback queue of one event loop. Callbacks run one at a time.
class Scheduler {
 public:
  // Orders timers by deadline, then by creation.
  struct TimerId {
    Time deadline;
    std::uint64_t serial_number = 0;

    friend auto operator<=>(const TimerId&, const TimerId&) = default;
  };

  virtual ~Scheduler() = default;

  // Reads the clock on every call, so the result reflects a pause of the process.
  virtual Time GetTime() const = 0;
  virtual WallTime GetWallTime() const = 0;

  // Runs `callback` after the current callback and all earlier posts. This is the only method
  // that another event loop may call.
  virtual void Post(Callback callback) = 0;

  // Runs `callback` at or after `deadline`. Prefer Timer, which cancels on destruction.
  virtual TimerId StartTimer(Time deadline, Callback callback) = 0;

  // Does nothing if the timer has expired or was cancelled.
  virtual void CancelTimer(TimerId id) = 0;
};

// A one-shot timer. Its callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // Replaces the pending callback, if any.
  void Start(Duration delay, Callback callback);
  void Cancel();
  bool IsPending() const { return id_.has_value(); }

 private:
  Scheduler& scheduler_;
  std::optional<Scheduler::TimerId> id_;
};

Task<> SleepFor(Scheduler& scheduler, Duration delay);

}  // namespace godwit
