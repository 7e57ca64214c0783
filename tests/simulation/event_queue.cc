#include "simulation/event_queue.h"

#include <algorithm>

#include <boost/container_hash/hash.hpp>

namespace godwit::simulation {

EventQueue::EventId EventQueue::Schedule(Duration delay, Callback callback, const void* owner) {
  const EventId id{time_ + delay, next_serial_number_++};
  events_.emplace(id, Event{std::move(callback), owner});
  return id;
}

void EventQueue::CancelAll(const void* owner) {
  std::erase_if(events_, [owner](const auto& entry) { return entry.second.owner == owner; });
}

bool EventQueue::RunNext(Duration deadline) {
  if (events_.empty() || events_.begin()->first.time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  auto event = events_.extract(events_.begin());
  time_ = event.key().time;
  ++event_count_;
  AddToTrace(time_.count());
  AddToTrace(event.key().serial_number);
  event.mapped().callback();
  return true;
}

void EventQueue::AddToTrace(std::uint64_t value) { boost::hash_combine(trace_hash_, value); }

}  // namespace godwit::simulation
