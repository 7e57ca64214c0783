#include "records/master/caching_rules.h"

#include <algorithm>

#include "records/codec.h"
#include "records/leases/lease_types.h"
#include "records/protocol/entry_origin.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

using locking::Access;
using locking::Caching;

// Read caching conflicts with the same ranges as this lock, and with a change of the size.
constexpr locking::RangeLock kWholeFile{locking::MakeUnboundedRange(0),
                                        locking::RangeMode::kShared};

bool HasOtherCaching(const Record& record, NodeId node, Caching caching) {
  return std::ranges::any_of(record.table.GetOpens().GetCachingEntries(), [&](const auto& entry) {
    return HasAny(entry.caching, caching) && GetOrigin(entry.id) != node;
  });
}

// A handle that shares nothing writes without a reservation.
bool MayHaveSoleWriter(const Record& record) {
  return record.table.GetOpens().HasShareConflict({Access::kRead, Access::kAll});
}

// Returns true if a range or a delegation lets the file's data change without a further operation.
// `ignored_node` knows what it has granted under its own delegations.
bool HasWritableRange(Record& record, std::optional<NodeId> ignored_node,
                      bool ignores_locks = false) {
  std::vector<locking::EntryId> delegations;
  if (record.delegations) record.delegations->scopes.AppendConflicts({&kWholeFile, 1}, delegations);
  const auto is_foreign = [&](locking::EntryId id) {
    return record.delegations->scopes.GetHolder(id) != ignored_node;
  };
  if (std::ranges::any_of(delegations, is_foreign)) return true;
  const bool has_ranges = record.table.GetSize() > record.table.GetOpens().GetSize();
  if (!has_ranges || ignores_locks) return false;
  const locking::RangeTable& ranges = record.table.GetRanges();
  const bool has_resize =
      !ranges.IsUncontended({kWholeFile.range, locking::RangeMode::kLockedWrite});
  return has_resize || !ranges.IsUncontended(kWholeFile);
}

// Returns the delegations under which other nodes write in their locks without an operation.
std::vector<locking::EntryId> FindLockedWriters(const Record& record, NodeId node) {
  if (!record.delegations) return {};
  return record.delegations->scopes.FindHeldByOthers(node, locking::RangeMode::kLockedWrite);
}

// Returns true if all locks of a record are beyond the requester's end of the file, and each write
// under them breaks the lease. A waiter could get its lock by a hand-off, which breaks nothing.
bool HasOnlyLocksBeyondEnd(Record& record, const wire::Operation::Caching& request) {
  using enum locking::RangeMode;
  const locking::RangeTable& ranges = record.table.GetRanges();
  return request.has_file_size() && !ranges.HasWaiter() &&
         ranges.IsUncontended({kWholeFile.range, kResize}) &&
         (request.file_size() == 0 ||
          ranges.IsUncontended({GetCachedRange(request.file_size()), kShared}));
}

bool ConflictsWithReadCaching(Record& record, const wire::Operation::Caching& request) {
  // Beside an adopted handle, no other is a sole writer. Beside its write caching, none has ranges.
  if (request.has_data_open() && HasAny(static_cast<Caching>(request.caching()), Caching::kWrite))
    return false;
  const NodeId node = GetOrigin(locking::EntryId{request.id()});
  if (!request.has_data_open() && MayHaveSoleWriter(record) && HasOtherOpener(record, node))
    return true;
  return HasWritableRange(record, node) &&
         (HasWritableRange(record, node, /*ignores_locks=*/true) ||
          !HasOnlyLocksBeyondEnd(record, request) || !FindLockedWriters(record, node).empty());
}

