#include "sessions/continuity/durable_table.h"

#include <algorithm>

#include "base/wire_structure.h"
#include "effects/work_quota.h"
#include "files/handles/handle.h"
#include "files/handles/handle_transfer.h"
#include "files/io/cache_owners.h"
#include "records/codec.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

using records::Caching;
using records::LeaseTable;
using Phase = DurableHandle::Phase;

constexpr Duration kIdlePollInterval = 1ms;
constexpr Duration kBreakPollInterval = 10ms;
constexpr Duration kExpectedReconnectionTimeout = 5s;
constexpr std::size_t kRelocationBatchSize = 1024;

// After its grace period, a resilient handle loses only its read and handle caching.
bool SurvivesBreak(const DurableHandle& handle, Time now) {
  return handle.IsAwaited(now) ||
         (handle.phase != Phase::kAttached && handle.handle != nullptr && handle.IsKept() &&
          handle.durability.is_resilient() && !handle.HasCaching(Caching::kWrite));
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
  backups_.Store(*durable);
  return durable;
}

DurableHandlePointer DurableTable::ImportLiveHandle(HandleId id, Durability durability,
                                                    files::Handle& handle) {
  DurableHandlePointer durable = Insert(id, std::move(durability), *handle.claim);
  durable->handle = &handle;
  durable->is_moving = true;
  return durable;
}

void DurableTable::EndMove(DurableHandle& handle) {
  handle.restored_state.reset();
  if (std::exchange(handle.is_moving, false)) backups_.Store(handle);
}

DurableHandlePointer DurableTable::ReplaceWithPlaceholder(DurableHandle& handle,
                                                          HandleState state) {
  records::HandleClaim& claim =
      GetLeases().CreatePlaceholder(handle.claim->file->key, GetShareMode(state));
  GetLeases().ImportLease({&claim, state.id()}, *handle.GetLease(), handle.claim);
  claim.lease->is_arriving = false;
  handle.claim->open.state = locking::OpenState::kClosing;
  Remove(handle);
  DurableHandlePointer placeholder = Insert(handle.id, state.durability(), claim);
  placeholder->phase = Phase::kImported;
  placeholder->disconnection_time = environment_.scheduler.GetTime();
  placeholder->restored_state = std::make_unique<HandleState>(std::move(state));
  return placeholder;
}

void DurableTable::StoreBackups(const records::HandleClaim& claim) {
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    const DurableHandlePointer handle = Find(HandleId{member.id});
    if (handle && !member.is_backed_up) backups_.Store(*handle);
  }
}

Task<> DurableTable::SynchronizeBackups(const records::HandleClaim& claim) {
  std::vector<DurableHandlePointer> handles;
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    DurableHandlePointer handle = Find(HandleId{member.id});
    if (handle && !member.is_backed_up) handles.push_back(std::move(handle));
  }
  for (const DurableHandlePointer& handle : handles) co_await backups_.Synchronize(handle);
}

Task<> DurableTable::WithdrawBackups(const records::HandleClaim& claim) {
  std::vector<DurableHandlePointer> handles;
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    if (member.is_backed_up) handles.push_back(Find(HandleId{member.id}));
  }
  for (const DurableHandlePointer& handle : handles) co_await backups_.Withdraw(handle);
}

Task<> DurableTable::UpdateBackups(const records::HandleClaim& claim) {
  std::vector<DurableHandlePointer> handles;
  for (const records::LeaseHandle& member : LeaseTable::GetHandles(claim)) {
    if (!member.is_backed_up) continue;
    DurableHandlePointer handle = Find(HandleId{member.id});
    if (handle->IsExportOutdated(files_)) handles.push_back(std::move(handle));
  }
  for (const DurableHandlePointer& handle : handles) co_await backups_.Synchronize(handle);
}

bool DurableTable::Disconnect(const DurableHandlePointer& handle, bool is_drained) {
  handle->durability.set_is_drained(is_drained);
  if (!handle->IsKept()) return false;
  handle->phase = Phase::kBusy;
  if (!EndBreak(*handle)) tasks_.Spawn(WatchBreak(handle));
  return true;
}

