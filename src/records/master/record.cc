#include "records/master/record.h"

#include "base/check.h"
#include "records/master/caching_rules.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

using locking::EntryId;

// SummarizeRecord reads this many ranges in about 0.1 ms.
constexpr std::size_t kMaxSummarizedRangeCount = 1024;

std::optional<NodeId> FindNextOpener(const Record& record, unsigned first_node) {
  const auto id =
      record.table.GetOpens().FindNextOpen(MakeEntryId(static_cast<NodeId>(first_node), 0));
  return id ? std::optional(GetOrigin(*id)) : std::nullopt;
}

locking::OpenState GetOpenState(const wire::Operation::Open& open) {
  if (open.is_closing()) return locking::OpenState::kClosing;
  return open.is_replacing() ? locking::OpenState::kReplacing : locking::OpenState::kOpen;
}

void DescribeLink(const Record& record, EntryId id, wire::OperationResult& result) {
  const locking::LinkState* link = record.table.GetOpens().FindLinkState(id);
  if (link == nullptr) return;
  Encode(*link, *result.mutable_link_state());
  for (const NodeId node : GetOpenerNodes(record)) result.add_opener_nodes(ToInteger(node));
}

Status ApplyProbe(const Record& record, const wire::Operation::Open& open,
                  wire::OperationResult& result) {
  const locking::OpenTable& opens = record.table.GetOpens();
  const locking::NameHash name{open.name()};
  const Status status = opens.CheckOpen(name, DecodeShareMode(open), GetOpenState(open));
  if (status == Status::kDeletePending && record.deletion_request != EntryId{}) {
    EncodeBlocker(record.deletion_request, result);
  } else if (status == Status::kSharingViolation || status == Status::kAccessDenied ||
             status == Status::kOtherLinkConflict) {
    const auto blocker_name =
        status == Status::kOtherLinkConflict ? std::nullopt : std::optional(name);
    EncodeBlocker(opens.FindConflictingOpen(blocker_name, DecodeShareMode(open)), result);
  }
  return status;
}

Status ApplyOpen(Record& record, Version version, const wire::Operation::Open& open,
                 wire::OperationResult& result) {
  const EntryId id{open.id()};
  if (HasLeaseConflict(record, open)) {
    const Status status = ApplyProbe(record, open, result);
    return status == Status::kSuccess ? Status::kLeaseConflict : status;
  }
  const auto link = record.table.GetOpens().Open(
      id, locking::NameHash{open.name()}, DecodeShareMode(open), GetOpenState(open), version);
  if (!link) return ApplyProbe(record, open, result);
  result.set_link(ToInteger(*link));
  result.set_may_have_other_open(record.delegations || record.table.GetOpens().HasOtherHandle(id));
  DescribeLink(record, id, result);
  return Status::kSuccess;
}

Status ApplyUpdateLink(Record& record, Version version, const wire::Operation::UpdateLink& message,
                       wire::OperationResult& result) {
  const EntryId id{message.id()};
  locking::LinkUpdate update{.names = DecodeAll(message.names()),
                             .removal_target = message.removal_target(),
                             .is_restoration = message.is_restoration()};
  if (message.is_delete_pending()) record.deletion_request = EntryId{message.request_id()};
  if (message.has_is_delete_pending()) update.is_delete_pending = message.is_delete_pending();
  const Status status = record.table.GetOpens().UpdateLink(id, std::move(update), version);
  result.set_is_only_open(record.table.GetOpens().IsOnlyOpen(id));
  DescribeLink(record, id, result);
  return status;
}

Status ApplyAcquire(Record& record, Version version, const wire::RangeRequest& message,
                    std::size_t max_lock_count, wire::OperationResult& result) {
  locking::RangeTable& ranges = record.table.GetRanges();
  locking::RangeRequest request = Decode(message);
  if (!request.IsReservation() && ranges.GetSize() + request.locks.size() > max_lock_count)
    return Status::kInsufficientResources;
  request.version = version;
  const locking::RangeOutcome outcome = ranges.Acquire(std::move(request));
  if (outcome == locking::RangeOutcome::kGranted) return Status::kSuccess;
  if (outcome == locking::RangeOutcome::kWaiting) return Status::kPending;
  EncodeBlocker(ranges.FindConflictingLock(Decode(message)), result);
  return Status::kLockNotGranted;
}