// Returns true if another handle than those of the moving lease may be changing or locking the
// file. That lease still has read caching, so its break is then on its way.
bool MayHaveReadBreak(Record& record, const wire::Operation::Caching& request) {
  const auto caching = static_cast<Caching>(request.caching());
  if (!HasAny(caching, Caching::kRead) || HasAny(caching, Caching::kWrite)) return false;
  // The moving handle itself can share nothing, with only the right to delete.
  const auto can_write = [](const locking::OpenEntry& open) {
    return HasAny(open.mode.access, Access::kWrite);
  };
  if (!request.has_data_open() && MayHaveSoleWriter(record) &&
      std::ranges::any_of(record.table.GetOpens().GetEntries(), can_write))
    return true;
  if (record.table.GetSize() == record.table.GetOpens().GetSize()) return false;
  const auto is_foreign_change = [&](const locking::RangeEntry& range) {
    return BreaksReadCaching(range.lock.mode) &&
           std::ranges::count(request.live_open_ids(), ToInteger(range.owner)) == 0;
  };
  const locking::RangeTable& ranges = record.table.GetRanges();
  return std::ranges::any_of(ranges.GetGranted(), is_foreign_change) ||
         std::ranges::any_of(ranges.GetWaiters(), [&](const locking::RangeRequest& waiter) {
           return is_foreign_change(waiter.GetEntry(0));
         });
}

// Attribute-only and closing opens do not count, unless there are too many to examine.
bool HasOtherDataUser(const Record& record, NodeId node) {
  constexpr std::size_t kMaxExaminedCount = 32;
  const locking::OpenTable& opens = record.table.GetOpens();
  const auto is_other_user = [node](const locking::OpenEntry& open) {
    return GetOrigin(open.id) != node &&
           (open.mode.access != Access::kNone || open.caching != Caching::kNone);
  };
  return HasOtherOpener(record, node) && (opens.GetSize() > kMaxExaminedCount ||
                                          std::ranges::any_of(opens.GetEntries(), is_other_user));
}

bool HasOtherDelegate(const Record& record, NodeId node) {
  if (!record.delegations) return false;
  const locking::DelegationSet& scopes = record.delegations->scopes;
  return scopes.FindHeldBy(node).size() < scopes.GetSize();
}

void AddCachingNodes(const Record& record, Caching caching, std::optional<NodeId> excluded_node,
                     wire::OperationResult& result) {
  for (const locking::CachingEntry& entry : record.table.GetOpens().GetCachingEntries()) {
    if (HasAny(entry.caching, caching) && GetOrigin(entry.id) != excluded_node) {
      result.add_caching_nodes(ToInteger(GetOrigin(entry.id)));
    }
  }
}

Caching GetConflictingCaching(const wire::Operation::Open& open, Status status) {
  if (status == Status::kLeaseConflict) return static_cast<Caching>(open.conflicting_caching());
  // A handle that shares nothing writes without a reservation, so its open is the only occasion.
  const locking::ShareMode mode = DecodeShareMode(open);
  const bool is_sole_writer = status == Status::kSuccess && HasAny(mode.access, Access::kWrite) &&
                              !HasAny(mode.share, locking::kDataAccess);
  return is_sole_writer ? Caching::kRead : Caching::kNone;
}

// The handle that refuses an open may be one that only its client's cache keeps open. If its node
// has no handle caching, no break can remove the cause.
void DescribeCachedBlockers(const Record& record, locking::EntryId blocker,
                            wire::OperationResult& result) {
  AddCachingNodes(record, Caching::kHandle, std::nullopt, result);
  if (std::ranges::count(result.caching_nodes(), ToInteger(GetOrigin(blocker))) == 0) {
    result.clear_caching_nodes();
  }
}

}  // namespace

