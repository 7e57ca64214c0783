// The methods of LocationMaster that follow a change of the BucketMap.

#include <algorithm>
#include <tuple>

#include "base/check.h"
#include "records/master/location_master.h"
#include "records/protocol/entry_origin.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

constexpr Duration kNarrowingInterval = 100ms;
constexpr std::size_t kMaxNarrowedRecordSize = 1024;

locking::Scope GetWaiterScope(const locking::RangeRequest& waiter) {
  locking::Scope scope;
  scope.AddRange(waiter.locks.front());
  return scope;
}

std::vector<locking::RangeRequest> ListRequests(const locking::WaiterQueue& waiters) {
  std::vector<locking::RangeRequest> requests;
  requests.reserve(waiters.GetSize());
  for (const auto& waiter : waiters.GetWaiters()) requests.push_back(waiter.request);
  return requests;
}

}  // namespace

std::vector<std::pair<RecordKey, locking::LinkState>> LocationMaster::FindEndangeredDeletions(
    std::span<const NodeId> dead_nodes) {
  std::vector<std::pair<RecordKey, locking::LinkState>> deletions;
  store_.VisitRecords([&](const RecordKey& key, const Record& record) {
    for (const locking::LinkState& link : record.table.GetOpens().GetLinkStates()) {
      if (!link.is_delete_pending) continue;
      const auto is_opener = [&](NodeId node) { return HasOpener(record, node); };
      if (!buckets_.HasJustMoved(key) && std::ranges::any_of(dead_nodes, is_opener)) {
        deletions.emplace_back(key, link);
      }
    }
  });
  return deletions;
}

std::vector<std::pair<RecordKey, PendingOperation>> LocationMaster::DiscardMovedBuckets() {
  const auto has_moved = [this](const RecordKey& key) { return buckets_.HasJustMoved(key); };
  const NodeId self = environment_.self.id;
  store_.VisitRecords([&](const RecordKey& key, const Record& record) {
    if (has_moved(key) && buckets_.GetPreviousMaster(key) == self) RetainScopes(key, record);
  });
  // A migrated record stays with its user, unless that becomes its location master.
  store_.DiscardRecords(has_moved, [&](const RecordKey& key) {
    return buckets_.GetPreviousMaster(key) != self && buckets_.GetMaster(key) != self;
  });
  migrations_.EraseEntries(has_moved, [&](const RecordKey& key, const Migration& migration) {
    bounds_.AddScope(migration.user, key, migration.scope);
    return true;
  });
  VisitUnmergedScopes([&](NodeId node, const RecordKey& key, const locking::Scope& scope) {
    if (has_moved(key)) bounds_.AddScope(node, key, scope);
  });
  for (auto& [epoch, takeover] : takeovers_) {
    std::erase_if(takeover.waiters,
                  [&](const RestoredWaiter& waiter) { return has_moved(waiter.key); });
    std::erase_if(takeover.held_waiters, [&](const auto& entry) { return has_moved(entry.first); });
    takeover.yielded_claims.EraseKeys(has_moved);
  }
  inactive_batches_.remove_if([&](const auto& item) { return has_moved(item.first); });

  std::vector<std::pair<RecordKey, PendingOperation>> own_operations;
  for (auto& [key, operations] : suspended_) {
    if (!has_moved(key)) continue;
    for (SuspendedOperations::Entry& entry : operations.ExtractEntries(environment_.self.id)) {
      own_operations.emplace_back(key, std::move(entry.pending));
    }
  }
  std::erase_if(suspended_, [&](const auto& entry) { return has_moved(entry.first); });
  for (auto& [key, items] : deferred_work_) {
    if (!has_moved(key)) continue;
    for (DeferredWork& work : items) {
      if (auto* pending = std::get_if<PendingOperation>(&work)) {
        own_operations.emplace_back(key, std::move(*pending));
      }
    }
  }
  std::erase_if(deferred_work_, [&](const auto& entry) { return has_moved(entry.first); });
  // An inactive node's later batches must not overtake these.
  for (auto& [key, items] : deferred_work_) {
    items.remove_if([&](DeferredWork& work) {
      auto* batch = std::get_if<RemoteBatch>(&work);
      if (batch == nullptr || buckets_.IsActive(batch->requester)) return false;
      inactive_batches_.emplace_back(key, std::move(*batch));
      return true;
    });
  }
  return own_operations;
}

