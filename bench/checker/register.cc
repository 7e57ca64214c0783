#include "bench/checker/register.h"

#include <algorithm>
#include <ranges>

namespace godwit::bench {

Assignment MakeAssignment(const Operation& operation, std::uint32_t value) {
  if (operation.IsError()) return {{operation.send_time, Timestamp::max()}, value, false};
  return {operation.GetInterval(), value, true};
}

Register::Register(const std::vector<Assignment>& assignments) {
  for (const Assignment& assignment : assignments) {
    if (assignment.interval.end == Timestamp::max()) {
      unanswered_.push_back(assignment);
    } else {
      completed_.push_back({assignment});
    }
  }
  std::ranges::sort(completed_, {}, &Entry::GetEnd);

  Timestamp latest_start = Timestamp::min();
  for (Entry& entry : completed_) {
    if (entry.assignment.is_certain) {
      latest_start = std::max(latest_start, entry.assignment.interval.start);
    }
    entry.latest_certain_start = latest_start;
  }
  Timestamp earliest_start = Timestamp::max();
  for (Entry& entry : std::views::reverse(completed_)) {
    earliest_start = std::min(earliest_start, entry.assignment.interval.start);
    entry.earliest_start = earliest_start;
  }
}

bool Register::FindValue(Interval read, absl::FunctionRef<bool(std::uint32_t)> predicate) const {
  auto entry = std::ranges::lower_bound(completed_, read.start, {}, &Entry::GetEnd);
  if (entry != completed_.begin()) {
    const Timestamp overwrite_time = std::prev(entry)->latest_certain_start;
    entry = std::ranges::lower_bound(completed_, overwrite_time, {}, &Entry::GetEnd);
  }
  for (; entry != completed_.end() && entry->earliest_start <= read.end; ++entry) {
    const Assignment& assignment = entry->assignment;
    if (assignment.interval.start <= read.end && predicate(assignment.value)) return true;
  }
  return std::ranges::any_of(unanswered_, [&](const Assignment& assignment) {
    return assignment.interval.start <= read.end && predicate(assignment.value);
  });
}

}  // namespace godwit::bench
