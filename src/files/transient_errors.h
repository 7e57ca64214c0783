#pragma once

#include "base/status.h"

namespace godwit::files {

// Returns true if a failure with `status` says nothing about a file's existence or permissions.
inline bool IsTransient(Status status) {
  return status == Status::kRetry || status == Status::kInsufficientResources ||
         status == Status::kUnexpectedIoError;
}

}  // namespace godwit::files
