#pragma once

#include <atomic>
#include <span>

#include "base/check.h"
#include "bench/history/operation.h"
#include "bench/history/shared_array.h"

namespace godwit::bench {

// The operations of all workers, which inherit this object by fork. The checker and the report
// both derive from it after the run, so that neither slows down the clients.
class History {
 public:
  // The indexes that one process gets are increasing.
  OperationIndex Append(const Operation& operation) {
    if (next_index_ % kChunkSize == 0) {
      next_index_ = size_[0].fetch_add(kChunkSize);
      GODWIT_CHECK(next_index_ < kCapacity, "a run is limited to {} requests", kCapacity);
    }
    operations_[next_index_] = operation;
    return next_index_++;
  }

  // Appends another host's whole history. Requires: the workers have exited.
  void Merge(std::span<const Operation> history) {
    const OperationIndex first_index = size_[0];
    GODWIT_CHECK(first_index + history.size() <= kCapacity, "a run is limited to {} requests",
                 kCapacity);
    OperationIndex index = first_index;
    for (const Operation& operation : history) {
      operations_[index] = operation;
      operations_[index++].handle += first_index;
    }
    size_[0] = index;
  }

  Operation& operator[](OperationIndex index) { return operations_[index]; }

  // Includes entries of OperationKind::kNone. Requires: the workers have exited.
  std::span<const Operation> GetOperations() const {
    return operations_.GetElements().first(size_[0]);
  }

 private:
  static constexpr OperationIndex kCapacity = 1U << 30;
  // A process reserves this many entries at once, so that workers share no cache lines.
  static constexpr OperationIndex kChunkSize = 1024;

  SharedArray<Operation> operations_{kCapacity};
  SharedArray<std::atomic<OperationIndex>> size_{1};
  OperationIndex next_index_ = 0;
};

}  // namespace godwit::bench
