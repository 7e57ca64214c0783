#pragma once

#include <span>

#include "inspection/report.h"

namespace godwit::inspection {

// Combines the nodes' answers to one query.
Report MergeReports(std::span<const Report> reports);

// Sorts the hot files by descending request count, and keeps the first `max_count`.
void SelectHottestFiles(Report& report, int max_count);

}  // namespace godwit::inspection
