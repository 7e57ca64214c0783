#include "sessions/continuity/durable_table.h"

#include <algorithm>

#include "base/progress.h"
#include "effects/work_quota.h"
#include "files/handles/handle.h"
#include "files/handles/handle_transfer.h"
#include "files/io/cache_owners.h"
#include "records/codec.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_moves.h"
#include "records/leases/lease_revocation.h"
#include "records/master/orphan_guards.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

using records::Caching;
using records::LeaseTable;
using Phase = DurableHandle::Phase;

constexpr Duration kIdlePollInterval = 1ms;
constexpr Duration kBreakPollInterval = 10ms;
constexpr std::size_t kVisitBatchSize = 1024;

// After its grace period, a resilient handle loses only its read and handle caching.
bool SurvivesBreak(const DurableHandle& handle, Time now) {
  return handle.IsAwaited(now) ||
         (handle.phase != Phase::kAttached && handle.IsKept() && handle.durability.is_resilient() &&
          !handle.HasCaching(Caching::kWrite));
}

// That is the state of a disconnected directory handle's lease, in which no open may share it.
bool HasOnlyHandleCaching(const DurableHandle& handle) {
  return handle.HasCaching(Caching::kHandle) && !handle.HasCaching(Caching::kRead);
}

}  // namespace

DurableHandlePointer DurableTable::Find(HandleId id) const {
  const auto entry = handles_.find(id);
  return entry == handles_.end() ? nullptr : entry->second;
}

std::vector<HandleId> DurableTable::ListHandleIds() const {
  std::vector<HandleId> ids;
  ids.reserve(handles_.size());
  for (const auto& [id, handle] : handles_) ids.push_back(id);
  return ids;
}

std::vector<DurableHandlePointer> DurableTable::ListLeaseHandles(
    const DurableHandlePointer& handle) const {
  if (!handle->GetLease()) return {handle};
  std::vector<DurableHandlePointer> handles;
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(*handle->claim))
    handles.push_back(Find(HandleId{member.id}));
  return handles;
}

bool DurableTable::HasAttachedSibling(const DurableHandle& handle) const {
  return std::ranges::any_of(LeaseTable::GetHandles(*handle.claim), [this](const auto& member) {
    const DurableHandlePointer sibling = Find(HandleId{member.id});
    return (!sibling || sibling->phase == Phase::kAttached) &&
           is_session_open_(member.claim->session);
  });
}

std::optional<HandleId> DurableTable::FindCreate(const std::string& create_id) const {
  const auto entry = creates_.find(create_id);
  return entry == creates_.end() ? std::nullopt : std::optional(entry->second);
}

void DurableTable::EndReplay(DurableHandle& handle) {
  if (!handle.durability.has_replay_action()) return;
  handle.durability.clear_replay_action();
  if (FindCreate(handle.durability.create_id()) == handle.id)
    creates_.erase(handle.durability.create_id());
  backups_.EndReplay(handle);
}

DurableHandlePointer DurableTable::AddHandle(HandleId id, Durability durability,
                                             files::Handle& handle) {
  DurableHandlePointer durable = Insert(id, std::move(durability), *handle.claim);
  durable->handle = &handle;
  durable->has_volatile_writes = handle.is_modified && CanLoseWrites(handle);
  // The creator of a persistent handle awaits its backup.
  if (!durable->durability.is_persistent()) backups_.Store(*durable);
  return durable;
}

DurableHandlePointer DurableTable::ImportLiveHandle(HandleId id, Durability durability,
                                                    files::Handle& handle) {
  DurableHandlePointer durable = Insert(id, std::move(durability), *handle.claim);
  durable->handle = &handle;
  durable->is_moving = durable->is_backup_suspended = true;
  return durable;
}

void DurableTable::EndMove(DurableHandle& handle) {
  handle.is_moving = handle.is_backup_suspended = false;
  backups_.Store(handle);
  backups_.ScheduleImmediateReplication(handle);  // A move is no change of the handle.
}

void DurableTable::StoreBackups(const records::HandleClaim& claim) {
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    const DurableHandlePointer handle = Find(HandleId{member.id});
    if (handle && !member.is_backed_up &&
        (handle->backup_nodes.empty() || handle->HasCaching(Caching::kAll))) {
      backups_.Store(*handle);
    }
  }
}

