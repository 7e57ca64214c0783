#pragma once

#include <cstdint>
#include <string>
#include <system_error>

#include "base/status.h"

namespace godwit::cluster_log {

// After an append, every code except kOutcomeUnknown means that the entry is not in the log.
enum class LogErrorCode : std::uint8_t {
  kConflict,        // Another writer's entry came first.
  kWithdrawn,       // The caller withdrew the entry before it was linked.
  kCompacted,       // The entry was deleted; a snapshot covers it.
  kDiskFull,        // Can be retried.
  kIoError,         // Can be retried.
  kOutcomeUnknown,  // May be visible; durable only after SyncEntries or a later append.
  kMissing,         // The cluster directory does not exist: the storage may not be mounted.
  kDamaged,         // Wrong checksum, invalid content or unknown format version.
};

struct LogError {
  LogErrorCode code = LogErrorCode::kIoError;
  std::string message;       // Names the path and the cause.
  std::errc system_error{};  // Zero unless a call has failed.
};

template <typename Value = void>
using LogResult = Result<Value, LogError>;

}  // namespace godwit::cluster_log
