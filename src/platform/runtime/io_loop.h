#pragma once

#include <cstddef>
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
  // Posted callbacks leave in their loop's next flush, or in these calls.
  virtual void FlushPosts() {}
  virtual void FlushPostsToOwner() {}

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

// A loop that is nested in the owner loop, as it is at first, or in that of another thread. Only
// the thread changes: its sockets, timers and queues stay as they are.
class MovableIoLoop final : public IoLoop {
 public:
  // `input_observer` runs on the owner loop, after each batch of callbacks from this one.
  MovableIoLoop(EventLoop& owner, Callback input_observer);
  // Requires: the outer loop is not running.
  ~MovableIoLoop() override;

  EventLoop& GetEventLoop() override { return loop_; }
  void Post(Callback callback) override { output_.AddCallback(std::move(callback)); }
  void PostToOwner(Callback callback) override { input_.AddCallback(std::move(callback)); }
  void FlushPosts() override { output_.HandleFlush(); }
  void FlushPostsToOwner() override { input_.HandleFlush(); }

  // Called on the owner loop, and never waits for another thread.
  void MoveTo(EventLoop& outer_loop);

 private:
  // Callbacks that share one Post to the other loop, and at most one wake-up. Aligned, so that the
  // two threads write to different cache lines.
  class alignas(64) Channel final : public EventLoop::Watcher {
   public:
    // `observer`, if any, outlives the channel.
    Channel(EventLoop& source, EventLoop& destination, Callback* observer)
        : source_(source), destination_(destination), observer_(observer) {}

    void AddCallback(Callback callback);
    void HandleFlush() override;

   private:
    EventLoop& source_;
    EventLoop& destination_;
    Callback* const observer_;
    std::vector<Callback> batch_;
  };

  EventLoop loop_;
  Channel input_{loop_, GetOwnerLoop(), &input_observer_};

  // These belong to the owner loop.
  Channel output_{GetOwnerLoop(), loop_, nullptr};
  Callback input_observer_;
  EventLoop* outer_loop_ = &GetOwnerLoop();
  EventLoop* next_outer_loop_ = nullptr;  // Null unless the loop is leaving `outer_loop_`.
};

}  // namespace godwit::platform
