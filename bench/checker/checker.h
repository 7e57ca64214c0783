#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/history/data_set.h"
#include "bench/history/operation.h"

namespace godwit::bench {

enum class ViolationKind : std::uint8_t {
  kConflictingShareModes,
  kConflictingLocks,
  kIoInLockedRange,
  kWaiterOvertaken,
  kRefusalWithoutCause,
  kEarlyTimeout,
  kWrongUnlockStatus,
  kWrongAccessCheck,
  kExistingNameNotFound,
  kAbsentNameFound,
  kWrongContent,
  kWrongFileSize,
  // Only a workload that knows which node failed can detect these.
  kSurvivorGrantLost,
  kFailedNodeGrantRetained,
  kLogonFailed,
};

struct Violation {
  ViolationKind kind{};
  OperationIndex operation = 0;
  std::optional<OperationIndex> conflicting_operation;
};

struct CheckResult {
  std::vector<Violation> violations;
  // Answers that were not fully checked, since the history does not determine their file.
  std::size_t unchecked_count = 0;
};

// Returns the answers that no correct server could have given, whichever nodes failed. It uses
// only what clients saw, and none of the server's lock code.
// Requires: the operations of each client are in the order in which it ran them.
CheckResult CheckHistory(std::span<const Operation> history, const DataSet& data_set);

std::string DescribeOperation(const Operation& operation, const DataSet& data_set);
std::string DescribeViolation(const Violation& violation, std::span<const Operation> history,
                              const DataSet& data_set);

}  // namespace godwit::bench
