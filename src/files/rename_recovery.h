#pragma once

#include "base/status.h"
#include "base/task.h"
#include "godwit/proto/files.pb.h"

namespace godwit::files {

struct Context;
struct NamingJob;

// Describes `job` for RecoverRename.
proto::Intent MakeRenameIntent(const NamingJob& job);

// Completes or undoes a rename that has stopped between two storage calls, and removes its intent.
Task<Status> RecoverRename(Context& context, const proto::Intent& intent);

}  // namespace godwit::files
