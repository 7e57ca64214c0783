#pragma once

#include <memory>
#include <optional>

#include "base/function.h"
#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Runs one call at a time. All callers that arrive during a run share the next one and its result,
// as in a group commit. So each gets the result of a run that began after its own arrival.
template <typename Value>
class CoalescedCall {
 public:
  CoalescedCall(Scheduler& scheduler, Function<Task<Value>()> call)
      : call_(std::move(call)), completion_(scheduler) {}

  Task<Value> Run() {
    if (!next_result_) next_result_ = std::make_shared<std::optional<Value>>();
    const auto result = next_result_;
    while (!*result && is_running_) co_await completion_.Wait();
    if (!*result) {
      is_running_ = true;
      next_result_.reset();
      *result = co_await call_();
      is_running_ = false;
      completion_.NotifyAll();
    }
    co_return **result;
  }

 private:
  Function<Task<Value>()> call_;
  std::shared_ptr<std::optional<Value>> next_result_;
  bool is_running_ = false;
  WaitQueue completion_;
};

}  // namespace godwit
