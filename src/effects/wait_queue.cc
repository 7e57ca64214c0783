#include "effects/wait_queue.h"

namespace godwit {

void WaitQueue::NotifyOne() {
  if (awaiters_.empty()) return;
  scheduler_.Post(awaiters_.front().task);
  awaiters_.pop_front();
}

void WaitQueue::NotifyAll() {
  while (!awaiters_.empty()) NotifyOne();
}

}  // namespace godwit
