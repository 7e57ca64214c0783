#pragma once

#include <vector>

#include "fault/checker/fault_schedule.h"
#include "fault/checker/report.h"
#include "fault/history/history_file.h"

namespace godwit::fault {

// The bounds on the instant at which a session, handle, lock or waiting request ended.
struct EndBounds {
  Time earliest = kNever;
  Time latest = kNever;
};

// Returns the bounds for each kConnect, kOpen, kLock and kReplace, by operation index.
//
// A session that did not log off lasted at least until its last answered request and until a fault
// hit its node or client, whatever the server says. It must be gone by P3's deadline. A loss
// without such a fault or a forced close is reported.
std::vector<EndBounds> ComputeEndBounds(const History& history, const FaultSchedule& faults,
                                        Report& report);

// Whether the answer shows that the session existed after the request was sent. A client library
// may repeat a commit in a new session, so its answer does not.
bool ProvesSessionExists(const Operation& operation);

// Whether `fault`, an element of `faults`, may fail the node of the session that `connection` began
// and that `node` has last answered.
bool MayFailSessionNode(const FaultSchedule& faults, const Fault& fault,
                        const Operation& connection, NodeId node);

// Whether `operation` is a kForceClose that may have ended its target.
bool MayHaveForcedClose(const Operation& operation, const History& history,
                        const FaultSchedule& faults);

// The earliest time at which the server may end the waiting `lock` because of its timeout.
Time GetEarliestTimeout(const Operation& lock);

}  // namespace godwit::fault
