#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include <boost/intrusive/list.hpp>

#include "base/task.h"
#include "effects/wait_queue.h"

namespace godwit {

// Lets a task wait for the operations that are in progress, without delaying later ones.
class OperationTracker {
 public:
  using Group = std::optional<std::uint64_t>;  // An operation without one belongs to all.

  // Marks one operation as in progress.
  class Scope : public boost::intrusive::list_base_hook<> {
   public:
    explicit Scope(OperationTracker& tracker, Group group = {})
        : tracker_(tracker), index_(tracker.next_index_++), group_(group) {
      tracker_.scopes_.push_back(*this);
    }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      if (is_awaited_) tracker_.completion_.NotifyAll();
      tracker_.scopes_.erase(tracker_.scopes_.iterator_to(*this));
    }

   private:
    friend class OperationTracker;

    OperationTracker& tracker_;
    std::uint64_t index_;
    Group group_;
    bool is_awaited_ = false;
  };

  explicit OperationTracker(Scheduler& scheduler) : completion_(scheduler) {}

  // With `group`, it ignores the operations of other groups.
  Task<> WaitForEarlierOperations(Group group = {}) {
    const std::uint64_t end_index = next_index_;
    while (true) {
      const auto oldest = std::ranges::find_if(scopes_, [group](const Scope& scope) {
        return !group || !scope.group_ || scope.group_ == group;
      });
      if (oldest == scopes_.end() || oldest->index_ >= end_index) break;
      oldest->is_awaited_ = true;
      co_await completion_.Wait();
    }
  }

 private:
  std::uint64_t next_index_ = 0;
  boost::intrusive::list<Scope> scopes_;
  WaitQueue completion_;
};

}  // namespace godwit
