#include "fault/checker/checker.h"

#include <algorithm>
#include <map>

#include "fault/checker/rules.h"
#include "fault/checker/tree_rules.h"

namespace godwit::fault {

Report CheckHistory(const History& history, const FaultSchedule& faults) {
  Report report;
  const std::vector<EndBounds> end_bounds = ComputeEndBounds(history, faults, report);
  const CheckContext context{history, faults, end_bounds, report};
  CheckAnswers(context);
  CheckForcedCloses(context);
  CheckIsolation(context);

  std::map<Object, std::vector<OperationIndex>> indices_by_object;
  for (OperationIndex index = 0; index < history.operations.size(); ++index) {
    indices_by_object[history.operations[index].object].push_back(index);
  }
  const auto get_release_time = [&](const Operation& operation) {
    return end_bounds[operation.connect_index].latest;
  };
  const auto get_unlink_deadline = [&](const Operation& /*deletion*/, Time close_time) {
    return GetUnlinkDeadline(faults, close_time);
  };
  for (const auto& [object, indices] : indices_by_object) {
    if (object.type == ObjectType::kTree) {
      CheckTree(history.operations, indices, {get_release_time, get_unlink_deadline}, report);
      continue;
    }
    if (object.type != ObjectType::kDatabaseKey) CheckLocks(context, indices);
    if (object.type == ObjectType::kReplacedFile) {
      CheckReplacements(context, indices);
    } else if (object.type != ObjectType::kTemporaryFile && object.type != ObjectType::kLargeFile) {
      CheckValues(context, indices);
    }
  }
  return report;
}

}  // namespace godwit::fault
