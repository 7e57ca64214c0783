#include "records/master/suspended_operations.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

// Returns zero for an operation on a waiter that is already in the record, and for most probes.
std::uint64_t GetHandleId(const wire::Operation& operation) {
  switch (operation.kind_case()) {
    case wire::Operation::kOpen:
      return operation.open().id();
    case wire::Operation::kAdopt:
      return operation.adopt().open().id();
    case wire::Operation::kProbe:
      return operation.probe().id();
    case wire::Operation::kReduceAccess:
      return operation.reduce_access().id();
    case wire::Operation::kUpdateLink:
      return operation.update_link().id();
    case wire::Operation::kClose:
      return operation.close();
    case wire::Operation::kRemove:
      return operation.remove();
    case wire::Operation::kAcquire:
      return operation.acquire().entries(0).owner();
    case wire::Operation::kRelease:
      return operation.release().owner();
    case wire::Operation::kCancel:
    case wire::Operation::kExpire:
    case wire::Operation::kHandOff:
    case wire::Operation::kAcquireCaching:
    case wire::Operation::kReduceCaching:
    case wire::Operation::KIND_NOT_SET:
      break;
  }
  return 0;
}

void AddWaiter(locking::Scope& waiter_scope, const wire::Operation& operation) {
  if (IsWaiter(operation)) waiter_scope.AddRange(Decode(operation.acquire().entries(0)).lock);
}

}  // namespace

bool SuspendedOperations::HasPredecessor(const wire::Operation& operation) const {
  const std::uint64_t handle_id = GetHandleId(operation);
  return (handle_id != 0 && entry_counts_.contains(handle_id)) ||
         IsBehindWaiter(waiter_scope_, operation);
}

void SuspendedOperations::Append(Entry entry) {
  ++entry_counts_[GetHandleId(entry.pending.operation)];
  AddWaiter(waiter_scope_, entry.pending.operation);
  entries_.push_back(std::move(entry));
}

void SuspendedOperations::ExecuteEntries(absl::FunctionRef<bool(Entry&)> try_execute) {
  boost::unordered_flat_set<std::uint64_t> waiting_handle_ids;
  locking::Scope waiter_scope;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const std::uint64_t handle_id = GetHandleId(entry->pending.operation);
    if (!waiting_handle_ids.contains(handle_id) &&
        !IsBehindWaiter(waiter_scope, entry->pending.operation) && try_execute(*entry)) {
      CountRemoval(entry->pending.operation);
      entry = entries_.erase(entry);
      continue;
    }
    if (handle_id != 0) waiting_handle_ids.insert(handle_id);
    AddWaiter(waiter_scope, entry->pending.operation);
    ++entry;
  }
  waiter_scope_ = std::move(waiter_scope);
}

std::list<SuspendedOperations::Entry> SuspendedOperations::ExtractEntries(NodeId origin) {
  std::list<Entry> extracted;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->origin != origin) continue;
    CountRemoval(entry->pending.operation);
    extracted.splice(extracted.end(), entries_, entry);
  }
  return extracted;
}

void SuspendedOperations::CountRemoval(const wire::Operation& operation) {
  const auto count = entry_counts_.find(GetHandleId(operation));
  if (--count->second == 0) entry_counts_.erase(count);
}

}  // namespace godwit::records
