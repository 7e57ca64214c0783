#pragma once

#include <cstdint>

#include <boost/intrusive/list.hpp>

#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Lets a task wait for the operations that are in progress, without delaying later ones.
class OperationTracker {
 public:
  // Marks one operation as in progress.
  class Scope : public boost::intrusive::list_base_hook<> {
   public:
    explicit Scope(OperationTracker& tracker) : tracker_(tracker), index_(tracker.next_index_++) {
      tracker_.scopes_.push_back(*this);
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      if (&tracker_.scopes_.front() == this) tracker_.oldest_completion_.NotifyAll();
      tracker_.scopes_.erase(tracker_.scopes_.iterator_to(*this));
    }

   private:
    friend class OperationTracker;

    OperationTracker& tracker_;
    std::uint64_t index_;
  };

  explicit OperationTracker(Scheduler& scheduler) : oldest_completion_(scheduler) {}

  Task<> WaitForEarlierOperations() {
    const std::uint64_t end_index = next_index_;
    while (!scopes_.empty() && scopes_.front().index_ < end_index) {
      co_await oldest_completion_.Wait();
    }
  }

 private:
  std::uint64_t next_index_ = 0;
  boost::intrusive::list<Scope> scopes_;
  WaitQueue oldest_completion_;
};

}  // namespace godwit
