#pragma once

#include "files/handles/handle.h"

// A handle with append access but no write access changes no existing byte.
namespace godwit::files {

// Its write with this offset goes to the end of the file.
inline constexpr std::uint64_t kEndOfFileOffset = UINT64_MAX;

inline bool IsAppendOnly(const Handle& handle) {
  const AccessMask access = GetDataAccess(handle);
  return HasAny(access, AccessMask::kAppendData) && !HasAny(access, AccessMask::kWriteData);
}

// Returns true if its write may start with bytes that the file already has, as a cached page does.
// The status of that write reveals whether they are equal.
inline bool CanRepeatData(const Handle& handle) {
  return HasAny(GetAccessClasses(GetDataAccess(handle)), locking::Access::kRead);
}

}  // namespace godwit::files
