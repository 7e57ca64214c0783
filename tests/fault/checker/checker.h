#pragma once

#include "fault/checker/fault_schedule.h"
#include "fault/checker/report.h"
#include "fault/history/history_file.h"

namespace godwit::fault {

// Checks a history against docs/guarantees.md, in O(n log n) time for n operations. It shares no
// logic with the server.
//
// Requires: each session has one request outstanding, and each handle at most one lock.
Report CheckHistory(const History& history, const FaultSchedule& faults);

}  // namespace godwit::fault
