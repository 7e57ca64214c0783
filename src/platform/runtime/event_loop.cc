#include "platform/runtime/event_loop.h"

#include <algorithm>
#include <memory>
#include <thread>

#include <sys/eventfd.h>

#include "base/check.h"
#include "platform/runtime/clock.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

// Callbacks that keep posting more callbacks yield to I/O after this time.
constexpr Duration kPostedCallbackTimeLimit = 500us;
// epoll's clock stops while the host is suspended, so a longer wait could overrun a deadline.
constexpr Duration kMaxPollTimeout = 1s;
constexpr Duration kBusyPollDuration = 200us;
// A poll that takes this long has given the core to another thread, so the host has none to spare.
constexpr Duration kContendedPollDuration = 500us;
constexpr Duration kBusyPollBackoff = 20ms;
// Marks an event that has no watcher.
constexpr int kNoDescriptor = -1;

thread_local const EventLoop* current_loop = nullptr;

class CurrentLoopScope {
 public:
  explicit CurrentLoopScope(const EventLoop& loop)
      : outer_loop_(std::exchange(current_loop, &loop)) {}
  CurrentLoopScope(const CurrentLoopScope&) = delete;
  CurrentLoopScope& operator=(const CurrentLoopScope&) = delete;
  ~CurrentLoopScope() { current_loop = outer_loop_; }

 private:
  const EventLoop* outer_loop_;
};

}  // namespace

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wakeup_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered: every write reports an event, so the counter never has to be read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.fd = kNoDescriptor}};
  GODWIT_CHECK(epoll_.IsOpen() && wakeup_event_.IsOpen() &&
                   epoll_ctl(*epoll_, EPOLL_CTL_ADD, *wakeup_event_, &event) == 0,
               "cannot create an event loop: {}", DescribeErrno());
}

EventLoop::~EventLoop() { remote_callbacks_.ConsumeAll(std::default_delete<RemoteCallback>()); }

void EventLoop::Run() {
  while (RunIteration()) {
  }
}

bool EventLoop::RunIteration() {
  BeginIteration();
  return EndIteration();
}

void EventLoop::BeginIteration() {
  const CurrentLoopScope scope(*this);
  TakeRemoteCallbacks();
  WaitForWork();
  RunReadyWork();
}

void EventLoop::RunReadyWork() {
  iteration_start_ = GetTime();
  DispatchEvents();
  RunExpiredTimers();
  RunPostedCallbacks();
}

bool EventLoop::EndIteration() {
  const CurrentLoopScope scope(*this);
  RunFlushes();
  RunNestedLoops();
  RunBackgroundWork();
  busy_time_.store(GetBusyTime() + (GetTime() - iteration_start_), std::memory_order_relaxed);
  return !std::exchange(is_stopping_, false);
}

void EventLoop::AddNestedLoop(EventLoop& nested) {
  nested.outer_loop_ = this;
  nested_loops_.push_back(&nested);
  WatchDescriptor(*nested.epoll_, EPOLLIN, nested.nesting_watcher_);
}

void EventLoop::RemoveNestedLoop(EventLoop& nested) {
  UnwatchDescriptor(*nested.epoll_);
  std::erase(nested_loops_, &nested);
  nested.outer_loop_ = &nested;
}

void EventLoop::RunNestedLoops() {
  if (nested_loops_.empty()) return;
  const Time now = GetTime();
  for (EventLoop* nested : nested_loops_) {
    if (nested->HasRemoteCallbacks() || nested->GetNextWorkTime() <= now)
      nested->RunNestedIteration(/*is_descriptor_readable=*/false);
  }
}

void EventLoop::RunNestedIteration(bool is_descriptor_readable) {
  const CurrentLoopScope scope(*this);
  if (is_descriptor_readable) WaitForEvents(0s);
  RunReadyWork();
  RunFlushes();
  RunBackgroundWork();
}

