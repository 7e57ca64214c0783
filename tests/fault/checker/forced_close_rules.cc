#include <boost/unordered/unordered_flat_map.hpp>

#include "fault/checker/rules.h"

namespace godwit::fault {

bool ReportsClosedHandle(const Operation& operation) {
  return operation.status == Status::kFileClosed ||
         (operation.status == Status::kRangeNotLocked && operation.kind == OperationKind::kLock);
}

void CheckForcedCloses(const CheckContext& context) {
  const std::vector<Operation>& operations = context.history.operations;
  // The first ones, by target.
  boost::unordered_flat_map<OperationIndex, const Operation*> possible_closes;
  boost::unordered_flat_map<OperationIndex, const Operation*> confirmed_closes;
  for (const Operation& close : operations) {
    if (close.kind != OperationKind::kForceClose) continue;
    const bool may_have_closed = MayHaveForcedClose(close, context.history, context.faults);
    if (may_have_closed) possible_closes.emplace(close.target_index, &close);
    if (close.IsSuccessful()) confirmed_closes.emplace(close.target_index, &close);
    if (!close.IsRefused() || may_have_closed) continue;
    if (context.end_bounds[close.target_index].earliest > close.receive_time) {
      context.report.AddViolation("refusal_without_cause", close, &operations[close.target_index]);
    }
  }

  for (const Operation& operation : operations) {
    if (operation.kind == OperationKind::kUseOldHandle) continue;
    bool may_be_closed = false;
    for (const OperationIndex target : {operation.connect_index, operation.open_index}) {
      const auto possible = possible_closes.find(target);
      may_be_closed |=
          possible != possible_closes.end() && possible->second->send_time < operation.receive_time;
      const auto confirmed = confirmed_closes.find(target);
      if (confirmed != confirmed_closes.end() && ProvesSessionExists(operation) &&
          confirmed->second->receive_time < operation.send_time) {
        context.report.AddViolation("closed_handle_used", operation, confirmed->second);
      }
    }
    if (ReportsClosedHandle(operation) && !may_be_closed) {
      context.report.AddViolation("unexpected_status", operation);
    }
  }
}

}  // namespace godwit::fault
