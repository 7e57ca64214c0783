#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <vector>

#include <absl/container/btree_map.h>
#include <boost/intrusive/list.hpp>

#include "effects/scheduler.h"
#include "platform/unique_descriptor.h"

namespace godwit::platform {

// A Scheduler over epoll, run by one thread. One iteration handles the ready descriptors, the
// expired timers, the posted callbacks and then the flushes, so that all output that an iteration
// produces for one connection leaves in one system call.
//
// Post and Stop are thread-safe. Every other call, also on the objects that use the loop, is made
// on the loop's thread or while the loop is not running. The loop outlives those objects.
class EventLoop final : public Scheduler {
 public:
  // Receives the events of one descriptor.
  class Watcher : public boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
   public:
    virtual ~Watcher() = default;

    // `events` is a level-triggered epoll mask. It can be spurious.
    virtual void HandleEvents(std::uint32_t events) = 0;
    virtual void HandleFlush() {}
  };

  EventLoop();
  ~EventLoop() override;

  // Runs the loop on the calling thread until Stop is called. It can be run again afterwards.
  void Run();
  // The current or next Run returns after its current iteration.
  void Stop();

  Time GetTime() const override;
  WallTime GetWallTime() const override;
  void Post(Callback callback) override;
  TimerId StartTimer(Time deadline, Callback callback) override;
  void CancelTimer(TimerId id) override;

  // Starts watching `descriptor`, or replaces its event mask.
  void WatchDescriptor(int descriptor, std::uint32_t events, Watcher& watcher);
  // Must precede the closing of a watched descriptor. Does nothing if it is not watched.
  void UnwatchDescriptor(int descriptor);
  // Calls watcher.HandleFlush() once at the end of this iteration, unless it is destroyed.
  void ScheduleFlush(Watcher& watcher);

 private:
  Duration GetPollTimeout() const;
  void PollDescriptors();
  void RunExpiredTimers();
  void RunPostedCallbacks();
  void RunFlushes();

  UniqueDescriptor epoll_;
  UniqueDescriptor wakeup_event_;
  std::vector<Watcher*> watchers_;  // Indexed by descriptor.
  boost::intrusive::list<Watcher, boost::intrusive::constant_time_size<false>> flush_queue_;
  absl::btree_map<TimerId, Callback> timers_;
  std::uint64_t timer_count_ = 0;
  std::vector<Callback> posted_callbacks_;
  std::vector<Callback> running_callbacks_;
  bool is_stopping_ = false;

  // Shared with other threads.
  std::mutex mutex_;
  std::vector<Callback> remote_callbacks_;
  std::atomic<bool> has_remote_callbacks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

}  // namespace godwit::platform
