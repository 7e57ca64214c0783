#pragma once

#include "apps/godwitd/configuration.h"
#include "apps/godwitd/node_credentials.h"
#include "apps/godwitd/process_setup.h"

namespace godwit::daemon {

// Runs the node until the process exits or re-executes itself.
// Requires: the process has one thread.
[[noreturn]] void RunDaemon(const Configuration& configuration, const NodeCredentials& credentials,
                            DescriptorBudget budget);

}  // namespace godwit::daemon
