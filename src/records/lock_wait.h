#pragma once

#include <optional>
#include <utility>

#include "base/function.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "locking/entry_id.h"

namespace godwit::records {

// A waiter's position in its queue: the record's version when the request was queued. Its origin
// keeps it, so the order survives any failure.
using QueuePosition = Version;

// Makes one lock request blocking, and lets its creator cancel it. Outlives the request.
class LockWait {
 public:
  // Without a `timeout` the request waits forever. `on_queued` runs at most once, when the request
  // has a queue position that survives recovery until its timeout; it must not call the
  // LockService.
  LockWait(std::optional<Duration> timeout, Callback on_queued)
      : timeout_(timeout), on_queued_(std::move(on_queued)) {}

  // The request ends with kCancelled, unless the data master grants it first. Can be called at any
  // time, and repeatedly.
  void Cancel() {
    is_cancelled_ = true;
    if (on_cancel_) std::exchange(on_cancel_, nullptr)();
  }

  // Returns the request's result once it is decided, which precedes the resumption of its task. An
  // undecided request that is cancelled has the outcome that a move of its bucket would give it.
  std::optional<Result<Version>> GetOutcome() const {
    if (!outcome_ && is_cancelled_) return Fail(Status::kCancelled);
    return outcome_;
  }

 private:
  friend class ClaimMover;
  friend class RangeRequests;

  std::optional<Duration> timeout_;
  Callback on_queued_;
  Callback on_cancel_;
  locking::EntryId request_id_{};
  // Its ID and position at the node from which it is imported.
  std::optional<std::pair<locking::EntryId, QueuePosition>> imported_waiter_;
  std::optional<Result<Version>> outcome_;
  bool is_cancelled_ = false;
};

}  // namespace godwit::records
