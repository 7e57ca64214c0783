#pragma once

#include <cstddef>
#include <deque>

#include "persistent/batch.h"

namespace godwit::persistent {

// Counts the outcomes that this node has learned within kOutcomeRetention. An outcome is at least
// as old as a node's knowledge of it, so no clock of another node is needed.
class RecentOutcomes {
 public:
  void AddOutcomes(Time now, std::size_t count) {
    ExpireGroups(now);
    if (groups_.empty() || groups_.back().end_time < now) groups_.push_back({now + kGroupDuration});
    groups_.back().count += count;
    total_count_ += count;
  }

  std::size_t CountOutcomes(Time now) {
    ExpireGroups(now);
    return total_count_;
  }

 private:
  static constexpr Duration kGroupDuration = 1s;

  struct Group {
    Time end_time;
    std::size_t count = 0;
  };

  void ExpireGroups(Time now) {
    while (!groups_.empty() && groups_.front().end_time + kOutcomeRetention < now) {
      total_count_ -= groups_.front().count;
      groups_.pop_front();
    }
  }

  std::deque<Group> groups_;
  std::size_t total_count_ = 0;
};

}  // namespace godwit::persistent
