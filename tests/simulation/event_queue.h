#pragma once

#include <cstdint>
#include <map>

#include "base/function.h"
#include "base/time.h"

namespace godwit::simulation {

// Virtual time, which starts at zero and jumps from one event to the next.
class EventQueue {
 public:
  struct EventId {
    Duration time;
    std::uint64_t serial_number = 0;

    friend auto operator<=>(const EventId&, const EventId&) = default;
  };

  Duration GetTime() const { return time_; }
  std::uint64_t GetEventCount() const { return event_count_; }

  // Events with equal times run in the order of these calls. `owner` is a tag for CancelAll.
  EventId Schedule(Duration delay, Callback callback, const void* owner = nullptr);
  void Cancel(EventId id) { events_.erase(id); }
  void CancelAll(const void* owner);

  // Runs the earliest event. If none is due by `deadline`, advances to it and returns false.
  bool RunNext(Duration deadline);

  // The trace hash covers the time and order of all events so far, and every value added here.
  void AddToTrace(std::uint64_t value);
  std::uint64_t GetTraceHash() const { return trace_hash_; }

 private:
  struct Event {
    Callback callback;
    const void* owner;
  };

  std::map<EventId, Event> events_;
  Duration time_{};
  std::uint64_t next_serial_number_ = 0;
  std::uint64_t event_count_ = 0;
  std::size_t trace_hash_ = 0;
};

}  // namespace godwit::simulation
