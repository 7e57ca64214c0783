#pragma once

#include "files/handles/handle.h"

namespace godwit::files {

struct Context;

// Fails with kDeletePending if a rename has replaced the handle's file and left it no name, so that
// its last close discards whatever is written to it.
Task<Status> CheckFileIsNamed(Context& context, Handle& handle);

}  // namespace godwit::files