Task<> DurableTable::PrepareWriteCaching(const records::HandleClaim& claim,
                                         records::LeaseRequest request) {
  std::vector<DurableHandlePointer> handles =
      ListRelatedHandles(*GetLeases().FindHandle(*request.key), nullptr);
  std::erase_if(handles, [](const auto& each) { return !each->HasBackup(); });
  if (std::ranges::any_of(handles, [](auto& each) { return each->durability.is_persistent(); }))
    co_return;
  const auto set_allowed = [](const DurableHandle& handle, bool is_allowed) {
    LeaseTable::SetBackedUp(*handle.claim, !is_allowed, LeaseTable::IsBackedUp(*handle.claim));
  };
  for (const DurableHandlePointer& handle : handles) set_allowed(*handle, true);
  const bool would_be_granted = records::WouldCacheWrites(GetLeases(), claim, request);
  for (const DurableHandlePointer& handle : handles) set_allowed(*handle, false);
  if (!would_be_granted) co_return;

  std::vector<std::uint32_t> versions;
  for (const DurableHandlePointer& handle : handles) {
    ++handle->upgrade_count;
    backups_.Store(*handle);
    versions.push_back(handle->backup_version);
  }
  co_await backups_.ConfirmChanges(handles);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    const DurableHandlePointer& handle = handles[index];
    --handle->upgrade_count;
    if (handle->claim != nullptr && handle->backup_version == versions[index] &&
        handle->has_exported_write_caching) {
      set_allowed(*handle, true);
    }
    // That follows the grant or its refusal, and ends the permission.
    environment_.scheduler.Post([this, handle] { backups_.Store(*handle); });
  }
}

Task<> DurableTable::SynchronizeBackups(const records::HandleClaim& claim,
                                        DurableHandlePointer handle) {
  for (const DurableHandlePointer& member : ListRelatedHandles(claim, handle)) {
    if (member->backup_nodes.empty()) co_await backups_.Synchronize(member);
  }
}

Task<> DurableTable::UpdateBackups(const records::HandleClaim& claim, DurableHandlePointer handle) {
  for (const DurableHandlePointer& member : ListRelatedHandles(claim, handle)) {
    if (member->claim != nullptr && member->HasBackup() && member->IsExportOutdated(files_))
      co_await backups_.Synchronize(member);
  }
}

Task<> DurableTable::StoreLinks(const records::FileClaims& file) {
  std::vector<DurableHandlePointer> handles;
  for (const records::HandleClaim& other : file.handles) {
    const auto id = ids_by_claim_.find(&other);
    if (id == ids_by_claim_.end()) continue;
    const DurableHandlePointer handle = Find(id->second);
    if (handle->is_backup_suspended || !handle->IsRestorable() ||
        (!handle->backup_nodes.empty() && !handle->IsExportOutdated(files_))) {
      continue;
    }
    backups_.Store(*handle);
    handles.push_back(handle);
  }
  if (!handles.empty()) co_await backups_.ConfirmChanges(handles);
}

Task<> DurableTable::PrepareAcknowledgement(const records::HandleClaim& claim) {
  std::vector<DurableHandlePointer> handles = ListRelatedHandles(claim, nullptr);
  std::erase_if(handles, [](const DurableHandlePointer& handle) {
    return !handle->durability.is_persistent() || !handle->HasCaching(Caching::kWrite) ||
           !handle->GetLease()->is_breaking;
  });
  for (const DurableHandlePointer& handle : handles) ++handle->acknowledgement_count;
  for (const DurableHandlePointer& handle : handles) co_await backups_.Synchronize(handle);
  for (const DurableHandlePointer& handle : handles) --handle->acknowledgement_count;
}

std::vector<DurableHandlePointer> DurableTable::ListRelatedHandles(
    const records::HandleClaim& claim, const DurableHandlePointer& handle) const {
  std::vector<DurableHandlePointer> handles;
  if (handle && claim.lease == nullptr) handles.push_back(handle);
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    if (DurableHandlePointer sibling = Find(HandleId{member.id}))
      handles.push_back(std::move(sibling));
  }
  return handles;
}

