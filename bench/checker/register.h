#pragma once

#include <cstdint>
#include <vector>

#include <absl/functional/function_ref.h>

#include "bench/history/operation.h"

namespace godwit::bench {

struct Assignment {
  Interval interval{Timestamp::min(), Timestamp::min()};  // The default is for an initial value.
  std::uint32_t value = 0;
  bool is_certain = true;
};

// Returns the assignment of `value` by an operation that was possibly applied.
Assignment MakeAssignment(const Operation& operation, std::uint32_t value);

// The history of one variable, such as a name or a byte. A read may return the value of any
// assignment that began before the read ended and was not certainly overwritten before it began.
class Register {
 public:
  explicit Register(const std::vector<Assignment>& assignments);

  // Calls `predicate` with each value that `read` may return, until one call returns true.
  bool FindValue(Interval read, absl::FunctionRef<bool(std::uint32_t)> predicate) const;

 private:
  struct Entry {
    Assignment assignment;
    Timestamp latest_certain_start;  // Of this entry and the earlier ones.
    Timestamp earliest_start;        // Of this entry and the later ones.

    Timestamp GetEnd() const { return assignment.interval.end; }
  };

  std::vector<Entry> completed_;  // Ordered by end time.
  std::vector<Assignment> unanswered_;
};

}  // namespace godwit::bench
