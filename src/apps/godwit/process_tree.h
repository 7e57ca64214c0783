#pragma once

#include <optional>
#include <set>

#include <sys/types.h>

namespace godwit::cli {

// Makes the orphans below this process its children, so that no descendant can leave its tree.
void AdoptOrphans();

// Signals each descendant of this process, except the members of `excluded_group`. SIGKILL also
// reaches those that are started during the call.
void SignalDescendants(int signal_number, std::optional<pid_t> excluded_group = std::nullopt);

// These two keep the stop hidden from a parent that waits for its child's, as su and shells with
// job control do: a parent stops before its children, and continues after them.
//
// Returns the descendants outside `group` that were already stopped. `group` stops as a whole.
std::set<pid_t> StopDescendants(std::optional<pid_t> group);
void ContinueDescendants(const std::set<pid_t>& excluded_ids = {});

// Returns when every descendant has ended. Requires: AdoptOrphans was called.
void KillDescendants();

}  // namespace godwit::cli