bool DurableTable::Disconnect(const DurableHandlePointer& handle, bool is_drained) {
  handle->durability.set_is_drained(is_drained);
  if (!handle->IsKept()) return false;
  handle->phase = Phase::kBusy;
  if (!EndBreak(*handle)) tasks_.Spawn(WatchBreak(handle));
  return true;
}

void DurableTable::Remove(DurableHandle& handle, std::optional<HandleEnd> cause) {
  if (cause && handle.durability.timeout() != 0)
    CountHandleEnd(environment_.counters, handle.end_cause.value_or(*cause));
  backups_.Abandon(handle);
  EndReplay(handle);
  ids_by_claim_.erase(std::exchange(handle.claim, nullptr));
  handle.timeout.reset();
  handle.extension.reset();  // It refers to the open, and other tasks can keep `handle` alive.
  handles_.erase(handle.id);
  if (handle.durability.is_persistent()) backups_.AdjustPersistentHandleCount(-1);
}

void DurableTable::Settle(const DurableHandlePointer& handle) {
  tasks_.Spawn(SettleHandle(handle));
}

Task<Status> DurableTable::SyncAndSettle(DurableHandlePointer handle) {
  files::Handle& open = *handle->handle;
  Status status = Status::kSuccess;
  if (open.is_modified && HasAccess(open, locking::Access::kWrite))
    status = co_await files_.Flush(open);
  if (status == Status::kSuccess) handle->has_volatile_writes = false;
  Settle(handle);
  co_return status;
}

bool DurableTable::Attach(const DurableHandlePointer& handle, SessionId session) {
  EndBreak(*handle);
  if (!handle->IsKept()) return false;
  ResumeLease(*handle);
  handle->phase = Phase::kAttached;
  handle->claim->session = session;
  handle->disconnection_time.reset();
  handle->has_moved = false;
  handle->timeout.reset();
  handle->charge.reset();
  handle->durability.clear_is_drained();
  handle->durability.set_connection_count(handle->durability.connection_count() + 1);
  if (handle->claim->lease != nullptr) handle->claim->lease->lease.MarkResumed();
  backups_.Store(*handle);
  return true;
}

void DurableTable::Yield(DurableHandle& handle, NodeId destination) {
  handle.phase = Phase::kYielded;
  LeaseTable::SetProvisional(*handle.claim, true);
  files::HandleTransfer::YieldHandle(*handle.handle, destination);
}

Result<std::vector<DurableHandlePointer>> DurableTable::ImportHandles(
    const HandleSet& set, std::span<const files::TreePointer> trees) {
  files::HandleTransfer transfer(files_);
  const auto can_import = [&](const HandleState& state) {
    // A concurrent reconnection of another handle of the lease can be importing all of them.
    return !handles_.contains(HandleId{state.id()});
  };
  if (!std::ranges::all_of(set.handles(), can_import)) return Fail(Status::kPending);
  const auto selected_lease = SelectImportedLease(set);
  if (!selected_lease) return Fail(selected_lease.error());
  const std::optional<records::LeaseState>& lease = *selected_lease;

  std::vector<DurableHandlePointer> handles;
  for (const HandleState& state : set.handles()) {
    files::Handle& open = transfer.ImportHandle(*trees[state.options_index()], state);
    records::HandleClaim& claim = *open.claim;
    if (set.is_orphaned()) claim.transfer->orphan_id = state.id();
    if (lease) {
      records::ImportLease(GetLeases(), {&claim, state.id()}, *lease,
                           handles.empty() ? nullptr : handles.front()->claim);
    }
    DurableHandle& handle =
        *handles.emplace_back(Insert(HandleId{state.id()}, state.durability(), claim));
    handle.phase = Phase::kImported;
    handle.handle = &open;
    handle.is_backup_suspended = true;
    handle.has_imported_locks = !state.claim().ranges().empty();
    handle.disconnection_time =
        environment_.serving_clock.GetTime() - Duration(state.disconnected_duration());
  }
  return handles;
}