Caching AcquireCaching(Record& record, const wire::Operation::Caching& request) {
  const locking::EntryId id{request.id()};
  auto granted = static_cast<Caching>(request.caching());
  const NodeId node = GetOrigin(id);
  if (!request.live_open_ids().empty()) {
    record.table.GetOpens().AddCaching(id, granted);
    return granted;
  }
  const bool is_lease = HasAny(granted, Caching::kAll);
  if (is_lease && ConflictsWithReadCaching(record, request)) return Caching::kNone;
  if (is_lease && !request.is_adoption()) {
    if (HasOtherCaching(record, node, Caching::kWrite)) return Caching::kNone;
    if (HasAny(granted, Caching::kWrite) && HasOtherDataUser(record, node))
      granted = granted - Caching::kWrite;
  }
  // This holds for an adoption too: the previous holder's later opens would bypass the record.
  if (HasOtherDelegate(record, node)) granted = granted - Caching::kWrite;
  record.table.GetOpens().AddCaching(id, granted);
  return granted;
}

bool HasLeaseConflict(const Record& record, const wire::Operation::Open& open) {
  return open.has_own_lease_conflict() ||
         HasOtherCaching(record, GetOrigin(locking::EntryId{open.id()}),
                         static_cast<Caching>(open.conflicting_caching()));
}

void DescribeCachingConflicts(Record& record, const wire::Operation& operation,
                              wire::OperationResult& result) {
  if (record.table.GetOpens().GetCachingEntries().empty()) return;
  const Status status{result.status()};
  const auto add_other_nodes = [&](std::uint64_t requester, Caching caching) {
    AddCachingNodes(record, caching, GetOrigin(locking::EntryId{requester}), result);
  };
  if (operation.has_open() && result.has_blocker() && status != Status::kDeletePending) {
    DescribeCachedBlockers(record, locking::EntryId{result.blocker()}, result);
  } else if (operation.has_open()) {
    add_other_nodes(operation.open().id(), GetConflictingCaching(operation.open(), status));
  } else if (!operation.acquire_caching().live_open_ids().empty()) {
    result.set_may_have_read_break(MayHaveReadBreak(record, operation.acquire_caching()));
  } else if (operation.has_probe()) {
    add_other_nodes(operation.probe().id(),
                    static_cast<Caching>(operation.probe().conflicting_caching()));
  } else if (operation.has_update_link()) {
    add_other_nodes(operation.update_link().id(), Caching::kHandle);
  } else if (operation.has_acquire() && status != Status::kLockNotGranted) {
    const wire::RangeEntry& range = operation.acquire().entries(0);
    if (BreaksReadCaching(Decode(range).lock.mode)) add_other_nodes(range.id(), Caching::kRead);
  }
}

std::vector<locking::EntryId> FindDelegationsAgainstCaching(
    Record& record, const wire::Operation::Caching& request) {
  const locking::DelegationSet& scopes = record.delegations->scopes;
  std::vector<locking::EntryId> ids;
  if (request.is_adoption() && HasAny(static_cast<Caching>(request.caching()), Caching::kWrite)) {
    ids = scopes.ListIds();
  } else if (HasAny(static_cast<Caching>(request.caching()), Caching::kRead)) {
    scopes.AppendConflicts({&kWholeFile, 1}, ids);
    if (record.table.GetSize() > record.table.GetOpens().GetSize() &&
        record.table.GetRanges().MayHaveGrantedConflict(kWholeFile) &&
        HasOnlyLocksBeyondEnd(record, request)) {
      std::ranges::copy(FindLockedWriters(record, GetOrigin(locking::EntryId{request.id()})),
                        std::back_inserter(ids));
    }
  }
  std::erase_if(ids, [&](locking::EntryId id) {
    return scopes.GetHolder(id) == GetOrigin(locking::EntryId{request.id()});
  });
  return ids;
}

bool IsCompatibleWithCaching(const Record& record, NodeId node,
                             const locking::DelegationScope& scope) {
  const auto* lock = std::get_if<locking::RangeLock>(&scope);
  const bool allows_change =
      lock != nullptr && HasModeConflict(lock->mode, kWholeFile.mode, /*is_same_owner=*/false);
  return !HasOtherCaching(record, node, allows_change ? Caching::kAll : Caching::kWrite);
}

}  // namespace godwit::records