void DurableTable::Remove(DurableHandle& handle) {
  backups_.Abandon(handle);
  EndReplay(handle);
  handle.claim = nullptr;
  handle.timeout.reset();
  handles_.erase(handle.id);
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

Task<> DurableTable::Reopen(DurableHandle& handle, const files::Tree& tree, SessionId session) {
  const HandleState& state = *handle.restored_state;
  const records::LeaseRequest lease{.is_reconnection = true};
  // An inherited ACL rarely grants these, but a creator has them if it requested them.
  using enum files::AccessMask;
  const files::AccessMask access{state.access()};
  const files::AccessMask creator_rights =
      handle.durability.is_creator() ? access & (kWritePermissions | kWriteOwner | kDeleteChild)
                                     : kNone;
  const auto opened = co_await files_.Open(tree, handle.durability.path(),
                                           {.access = access & ~creator_rights,
                                            .share = GetShareMode(state).share,
                                            .kind = files::FileKind::kRegular,
                                            .is_write_through = state.is_write_through(),
                                            .session = session,
                                            .lease = &lease});
  if (!opened) {
    handle.is_discarded = true;
    co_return;
  }
  files::Handle& open = *opened->handle;
  if (GetFileKey(open) != handle.claim->file->key ||
      open.identity.birth_time.time_since_epoch().count() != state.birth_time()) {
    handle.is_discarded = true;
    std::ignore = co_await files_.Close(open);
    co_return;
  }
  if (!tree.options.is_read_only) open.access |= creator_rights;
  files::HandleTransfer::ImportFixedTime(state, open);
  GetLeases().ReplacePlaceholder(*handle.claim, *open.claim);
  handle.claim = open.claim;
  handle.handle = &open;
  // The writes of the dead node can still be unsynced.
  if (!co_await RestoreLocks(open, state) || (HasAccess(open, locking::Access::kWrite) &&
                                              co_await files_.Flush(open) != Status::kSuccess)) {
    handle.is_discarded = true;
  }
  handle.restored_state.reset();
}

bool DurableTable::Attach(const DurableHandlePointer& handle, SessionId session) {
  EndBreak(*handle);
  if (!handle->IsKept()) return false;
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
  if (handle.handle != nullptr) files::HandleTransfer::YieldHandle(*handle.handle, destination);
}

Result<std::vector<DurableHandlePointer>> DurableTable::ImportHandles(
    const HandleSet& set, std::span<const files::TreePointer> trees) {
  files::HandleTransfer transfer(files_);
  const auto can_import = [&](const HandleState& state) {
    // A concurrent reconnection of another handle of the lease can be importing all of them.
    return !handles_.contains(HandleId{state.id()});
  };
  if (!std::ranges::all_of(set.handles(), can_import)) return Fail(Status::kPending);
  const records::RecordKey key = GetFileKey(set);
  std::optional<records::LeaseState> lease;
  if (set.has_lease()) lease = DecodeLease(set.lease());
  // Only the previous node was told of the directory's changes.
  if (lease && set.handles(0).is_directory()) lease = records::RemoveCaching(*lease);
  if (lease && !GetLeases().CanImportLease(key, *lease)) {
    if (const Status status = CheckCachingCanEnd(set); status != Status::kSuccess)
      return Fail(status);
    lease = records::RemoveCaching(*lease);
    if (!GetLeases().CanImportLease(key, *lease)) lease.reset();
  }

  std::vector<DurableHandlePointer> handles;
  for (const HandleState& state : set.handles()) {
    files::Handle* const open = state.is_placeholder()
                                    ? nullptr
                                    : &transfer.ImportHandle(*trees[state.options_index()], state);
    records::HandleClaim& claim =
        open != nullptr ? *open->claim : GetLeases().CreatePlaceholder(key, GetShareMode(state));
    if (lease) {
      GetLeases().ImportLease({&claim, state.id()}, *lease,
                              handles.empty() ? nullptr : handles.front()->claim);
    }
    DurableHandle& handle =
        *handles.emplace_back(Insert(HandleId{state.id()}, state.durability(), claim));
    handle.phase = Phase::kImported;
    handle.handle = open;
    handle.has_imported_locks = open != nullptr && !state.claim().ranges().empty();
    if (open == nullptr) handle.restored_state = std::make_unique<HandleState>(state);
    handle.disconnection_time =
        environment_.scheduler.GetTime() - Duration(state.disconnected_duration());
  }
  return handles;
}

void DurableTable::CompleteImport(std::span<const DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    handle->phase = Phase::kBusy;
    handle->has_imported_locks = false;
    if (!handle->is_discarded) LeaseTable::SetProvisional(*handle->claim, false);
    if (handle->handle == nullptr) continue;
    files::HandleTransfer::CompleteAdoption(*handle->handle);
    GetLeases().NoteLockRequest(handle->claim->file->key);
  }
  for (const DurableHandlePointer& handle : handles) Settle(handle);
}

