#pragma once

#include "base/function.h"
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

}  // namespace godwit::records