void LocationMaster::AddBounds(std::span<const NodeId> absent_nodes) {
  const auto is_absent = [&](NodeId node) { return std::ranges::count(absent_nodes, node) != 0; };
  store_.VisitRecords([&](const RecordKey& key, const Record& record) {
    const auto is_opener = [&](NodeId node) { return HasOpener(record, node); };
    const bool has_only_opens = record.table.GetSize() == record.table.GetOpens().GetSize();
    if (has_only_opens && !record.delegations && std::ranges::none_of(absent_nodes, is_opener)) {
      return;
    }
    for (const auto& [node, scope] : SummarizeRecord(record)) {
      if (is_absent(node)) bounds_.AddScope(node, key, scope);
    }
  });
  migrations_.VisitEntries(kAllBuckets, [&](const RecordKey& key, const Migration& migration) {
    if (is_absent(migration.user)) bounds_.AddScope(migration.user, key, migration.scope);
  });
  VisitUnmergedScopes([&](NodeId node, const RecordKey& key, const locking::Scope& scope) {
    if (is_absent(node)) bounds_.AddScope(node, key, scope);
  });
  narrowing_timer_.Start(kNarrowingInterval, [this] { NarrowRegistrations(); });
}

void LocationMaster::NarrowRegistrations() {
  if (!buckets_.HasAbsentNode()) return;
  narrowing_timer_.Start(kNarrowingInterval, [this] { NarrowRegistrations(); });
  for (const auto& [key, operations] : suspended_) {
    if (!registrations_.CanNarrow(key) || deferred_work_.contains(key)) continue;
    const Record& record = store_.FindOrCreate(key);
    if (!record.table.IsComplete() || record.table.GetSize() > kMaxNarrowedRecordSize) continue;
    registrations_.NarrowScope(key, GetOwnScope(key, record));
  }
}

locking::Scope LocationMaster::GetOwnScope(const RecordKey& key, const Record& record) const {
  const NodeId self = environment_.self.id;
  locking::Scope scope = SummarizeRecord(record)[self];
  const Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr || !takeover->held_waiters.contains(key)) return scope;
  for (const auto& waiter : takeover->held_waiters.at(key).GetWaiters()) {
    if (GetOrigin(waiter.request.id) == self) scope.AddScope(GetWaiterScope(waiter.request));
  }
  return scope;
}

void LocationMaster::RecallFromDegradedNodes() {
  const auto is_degraded = [this](NodeId node) { return buckets_.GetPresence().IsDegraded(node); };
  if (std::ranges::none_of(buckets_.GetMasters(), is_degraded)) return;
  migrations_.VisitEntries(kAllBuckets, [&](const RecordKey& key, const Migration& migration) {
    if (is_degraded(migration.user) && IsServing(key)) RecallRecord(key);
  });
}

void LocationMaster::DiscardEvictedOperations() {
  for (const NodeId node : buckets_.GetParticipants()) {
    if (buckets_.IsMember(node)) continue;
    for (auto& [key, operations] : suspended_) operations.ExtractEntries(node);
  }
}

void LocationMaster::EraseNode(NodeId node) {
  migrations_.EraseEntries(kAllBuckets, [node](const RecordKey&, const Migration& migration) {
    return migration.user == node;
  });
  inactive_batches_.remove_if([node](const auto& item) { return item.second.requester == node; });
  for (auto& [epoch, takeover] : takeovers_) {
    if (takeover.omitted_nodes) std::erase(*takeover.omitted_nodes, node);
    takeover.yielded_claims.EraseNode(node);
    std::erase_if(takeover.waiters, [node](const RestoredWaiter& waiter) {
      return GetOrigin(waiter.request.id) == node;
    });
    for (auto& [key, held] : takeover.held_waiters) {
      for (const locking::RangeRequest& waiter : ListRequests(held)) {
        if (GetOrigin(waiter.id) != node) continue;
        held.Extract(*held.Find(waiter.id));
        ScheduleResumption(key);
      }
    }
  }
  for (auto& [key, items] : deferred_work_) {
    items.remove_if([node](const DeferredWork& work) {
      const auto* batch = std::get_if<RemoteBatch>(&work);
      return batch != nullptr && batch->requester == node;
    });
  }
  for (auto& [key, operations] : suspended_) operations.ExtractEntries(node);
  store_.VisitRecords([&](const RecordKey& key, Record& record) {
    EraseOrigin(record, node);
    if (record.table.HasWork()) data_master_.ScheduleWork(key);
  });
  environment_.counters.Increment("records.nodes_released");
}

