#pragma once

#include <list>
#include <utility>

#include "effects/scheduler.h"
#include "effects/storage.h"

namespace godwit::node {

// Runs jobs in another Storage, and reports those that exceed a timeout.
class MonitoredStorage final : public Storage {
 public:
  // `handle_change` gets true when a job has taken `timeout`, and false when no such job remains.
  MonitoredStorage(Scheduler& scheduler, Storage& target, Duration timeout,
                   Function<void(bool is_blocked)> handle_change)
      : scheduler_(scheduler),
        target_(target),
        timeout_(timeout),
        handle_change_(std::move(handle_change)) {}

  void Submit(Job job, Callback completion) override {
    const auto timer = timers_.emplace(timers_.end(), scheduler_);
    timer->Start(timeout_, [this] {
      if (++blocked_count_ == 1) handle_change_(true);
    });
    target_.Submit(std::move(job), [this, timer, completion = std::move(completion)]() mutable {
      if (!timer->IsPending() && --blocked_count_ == 0) handle_change_(false);
      timers_.erase(timer);
      completion();
    });
  }

 private:
  Scheduler& scheduler_;
  Storage& target_;
  const Duration timeout_;
  Function<void(bool)> handle_change_;
  std::list<Timer> timers_;  // One for each job in progress.
  int blocked_count_ = 0;
};

}  // namespace godwit::node
