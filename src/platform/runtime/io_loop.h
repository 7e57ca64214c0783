#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <thread>
#include <vector>

#include "base/function.h"
#include "platform/runtime/event_loop.h"

namespace godwit::platform {

// An event loop for sockets, and its two ordered queues to and from the owner loop.
class IoLoop {
 public:
  explicit IoLoop(EventLoop& owner) : owner_(owner) {}
  virtual ~IoLoop() = default;

  EventLoop& GetOwnerLoop() const { return owner_; }
  virtual EventLoop& GetEventLoop() = 0;

  // Called on the owner loop; runs `callback` on this one.
  virtual void Post(Callback callback) = 0;
  // Called on this loop; runs `callback` on the owner loop.
  virtual void PostToOwner(Callback callback) = 0;

  // These three are called on the owner loop.
  std::size_t GetSocketCount() const { return socket_count_; }
  void AddSocket() { ++socket_count_; }
  void RemoveSocket() { --socket_count_; }

 private:
  EventLoop& owner_;
  std::size_t socket_count_ = 0;
};

// The owner loop itself.
class LocalIoLoop final : public IoLoop {
 public:
  using IoLoop::IoLoop;

  EventLoop& GetEventLoop() override { return GetOwnerLoop(); }
  void Post(Callback callback) override { GetOwnerLoop().Post(std::move(callback)); }
  void PostToOwner(Callback callback) override { GetOwnerLoop().Post(std::move(callback)); }
};

// A loop that runs either on a thread of its own or, as it does at first, nested in the owner loop.
// Only the thread changes: its sockets, timers and queues stay as they are.
class ThreadedIoLoop final : public IoLoop, private EventLoop::Watcher {
 public:
  // `on_nested_input` runs on the owner loop, after each nested iteration with socket events.
  ThreadedIoLoop(EventLoop& owner, Callback on_nested_input);
  ~ThreadedIoLoop() override;

  EventLoop& GetEventLoop() override { return loop_; }
  void Post(Callback callback) override;
  void PostToOwner(Callback callback) override;

  // Called on the owner loop, and never waits for the thread.
  void SetThreadRunning(bool should_run);

 private:
  enum class State : std::uint8_t { kNested, kOnThread, kLeavingThread };

  // Callbacks that share one Post to the other loop, and at most one wake-up.
  using Batch = std::vector<Callback>;

  // Aligned, so that the two threads write to different cache lines.
  struct alignas(64) Input final : EventLoop::Watcher {
    explicit Input(ThreadedIoLoop& owner) : loop(owner) {}
    void HandleFlush() override;

    ThreadedIoLoop& loop;
    Batch batch;
  };

  void FlushOutput();
  void HandleEvents(std::uint32_t events) override;
  void HandleFlush() override;
  void StartNesting();
  void RunNestedIteration(bool is_descriptor_readable);
  void RunThread(const std::stop_token& stop_token);

  // These two belong to the thread that runs the loop.
  alignas(64) EventLoop loop_;
  Input input_{*this};

  // These belong to the owner loop.
  Batch output_;
  Callback on_nested_input_;
  State state_ = State::kNested;
  bool should_thread_run_ = false;
  Timer work_timer_;
  Time work_time_;  // The deadline of `work_timer_`.

  std::mutex mutex_;
  std::condition_variable_any start_signal_;
  bool is_start_requested_ = false;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace godwit::platform
