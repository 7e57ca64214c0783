#include "sessions/continuity/durable_table.h"

#include <algorithm>

#include "base/wire_structure.h"
#include "effects/work_quota.h"
#include "files/handles/handle.h"
#include "files/handles/handle_transfer.h"
#include "records/codec.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

using records::LeaseTable;
using Phase = DurableHandle::Phase;

constexpr Duration kIdlePollInterval = 1ms;
constexpr Duration kExpectedReconnectionTimeout = 5s;
constexpr std::size_t kRelocationBatchSize = 1024;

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

std::vector<records::LeaseKey> DurableTable::ListCachingKeys(const records::Guid& client) const {
  std::vector<records::LeaseKey> keys = caching_ends_.ListLeaseKeys(client);
  for (const auto& [id, handle] : handles_) {
    if (const auto key = handle->FindCachingKey(); key && key->client == client)
      keys.push_back(*key);
  }
  return keys;
}

std::optional<HandleId> DurableTable::FindCreate(const std::string& create_id) const {
  const auto entry = creates_.find(create_id);
  return entry == creates_.end() ? std::nullopt : std::optional(entry->second);
}

void DurableTable::EndReplay(DurableHandle& handle) {
  if (!handle.state.has_replay_action()) return;
  handle.state.clear_replay_action();
  if (FindCreate(handle.state.create_id()) == handle.GetId())
    creates_.erase(handle.state.create_id());
  if (!handle.backup_nodes.empty()) backups_.Store(handle);
}

DurableHandlePointer DurableTable::AddHandle(proto::durable::Handle state, files::Handle& handle) {
  DurableHandlePointer durable = Insert(std::move(state), *handle.claim);
  durable->handle = &handle;
  durable->has_volatile_writes = handle.is_modified && CanLoseWrites(handle);
  backups_.Store(*durable);
  return durable;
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
    if (handle->IsStateOutdated(files_)) handles.push_back(std::move(handle));
  }
  for (const DurableHandlePointer& handle : handles) co_await backups_.Synchronize(handle);
}

void DurableTable::AwaitReconnection(DurableHandle& handle) {
  handle.state.set_is_reconnection_awaited(true);
  handle.reconnection_deadline = environment_.scheduler.GetTime() + kRetentionTimeout;
  backups_.Store(handle);
}

void DurableTable::Remove(DurableHandle& handle) {
  if (handle.is_discarded) caching_ends_.AddLostHandle(handle.GetId(), handle.FindCachingKey());
  path_pins_.erase(handle.GetId());
  backups_.Abandon(handle);
  EndReplay(handle);
  handle.claim = nullptr;
  handle.timeout.reset();
  handles_.erase(handle.GetId());
}

Task<Status> DurableTable::SyncHandle(DurableHandlePointer handle) {
  files::Handle& open = *handle->handle;
  Status status = Status::kSuccess;
  if (open.is_modified && HasAccess(open, locking::Access::kWrite))
    status = co_await files_.Flush(open);
  handle->is_discarded |= status != Status::kSuccess;
  handle->has_volatile_writes = false;
  co_return status;
}

void DurableTable::Settle(const DurableHandlePointer& handle) {
  tasks_.Spawn(SettleHandle(handle));
}

void DurableTable::Connect(DurableHandle& handle, SessionId session) {
  handle.phase = Phase::kConnected;
  handle.claim->session = session;
  handle.timeout.reset();
  handle.charge.reset();
  handle.state.clear_is_reconnection_awaited();
  handle.reconnection_deadline = {};
  path_pins_.erase(handle.GetId());
  handle.claim->lease->lease.MarkResumed();
  handle.state.set_connection_count(handle.state.connection_count() + 1);
  backups_.Store(handle);
}

std::vector<DurableHandlePointer> DurableTable::AddPlaceholders(
    const proto::durable::Lease& lease) {
  std::vector<DurableHandlePointer> handles;
  for (const proto::durable::Handle& state : lease.handles()) {
    if (handles_.contains(HandleId{state.id()})) continue;
    records::HandleClaim* placeholder =
        handles.empty()
            ? GetLeases().CreatePlaceholder(records::Decode(lease.file()), DecodeLease(lease),
                                            state.id(), GetShareMode(state))
            : &GetLeases().AddPlaceholder(*handles.front()->claim, state.id(), GetShareMode(state));
    if (placeholder == nullptr) break;
    handles.push_back(Insert(state, *placeholder));
    handles.back()->phase = Phase::kBusy;
    PinPath(*handles.back());
  }
  return handles;
}