Time EventLoop::GetNextWorkTime() const {
  if (!posted_callbacks_.empty() || !running_callbacks_.empty() || !flush_queue_.empty() ||
      !background_queue_.empty()) {
    return Time::min();
  }
  Time work_time = timers_.empty() ? Time::max() : timers_.begin()->first.deadline;
  for (const EventLoop* nested : nested_loops_)
    work_time = std::min(work_time, nested->GetNextWorkTime());
  return work_time;
}

bool EventLoop::HasRemoteCallbacks() const {
  const auto has_callbacks = [](const EventLoop* loop) {
    return !loop->remote_callbacks_.IsEmpty();
  };
  return has_callbacks(this) || std::ranges::any_of(nested_loops_, has_callbacks);
}

void EventLoop::Stop() {
  Post([this] { is_stopping_ = true; });
}

Time EventLoop::GetTime() const { return ReadBootClock(); }

WallTime EventLoop::GetWallTime() const { return std::chrono::system_clock::now(); }

void EventLoop::Post(Callback callback) {
  if (current_loop == this) {
    posted_callbacks_.push_back(std::move(callback));
    return;
  }
  remote_callbacks_.Push(new RemoteCallback{std::move(callback)});
  // A loop that nests this one later finds the callback before it sleeps.
  EventLoop& outer = *outer_loop_;
  if (outer.is_sleeping_ && outer.is_sleeping_.exchange(false))
    eventfd_write(*outer.wakeup_event_, 1);
}

Scheduler::TimerId EventLoop::StartTimer(Time deadline, Callback callback) {
  const TimerId id{deadline, ++timer_count_};
  timers_.emplace(id, std::move(callback));
  return id;
}

void EventLoop::CancelTimer(TimerId id) {
  // The callback is destroyed after the map is consistent: its destructor may cancel a timer.
  const auto timer = timers_.extract(id);
}

void EventLoop::WatchDescriptor(int descriptor, std::uint32_t events, Watcher& watcher) {
  if (descriptor >= std::ssize(watchers_)) watchers_.resize(descriptor + 1);
  const bool is_new = std::exchange(watchers_[descriptor], &watcher) == nullptr;
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  GODWIT_CHECK(epoll_ctl(*epoll_, is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, &event) == 0,
               "cannot watch descriptor={}: {}", descriptor, DescribeErrno());
}

void EventLoop::UnwatchDescriptor(int descriptor) {
  if (descriptor < 0 || descriptor >= std::ssize(watchers_) || !watchers_[descriptor]) return;
  watchers_[descriptor] = nullptr;
  epoll_ctl(*epoll_, EPOLL_CTL_DEL, descriptor, nullptr);
  // The number can be reused before this iteration's events have been dispatched.
  for (epoll_event& event : pending_events_) {
    if (event.data.fd == descriptor) event.data.fd = kNoDescriptor;
  }
}

void EventLoop::ScheduleFlush(Watcher& watcher) {
  if (!watcher.flush_hook_.is_linked()) flush_queue_.push_back(watcher);
}

void EventLoop::ScheduleBackgroundWork(Watcher& watcher, QueueEnd end) {
  if (watcher.background_hook_.is_linked()) return;
  background_queue_.insert(
      end == QueueEnd::kFront ? background_queue_.begin() : background_queue_.end(), watcher);
}

Duration EventLoop::GetPollTimeout() const {
  const Time work_time = GetNextWorkTime();
  if (work_time == Time::min()) return 0s;
  const Time now = GetTime();
  return std::clamp(work_time, now, now + kMaxPollTimeout) - now;
}

void EventLoop::WaitForWork() {
  const Duration timeout = GetPollTimeout();
  if (timeout == 0s || iteration_start_ < next_busy_poll_time_) return WaitForEvents(timeout);
  const Time start_time = GetTime();
  if (was_wait_short_ && BusyPoll(start_time)) return;
  WaitForEvents(GetPollTimeout());
  // The duration includes the wake-up.
  was_wait_short_ = GetTime() - start_time < 2 * kBusyPollDuration;
}

