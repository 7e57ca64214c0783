#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <boost/intrusive/list.hpp>
#include <sys/epoll.h>

#include "effects/scheduler.h"
#include "platform/runtime/atomic_stack.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::platform {

// A Scheduler over epoll, run by one thread at a time. One iteration handles the ready descriptors,
// the expired timers, the posted callbacks and then the flushes, so that all output that an
// iteration produces for one connection leaves in one system call.
//
// Post, Stop, GetBusyTime and GetStepCount are thread-safe, and neither side waits for the other.
// Every other call, also on the objects that use the loop, is made on the loop's thread or while
// the loop is not running. The loop outlives those objects and every call that another thread
// makes.
class EventLoop final : public Scheduler {
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  // The target of the loop's I/O calls. Destroying it cancels its scheduled calls.
  class Watcher {
   public:
    virtual ~Watcher() = default;

    // `events` is a level-triggered epoll mask.
    virtual void HandleEvents(std::uint32_t /*events*/) {}
    virtual void HandleFlush() {}
    virtual void HandleBackgroundWork() {}

   private:
    friend EventLoop;

    Hook flush_hook_;
    Hook background_hook_;
  };

  // A backlog of posted callbacks, or of one connection's frames, yields to the loop's other work
  // after this time.
  static constexpr Duration kBacklogTimeLimit = 20ms;

  enum class QueueEnd : std::uint8_t { kFront, kBack };

  EventLoop();
  ~EventLoop() override;

  // Runs the loop on the calling thread until Stop is called. It can be run again afterwards.
  void Run();
  // Waits for work and runs one iteration. Returns false if the loop was stopped.
  bool RunIteration();
  // The same in two parts. Output of callbacks that run between them leaves in the same flush.
  void BeginIteration();
  void RunPostedCallbacks();
  bool EndIteration();
  // From now on, this loop's iterations include those of `nested`, which is not running and has no
  // nested loop itself. Its descriptors, timers and posts wake this loop.
  void AddNestedLoop(EventLoop& nested);
  // Requires: the call comes from no callback of a nested loop.
  void RemoveNestedLoop(EventLoop& nested);
  // Runs one iteration without waiting. Events are polled only if `is_descriptor_readable`.
  void RunNestedIteration(bool is_descriptor_readable);
  // The current or next Run returns once the callbacks posted so far have run.
  void Stop();

  // While it is set and work arrives in short intervals, the loop polls for that long before it
  // sleeps. This saves wake-ups at the cost of a core; see journal/io-threads.md.
  void SetBusyPolling(bool is_enabled) {
    next_busy_poll_time_ = is_enabled ? Time::min() : Time::max();
  }
  // Returns the total duration of the finished iterations without their waits. That of a nested
  // iteration counts for the outer loop.
  Duration GetBusyTime() const { return busy_time_.load(std::memory_order_relaxed); }
  // Each event, timer, posted callback and flush counts as a step. A callback that handles several
  // requests counts each with CountStep.
  std::uint64_t GetStepCount() const { return step_count_.load(std::memory_order_relaxed); }
  void CountStep() { step_count_.store(GetStepCount() + 1, std::memory_order_relaxed); }

  Time GetTime() const override;
  WallTime GetWallTime() const override;
  void Post(Callback callback) override;
  TimerId StartTimer(Time deadline, Callback callback) override;
  void CancelTimer(TimerId id) override;

  // Starts watching `descriptor`, or replaces its event mask.
  void WatchDescriptor(int descriptor, std::uint32_t events, Watcher& watcher);
  // Must precede the closing of a watched descriptor. Does nothing if it is not watched.
  void UnwatchDescriptor(int descriptor);
  // Calls watcher.HandleFlush() once at the end of this iteration.
  void ScheduleFlush(Watcher& watcher);
  // Calls watcher.HandleBackgroundWork() once. For expensive steps, such as TLS
  // handshakes: an iteration runs one, and more only while they have taken less time than the rest
  // of the iteration.
  void ScheduleBackgroundWork(Watcher& watcher, QueueEnd end = QueueEnd::kBack);

 private:
  template <Hook Watcher::* Member>
  using WatcherQueue =
      boost::intrusive::list<Watcher, boost::intrusive::member_hook<Watcher, Hook, Member>,
                             boost::intrusive::constant_time_size<false>>;

  struct RemoteCallback {
    Callback callback;
    RemoteCallback* next = nullptr;
  };

  // Watches the loop's epoll descriptor in the outer loop.
  struct NestingWatcher final : Watcher {
    explicit NestingWatcher(EventLoop& nested) : loop(nested) {}
    void HandleEvents(std::uint32_t /*events*/) override { loop.RunNestedIteration(true); }

    EventLoop& loop;
  };

  // These two include the nested loops.
  Time GetNextWorkTime() const;
  bool HasRemoteCallbacks() const;
  Duration GetPollTimeout() const;
  void WaitForWork();
  // Returns true if there is work.
  bool BusyPoll(Time start_time);
  void WaitForEvents(Duration timeout);
  void RunReadyWork();
  void DispatchEvents();
  void TakeRemoteCallbacks();
  void RunExpiredTimers();
  void RunFlushes();
  void RunNestedLoops();
  void RunBackgroundWork();

  UniqueDescriptor epoll_;
  UniqueDescriptor wakeup_event_;
  std::vector<Watcher*> watchers_;  // Indexed by descriptor.
  std::array<epoll_event, 128> event_buffer_{};
  std::span<epoll_event> pending_events_;
  WatcherQueue<&Watcher::flush_hook_> flush_queue_;
  WatcherQueue<&Watcher::background_hook_> background_queue_;
  absl::btree_map<TimerId, Callback> timers_;
  std::uint64_t timer_count_ = 0;
  std::vector<Callback> posted_callbacks_;
  std::vector<Callback> running_callbacks_;  // They precede `posted_callbacks_`.
  std::size_t running_index_ = 0;            // Of the next one.
  Time iteration_start_;
  bool is_stopping_ = false;
  bool was_wait_short_ = false;
  Time next_busy_poll_time_ = Time::max();
  std::vector<EventLoop*> nested_loops_;
  NestingWatcher nesting_watcher_{*this};
  // Other threads rarely read these two.
  std::atomic<Duration> busy_time_{};
  std::atomic<std::uint64_t> step_count_ = 0;

  // Every Post of another thread uses these, so no other member shares their cache line.
  alignas(64) AtomicStack<RemoteCallback> remote_callbacks_;  // Owns its nodes.
  std::atomic<EventLoop*> outer_loop_ = this;                 // Itself, unless it is nested.
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace godwit::platform
