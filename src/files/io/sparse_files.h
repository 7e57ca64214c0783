#pragma once

#include "files/context.h"

namespace godwit::files {

// Zeros `range` as a write would, and frees its blocks. Returns false, and changes nothing, if the
// storage has no holes.
Task<Result<bool>> PunchRange(Context& context, Handle& handle, locking::ByteRange range);

}  // namespace godwit::files
