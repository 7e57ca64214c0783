#include "records/master/suspended_operations.h"

#include <algorithm>
#include <vector>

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
    case wire::Operation::kWithdraw:
    case wire::Operation::kHandOff:
    case wire::Operation::kAcquireCaching:
    case wire::Operation::kReduceCaching:
    case wire::Operation::KIND_NOT_SET:
      break;
  }
  return 0;
}

// Returns the ranges of an acquire or a release, as locks that conflict wherever they overlap.
std::vector<locking::RangeLock> ListRanges(const wire::Operation& operation) {
  std::vector<locking::RangeLock> locks;
  const auto add_entry = [&](const wire::RangeEntry& entry) {
    const locking::ByteRange range = Decode(entry).lock.range;
    locks.push_back({{range.offset, std::max(range.length, 1UL)}, locking::RangeMode::kExclusive});
  };
  std::ranges::for_each(operation.acquire().entries(), add_entry);
  if (operation.has_release()) add_entry(operation.release());
  return locks;
}

}  // namespace

void SuspendedOperations::Predecessors::AddOperation(const wire::Operation& operation) {
  if (IsWaiter(operation)) waiter_scope_.AddRange(Decode(operation.acquire().entries(0)).lock);
  const std::uint64_t handle_id = GetHandleId(operation);
  if (handle_id == 0) return;
  HandleOperations& handle = handles_[handle_id];
  const std::vector<locking::RangeLock> locks = ListRanges(operation);
  if (locks.empty()) handle.has_only_ranges = false;
  for (const locking::RangeLock lock : locks) handle.range_scope.AddRange(lock);
}

bool SuspendedOperations::Predecessors::MustPrecede(const wire::Operation& operation,
                                                    bool has_bound) const {
  if (IsBehindWaiter(waiter_scope_, operation)) return true;
  const auto handle = handles_.find(GetHandleId(operation));
  if (handle == handles_.end()) return false;
  if (!has_bound || !handle->second.has_only_ranges) return true;
  const std::vector<locking::RangeLock> locks = ListRanges(operation);
  return locks.empty() || std::ranges::any_of(locks, [&](locking::RangeLock lock) {
           return handle->second.range_scope.HasRangeConflict(lock);
         });
}

bool SuspendedOperations::HasPredecessor(const wire::Operation& operation, bool has_bound) const {
  return predecessors_.MustPrecede(operation, has_bound);
}

void SuspendedOperations::Append(Entry entry) {
  predecessors_.AddOperation(entry.pending.operation);
  entries_.push_back(std::move(entry));
}

void SuspendedOperations::ExecuteEntries(bool has_bound,
                                         absl::FunctionRef<bool(Entry&)> try_execute) {
  Predecessors remaining;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (!remaining.MustPrecede(entry->pending.operation, has_bound) && try_execute(*entry)) {
      entry = entries_.erase(entry);
      continue;
    }
    remaining.AddOperation(entry->pending.operation);
    ++entry;
  }
  predecessors_ = std::move(remaining);
}

std::list<SuspendedOperations::Entry> SuspendedOperations::ExtractEntries(NodeId origin) {
  std::list<Entry> extracted;
  predecessors_ = {};
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    if (entry->origin == origin) {
      extracted.splice(extracted.end(), entries_, entry);
    } else {
      predecessors_.AddOperation(entry->pending.operation);
    }
  }
  return extracted;
}

std::optional<SuspendedOperations::Entry> SuspendedOperations::ExtractRequest(locking::EntryId id) {
  const auto entry = std::ranges::find(entries_, ToInteger(id), [](const Entry& candidate) {
    const wire::Operation& operation = candidate.pending.operation;
    return operation.has_acquire() ? operation.acquire().entries(0).id() : operation.open().id();
  });
  if (entry == entries_.end()) return std::nullopt;
  Entry extracted = std::move(*entry);
  entries_.erase(entry);
  return extracted;
}

}  // namespace godwit::records
