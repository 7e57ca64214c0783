#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/function.h"
#include "base/status.h"
#include "base/task.h"
#include "effects/scheduler.h"
#include "effects/wait_queue.h"

namespace godwit {

// A request is *waiting* until BeginEffect, and *committed* from then on. Its owner can withdraw it
// while it is waiting: the wait then fails with kWithdrawn, and the request has had no effect. The
// request's tasks inherit this object; see Task::WithInterruption.
struct Interruption {
  bool IsRequested() { return !is_committed && is_requested(); }
  // Returns true if BeginEffect will fail, now and at any later time.
  bool IsAbandoned() { return is_abandoned && is_abandoned(); }

  Scheduler& scheduler;
  TaskScope& abandoned_tasks;  // See AwaitInterruptibly.
  Function<bool()> is_requested;
  // Returns true if an earlier request has been withdrawn and will be repeated. Can be null.
  Function<bool()> has_withdrawn_predecessor;
  // Returns true if the session would end unless it moves, so that a request which has had an
  // effect should fail instead of waiting. Can be null.
  Function<bool()> is_urgent;
  // Returns true once no client can get the answer. That client may already have repeated the
  // request, or made a later one, in another session. Can be null.
  Function<bool()> is_abandoned;
  bool is_committed = false;
};

// Proves that a request is committed. A function that changes a share for a client takes one.
class EffectToken {
  friend struct EffectAwaiter;
  EffectToken() = default;
};

struct EffectAwaiter {
  bool await_ready() const { return false; }
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> task) {
    return request.await_suspend(task);
  }
  Result<EffectToken> await_resume() const {
    Interruption* const interruption = request.await_resume();
    if (interruption == nullptr) return EffectToken();
    if (interruption->IsAbandoned()) return Fail(Status::kCancelled);
    interruption->is_committed = true;
    return EffectToken();
  }

  internal::InterruptionAwaiter request;
};

// `co_await BeginEffect()` commits the calling task's request, or fails with kCancelled if that is
// abandoned. It does not suspend. The caller holds whatever orders its effect among those of other
// requests, and directly starts its storage job.
inline EffectAwaiter BeginEffect() { return {}; }

// Commits the request and awaits `effect(token)`, which returns a Task<Status>. kRetry states that
// it has had no effect, so the request is then waiting again.
template <typename Effect>
Task<Status> RunEffect(Effect effect) {
  Interruption* const interruption = co_await GetInterruption();
  const bool was_committed = interruption != nullptr && interruption->is_committed;
  const Result<EffectToken> token = co_await BeginEffect();
  if (!token) co_return token.error();
  const Status status = co_await effect(*token);
  if (status == Status::kRetry && interruption != nullptr)
    interruption->is_committed = was_committed;
  co_return status;
}

// While it exists, calls `on_request` at intervals if `interruption` is requested. The first call
// comes after one interval, so a short wait is never interrupted.
class InterruptionMonitor {
 public:
  // Does nothing if `interruption` is null.
  InterruptionMonitor(Interruption* interruption, Callback on_request)
      : interruption_(interruption), on_request_(std::move(on_request)) {
    if (interruption == nullptr) return;
    timer_.emplace(interruption->scheduler);
    ScheduleCheck();
  }

  void Stop() {
    if (timer_) timer_->Cancel();
  }

 private:
  static constexpr Duration kCheckInterval = 100ms;

  void ScheduleCheck() {
    timer_->Start(kCheckInterval, [this] {
      ScheduleCheck();
      if (interruption_->IsRequested()) on_request_();
    });
  }

  Interruption* interruption_;
  Callback on_request_;
  std::optional<Timer> timer_;
};

// For a request that has waited for earlier ones. If this returns true, it must be withdrawn too,
// or it would overtake their repetitions.
inline bool HasWithdrawnPredecessor(Interruption* interruption) {
  return interruption != nullptr && interruption->has_withdrawn_predecessor &&
         interruption->has_withdrawn_predecessor();
}

// Returns the result of `task`, or kWithdrawn at an interruption. The task then continues in the
// background, and its result is destroyed. So it must own its arguments, and have no effect that
// outlasts its result.
template <typename Value>
Task<Result<Value>> AwaitInterruptibly(Task<Value> task) {
  const auto get_result = [](Task<Value> awaited) -> Task<Result<Value>> {
    if constexpr (std::is_void_v<Value>) {
      co_await awaited;
      co_return Result<void>();
    } else {
      co_return Result<Value>(tl::in_place, co_await awaited);
    }
  };
  Interruption* const interruption = co_await GetInterruption();
  if (interruption == nullptr) co_return co_await get_result(std::move(task));

  struct State {
    explicit State(Scheduler& scheduler) : completion(scheduler) {}

    std::optional<Result<Value>> result;
    WaitQueue completion;
  };
  const auto store_result = [](Task<Result<Value>> awaited,
                               std::shared_ptr<State> shared_state) -> Task<> {
    shared_state->result.emplace(co_await awaited);
    shared_state->completion.NotifyAll();
  };
  const auto state = std::make_shared<State>(interruption->scheduler);
  interruption->abandoned_tasks.Spawn(store_result(get_result(std::move(task)), state));
  if (!state->result.has_value()) {
    const InterruptionMonitor monitor(interruption, [&state] { state->completion.NotifyAll(); });
    do {
      co_await state->completion.Wait();
    } while (!state->result.has_value() && !interruption->IsRequested());
  }
  if (!state->result.has_value()) co_return Result<Value>(tl::unexpect, Status::kWithdrawn);
  co_return *std::move(state->result);
}

// The same for a wait that follows an effect of the request. Only an urgent interruption ends it,
// and the result is then kUnexpectedIoError: the outcome is unknown.
template <typename Value>
Task<Result<Value>> AwaitUnlessUrgent(Task<Value> task) {
  Interruption* const interruption = co_await GetInterruption();
  std::optional<Interruption> urgent;
  if (interruption != nullptr && interruption->is_urgent) {
    urgent.emplace(interruption->scheduler, interruption->abandoned_tasks,
                   [interruption] { return interruption->is_urgent(); });
  }
  Result<Value> result =
      co_await AwaitInterruptibly(std::move(task)).WithInterruption(urgent ? &*urgent : nullptr);
  if (!result) co_return Result<Value>(tl::unexpect, Status::kUnexpectedIoError);
  co_return result;
}

}  // namespace godwit
