#pragma once

// On a file the right to traverse is the right to execute, with which an SMB client can read.

#include <absl/functional/function_ref.h>

#include "access/security_descriptor.h"

namespace godwit::access {

bool AllowsExecutionWithoutReading(const Ace& ace);

// Returns `dacl`, in which each such entry that `is_selected` grants that right only to
// directories.
Acl KeepTraversalFromFiles(const Acl& dacl, bool is_directory,
                           absl::FunctionRef<bool(const Ace&)> is_selected);

}  // namespace godwit::access