bool EventLoop::BusyPoll(Time start_time) {
  const Time deadline = std::min(start_time + kBusyPollDuration, GetNextWorkTime());
  for (Time now = start_time; now < deadline;) {
    WaitForEvents(0s);
    if (!pending_events_.empty() || HasRemoteCallbacks()) return true;
    std::this_thread::yield();
    const Time previous_time = std::exchange(now, GetTime());
    if (now - previous_time > kContendedPollDuration) next_busy_poll_time_ = now + kBusyPollBackoff;
  }
  return false;
}

void EventLoop::WaitForEvents(Duration timeout) {
  const bool may_sleep = timeout > 0s;
  if (may_sleep) {
    // Post accesses these two members in the opposite order, so one of the threads sees the other.
    is_sleeping_ = true;
    if (HasRemoteCallbacks()) timeout = 0s;
  }
  int event_count = 0;
  // SIGCONT interrupts the wait. Input that arrived during the pause must precede the timers.
  do {
    const timespec remaining = ToTimespec(std::exchange(timeout, 0s));
    event_count = epoll_pwait2(*epoll_, event_buffer_.data(),
                               static_cast<int>(event_buffer_.size()), &remaining, nullptr);
  } while (event_count < 0 && errno == EINTR);
  GODWIT_CHECK(event_count >= 0, "epoll_pwait2 failed: {}", DescribeErrno());
  if (may_sleep) is_sleeping_.store(false, std::memory_order_relaxed);
  pending_events_ = std::span(event_buffer_).first(event_count);
}

void EventLoop::DispatchEvents() {
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (event.data.fd != kNoDescriptor) watchers_[event.data.fd]->HandleEvents(event.events);
    CountStep();
  }
}

void EventLoop::RunExpiredTimers() {
  if (timers_.empty()) return;
  const Time now = GetTime();
  while (!timers_.empty() && timers_.begin()->first.deadline <= now) {
    timers_.extract(timers_.begin()).mapped()();
    CountStep();
  }
}

void EventLoop::TakeRemoteCallbacks() {
  remote_callbacks_.ConsumeAll([this](RemoteCallback* node) {
    posted_callbacks_.push_back(std::move(std::unique_ptr<RemoteCallback>(node)->callback));
  });
}

void EventLoop::RunPostedCallbacks() {
  TakeRemoteCallbacks();
  if (posted_callbacks_.empty() && running_callbacks_.empty()) return;
  const CurrentLoopScope scope(*this);
  const Time start_time = GetTime();
  Duration elapsed_time{};
  do {
    if (running_callbacks_.empty()) running_callbacks_.swap(posted_callbacks_);
    while (running_index_ < running_callbacks_.size()) {
      if (elapsed_time >= kBacklogTimeLimit) return;
      std::exchange(running_callbacks_[running_index_++], nullptr)();
      CountStep();
      elapsed_time = GetTime() - start_time;
    }
    running_callbacks_.clear();
    running_index_ = 0;
  } while (!posted_callbacks_.empty() && elapsed_time < kPostedCallbackTimeLimit);
}

void EventLoop::RunFlushes() {
  auto queue = std::move(flush_queue_);
  while (!queue.empty()) {
    Watcher& watcher = queue.front();
    queue.pop_front();
    watcher.HandleFlush();
    CountStep();
  }
}

void EventLoop::RunBackgroundWork() {
  if (background_queue_.empty()) return;
  const Time now = GetTime();
  const Time deadline = now + (now - iteration_start_);
  do {
    Watcher& watcher = background_queue_.front();
    background_queue_.pop_front();
    watcher.HandleBackgroundWork();
    CountStep();
  } while (!background_queue_.empty() && GetTime() < deadline);
}

}  // namespace godwit::platform