void LocationMaster::AddUser(const RecordKey& key, NodeId user, locking::Scope scope) {
  const Migration* other = migrations_.Find(key);
  GODWIT_CHECK(other == nullptr, "nodes {} and {} retain one record", user, other->user);
  migrations_.FindOrCreate(key) = {.time = Time::min(), .user = user, .scope = std::move(scope)};
  guards_.RemoveGuards(key, HandleEnd::kUnguarded);
}

void LocationMaster::MergeClaims(const RecordKey& key, locking::TableContents contents) {
  GetYieldedClaims(key).ExtractEntries(key, contents);
  for (locking::RangeRequest& waiter : std::exchange(contents.waiters, {})) {
    takeovers_.at(buckets_.GetMoveEpoch(key)).waiters.push_back({key, std::move(waiter)});
  }
  if (contents != locking::TableContents()) store_.FindOrCreate(key).ImportContents(contents);
}

void LocationMaster::MergeOwnClaims(const FileClaims& file) {
  const bool has_grant = std::ranges::any_of(file.handles, [](const HandleClaim& handle) {
    return handle.is_open_granted || handle.ranges;
  });
  if (!has_grant) return;
  registrations_.RestoreScope(file.key, file.GetScope());
  // A guard must see an entry whose claim ends before the record's next operation.
  if (!store_.Contains(file.key) && !migrations_.Contains(file.key) && !file.HasTransfer() &&
      !guards_.HasGuard(file.key)) {
    return store_.AddImplied(file.key);
  }
  locking::TableContents contents;
  file.ExportContents(contents);
  MergeClaims(file.key, std::move(contents));
}

void LocationMaster::MergeOwnWaiter(const RecordKey& key, locking::RangeRequest waiter) {
  registrations_.RestoreScope(key, GetWaiterScope(waiter));
  MergeClaims(key, {.waiters = {std::move(waiter)}});
}

void LocationMaster::ServeTakeover(Epoch epoch, std::vector<NodeId> omitted_nodes,
                                   std::set<NodeId> unbounded_nodes) {
  Takeover& takeover = takeovers_.at(epoch);
  takeover.omitted_nodes = std::move(omitted_nodes);
  takeover.unbounded_nodes = std::move(unbounded_nodes);
  guards_.EnforceRepeatedRestorations();
  for (auto& [key, contents] : takeover.yielded_claims.TakeDecidedClaims(*takeover.omitted_nodes)) {
    MergeClaims(key, std::move(contents));
  }
  std::vector<RestoredWaiter> waiters = std::exchange(takeover.waiters, {});
  for (const auto& [key, held] : std::exchange(takeover.held_waiters, {})) {
    for (locking::RangeRequest& waiter : ListRequests(held))
      waiters.push_back({key, std::move(waiter)});
  }
  std::ranges::sort(waiters, {}, [](const RestoredWaiter& waiter) {
    return std::tie(waiter.request.version, waiter.request.id);
  });
  for (RestoredWaiter& waiter : waiters) {
    RestoreWaiter(takeover, waiter.key, std::move(waiter.request));
  }
  if (takeover.omitted_nodes->empty()) takeovers_.erase(epoch);
}

void LocationMaster::RestoreWaiter(Takeover& takeover, const RecordKey& key,
                                   locking::RangeRequest waiter) {
  const auto has_conflict = [&waiter](NodeId /*node*/, const locking::Scope& bound) {
    return bound.HasRangeConflict(waiter.locks.front());
  };
  const auto held = takeover.held_waiters.find(key);
  if ((!takeover.omitted_nodes.value().empty() && FindBound(key, has_conflict)) ||
      (held != takeover.held_waiters.end() &&
       held->second.FindBlocking(waiter, locking::WaiterQueue::kEndRank,
                                 [](const auto& /*earlier*/) { return true; }) != nullptr)) {
    takeover.held_waiters[key].Append(std::move(waiter));
    return;
  }
  guards_.PrepareWaiter(key, waiter);
  Record& record = store_.FindOrCreate(key);
  record.table.GetRanges().Restore(std::move(waiter));
  data_master_.StartWork(key, record);
}