void DurableTable::DiscardCopies(std::span<const DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    records::HandleClaim& claim = *handle->claim;
    handle->is_discarded = false;
    Remove(*handle);
    GetLeases().RemoveMovedHandle(claim);
  }
  for (const DurableHandlePointer& handle : handles) {
    if (handle->handle != nullptr)
      files::HandleTransfer(files_).DiscardHandle(*std::exchange(handle->handle, nullptr));
  }
}

void DurableTable::Discard(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  if (!handle || handle->phase == Phase::kAttached) return;
  handle->is_discarded = true;
  if (handle->phase != Phase::kDisconnected) return;
  handle->phase = Phase::kBusy;
  environment_.scheduler.Post([this, handle] { Settle(handle); });
}

void DurableTable::HandleBreak(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  if (!handle || !SurvivesBreak(*handle, environment_.scheduler.GetTime())) return Discard(id);
  tasks_.Spawn(WatchBreak(handle));
}

void DurableTable::DiscardHandles(HandleFilter filter) {
  for (const auto& [id, handle] : handles_) {
    if (!filter(handle->durability)) continue;
    handle->is_discarded = true;
    Discard(id);
  }
}

void DurableTable::ExpectReconnections(const std::string& client) {
  const Time now = environment_.scheduler.GetTime();
  absl::erase_if(reconnection_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  reconnection_deadlines_[client] = now + kExpectedReconnectionTimeout;
}

bool DurableTable::IsReconnectionExpected(HandleId id) const {
  const DurableHandlePointer handle = Find(id);
  if (!handle || handle->phase == Phase::kAttached || !handle->IsKept()) return false;
  if (handle->IsAwaited(environment_.scheduler.GetTime())) return true;
  const std::optional<records::LeaseKey> key = handle->GetLease()->key;
  if (!key || !handle->HasCaching(Caching::kWrite)) return false;
  const auto deadline = reconnection_deadlines_.find(std::string(GetBytes(key->client)) +
                                                     handle->durability.user_sid());
  return deadline != reconnection_deadlines_.end() &&
         deadline->second > environment_.scheduler.GetTime();
}

void DurableTable::StartWithdrawal(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  if (handle->withdrawal_count == 0) tasks_.Spawn(backups_.Withdraw(handle));
}

void DurableTable::HandleChange(std::span<const NodeId> dead_nodes) {
  tasks_.Spawn(RelocateBackups());
  if (dead_nodes.empty()) return;
  // The successor of a dead node has its ID, but not its backups.
  const auto is_dead = [&](NodeId node) { return std::ranges::count(dead_nodes, node) > 0; };
  for (const auto& [id, handle] : handles_) {
    if (std::erase_if(handle->backup_nodes, is_dead) > 0) backups_.Store(*handle);
  }
}

DurableHandlePointer DurableTable::Insert(HandleId id, Durability durability,
                                          records::HandleClaim& claim) {
  auto handle = std::make_shared<DurableHandle>();
  handle->id = id;
  handle->durability = std::move(durability);
  handle->claim = &claim;
  handles_.emplace(id, handle);
  if (handle->durability.has_replay_action()) creates_[handle->durability.create_id()] = id;
  return handle;
}

bool DurableTable::EndBreak(DurableHandle& handle) {
  const std::optional<records::LeaseState> lease = handle.GetLease();
  if (!lease || !lease->is_breaking) return true;
  if (!SurvivesBreak(handle, environment_.scheduler.GetTime())) {
    Discard(handle.id);
  } else if (HasAttachedSibling(handle)) {
    return false;
  } else if (HasAny(lease->caching, Caching::kWrite)) {
    GetLeases().WithdrawBreak(*handle.claim);  // It is sent again after the reconnection.
  } else {
    GetLeases().EndCaching(*handle.claim);  // The response to the reconnection tells the client.
  }
  return true;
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
  if (!handle.timeout) handle.timeout = std::make_unique<Timer>(environment_.scheduler);
  const Time now = environment_.scheduler.GetTime();
  const Time grace_end = *handle.disconnection_time + kGracePeriod;
  const Time time = std::min(handle.GetExpiryTime(), now < grace_end ? grace_end : Time::max());
  handle.timeout->Start(std::max(time - now, Duration{}), [this, &handle] {
    if (handle.phase != Phase::kDisconnected) return;
    if (environment_.scheduler.GetTime() < handle.GetExpiryTime()) return StartExpiryTimer(handle);
    Discard(handle.id);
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
  if (!handle->disconnection_time) handle->disconnection_time = environment_.scheduler.GetTime();
  StartExpiryTimer(*handle);
  backups_.Relocate(*handle);
}

Task<> DurableTable::CloseHandle(DurableHandlePointer handle) {
  environment_.counters.Increment("durable.discarded");
  handle->is_discarded = true;
  co_await backups_.Withdraw(handle);
  if (handle->MayResendCachedWrites() && !handle->HasRequests())
    co_await files_.GetCacheOwners().RecordLoss(*handle->handle);
  records::HandleClaim& claim = *handle->claim;
  Remove(*handle);
  if (handle->handle == nullptr) co_return GetLeases().RemoveMovedHandle(claim);
  files::Handle& open = *handle->handle;
  handle->extension.reset();
  files_.AbandonHandle(open);
  if (const Status status = co_await files_.Close(open); status != Status::kSuccess) {
    environment_.logger.warn("cannot close a disconnected durable handle: {}",
                             GetStatusName(status));
  }
  handle->handle = nullptr;
}

Task<bool> DurableTable::RestoreLocks(files::Handle& handle, const HandleState& state) {
  using files::LockElement;
  using locking::RangeMode;
  // A handle's shared lock may overlap its exclusive one only if it is taken later.
  for (const RangeMode mode : {RangeMode::kExclusive, RangeMode::kShared}) {
    const std::uint32_t flags =
        (mode == RangeMode::kShared ? LockElement::kShared : LockElement::kExclusive) |
        LockElement::kFailImmediately;
    for (const auto& entry : state.claim().ranges()) {
      const locking::RangeLock lock = records::Decode(entry.range()).lock;
      const LockElement element{lock.range, flags};
      if (lock.mode == mode && !co_await files_.ChangeLocks(handle, {&element, 1})) co_return false;
    }
  }
  co_return true;
}

Task<> DurableTable::RelocateBackups() {
  WorkQuota quota(environment_.scheduler, kRelocationBatchSize);
  for (auto entry = handles_.begin(); entry != handles_.end();) {
    const HandleId id = entry->first;
    backups_.Relocate(*entry->second);
    if (quota.Consume()) co_await quota.Yield();
    entry = handles_.upper_bound(id);
  }
}

}  // namespace godwit::sessions
