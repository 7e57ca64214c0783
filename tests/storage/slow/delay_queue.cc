#include "storage/slow/delay_queue.h"

#include <utility>

#include <sys/prctl.h>

namespace godwit::slow_storage {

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
