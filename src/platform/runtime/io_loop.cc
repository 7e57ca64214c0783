#include "platform/runtime/io_loop.h"

#include <utility>

#include <pthread.h>

namespace godwit::platform {
namespace {

// A full batch leaves before the end of its iteration, so that the two loops work at the same time
// instead of in turns.
constexpr std::size_t kMaxBatchSize = 32;

// Returns true if `batch` is full.
bool AddCallback(std::vector<Callback>& batch, Callback callback) {
  batch.reserve(kMaxBatchSize);
  batch.push_back(std::move(callback));
  return batch.size() == kMaxBatchSize;
}

void RunCallbacks(std::vector<Callback> batch) {
  for (Callback& callback : batch) std::exchange(callback, nullptr)();
}

}  // namespace

ThreadedIoLoop::ThreadedIoLoop(EventLoop& owner, Callback on_nested_input)
    : IoLoop(owner),
      on_nested_input_(std::move(on_nested_input)),
      work_timer_(owner),
      thread_(std::bind_front(&ThreadedIoLoop::RunThread, this)) {
  StartNesting();
}

ThreadedIoLoop::~ThreadedIoLoop() {
  GetOwnerLoop().UnwatchDescriptor(loop_.GetDescriptor());
  loop_.Stop();
}

void ThreadedIoLoop::Post(Callback callback) {
  if (AddCallback(output_, std::move(callback))) FlushOutput();
  GetOwnerLoop().ScheduleFlush(*this);
}

void ThreadedIoLoop::PostToOwner(Callback callback) {
  if (AddCallback(input_.batch, std::move(callback))) input_.HandleFlush();
  loop_.ScheduleFlush(input_);
}

void ThreadedIoLoop::SetThreadRunning(bool should_run) {
  should_thread_run_ = should_run;
  if (should_run && state_ == State::kNested) {
    state_ = State::kOnThread;
    GetOwnerLoop().UnwatchDescriptor(loop_.GetDescriptor());
    work_timer_.Cancel();
    const std::lock_guard lock(mutex_);
    is_start_requested_ = true;
    start_signal_.notify_one();
  } else if (!should_run && state_ == State::kOnThread) {
    state_ = State::kLeavingThread;
    loop_.Stop();
  }
}

void ThreadedIoLoop::Input::HandleFlush() {
  if (batch.empty()) return;
  loop.GetOwnerLoop().Post(
      [callbacks = std::exchange(batch, {})]() mutable { RunCallbacks(std::move(callbacks)); });
}

void ThreadedIoLoop::FlushOutput() {
  if (output_.empty()) return;
  loop_.Post([batch = std::exchange(output_, {})]() mutable { RunCallbacks(std::move(batch)); });
}

void ThreadedIoLoop::HandleEvents(std::uint32_t /*events*/) {
  RunNestedIteration(/*is_descriptor_readable=*/true);
  on_nested_input_();
}

void ThreadedIoLoop::HandleFlush() {
  FlushOutput();
  if (state_ == State::kNested) RunNestedIteration(/*is_descriptor_readable=*/false);
}

void ThreadedIoLoop::StartNesting() {
  state_ = State::kNested;
  GetOwnerLoop().WatchDescriptor(loop_.GetDescriptor(), EPOLLIN, *this);
  GetOwnerLoop().ScheduleFlush(*this);  // For the callbacks that the thread has left behind.
  SetThreadRunning(should_thread_run_);
}

void ThreadedIoLoop::RunNestedIteration(bool is_descriptor_readable) {
  loop_.RunNestedIteration(is_descriptor_readable);
  const Time work_time = loop_.GetNextWorkTime();
  if (work_time == Time::min()) return GetOwnerLoop().ScheduleFlush(*this);
  if (work_time == Time::max() || (work_timer_.IsPending() && work_time_ <= work_time)) return;
  work_time_ = work_time;
  work_timer_.Start(work_time - loop_.GetTime(), [this] { GetOwnerLoop().ScheduleFlush(*this); });
}

void ThreadedIoLoop::RunThread(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "io");
  std::unique_lock lock(mutex_);
  while (start_signal_.wait(lock, stop_token, [this] { return is_start_requested_; })) {
    is_start_requested_ = false;
    lock.unlock();
    loop_.Run();
    GetOwnerLoop().Post([this] { StartNesting(); });
    lock.lock();
  }
}

}  // namespace godwit::platform
