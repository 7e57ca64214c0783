#include "effects/scheduler.h"

#include "effects/wait_queue.h"

namespace godwit {

void Timer::Start(Duration delay, Callback callback) {
  Cancel();
  id_ = scheduler_.StartTimer(scheduler_.GetTime() + delay,
                              [this, callback = std::move(callback)]() mutable {
                                id_.reset();
                                callback();
                              });
}

void Timer::Cancel() {
  if (id_) scheduler_.CancelTimer(*std::exchange(id_, std::nullopt));
}

Task<> SleepFor(Scheduler& scheduler, Duration delay) {
  WaitQueue expiry(scheduler);
  Timer timer(scheduler);
  timer.Start(delay, [&expiry] { expiry.NotifyAll(); });
  co_await expiry.Wait();
}

}  // namespace godwit