Task<> DurableTable::ReplaceWithPlaceholder(DurableHandlePointer handle) {
  handle->UpdateState(files_);
  PinPath(*handle);
  files::Handle& open = *std::exchange(handle->handle, nullptr);
  handle->claim =
      &GetLeases().AddPlaceholder(*open.claim, handle->state.id(), open.claim->open.mode);
  LeaseTable::SetBackedUp(*handle->claim, !handle->backup_nodes.empty());
  LeaseTable::SetBackedUp(*open.claim, false);
  handle->extension.reset();
  co_await GetLeases().AnnouncePlaceholder(*handle->claim);
  // The close syncs the writes. Its error could reach no client, so the reconnection fails instead.
  if (co_await files_.Close(open) != Status::kSuccess) handle->is_discarded = true;
  handle->has_volatile_writes = false;
  Settle(handle);
}

Task<> DurableTable::Reopen(DurableHandle& handle, const files::Tree& tree, SessionId session) {
  const proto::durable::Handle& state = handle.state;
  const records::LeaseRequest lease{.is_reconnection = true};
  // An inherited ACL rarely grants these, but a creator has them if it requested them.
  using enum files::AccessMask;
  const files::AccessMask access{state.access()};
  const files::AccessMask creator_rights =
      state.is_creator() ? access & (kWritePermissions | kWriteOwner | kDeleteChild) : kNone;
  const auto opened =
      co_await files_.Open(tree, state.path(),
                           {.access = access & ~creator_rights,
                            .share = static_cast<locking::Access>(state.share_access()),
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
  GetLeases().ReplacePlaceholder(*handle.claim, *open.claim);
  handle.claim = open.claim;
  handle.handle = &open;
  if (const auto time = handle.GetFixedModificationTime())
    open.fixed_modification_time = std::make_unique<FileTime>(*time);
  // After a crash, the writes of the previous node can still be unsynced.
  if (!co_await RestoreLocks(handle) || (HasAccess(open, locking::Access::kWrite) &&
                                         co_await files_.Flush(open) != Status::kSuccess)) {
    handle.is_discarded = true;
  }
}

void DurableTable::RemovePlaceholder(DurableHandle& handle) {
  records::HandleClaim& placeholder = *handle.claim;
  Remove(handle);
  GetLeases().RemovePlaceholder(placeholder);
}

void DurableTable::Discard(HandleId id) {
  const DurableHandlePointer handle = Find(id);
  if (!handle || handle->phase == Phase::kConnected) return;
  handle->is_discarded = true;
  if (std::exchange(handle->phase, Phase::kBusy) == Phase::kBusy) return;
  environment_.scheduler.Post([this, handle] { Settle(handle); });
}

void DurableTable::DiscardHandles(HandleFilter filter) {
  for (const auto& [id, handle] : handles_) {
    if (!filter(handle->state)) continue;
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
  if (!handle || handle->phase == Phase::kConnected || !handle->IsRestorable()) return false;
  if (handle->reconnection_deadline > environment_.scheduler.GetTime()) return true;
  const std::optional<records::LeaseKey> key = handle->GetLease()->key;
  if (!key) return false;
  const auto deadline =
      reconnection_deadlines_.find(std::string(GetBytes(key->client)) + handle->state.user_sid());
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
    const bool has_lost_end = handle->caching_end_node && is_dead(*handle->caching_end_node);
    if (has_lost_end) handle->caching_end_node.reset();
    if (std::erase_if(handle->backup_nodes, is_dead) > 0 || has_lost_end) backups_.Store(*handle);
  }
}

DurableHandlePointer DurableTable::Insert(proto::durable::Handle state,
                                          records::HandleClaim& claim) {
  auto handle = std::make_shared<DurableHandle>();
  handle->state = std::move(state);
  handle->claim = &claim;
  if (handle->state.is_reconnection_awaited()) {
    handle->reconnection_deadline =
        environment_.scheduler.GetTime() + Duration(handle->state.retention_time());
  }
  handles_.emplace(handle->GetId(), handle);
  if (handle->state.has_replay_action()) creates_[handle->state.create_id()] = handle->GetId();
  return handle;
}

void DurableTable::PinPath(const DurableHandle& handle) {
  const Duration timeout = handle.reconnection_deadline - environment_.scheduler.GetTime();
  if (timeout <= 0s) return;
  PathPin& entry = path_pins_[handle.GetId()];
  entry.pin = files::HandleTransfer(files_).PinPath(handle.state.stored_path());
  entry.timeout = std::make_unique<Timer>(environment_.scheduler);
  entry.timeout->Start(timeout, [&entry] { entry.pin = records::ScopedLock(); });
}

// The requests of the lost connection can still take a lock.
Task<> DurableTable::WaitUntilIdle(const DurableHandle& handle) {
  while (handle.IsRestorable() && handle.HasRequests()) {
    co_await SleepFor(environment_.scheduler, kIdlePollInterval);
  }
}

Task<> DurableTable::SettleHandle(DurableHandlePointer handle) {
  co_await WaitUntilIdle(*handle);
  if (!handle->IsRestorable()) co_return co_await CloseHandle(handle);
  handle->phase = Phase::kDisconnected;
  if (!handle->timeout) {
    handle->timeout = std::make_unique<Timer>(environment_.scheduler);
    // Without handle caching, its share mode refuses other opens without a break.
    const Duration timeout =
        handle->HasDurableLease()
            ? Duration(handle->state.timeout())
            : std::max(handle->reconnection_deadline - environment_.scheduler.GetTime(),
                       Duration{});
    handle->timeout->Start(timeout, [this, id = handle->GetId()] { Discard(id); });
  }
  backups_.Relocate(*handle);
}

// During a break, the request that has started it still waits.
Task<> DurableTable::RecordCachingEnd(DurableHandlePointer handle) {
  const auto may_have_writes = [&handle] {
    return handle->claim != nullptr && handle->MayResendCachedWrites() &&
           MayHaveCachedWrites(*handle->claim) && !handle->claim->lease->is_provisional;
  };
  if (handle->claim != nullptr)
    caching_ends_.AddLostHandle(handle->GetId(), handle->FindCachingKey());
  // The change time of a recent write is valid evidence only after kMaxClockTick.
  for (const bool is_retry : {false, true}) {
    if (is_retry) co_await SleepFor(environment_.scheduler, 2 * kMaxClockTick);
    if (!may_have_writes()) co_return;
    handle->UpdateState(files_);
    const WallTime start_time = environment_.scheduler.GetWallTime();
    const std::optional<files::FileInfo> file = co_await files::HandleTransfer(files_).ReadFileInfo(
        handle->claim->file->key, handle->state.stored_path());
    if (!file || !may_have_writes()) co_return;
    const std::uint32_t tag = MakeCacheTag(*handle->claim, *file, start_time);
    caching_ends_.AddEnd(handle->GetId(), tag, handle->FindCachingKey());
    if (tag != kUnknownStateTag) co_return;
  }
}

Task<> DurableTable::CloseHandle(DurableHandlePointer handle) {
  environment_.counters.Increment("durable.discarded");
  handle->is_discarded = true;
  co_await backups_.Withdraw(handle);
  co_await RecordCachingEnd(handle);
  if (handle->handle == nullptr) co_return RemovePlaceholder(*handle);
  files::Handle& open = *handle->handle;
  Remove(*handle);
  handle->extension.reset();
  files_.AbandonHandle(open);
  if (const Status status = co_await files_.Close(open); status != Status::kSuccess) {
    environment_.logger.warn("cannot close a disconnected durable handle: {}",
                             GetStatusName(status));
  }
}

Task<bool> DurableTable::RestoreLocks(DurableHandle& handle) {
  using files::LockElement;
  for (const auto& message : handle.state.locks()) {
    const locking::RangeLock lock = records::Decode(message).lock;
    const bool is_shared = lock.mode == locking::RangeMode::kShared;
    const LockElement element{lock.range,
                              (is_shared ? LockElement::kShared : LockElement::kExclusive) |
                                  LockElement::kFailImmediately};
    if (!co_await files_.ChangeLocks(*handle.handle, {&element, 1})) co_return false;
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
