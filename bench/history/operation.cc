#include "bench/history/operation.h"

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace godwit::bench {

bool Operation::IsError() const {
  switch (status) {
    case Status::kSuccess:
    case Status::kEndOfFile:
    case Status::kObjectNameNotFound:
    case Status::kObjectPathNotFound:
    case Status::kObjectNameCollision:
    case Status::kSharingViolation:
    case Status::kFileLockConflict:
    case Status::kLockNotGranted:
    case Status::kDeletePending:
    case Status::kRangeNotLocked:
    case Status::kDirectoryNotEmpty:
    case Status::kCompareFailed:
      return false;
    case Status::kAccessDenied:  // Otherwise the benchmark's user lacks a permission.
      return kind != OperationKind::kRead && kind != OperationKind::kWrite &&
             kind != OperationKind::kLock && kind != OperationKind::kRename;
    case Status::kRetry:  // Such a lock was not granted; see IsUndecidedWithoutRecovery.
      return kind != OperationKind::kLock || timeout_ms == 0 ||
             end_time < send_time + std::chrono::milliseconds(timeout_ms);
    default:
      return true;
  }
}

bool Operation::IsUndecidedWithoutRecovery(std::span<const Timestamp> recovery_times) const {
  // A silence begins and ends with a recovery, and its node is declared dead within this time.
  constexpr Duration kMaxSilence = 15s;
  return status == Status::kRetry && std::ranges::none_of(recovery_times, [&](Timestamp time) {
           return std::chrono::abs(time - end_time) <= kMaxSilence;
         });
}

std::string_view GetKindName(OperationKind kind) {
  static constexpr std::array kNames = {"none",   "open", "close", "lock",        "unlock", "read",
                                        "write",  "stat", "list",  "delete",      "rename", "flush",
                                        "commit", "get",  "echo",  "read_extent", "unsent", "save"};
  static_assert(kNames.size() == ToInteger(OperationKind::kSave) + 1);
  return kNames[ToInteger(kind)];
}

}  // namespace godwit::bench