Status ApplyAdopt(Record& record, Version version, const wire::Operation::Adopt& adopt,
                  wire::OperationResult& result, std::vector<locking::Resolution>& resolutions) {
  const EntryId id{adopt.open().id()};
  if (!record.table.GetOpens().ReassignOpen(EntryId{adopt.previous_id()}, id)) {
    return Status::kFileClosed;
  }
  DescribeLink(record, id, result);
  const std::vector<locking::RangeEntry> entries = Decode(adopt.previous_ranges());
  if (entries.empty() && adopt.waiters().empty()) return Status::kSuccess;

  locking::RangeTable& ranges = record.table.GetRanges();
  // A lock that came by a hand-off can still be a waiter here.
  for (const locking::RangeEntry& entry : entries) {
    ranges.CompleteHandOff(entry.id, version, resolutions);
  }
  std::uint64_t range_id = adopt.first_range_id();
  for (const locking::RangeEntry& entry : entries) {
    const bool is_present = ranges.ReassignRange(entry, EntryId{range_id++}, id);
    GODWIT_CHECK(is_present, "the adopted range id={} is absent", entry.id);
  }
  for (const wire::Operation::Adopt::Waiter& waiter : adopt.waiters()) {
    const EntryId previous_id{waiter.previous_id()};
    const locking::RangeRequest request = Decode(waiter.request());
    if (ranges.ReassignWaiter(previous_id, request.id, id)) continue;
    if (ranges.ReassignRange({.id = previous_id, .lock = request.locks.front()}, request.id, id)) {
      resolutions.push_back({.id = request.id, .is_granted = true});
    } else {
      result.add_ended_waiter_ids(ToInteger(request.id));
    }
  }
  return Status::kSuccess;
}

}  // namespace

void Record::EraseDelegation(EntryId id) {
  delegations->scopes.Erase(id);
  delegations->recalled_ids.erase(id);
  if (delegations->scopes.GetSize() == 0) delegations.reset();
}

wire::OperationResult ApplyOperation(Record& record, Version version,
                                     const wire::Operation& operation, std::size_t max_lock_count,
                                     std::vector<locking::Resolution>& resolutions) {
  locking::OpenTable& opens = record.table.GetOpens();
  wire::OperationResult result;
  Status status = Status::kSuccess;
  switch (operation.kind_case()) {
    case wire::Operation::kOpen:
      status = ApplyOpen(record, version, operation.open(), result);
      break;
    case wire::Operation::kAdopt:
      status = ApplyAdopt(record, version, operation.adopt(), result, resolutions);
      break;
    case wire::Operation::kProbe:
      status = ApplyProbe(record, operation.probe(), result);
      break;
    case wire::Operation::kReduceAccess:
      opens.ReduceAccess(EntryId{operation.reduce_access().id()},
                         static_cast<locking::Access>(operation.reduce_access().access()));
      break;
    case wire::Operation::kUpdateLink:
      status = ApplyUpdateLink(record, version, operation.update_link(), result);
      break;
    case wire::Operation::kClose:
      if (const auto state = opens.Close(EntryId{operation.close()})) {
        result.set_retained_state(ToInteger(*state));
        DescribeLink(record, EntryId{operation.close()}, result);
        if (result.link_state().is_delete_pending())
          EncodeBlocker(opens.FindOtherOpen(EntryId{operation.close()}), result);
      }
      break;
    case wire::Operation::kRemove:
      opens.Remove(EntryId{operation.remove()});
      break;
    case wire::Operation::kAcquire:
      status = ApplyAcquire(record, version, operation.acquire(), max_lock_count, result);
      break;
    case wire::Operation::kRelease:
      record.table.GetRanges().Release(Decode(operation.release()));
      break;
    case wire::Operation::kCancel:
      if (record.table.GetRanges().Cancel(EntryId{operation.cancel()})) {
        status = Status::kCancelled;
      }
      break;
    case wire::Operation::kExpire:
      record.table.GetRanges().Expire(EntryId{operation.expire()});
      break;
    case wire::Operation::kWithdraw:  // It concerns only the LocationMaster.
      break;
    case wire::Operation::kHandOff:
      record.table.GetRanges().CompleteHandOff(EntryId{operation.hand_off()}, version, resolutions);
      break;
    case wire::Operation::kAcquireCaching:
      result.set_caching(ToInteger(AcquireCaching(record, operation.acquire_caching())));
      break;
    case wire::Operation::kReduceCaching:
      opens.ReduceCaching(EntryId{operation.reduce_caching().id()},
                          static_cast<locking::Caching>(operation.reduce_caching().caching()));
      break;
    case wire::Operation::KIND_NOT_SET:
      GODWIT_CHECK(false, "the operation has no known kind");
  }
  result.set_status(ToInteger(status));
  DescribeCachingConflicts(record, operation, result);
  result.set_generation(ToInteger(version.generation));
  result.set_sequence_number(ToInteger(version.sequence_number));
  return result;
}