void LocationMaster::RestoreHeldWaiters(const RecordKey& key) {
  const auto takeover = takeovers_.find(buckets_.GetMoveEpoch(key));
  if (takeover == takeovers_.end()) return;
  const auto held = takeover->second.held_waiters.extract(key);
  if (!held) return;
  for (locking::RangeRequest& waiter : ListRequests(held.mapped()))
    RestoreWaiter(takeover->second, key, std::move(waiter));
}

bool LocationMaster::IsServing(const RecordKey& key) const {
  const Takeover* takeover = FindTakeover(key);
  return takeover == nullptr || takeover->omitted_nodes;
}

bool LocationMaster::HasDeferredRelease(const RecordKey& key) const {
  const auto items = deferred_work_.find(key);
  return items != deferred_work_.end() && std::ranges::any_of(items->second, [](const auto& work) {
           const auto* pending = std::get_if<PendingOperation>(&work);
           return pending != nullptr && pending->operation.has_release();
         });
}

bool LocationMaster::HasPendingAdoption(const RecordKey& key, locking::EntryId id) const {
  const auto is_adoption = [id](const wire::Operation& operation) {
    return operation.adopt().open().id() == ToInteger(id);
  };
  const auto has_adoption = [&](const RemoteBatch& batch) {
    return std::ranges::any_of(batch.request.operations(), is_adoption);
  };
  if (const auto items = deferred_work_.find(key); items != deferred_work_.end()) {
    for (const DeferredWork& work : items->second) {
      const auto* batch = std::get_if<RemoteBatch>(&work);
      if (batch ? has_adoption(*batch) : is_adoption(std::get<PendingOperation>(work).operation))
        return true;
    }
  }
  if (const auto operations = suspended_.find(key); operations != suspended_.end()) {
    for (const SuspendedOperations::Entry& entry : operations->second.GetEntries()) {
      if (is_adoption(entry.pending.operation)) return true;
    }
  }
  return std::ranges::any_of(inactive_batches_, [&](const auto& item) {
    return item.first == key && has_adoption(item.second);
  });
}

const LocationMaster::Takeover* LocationMaster::FindTakeover(const RecordKey& key) const {
  if (takeovers_.empty()) return nullptr;
  const auto entry = takeovers_.find(buckets_.GetMoveEpoch(key));
  return entry == takeovers_.end() ? nullptr : &entry->second;
}

std::optional<NodeId> LocationMaster::FindBound(const RecordKey& key, BoundFilter is_match) const {
  const Migration* migration = migrations_.Find(key);
  if (migration != nullptr && is_match(migration->user, migration->scope)) return migration->user;
  const Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr) return std::nullopt;
  for (const NodeId node : takeover->omitted_nodes.value()) {
    if (takeover->unbounded_nodes.contains(node) && is_match(node, locking::Scope::MakeUnlimited()))
      return node;
    const locking::Scope* bound = bounds_.FindScope(node, key);
    if (bound != nullptr && is_match(node, *bound)) return node;
  }
  std::optional<NodeId> match;
  takeover->yielded_claims.VisitScopes(key, [&](NodeId node, const auto&, const auto& scope) {
    if (is_match(node, scope)) match = node;
  });
  return match;
}

// An adoption needs its source's entries in the record. It also waits for an omitted node that has
// a lease: the previous master's record keeps those entries under the source, so at the source's
// death that master would erase them, and grant whatever the omitted nodes' bounds cover.
std::optional<NodeId> LocationMaster::FindConflictingBound(const RecordKey& key,
                                                           const Record& record,
                                                           const wire::Operation& operation) const {
  return FindBound(key, [&](NodeId node, const locking::Scope& bound) {
    if (operation.update_link().passes_ended_leases() && buckets_.HasLeaseEnded(node)) return false;
    if (operation.adopt().orphan_id() != 0) return true;  // It must be compared with all entries.
    if (!operation.has_adopt()) return HasBoundConflict(bound, operation, record.table.GetOpens());
    return node == GetOrigin(locking::EntryId{operation.adopt().previous_id()}) ||
           IsOmittedWithLease(key, node);
  });
}