Result<std::optional<records::LeaseState>> DurableTable::SelectImportedLease(
    const HandleSet& set) const {
  const records::RecordKey key = GetFileKey(set);
  std::optional<records::LeaseState> lease;
  if (set.has_lease()) lease = DecodeLease(set.lease());
  // Only the previous node was told of the directory's changes. Handle caching shows conflicts.
  if (lease && set.handles(0).is_directory()) {
    const Caching caching = lease->caching & Caching::kHandle;
    lease = records::RemoveCaching(*lease);
    lease->caching = caching;
  }
  const auto has_access = [](const HandleState& state) {
    return GetShareMode(state).access != locking::Access::kNone;
  };
  // The record names no conflict with a lease of this node.
  if (set.is_orphaned() && std::ranges::any_of(set.handles(), has_access) &&
      records::HasLeaseConflict(GetLeases(), key,
                                {.revoked = Caching::kWrite,
                                 .cause = Caching::kWrite,
                                 .own_key = lease ? lease->key : std::nullopt})) {
    return Fail(Status::kObjectNameNotFound);
  }
  if (!lease) return lease;

  // A part of the lease that has arrived earlier has shown its client each conflict since. Beside
  // a live holder's write caching, no other handle can have access to the data.
  const records::HandleClaim* sibling = lease->key ? GetLeases().FindHandle(*lease->key) : nullptr;
  const bool has_lease =
      sibling != nullptr && sibling->file->key == key && !sibling->lease->is_provisional;
  const auto is_earlier_part = [&](const records::LeaseHandle& member) {
    if (!set.is_orphaned()) return HasAny(member.claim->open.mode.access, locking::kDataAccess);
    const DurableHandlePointer handle = Find(HandleId{member.id});
    return handle && handle->has_restored_lease;
  };
  const bool joins_earlier_part =
      has_lease && std::ranges::any_of(LeaseTable::GetHandles(*sibling), is_earlier_part);
  if (set.is_orphaned() && has_lease && !joins_earlier_part &&
      HasAny(lease->caching, Caching::kWrite)) {
    return Fail(Status::kObjectNameNotFound);
  }
  if (records::CanImportLease(GetLeases(), key, *lease)) return lease;
  if (const Status status = CheckCachingCanEnd(set);
      status != Status::kSuccess && !joins_earlier_part) {
    return Fail(status);
  }
  lease = records::RemoveCaching(*lease);
  if (!records::CanImportLease(GetLeases(), key, *lease)) lease.reset();
  return lease;
}

void DurableTable::CompleteImport(std::span<const DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    handle->phase = Phase::kBusy;
    handle->has_imported_locks = false;
    if (!handle->is_discarded && !HasOnlyHandleCaching(*handle)) ResumeLease(*handle);
    handle->is_backup_suspended = false;
    files::HandleTransfer::CompleteAdoption(*handle->handle);
    records::NoteLockRequest(GetLeases(), handle->claim->file->key);
  }
  for (const DurableHandlePointer& handle : handles) {
    Settle(handle);
    if (!handle->has_restored_lease) backups_.ScheduleImmediateReplication(*handle);
  }
}

void DurableTable::DiscardCopies(std::span<const DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    records::HandleClaim& claim = *handle->claim;
    handle->is_discarded = false;
    Remove(*handle, std::nullopt);
    records::RemoveMovedHandle(GetLeases(), claim);
  }
  for (const DurableHandlePointer& handle : handles) {
    files::HandleTransfer(files_).DiscardHandle(*std::exchange(handle->handle, nullptr));
  }
}

void DurableTable::Discard(HandleId id, HandleEnd cause) {
  const DurableHandlePointer handle = Find(id);
  if (!handle || handle->phase == Phase::kAttached) return;
  handle->MarkDiscarded(cause);
  if (handle->phase != Phase::kDisconnected) return;
  handle->phase = Phase::kBusy;
  environment_.scheduler.Post([this, handle] { Settle(handle); });
}

void DurableTable::HandleBreak(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  if (!handle || !SurvivesBreak(*handle, environment_.serving_clock.GetTime()))
    return Discard(id, HandleEnd::kBreak);
  tasks_.Spawn(WatchBreak(handle));
}

