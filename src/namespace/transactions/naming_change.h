#pragma once

#include "files/context.h"
#include "namespace/transactions/naming_job.h"

namespace godwit::files {

// Runs `job` for the file of `handle`, under claims on its entries, and reports the change. Leaves
// both parents open. Fails with kRetry if a direct change has outdated the job.
Task<Status> ApplyNamingJob(Context& context, Handle& handle, NamingJob& job);

}  // namespace godwit::files
