#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "fault/checker/report.h"

namespace godwit::fault {

// What the checker of a tree must know about a run's faults.
struct TreeFaults {
  // Returns the time by which the handles of the operation's session were released.
  absl::FunctionRef<Time(const Operation&)> get_release_time;
  // Returns the time by which the name of `deletion` was unlinked, if its last close reported a
  // storage error at `close_time`.
  absl::FunctionRef<Time(const Operation& deletion, Time close_time)> get_unlink_deadline;
};

// Checks the names, sizes, times and data of one kTree. `indices` are all operations on it.
//
// Requires: every operation but kStat and kList was sent under the tree's guard, an exclusive lock.
// That orders the changes, so the checker needs no search for an order. It follows each state that
// the changes with unknown outcomes leave possible.
void CheckTree(std::span<const Operation> operations, std::span<const OperationIndex> indices,
               TreeFaults faults, Report& report);

}  // namespace godwit::fault