locking::TableContents Record::ExportContents() const {
  locking::TableContents contents = table.ExportContents();
  if (deletion_request != EntryId{} && HasOpener(*this, GetOrigin(deletion_request)))
    contents.deletion_request = deletion_request;
  return contents;
}

void Record::ImportContents(const locking::TableContents& contents) {
  table.ImportContents(contents);
  if (contents.deletion_request != EntryId{}) deletion_request = contents.deletion_request;
}

void EraseOrigin(Record& record, NodeId origin) {
  const std::size_t open_count = record.table.GetOpens().GetSize();
  if (record.table.GetSize() > open_count || HasOpener(record, origin)) {
    record.table.EraseEntries([origin](EntryId id) { return GetOrigin(id) == origin; });
  }
  if (GetOrigin(record.deletion_request) == origin) record.deletion_request = {};
  if (!record.delegations) return;
  for (const EntryId id : record.delegations->scopes.FindHeldBy(origin)) record.EraseDelegation(id);
}

std::map<NodeId, locking::Scope> SummarizeRecord(const Record& record) {
  std::map<NodeId, locking::Scope> scopes;
  const locking::OpenTable& opens = record.table.GetOpens();
  for (const locking::OpenEntry& open : opens.GetEntries()) {
    locking::Scope& scope = scopes[GetOrigin(open.id)];
    scope.AddEntry(open);
    scope.has_link_state |= scope.has_open && !opens.GetLinkStates().empty();
  }
  if (record.delegations) {
    record.delegations->scopes.VisitScopes([&](NodeId holder, const auto& delegated) {
      if (const auto* open = std::get_if<locking::OpenScope>(&delegated)) {
        scopes[holder].AddOpen(open->mode);
      } else {
        scopes[holder].AddRange(std::get<locking::RangeLock>(delegated));
      }
    });
  }

  // Only a name lock has ranges without an open or the delegation of one.
  const std::size_t range_count = record.table.GetSize() - opens.GetSize();
  if (range_count > kMaxSummarizedRangeCount && !scopes.empty()) {
    for (auto& [node, scope] : scopes) scope.AddAllRanges();
  } else if (range_count > 0) {
    const locking::TableContents contents = record.table.ExportContents();
    for (const locking::RangeEntry& range : contents.ranges) {
      scopes[GetOrigin(range.id)].AddRange(range.lock);
    }
    for (const locking::RangeRequest& waiter : contents.waiters) {
      for (const locking::RangeLock lock : waiter.locks)
        scopes[GetOrigin(waiter.id)].AddRange(lock);
    }
  }
  return scopes;
}

std::vector<NodeId> GetOpenerNodes(const Record& record) {
  std::vector<NodeId> nodes;
  for (auto node = FindNextOpener(record, 0); node;
       node = FindNextOpener(record, ToInteger(*node) + 1)) {
    nodes.push_back(*node);
  }
  return nodes;
}

bool HasOpener(const Record& record, NodeId node) {
  return FindNextOpener(record, ToInteger(node)) == node;
}

bool HasOtherOpener(const Record& record, NodeId node) {
  return FindNextOpener(record, 0).value_or(node) != node ||
         FindNextOpener(record, ToInteger(node) + 1).has_value();
}

}  // namespace godwit::records
