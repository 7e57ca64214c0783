#pragma once

#include "base/status.h"
#include "base/task.h"
#include "namespace/intents/intents.h"

namespace godwit::files {

struct Context;
struct NamingJob;

// Describes `job` for RecoverRename.
proto::Intent MakeRenameIntent(const NamingJob& job);

// Completes or undoes a rename that has stopped between two storage calls, and ends its intent.
// With `can_undo`, the old name or letter case stays if the storage fails to change it.
Task<Status> RecoverRename(Context& context, const UnfinishedIntent& unfinished, bool can_undo);

}  // namespace godwit::files
