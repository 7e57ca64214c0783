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
  std::unique_lock lock(mutex_);
  while (!entries_.empty() && entries_.front().deadline <= Clock::now()) {
    Callback callback = std::move(entries_.front().callback);
    entries_.pop_front();
    lock.unlock();
    callback();
    lock.lock();
  }
}

void DelayQueue::AddCallback(Clock::time_point deadline, Callback callback) {
  {
    const std::lock_guard lock(mutex_);
    entries_.push_back({deadline, std::move(callback)});
  }
  has_entries_.notify_one();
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
