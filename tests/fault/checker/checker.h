#pragma once

#include "fault/checker/fault_schedule.h"
#include "fault/checker/report.h"
#include "fault/history/history_file.h"

namespace godwit::fault {

// Checks a history against docs/guarantees.md, in O(n log n) time for n operations. It shares no
// logic with the server.
//
// Requires: each handle has at most one lock, and a session pipelines only independent requests.
Report CheckHistory(const History& history, const FaultSchedule& faults);

}  // namespace godwit::fault
