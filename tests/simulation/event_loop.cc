#include "simulation/event_loop.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::simulation {
namespace {

constexpr Duration kMinDispatchDelay = 1us;
constexpr Duration kMaxDispatchDelay = 5us;

}  // namespace

void EventLoop::Post(Callback callback) {
  if (is_stopped_) return;
  posts_.push_back(std::move(callback));
  if (posts_.size() == 1) ScheduleWakeup();
}

Scheduler::TimerId EventLoop::StartTimer(Time deadline, Callback callback) {
  const TimerId id{deadline, next_serial_number_++};
  timers_.emplace(id, std::move(callback));
  ScheduleWakeup();
  return id;
}

void EventLoop::Resume() {
  GODWIT_CHECK(pause_count_ > 0, "the event loop is not paused");
  --pause_count_;
  ScheduleWakeup();
}

void EventLoop::Stop() {
  is_stopped_ = true;
  if (wakeup_) events_.Cancel(*std::exchange(wakeup_, std::nullopt));
}

void EventLoop::DiscardPosts() { std::exchange(posts_, {}); }

void EventLoop::ScheduleWakeup() {
  if (is_stopped_ || pause_count_ > 0 || (posts_.empty() && timers_.empty())) return;
  Duration delay = Duration::max();
  if (!posts_.empty()) delay = random_.DrawDuration(kMinDispatchDelay, kMaxDispatchDelay);
  if (!timers_.empty()) {
    delay = std::min(delay, std::max(timers_.begin()->first.deadline, GetTime()) - GetTime());
  }
  if (wakeup_) {
    if (wakeup_->time - events_.GetTime() <= delay) return;
    events_.Cancel(*wakeup_);
  }
  wakeup_ = events_.Schedule(delay, [this] {
    // wakeup_ stays set during the callback, so that its posts do not each reschedule the loop.
    if (pause_count_ == 0) RunCallback();
    wakeup_.reset();
    ScheduleWakeup();
  });
}

void EventLoop::RunCallback() {
  // The Scheduler contract does not order expired timers relative to posts.
  const bool is_timer_due = !timers_.empty() && timers_.begin()->first.deadline <= GetTime();
  if (is_timer_due && (posts_.empty() || random_.DrawBool(0.5))) {
    timers_.extract(timers_.begin()).mapped()();
  } else if (!posts_.empty()) {
    Callback callback = std::move(posts_.front());
    posts_.pop_front();
    callback();
  }
}

}  // namespace godwit::simulation
