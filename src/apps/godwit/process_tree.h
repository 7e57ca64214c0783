#pragma once

#include <optional>

#include <sys/types.h>

namespace godwit::cli {

// Makes the orphans below this process its children, so that no descendant can leave its tree.
void AdoptOrphans();

// Signals each descendant of this process, except the members of `excluded_group`. SIGKILL and
// SIGSTOP also reach those that are started during the call.
void SignalDescendants(int signal_number, std::optional<pid_t> excluded_group = std::nullopt);

// Returns when every descendant has ended. Requires: AdoptOrphans was called.
void KillDescendants();

}  // namespace godwit::cli
