#pragma once

#include <span>

#include "fault/checker/lifetimes.h"

// The groups of rules that CheckHistory applies. Each reports only what no order of the concurrent
// operations can explain.
namespace godwit::fault {

struct CheckContext {
  const History& history;
  const FaultSchedule& faults;
  const std::vector<EndBounds>& end_bounds;
  Report& report;
};

// Each request gets a documented status, by its deadline unless it is a queued lock.
void CheckAnswers(const CheckContext& context);

// Whether the final answer came more than kReleaseTimeout after both the request and the latest
// fault.
bool IsAnswerLate(const CheckContext& context, OperationIndex index);

// Another node's failure delays no unrelated request, and extends no deadline.
void CheckIsolation(const CheckContext& context);

// Whether the request was pending at `time`, more than kReleaseTimeout after its transmission and
// after each fault of its own node. Other nodes' faults do not count.
bool IsOwnDeadlineMissed(const CheckContext& context, OperationIndex index, Time time);

// A handle or session ends with its forced close, and a handle is not closed without one.
void CheckForcedCloses(const CheckContext& context);

// Whether the answer is one that CheckForcedCloses accepts only after a forced close.
bool ReportsClosedHandle(const Operation& operation);

// In these three, `indices` are all operations on one object, in increasing order.

// Share modes, byte-range locks, waiters and mandatory locking.
void CheckLocks(const CheckContext& context, std::span<const OperationIndex> indices);

// The values of slots, names and persistent keys.
void CheckValues(const CheckContext& context, std::span<const OperationIndex> indices);

// Which file, if any, has the name of a kReplacedFile.
void CheckReplacements(const CheckContext& context, std::span<const OperationIndex> indices);

}  // namespace godwit::fault