void DurableTable::DiscardHandles(HandleFilter filter) {
  for (const auto& [id, handle] : handles_) {
    if (!filter(handle->durability)) continue;
    handle->MarkDiscarded(HandleEnd::kAdministrator);
    Discard(id, HandleEnd::kAdministrator);
  }
}

bool DurableTable::IsReconnectionExpected(
    HandleId id,
    absl::FunctionRef<Time(const records::LeaseKey&, const std::string&)> client_deadline) const {
  const DurableHandlePointer handle = Find(id);
  if (!handle || handle->phase == Phase::kAttached || !handle->IsKept()) return false;
  const Time now = environment_.scheduler.GetTime();
  const std::optional<records::LeaseKey> key = handle->GetLease()->key;
  return handle->IsAwaited(environment_.serving_clock.GetTime()) ||
         (key && handle->HasCaching(Caching::kWrite) &&
          now < client_deadline(*key, handle->durability.user_sid()));
}

void DurableTable::StartCachingWithdrawal(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  const records::LeaseEntry& lease = *handle->claim->lease;
  if (lease.timeout && environment_.serving_clock.GetTime() >= lease.break_deadline) {
    if (handle->withdrawal_count == 0) tasks_.Spawn(backups_.Withdraw(handle));
  } else if (handle->caching_withdrawal_count == 0) {
    tasks_.Spawn(backups_.WithdrawCaching(handle));
  }
}

void DurableTable::CheckBackups() {
  if (std::exchange(is_backup_check_scheduled_, true)) return;
  environment_.scheduler.Post([this] {
    is_backup_check_scheduled_ = false;
    tasks_.Spawn(VisitHandles([this](const DurableHandlePointer& handle) {
      if (!handle->backup_nodes.empty() && !handle->IsRestorable())
        tasks_.Spawn(backups_.Withdraw(handle));
    }));
  });
}

void DurableTable::HandleChange(std::span<const NodeId> dead_nodes) {
  for (const NodeId node : dead_nodes) backups_.DiscardBatch(node);
  const auto is_dead = [&](NodeId node) { return std::ranges::count(dead_nodes, node) > 0; };
  for (auto entry = handles_.begin(); !dead_nodes.empty() && entry != handles_.end(); ++entry) {
    DurableHandle& handle = *entry->second;
    std::erase_if(handle.outdated_nodes, is_dead);
    if (std::erase_if(handle.backup_nodes, is_dead) > 0) ++handle.backup_version;
  }
  // These copies precede this node's announcement, from which their masters rely on them.
  if (!files_.GetLockService().GetOrphanGuards().IsCommitted()) {
    for (const auto& [id, handle] : handles_) {
      CountBulkStep();
      backups_.CopyToNewMaster(*handle);
    }
    backups_.SendAllBatches();
  }
  tasks_.Spawn(
      VisitHandles([this](const DurableHandlePointer& handle) { backups_.Relocate(*handle); }));
}

DurableHandlePointer DurableTable::Insert(HandleId id, Durability durability,
                                          records::HandleClaim& claim) {
  auto handle = std::make_shared<DurableHandle>();
  handle->id = id;
  handle->durability = std::move(durability);
  handle->claim = &claim;
  handle->can_append_to_backups = backups_.CanAppendToBackups();
  handles_.emplace(id, handle);
  ids_by_claim_[&claim] = id;
  if (handle->durability.is_persistent()) backups_.AdjustPersistentHandleCount(1);
  if (handle->durability.has_replay_action()) creates_[handle->durability.create_id()] = id;
  return handle;
}

bool DurableTable::EndBreak(DurableHandle& handle) {
  const std::optional<records::LeaseState> lease = handle.GetLease();
  if (!lease || !lease->is_breaking) return true;
  // Only a change of its entries takes a directory's read caching, and that is no conflict.
  records::LeaseEntry& entry = *handle.claim->lease;
  if (handle.handle->is_directory && !HasAny(entry.lease.GetEnforcedCaching(), Caching::kRead)) {
    if (!records::RetainOnlyHandleCaching(GetLeases(), entry)) return false;
    GetLeases().UpdateFile(entry.file);
  } else if (!SurvivesBreak(handle, environment_.serving_clock.GetTime())) {
    Discard(handle.id, HandleEnd::kBreak);
  } else if (HasAttachedSibling(handle)) {
    return false;
  } else if (HasAny(lease->caching, Caching::kWrite)) {
    GetLeases().WithdrawBreak(*handle.claim);  // It is sent again after the reconnection.
  } else {
    GetLeases().EndCaching(*handle.claim);  // The response to the reconnection tells the client.
  }
  return true;
}

