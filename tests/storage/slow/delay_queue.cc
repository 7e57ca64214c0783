#include "storage/slow/delay_queue.h"

#include <functional>
#include <utility>

#include <sys/prctl.h>

namespace godwit::slow_storage {

DelayQueue::DelayQueue(bool is_polled) {
  if (!is_polled) thread_ = std::jthread(std::bind_front(&DelayQueue::RunCallbacks, this));
}

void DelayQueue::RunDueCallbacks() {
  if (thread_.joinable()) return;
  while (true) {
    // One thread wins the first entry, and the others see no deadline until it has taken that.
    Clock::time_point deadline = next_deadline_;
    if (deadline > Clock::now() ||
        !next_deadline_.compare_exchange_strong(deadline, Clock::time_point::max())) {
      return;
    }
    Callback callback;
    std::unique_lock lock(mutex_);
    if (!entries_.empty() && entries_.front().deadline <= Clock::now()) {
      callback = std::move(entries_.front().callback);
      entries_.pop_front();
    }
    if (!entries_.empty()) next_deadline_ = entries_.front().deadline;
    lock.unlock();
    if (callback) callback();
  }
}

void DelayQueue::AddCallback(Clock::time_point deadline, Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    auto position = entries_.end();
    while (position != entries_.begin() && std::prev(position)->deadline > deadline) --position;
    if (position == entries_.begin()) next_deadline_ = deadline;
    entries_.insert(position, {deadline, std::move(callback)});
  }
  if (thread_.joinable()) has_entries_.notify_one();
}

void DelayQueue::RunCallbacks(const std::stop_token& stop_token) {
  prctl(PR_SET_TIMERSLACK, 1);  // The default would add 50 us to every delay.
  while (true) {
    std::unique_lock lock(mutex_);
    if (!has_entries_.wait(lock, stop_token, [this] { return !entries_.empty(); })) return;
    std::deque<Entry> entries = std::exchange(entries_, {});
    lock.unlock();
    for (Entry& entry : entries) {
      std::this_thread::sleep_until(entry.deadline);
      entry.callback();
    }
  }
}

}  // namespace godwit::slow_storage
