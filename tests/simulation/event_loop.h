#pragma once

#include <deque>
#include <map>
#include <optional>

#include "effects/scheduler.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"

namespace godwit::simulation {

// The offsets of one host's clocks from virtual time. Changing `wall_offset` steps the wall clock.
struct HostClock {
  Duration boot_offset{};
  Duration wall_offset{};
};

// One simulated thread. Each callback is one event: a timer runs exactly at its deadline, and a
// post after a few microseconds.
class EventLoop final : public Scheduler {
 public:
  EventLoop(EventQueue& events, Random& random, const HostClock& clock)
      : events_(events), random_(random), clock_(clock) {}
  ~EventLoop() override { Stop(); }

  Time GetTime() const override { return Time(events_.GetTime() + clock_.boot_offset); }
  WallTime GetWallTime() const override { return WallTime(events_.GetTime() + clock_.wall_offset); }
  void Post(Callback callback) override;
  TimerId StartTimer(Time deadline, Callback callback) override;
  void CancelTimer(TimerId id) override { timers_.erase(id); }

  // Callbacks accumulate until every Pause call has had its Resume call.
  void Pause() { ++pause_count_; }
  void Resume();

  // No callback starts after this call.
  void Stop();
  // Destroys the callbacks that have not run. Requires: the loop is stopped.
  void DiscardPosts();

 private:
  void ScheduleWakeup();
  void RunCallback();

  EventQueue& events_;
  Random& random_;
  const HostClock& clock_;
  std::map<TimerId, Callback> timers_;
  std::deque<Callback> posts_;
  std::optional<EventQueue::EventId> wakeup_;
  std::uint64_t next_serial_number_ = 0;
  int pause_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace godwit::simulation
