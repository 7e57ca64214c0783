#pragma once

#include "apps/godwit/inspection.h"

namespace godwit::cli {

void PrintSessions(const Report& report, bool is_json);

// Prints the handles of the report's sessions, their locks, and their waiters in queue order.
void PrintHandles(const Report& report, bool is_json);

}  // namespace godwit::cli
