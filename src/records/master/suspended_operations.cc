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
  if (IsWaiter(operation)) waiters_.Append(Decode(operation.acquire()));
  const std::uint64_t handle_id = GetHandleId(operation);
  if (handle_id == 0) return;
  HandleOperations& handle = handles_[handle_id];
  const std::vector<locking::RangeLock> locks = ListRanges(operation);
  if (locks.empty() && !operation.has_update_link() && !operation.has_probe())
    handle.precedes_all_ranges = true;
  for (const locking::RangeLock lock : locks) {
    handle.ranges.Insert(
        {locking::EntryId{handle.ranges.GetSize()}, locking::EntryId{handle_id}, lock});
  }
}

bool SuspendedOperations::Predecessors::MustPrecede(const wire::Operation& operation,
                                                    const locking::RangeTable& ranges,
                                                    bool has_bound) const {
  if (IsBehindWaiter(waiters_, operation, ranges)) return true;
  const auto handle = handles_.find(GetHandleId(operation));
  if (handle == handles_.end()) return false;
  if (!has_bound || handle->second.precedes_all_ranges) return true;
  const std::vector<locking::RangeLock> locks = ListRanges(operation);
  return locks.empty() || std::ranges::any_of(locks, [&](locking::RangeLock lock) {
           return handle->second.ranges.HasLockConflict(locking::EntryId{}, lock);
         });
}

bool SuspendedOperations::HasPredecessor(const wire::Operation& operation,
                                         const locking::RangeTable& ranges, bool has_bound) const {
  return predecessors_.MustPrecede(operation, ranges, has_bound);
}

void SuspendedOperations::Insert(Entry entry) {
  predecessors_.AddOperation(entry.pending.operation);
  const locking::EntryId id = GetRequestId(entry.pending.operation);
  const auto must_precede = [&](const Entry& other) {
    return !IsWaiter(entry.pending.operation) || other.origin == entry.origin ||
           other.arrival_time <= entry.arrival_time;
  };
  const auto position = std::find_if(entries_.rbegin(), entries_.rend(), must_precede).base();
  const auto inserted = entries_.insert(position, std::move(entry));
  if (id != locking::EntryId{}) requests_[id] = inserted;
}

void SuspendedOperations::ExecuteEntries(const locking::RangeTable& ranges, bool has_bound,
                                         absl::FunctionRef<bool(Entry&)> try_execute) {
  Predecessors remaining;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const wire::Operation& operation = entry->pending.operation;
    if (!remaining.MustPrecede(operation, ranges, has_bound) && try_execute(*entry)) {
      // Its handler can have submitted the request again.
      const auto request = requests_.find(GetRequestId(operation));
      if (request != requests_.end() && request->second == entry) requests_.erase(request);
      entry = entries_.erase(entry);
      continue;
    }
    remaining.AddOperation(operation);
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
      requests_.erase(GetRequestId(entry->pending.operation));
      extracted.splice(extracted.end(), entries_, entry);
    } else {
      predecessors_.AddOperation(entry->pending.operation);
    }
  }
  return extracted;
}

std::optional<SuspendedOperations::Entry> SuspendedOperations::ExtractRequest(locking::EntryId id) {
  const auto request = requests_.find(id);
  if (request == requests_.end()) return std::nullopt;
  const auto entry = request->second;
  requests_.erase(request);
  Entry extracted = std::move(*entry);
  entries_.erase(entry);
  return extracted;
}

}  // namespace godwit::records
