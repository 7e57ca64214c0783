#pragma once

#include "base/function.h"
#include "base/status.h"
#include "base/time.h"
#include "records/codec.h"

namespace godwit::records {

// Runs when the result is known and before any other event.
using ResultHandler = Function<void(const wire::OperationResult&)>;

// An operation of this node that has no result yet.
struct PendingOperation {
  wire::Operation operation;
  ResultHandler handler;  // Can be null.
  Time arrival_time;      // Set once it has to wait.
};

// Returns true for a client's blocking lock request, whose order across nodes is promised.
inline bool IsWaiter(const wire::Operation& operation) {
  return operation.acquire().is_blocking() && operation.acquire().session() != 0;
}

// Returns the ID by which `operation` can be withdrawn, or zero.
inline locking::EntryId GetRequestId(const wire::Operation& operation) {
  if (operation.has_acquire()) return locking::EntryId{operation.acquire().entries(0).id()};
  return locking::EntryId{operation.open().id() | operation.probe().request_id() |
                          operation.update_link().request_id()};
}

// The results of a batch match its operations by index, so a withdrawn one is only replaced.
inline void MarkWithdrawn(wire::Operation& operation) {
  operation.set_withdraw(ToInteger(GetRequestId(operation)));
}

inline wire::OperationResult MakeCancelledResult() {
  wire::OperationResult result;
  result.set_status(ToInteger(Status::kCancelled));
  return result;
}

}  // namespace godwit::records