void DurableTable::ResumeLease(DurableHandle& handle) {
  if (HasOnlyHandleCaching(handle)) {
    GetLeases().EndCaching(*handle.claim);
    // No conflict can close the lease's other handles any more, so they get only a grace period.
    for (const DurableHandlePointer& sibling : ListLeaseHandles(handle.shared_from_this())) {
      if (!sibling || sibling->phase != Phase::kDisconnected || sibling->durability.is_resilient())
        continue;
      sibling->disconnection_time = environment_.serving_clock.GetTime();
      StartExpiryTimer(*sibling);
    }
  }
  LeaseTable::SetProvisional(*handle.claim, false);
}

Task<> DurableTable::WatchBreak(DurableHandlePointer handle) {
  for (Duration delay{};; delay = kBreakPollInterval) {
    co_await SleepFor(environment_.scheduler, delay);
    if (handle->claim == nullptr || handle->phase == Phase::kAttached || EndBreak(*handle))
      co_return;
  }
}

// A break during the grace period can shorten the handle's lifetime.
void DurableTable::StartExpiryTimer(DurableHandle& handle) {
  if (!handle.timeout) handle.timeout = std::make_unique<Timer>(environment_.serving_clock);
  const Time now = environment_.serving_clock.GetTime();
  const Time grace_end = *handle.disconnection_time + kGracePeriod;
  const Time time = std::min(handle.GetExpiryTime(), now < grace_end ? grace_end : Time::max());
  handle.timeout->Start(std::max(time - now, Duration{}), [this, &handle] {
    if (handle.phase != Phase::kDisconnected) return;
    if (environment_.serving_clock.GetTime() < handle.GetExpiryTime())
      return StartExpiryTimer(handle);
    Discard(handle.id, HandleEnd::kTimeout);
  });
}

// The requests of the lost connection can still take a lock.
Task<> DurableTable::WaitUntilIdle(const DurableHandle& handle) {
  while (handle.IsKept() && handle.HasRequests()) {
    co_await SleepFor(environment_.scheduler, kIdlePollInterval);
  }
}

Task<> DurableTable::SettleHandle(DurableHandlePointer handle) {
  co_await WaitUntilIdle(*handle);
  if (!handle->IsKept()) co_return co_await CloseHandle(handle);
  handle->phase = Phase::kDisconnected;
  if (!handle->disconnection_time)
    handle->disconnection_time = environment_.serving_clock.GetTime();
  StartExpiryTimer(*handle);
  backups_.Relocate(*handle);
}

Task<> DurableTable::CloseHandle(DurableHandlePointer handle) {
  handle->MarkDiscarded(HandleEnd::kDisconnection);
  co_await backups_.Withdraw(handle);
  if (handle->MayResendCachedWrites() && !handle->HasRequests())
    co_await files_.GetCacheOwners().RecordLoss(*handle->handle);
  Remove(*handle, handle->end_cause);
  files::Handle& open = *handle->handle;
  files_.AbandonHandle(open);
  if (const Status status = co_await files_.Close(open); status != Status::kSuccess) {
    environment_.logger.warn("cannot close a disconnected durable handle: {}",
                             GetStatusName(status));
  }
  handle->handle = nullptr;
}

Task<> DurableTable::VisitHandles(Function<void(const DurableHandlePointer&)> visitor) {
  WorkQuota quota(environment_.scheduler, kVisitBatchSize);
  for (auto entry = handles_.begin(); entry != handles_.end();) {
    const HandleId id = entry->first;
    visitor(entry->second);
    if (quota.Consume()) co_await quota.Yield();
    entry = handles_.upper_bound(id);
  }
}

}  // namespace godwit::sessions
