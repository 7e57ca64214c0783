#pragma once

#include "files/open/open_attempt.h"

namespace godwit::files {

struct Context;

// See CreateFunction.
Task<Result<OpenResult>> CreateNewFile(Context& context, OpenAttempt& attempt);

}  // namespace godwit::files
