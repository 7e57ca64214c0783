#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "audit/event.h"

namespace godwit::audit {

// Detects a user who changes files faster than a person does, as ransomware would.
class ChangeMonitor {
 public:
  // A `max_count_per_minute` of zero detects nothing.
  explicit ChangeMonitor(std::uint32_t max_count_per_minute) : max_count_(max_count_per_minute) {}

  // Counts `event` if it is a change of a file, or a blocked one. Returns true if its user thereby
  // exceeds the limit, which happens at most once in a minute.
  bool CountEvent(const Event& event, Time now);

 private:
  struct Window {
    Time end;
    std::uint64_t count = 0;
  };

  std::uint32_t max_count_;
  std::map<std::string, Window> windows_;  // By user. Each starts with a change.
  Time next_cleanup_time_;
};

}  // namespace godwit::audit
