#include "records/master/delegator.h"

#include "records/master/caching_rules.h"
#include "records/protocol/entry_origin.h"

namespace godwit::records {
namespace {

using locking::EntryId;

// Of one record. Bounds the recalls that one operation can cause.
constexpr std::size_t kMaxDelegationCount = 4096;

// The request of an open has the file's size, and is refused at once instead. One for only read
// caching without that size comes from PrepareWatch, whose read would stay unprotected.
bool AwaitsRecalls(const wire::Operation::Caching& request) {
  return request.is_adoption() || (request.caching() == ToInteger(locking::Caching::kRead) &&
                                   !request.has_file_size() && request.live_open_ids().empty());
}

// Returns the delegations on whose grants the result of `operation` can depend.
std::vector<EntryId> FindConflicts(Record& record, const wire::Operation& operation) {
  const locking::DelegationSet& delegations = record.delegations->scopes;
  std::vector<EntryId> ids;
  switch (operation.kind_case()) {
    case wire::Operation::kOpen:
    case wire::Operation::kProbe: {
      const auto& open = operation.has_open() ? operation.open() : operation.probe();
      if (open.is_replacing()) {
        delegations.AppendOpenDelegations(ids);
      } else {
        delegations.AppendConflicts(DecodeShareMode(open), ids);
      }
      break;
    }
    case wire::Operation::kAdopt:
      if (operation.adopt().orphan_id() != 0) break;
      return delegations.FindHeldBy(GetOrigin(EntryId{operation.adopt().previous_id()}));
    case wire::Operation::kUpdateLink:
      delegations.AppendOpenDelegations(ids);
      break;
    case wire::Operation::kAcquire: {
      const locking::RangeRequest request = Decode(operation.acquire());
      delegations.AppendConflicts({request.locks.data(), request.locks.size()}, ids);
      break;
    }
    case wire::Operation::kAcquireCaching:
      if (AwaitsRecalls(operation.acquire_caching())) {
        ids = FindDelegationsAgainstCaching(record, operation.acquire_caching());
      }
      break;
    case wire::Operation::kReduceAccess:
    case wire::Operation::kClose:
    case wire::Operation::kRelease:
    case wire::Operation::kRemove:
    case wire::Operation::kCancel:
    case wire::Operation::kExpire:
    case wire::Operation::kWithdraw:
    case wire::Operation::kHandOff:
    case wire::Operation::kReduceCaching:
    case wire::Operation::KIND_NOT_SET:
      break;
  }
  return ids;
}

// Returns the delegations that would deny later leases or delay a new writer, and for which
// `operation` does not wait.
std::vector<EntryId> FindObsoleteDelegations(Record& record, const wire::Operation& operation) {
  // A new file can get the inode number at once.
  if (operation.update_link().is_delete_pending() || operation.open().is_replacing()) {
    return record.delegations->scopes.ListIds();
  }
  if (HasAny(DecodeShareMode(operation.open()).access, locking::Access::kWrite)) {
    return record.delegations->scopes.FindHeldByOthers(GetOrigin(EntryId{operation.open().id()}),
                                                       locking::RangeMode::kWrite);
  }
  if (!operation.has_acquire_caching()) return {};
  return FindDelegationsAgainstCaching(record, operation.acquire_caching());
}

// An open of a link with state must learn that state, which only the data master can ensure.
bool CanDelegate(Record& record, NodeId node, const locking::DelegationScope& scope) {
  const auto* open = std::get_if<locking::OpenScope>(&scope);
  const auto* lock = std::get_if<locking::RangeLock>(&scope);
  if (record.HasRecalls()) return false;  // The suspended operation could otherwise starve.
  if (!IsCompatibleWithCaching(record, node, scope)) return false;
  if (record.delegations) {
    const locking::DelegationSet& delegations = record.delegations->scopes;
    if (delegations.GetSize() == kMaxDelegationCount || delegations.FindCovering(node, scope))
      return false;
    std::vector<EntryId> conflicts;
    if (open != nullptr) delegations.AppendConflicts(open->mode, conflicts);
    if (lock != nullptr) delegations.AppendConflicts({lock, 1}, conflicts);
    if (!conflicts.empty()) return false;
  }
  if (open == nullptr) return record.table.GetRanges().IsUncontended(*lock);
  const locking::OpenTable& opens = record.table.GetOpens();
  return opens.GetLinkStates().empty() &&
         opens.CheckOpen(open->name, open->mode, locking::OpenState::kOpen) == Status::kSuccess;
}

}  // namespace

void Delegator::OfferDelegations(const RecordKey& key, Record& record, NodeId requester,
                                 const wire::Operation& operation) {
  for (const auto& scope : policy_.SelectScopes(key, record, requester, operation)) {
    if (!CanDelegate(record, requester, scope)) continue;
    record.IncrementSequenceNumber();
    if (!record.delegations) record.delegations = std::make_unique<RecordDelegations>();
    const auto id = ToInteger(buckets_.MakeVersion(record.sequence_number).sequence_number);
    record.delegations->scopes.Insert(EntryId{id}, requester, scope);

    wire::Delegation& message = *outbox_.GetMessage(requester).add_delegations();
    Encode(key, *message.mutable_key());
    message.set_sequence_number(id);
    Encode(scope, message);
    environment_.counters.Increment("records.delegations");
  }
}

bool Delegator::RecallConflicts(const RecordKey& key, Record& record,
                                const wire::Operation& operation) {
  if (!record.delegations) return false;
  const std::vector<EntryId> ids = FindConflicts(record, operation);
  SendRecalls(key, record, ids);
  SendRecalls(key, record, FindObsoleteDelegations(record, operation));
  return !ids.empty();
}

void Delegator::HandleReturn(Record& record, const wire::DelegationReturn& message) {
  record.table.ImportContents(Decode(message.grants()));
  record.EraseDelegation(EntryId{message.id()});
}

void Delegator::SendRecalls(const RecordKey& key, Record& record, std::span<const EntryId> ids) {
  auto& [scopes, recalled_ids] = *record.delegations;
  for (const EntryId id : ids) {
    if (!recalled_ids.insert(id).second) continue;
    wire::Recall& recall = *outbox_.GetMessage(scopes.GetHolder(id)).add_recalls();
    Encode(key, *recall.mutable_key());
    recall.set_id(ToInteger(id));
    policy_.CountRecall(*record.usage);
    environment_.counters.Increment("records.recalls");
  }
}

}  // namespace godwit::records