bool LocationMaster::IsOmittedWithLease(const RecordKey& key, NodeId node) const {
  const Takeover* takeover = FindTakeover(key);
  return takeover != nullptr && std::ranges::count(takeover->omitted_nodes.value(), node) != 0 &&
         !buckets_.HasLeaseEnded(node);
}

bool LocationMaster::WouldDelayAdoption(const RecordKey& key) const {
  const auto has_lease = [&](NodeId node, const auto& /*bound*/) {
    return IsOmittedWithLease(key, node);
  };
  return !IsServing(key) || FindBound(key, has_lease);
}

bool LocationMaster::HasBound(const RecordKey& key) const {
  return FindBound(key, [](NodeId /*node*/, const auto& /*bound*/) { return true; }).has_value();
}

bool LocationMaster::FollowsHeldWaiter(const RecordKey& key, Record& record,
                                       const wire::Operation& operation) const {
  const Takeover* takeover = FindTakeover(key);
  if (takeover == nullptr) return false;
  const auto held = takeover->held_waiters.find(key);
  return held != takeover->held_waiters.end() &&
         IsBehindWaiter(held->second, operation, record.table.GetRanges());
}

bool LocationMaster::RemoveHeldWaiter(const RecordKey& key, const wire::Operation& operation) {
  const locking::EntryId id{operation.cancel() | operation.expire() | operation.release().id()};
  if (id == locking::EntryId{} || takeovers_.empty()) return false;
  const auto takeover = takeovers_.find(buckets_.GetMoveEpoch(key));
  if (takeover == takeovers_.end()) return false;
  const auto held = takeover->second.held_waiters.find(key);
  if (held == takeover->second.held_waiters.end()) return false;
  const locking::WaiterQueue::Waiter* waiter = held->second.Find(id);
  if (waiter == nullptr) return false;
  held->second.Extract(*waiter);
  ScheduleResumption(key);
  return true;
}

void LocationMaster::AdoptHeldWaiters(const RecordKey& key, const wire::Operation::Adopt& adopt,
                                      wire::OperationResult& result) {
  const auto takeover = takeovers_.find(buckets_.GetMoveEpoch(key));
  if (takeover == takeovers_.end()) return;
  const auto held = takeover->second.held_waiters.find(key);
  if (held == takeover->second.held_waiters.end()) return;
  for (const wire::Operation::Adopt::Waiter& adopted : adopt.waiters()) {
    const auto* waiter = held->second.Find(locking::EntryId{adopted.previous_id()});
    if (waiter == nullptr) continue;
    const locking::RangeRequest request = Decode(adopted.request());
    const locking::WaiterQueue::Rank rank = waiter->rank;
    locking::RangeRequest reassigned = held->second.Extract(*waiter);
    reassigned.id = request.id;
    reassigned.owner = request.owner;
    held->second.Insert(std::move(reassigned), rank);
    auto& ended_ids = *result.mutable_ended_waiter_ids();
    ended_ids.erase(std::find(ended_ids.begin(), ended_ids.end(), ToInteger(request.id)));
  }
}

void LocationMaster::VisitUnmergedScopes(YieldedClaims::ScopeVisitor visitor) const {
  for (const auto& [epoch, takeover] : takeovers_) {
    for (const auto& [key, request] : takeover.waiters) {
      visitor(GetOrigin(request.id), key, GetWaiterScope(request));
    }
    for (const auto& [key, held] : takeover.held_waiters) {
      for (const auto& waiter : held.GetWaiters())
        visitor(GetOrigin(waiter.request.id), key, GetWaiterScope(waiter.request));
    }
    takeover.yielded_claims.VisitScopes(visitor);
  }
}

void LocationMaster::RetainScopes(const RecordKey& key, const Record& record) {
  for (const auto& [node, scope] : SummarizeRecord(record)) bounds_.AddScope(node, key, scope);
}

}  // namespace godwit::records
