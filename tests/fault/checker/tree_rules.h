#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "fault/checker/report.h"

namespace godwit::fault {

// Checks the names, sizes, times and data of one kTree. `indices` are all operations on it.
// `get_release_time` returns the time by which the handles of an operation's session were released.
//
// Requires: every operation but kStat and kList was sent under the tree's guard, an exclusive lock.
// That orders the changes, so the checker needs no search for an order. It follows each state that
// the changes with unknown outcomes leave possible.
void CheckTree(std::span<const Operation> operations, std::span<const OperationIndex> indices,
               absl::FunctionRef<Time(const Operation&)> get_release_time, Report& report);

}  // namespace godwit::fault
