#pragma once

#include <optional>
#include <utility>

#include "base/function.h"
#include "base/time.h"

namespace godwit::records {

// Makes one lock request blocking, and lets its creator cancel it. Outlives the request.
class LockWait {
 public:
  // Without a `timeout` the request waits forever. `on_queued` runs at most once, when the request
  // has a queue position that survives recovery; it must not call the LockService.
  LockWait(std::optional<Duration> timeout, Callback on_queued)
      : timeout_(timeout), on_queued_(std::move(on_queued)) {}

  // The request ends with kCancelled, unless the data master grants it first. Can be called at any
  // time, and repeatedly.
  void Cancel() {
    is_cancelled_ = true;
    if (on_cancel_) std::exchange(on_cancel_, nullptr)();
  }

 private:
  friend class RangeRequests;

  std::optional<Duration> timeout_;
  Callback on_queued_;
  Callback on_cancel_;
  bool is_cancelled_ = false;
};

}  // namespace godwit::records
