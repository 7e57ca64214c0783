#include "records/leases/lease_table.h"

#include <algorithm>

#include <xxhash.h>

namespace godwit::records {
namespace {

using enum Caching;

constexpr std::array kCachingKinds = {kRead, kHandle, kWrite};
constexpr Duration kRefusedRequestInterval = 1s;
constexpr Duration kReconnectionPollInterval = 10ms;
// A request on one handle of a lease takes time linear in them. A further open gets no lease.
constexpr std::size_t kMaxHandleCountPerLease = 1024;
// A client can delay its acknowledgement until its own write completes, which may wait in turn.
constexpr Duration kMaxReadBreakDelay = 1s;

constexpr Revocation kHandleRevocation{.revoked = kHandle, .cause = kHandle};

bool IsStream(const RecordKey& key) { return key.name_hash != 0; }
RecordKey GetFileKey(const RecordKey& stream) {
  return MakeFileKey(stream.file_system_id, stream.inode);
}

// Linux keeps the pages of a lost lease until its last close, and would use them again.
bool CanUpgrade(const FileLease& lease, const LeaseRequest& request) {
  return !request.is_key_of_inode || lease.GetState().caching != kNone;
}

bool AwaitsStreamClose(const LeasedFile& file, const Revocation& revocation) {
  return HasAny(revocation.cause, kHandle) && !file.closing_stream_handles.empty();
}

bool IsAffected(const LeaseEntry& entry, const Revocation& revocation) {
  const LeaseState& state = entry.lease.GetState();
  const auto conflicts = [&](const LeaseHandle& handle) {
    return HasModeConflict(handle.claim->open.mode, *revocation.mode);
  };
  if (entry.lease.IsOplock()) {
    const bool is_own = entry.handles.front().claim->open.id == revocation.own_handle;
    if (is_own && state.caching != kRead) return false;
  } else if (revocation.is_for_oplocks || state.key == revocation.own_key) {
    return false;
  }
  return !revocation.mode || std::ranges::any_of(entry.handles, conflicts);
}

}  // namespace

bool MustRevoke(const LeaseEntry& entry, const Revocation& revocation) {
  return HasAny(entry.lease.GetEnforcedCaching(), revocation.cause) &&
         IsAffected(entry, revocation);
}

Caching LeasedFile::GetEnforcedCaching() const {
  Caching caching = kNone;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) caching = caching | kCachingKinds[index];
  }
  return caching;
}

void LeasedFile::CountLease(const FileLease& lease, int amount) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (HasAny(lease.GetEnforcedCaching(), kCachingKinds[index])) counts[index] += amount;
  }
  if (lease.IsOplock() && lease.GetState().caching != kNone) oplock_count += amount;
}

void LeaseTable::PrepareGrant(HandleClaim& handle, const LeaseRequest& request, bool is_delegated) {
  const RecordKey key = handle.file->key;
  LeasedFile& file = FindOrCreateFile(key);
  handle.awaits_lease = true;
  ++file.request_count;
  if (request.key && handle.intent == OpenIntent::kTruncation)
    file.truncation_keys[&handle] = *request.key;
  const Time now = environment_.scheduler.GetTime();
  if (is_delegated) RetainClaim(file);
  const Caching requested = request.caching;
  if (IsStream(key) && HasAny(requested, kHandle)) SetStreamCached(key, true);
  if (!HasAny(requested, kRead) || HasAll(file.claim.GetAvailable(), requested) ||
      file.claim.IsRequestPending() || history_.IsContended(key, now) ||
      (is_delegated && now < file.next_request_time)) {
    return;
  }
  file.claim.Request(
      requested, request.file_size, [this, &file, requested](const wire::OperationResult& result) {
        if (result.caching() != ToInteger(requested)) {
          file.next_request_time = environment_.scheduler.GetTime() + kRefusedRequestInterval;
        }
        UpdateFile(file);
      });
}

HandleClaim* LeaseTable::FindReadCachingClaim(const HandleClaim& handle) const {
  const bool may_cache = handle.lease != nullptr
                             ? HasAny(handle.lease->lease.GetState().caching, kRead)
                             : handle.awaits_lease;
  const LeasedFile* file = may_cache ? FindFile(handle.file->key) : nullptr;
  return file != nullptr ? file->claim.FindReadClaim() : nullptr;
}

Task<> LeaseTable::WaitForClaim(RecordKey key) {
  for (LeasedFile* file = FindFile(key); file != nullptr && file->claim.IsRequestPending();
       file = FindFile(key)) {
    co_await file->change.Wait();
  }
}

bool LeaseTable::CanCacheStreamHandle(const RecordKey& stream) const {
  const LeasedFile* file = FindFile(GetFileKey(stream));
  const FileClaims* claims = claims_.Find(GetFileKey(stream));
  return file != nullptr && HasAny(file->claim.GetAvailable(), kHandle) &&
         std::ranges::none_of(claims->links, [](const LinkClaim& link) {
           return link.state.NeedsUnlink() || link.state.names.size() > 1;
         });
}

std::vector<RecordKey> LeaseTable::ListAffectedStreams(const RecordKey& key,
                                                       const Revocation& revocation) const {
  // A stream's share mode denies only the deletion of its file.
  if (!HasAny(revocation.cause, kHandle) ||
      (revocation.mode && !HasAny(revocation.mode->access, locking::Access::kDelete))) {
    return {};
  }
  const LeasedFile* file = FindFile(key);
  if (file == nullptr) return {};
  return {file->cached_streams.begin(), file->cached_streams.end()};
}

void LeaseTable::SetStreamCached(const RecordKey& stream, bool is_cached) {
  if (!is_cached) {
    LeasedFile* file = FindFile(GetFileKey(stream));
    if (file != nullptr && file->cached_streams.erase(stream) > 0) UpdateFile(*file);
    return;
  }
  LeasedFile& file = FindOrCreateFile(GetFileKey(stream));
  file.cached_streams.insert(stream);
  if (HasAny(file.claim.GetAvailable(), kHandle) || file.claim.IsRequestPending()) return;
  file.claim.Request(kHandle, /*file_size=*/0,
                     [this, &file](const wire::OperationResult& /*result*/) { UpdateFile(file); });
}

std::optional<LeaseKey> LeaseTable::FindTruncationKey(const HandleClaim& handle) const {
  if (!handle.awaits_lease) return std::nullopt;
  const auto& keys = FindFile(handle.file->key)->truncation_keys;
  const auto entry = keys.find(&handle);
  return entry == keys.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<LeaseState> LeaseTable::Grant(LeaseHandle handle, const LeaseRequest& request) {
  HandleClaim& claim = *handle.claim;
  if (!std::exchange(claim.awaits_lease, false)) return std::nullopt;
  LeasedFile& file = *FindFile(claim.file->key);
  --file.request_count;
  file.truncation_keys.erase(&claim);
  const std::optional<LeaseEntry*> own_entry = FindOwnLease(file, request);
  if (!own_entry) {
    UpdateFile(file);
    return std::nullopt;
  }
  LeaseEntry* entry = *own_entry;
  const Caching allowed = GetAllowedCaching(file, claim, request, entry);
  if (request.replaces_lost_lease || request.lost_cache != LostCache::kNone) {
    if (entry == nullptr) entry = &AddLease(file, FileLease(request, kNone));
    ChangeLease(*entry, [&](FileLease& lease) {
      if (request.lost_cache != LostCache::kNone)
        lease.ResumeLostLease(request.caching, allowed, request.lost_cache == LostCache::kValid);
      if (request.replaces_lost_lease) lease.WatchChanges(allowed);
      return std::nullopt;
    });
  } else if (entry == nullptr) {
    entry = &AddLease(file, FileLease(request, allowed));
  } else if (CanUpgrade(entry->lease, request)) {
    ChangeLease(*entry, [&](FileLease& lease) {
      lease.Upgrade(request.caching, allowed);
      return std::nullopt;
    });
  }
  entry->handles.push_back(handle);
  claim.lease = entry;
  UpdateFile(file);
  if (entry->lease.GetState().caching != kNone) environment_.counters.Increment("leases.granted");
  return entry->lease.GetState();
}

bool LeaseTable::WouldCacheWrites(const HandleClaim& handle, const LeaseRequest& request) {
  if (!handle.awaits_lease) return false;
  LeasedFile& file = *FindFile(handle.file->key);
  const std::optional<LeaseEntry*> entry = FindOwnLease(file, request);
  if (!entry) return false;
  const Caching allowed = GetAllowedCaching(file, handle, request, *entry);
  if (*entry == nullptr) return FileLease(request, allowed).MayHaveCachedWrites();
  FileLease lease = (*entry)->lease;
  if (CanUpgrade(lease, request)) lease.Upgrade(request.caching, allowed);
  return lease.MayHaveCachedWrites();
}

std::optional<LeaseEntry*> LeaseTable::FindOwnLease(const LeasedFile& file,
                                                    const LeaseRequest& request) const {
  const auto known = request.key ? leases_by_key_.find(*request.key) : leases_by_key_.end();
  if (known == leases_by_key_.end()) return nullptr;
  // The key can belong to a replaced file, or a concurrent open can have used it for another.
  LeaseEntry* const entry = known->second;
  const bool is_usable = &entry->file == &file && !entry->is_provisional &&
                         entry->handles.size() < kMaxHandleCountPerLease;
  return is_usable ? std::optional(entry) : std::nullopt;
}

Caching LeaseTable::GetAllowedCaching(LeasedFile& file, const HandleClaim& handle,
                                      const LeaseRequest& request, const LeaseEntry* own_entry) {
  FileClaims& claims = *handle.file;
  const Caching own_caching = own_entry != nullptr ? own_entry->lease.GetEnforcedCaching() : kNone;
  if (file.may_have_locks)
    file.may_have_locks = std::ranges::any_of(claims.handles, &HandleClaim::HasLocks);
  const auto prevents_caching = [range =
                                     GetCachedRange(request.file_size)](const HandleClaim& other) {
    return other.pending_request_count > 0 ||
           (other.ranges && range.length > 0 &&
            other.ranges->HasLockConflict({}, {range, locking::RangeMode::kExclusive}));
  };
  if ((file.may_have_locks && std::ranges::any_of(claims.handles, prevents_caching)) ||
      claims.change_count > 0 || handle.has_missed_change ||
      HasAny(file.GetEnforcedCaching() - own_caching, kWrite) ||
      history_.IsContended(file.key, environment_.scheduler.GetTime())) {
    return kNone;
  }
  Caching allowed = file.claim.GetAvailable();
  if (file.may_have_locks) allowed = allowed - kWrite;
  if (IsStream(file.key) && !CanCacheStreamHandle(file.key)) allowed = allowed - kHandle;
  const auto excludes_write_caching = [&](const HandleClaim& other) {
    if (&other == &handle || (own_entry != nullptr && other.lease == own_entry)) return false;
    return other.intent != OpenIntent::kAttributes ||
           (other.lease != nullptr && other.lease->lease.GetState().caching != kNone);
  };
  if (HasAny(allowed, kWrite) && std::ranges::any_of(claims.handles, excludes_write_caching)) {
    allowed = allowed - kWrite;
  }
  // A backup would restore the lease without protecting its cached writes.
  if (own_entry != nullptr && std::ranges::any_of(own_entry->handles, &LeaseHandle::has_backup)) {
    allowed = allowed - kWrite;
  }
  // An earlier handle's file ID names no grant, and its flush may be on record.
  if (own_entry != nullptr && request.is_key_of_inode &&
      std::ranges::any_of(own_entry->handles, &LeaseHandle::CanWrite))
    allowed = allowed - kWrite;
  // As in Windows, an oplock and a handle lease exclude each other.
  if (!request.key && HasAny(file.GetEnforcedCaching(), kHandle)) return kNone;
  // A cached handle would outlast its name.
  const LinkClaim* link = claims.FindLink(handle.open.link);
  const bool is_name_changing =
      link != nullptr && (link->state.NeedsUnlink() || link->state.names.size() > 1);
  return file.oplock_count > 0 || is_name_changing ? allowed - kHandle : allowed;
}

Result<Caching> LeaseTable::Acknowledge(const LeaseKey& key, Caching retained) {
  LeaseEntry* selected = nullptr;
  for (auto [entry, end] = leases_by_key_.equal_range(key); entry != end; ++entry) {
    if (entry->second->is_arriving) continue;
    if (selected == nullptr || entry->second->lease.GetState().is_breaking)
      selected = entry->second;
  }
  if (selected == nullptr) return Fail(Status::kObjectNameNotFound);
  return AcknowledgeEntry(*selected, retained);
}

Result<Caching> LeaseTable::Acknowledge(const HandleClaim& handle, Caching retained) {
  if (handle.lease == nullptr || !handle.lease->lease.IsOplock()) {
    return Fail(Status::kNoBreakInProgress);
  }
  return AcknowledgeEntry(*handle.lease, retained);
}

Result<Caching> LeaseTable::AcknowledgeEntry(LeaseEntry& entry, Caching retained) {
  Result<std::optional<LeaseBreak>> next_break;
  ChangeLease(entry, [&](FileLease& lease) {
    next_break = lease.Acknowledge(retained);
    if (next_break) entry.timeout.reset();
    if (next_break || !lease.GetState().is_breaking) entry.last_break.reset();
    return next_break ? *next_break : lease.AcknowledgeExpiry();
  });
  UpdateFile(entry.file);
  return next_break.map([&](const std::optional<LeaseBreak>& notification) {
    return notification ? notification->previous.caching : entry.lease.GetState().caching;
  });
}

std::optional<LeaseState> LeaseTable::GetState(const HandleClaim& handle) {
  return handle.lease != nullptr ? std::optional(handle.lease->lease.GetState()) : std::nullopt;
}

void LeaseTable::RepeatBreak(const HandleClaim& handle) {
  const LeaseEntry* entry = handle.lease;
  if (entry == nullptr || !entry->last_break) return;
  const LeaseState& state = entry->lease.GetState();
  if (!state.is_breaking && state.caching != kNone) return;  // It has been granted again.
  const auto is_of_session = [&](const LeaseHandle& other) {
    return other.claim->session == handle.session;
  };
  if (std::ranges::find_if(entry->handles, is_of_session)->claim != &handle) return;
  handlers_.send_break(GetHandles(handle), *entry->last_break);
}

std::optional<RecordKey> LeaseTable::FindFileKey(const LeaseKey& key) const {
  const HandleClaim* handle = FindHandle(key);
  if (handle == nullptr) return std::nullopt;
  const LinkClaim* link = handle->file->FindLink(handle->open.link);
  if (link != nullptr && link->state.NeedsUnlink()) return std::nullopt;
  return handle->file->key;
}

void LeaseTable::NoteStreamClose(const HandleClaim& handle, const HandleClaim& stream) {
  if (stream.lease == nullptr || !HasAny(stream.lease->lease.GetEnforcedCaching(), kHandle)) return;
  FindOrCreateFile(handle.file->key).closing_stream_handles.insert(&handle);
  ++closing_stream_count_;
}

void LeaseTable::RemoveHandle(HandleClaim& handle) {
  if (LeasedFile* file = closing_stream_count_ > 0 ? FindFile(handle.file->key) : nullptr) {
    closing_stream_count_ -= file->closing_stream_handles.erase(&handle);
    UpdateFile(*file);
  }
  if (!handle.awaits_lease && handle.lease == nullptr) return;
  LeasedFile& file = *FindFile(handle.file->key);
  if (std::exchange(handle.awaits_lease, false)) --file.request_count;
  file.truncation_keys.erase(&handle);
  if (LeaseEntry* entry = std::exchange(handle.lease, nullptr)) {
    const auto member = std::ranges::find(entry->handles, &handle, &LeaseHandle::claim);
    file.backup_count -= int{member->is_backed_up};
    entry->handles.erase(member);
    if (entry->handles.empty()) {
      file.CountLease(entry->lease, -1);
      if (const auto& key = entry->lease.GetState().key) {
        const auto is_entry = [entry](const auto& other) { return other.second == entry; };
        leases_by_key_.erase(
            std::find_if(leases_by_key_.lower_bound(*key), leases_by_key_.end(), is_entry));
      }
      file.leases.erase(entry->position);
    } else if (std::ranges::none_of(entry->handles, &LeaseHandle::CanWrite)) {
      ChangeLease(*entry, [](FileLease& lease) {
        lease.ForgetLostCache();
        return std::nullopt;
      });
    }
  }
  UpdateFile(file);
}

void LeaseTable::NoteLockRequest(const RecordKey& key) {
  if (LeasedFile* file = FindFile(key)) file->may_have_locks = true;
}

void LeaseTable::NoteCompletedChange(FileClaims& claims, locking::EntryId changer) {
  const LeasedFile* file = FindFile(claims.key);
  if (file == nullptr || file->request_count == 0) return;
  for (HandleClaim& handle : claims.handles) {
    handle.has_missed_change |= handle.awaits_lease && handle.open.id != changer;
  }
}

void LeaseTable::NoteDeletion(const RecordKey& key) {
  history_.Forget(key);
  WithholdCaching(key);
}

void LeaseTable::WithholdCaching(const RecordKey& key) {
  LeasedFile* file = FindFile(key);
  if (file == nullptr) return;
  file->claim.Withhold(kAll);
  file->next_request_time = {};
  UpdateFile(*file);
}

bool LeaseTable::HasConflict(const RecordKey& key, const Revocation& revocation) const {
  for (const RecordKey& stream : ListAffectedStreams(key, revocation)) {
    if (HasConflict(stream, kHandleRevocation)) return true;
  }
  const LeasedFile* file = FindFile(key);
  if (file != nullptr && AwaitsStreamClose(*file, revocation)) return true;
  if (file == nullptr || !HasAny(file->GetEnforcedCaching(), revocation.cause)) return false;
  return std::ranges::any_of(
      file->leases, [&](const LeaseEntry& entry) { return MustRevoke(entry, revocation); });
}

Task<> LeaseTable::Revoke(RecordKey key, Revocation revocation, bool is_remote) {
  co_await StartBreaks(key, revocation, is_remote);
  for (const RecordKey& stream : ListAffectedStreams(key, revocation))
    co_await StartBreaks(stream, kHandleRevocation, /*is_remote=*/false);
  // A lease normally has one break at a time (MS-SMB2 3.3.4.7), and its client reads from its cache
  // until the last one.
  while (revocation.cause == kRead && HasConflict(key, revocation)) {
    LeasedFile& file = *FindFile(key);
    bool is_deferred = false;
    for (LeaseEntry& entry : file.leases) {
      if (!entry.lease.GetState().is_breaking || !MustRevoke(entry, revocation) ||
          entry.is_arriving) {
        continue;
      }
      is_deferred = true;
      ScheduleReadBreak(entry);
    }
    if (is_deferred) {
      co_await file.change.Wait();
    } else {
      co_await StartBreaks(key, revocation, is_remote);
    }
  }
}

LeaseTag MakeLeaseTag(const Guid& key) {
  return LeaseTag{XXH3_64bits(key.data(), key.size()) | 1U};
}

void LeaseTable::BreakDirectoryLeases(const RecordKey& key, LeaseTag spared_lease, bool is_change) {
  LeasedFile* const directory = FindFile(key);
  if (directory == nullptr) return;
  int break_count = 0;
  for (LeaseEntry& entry : directory->leases) {
    if (entry.is_arriving || !HasAny(entry.lease.GetEnforcedCaching(), Caching::kRead) ||
        MakeLeaseTag(entry.lease.GetState().key.value().key) == spared_lease) {
      continue;
    }
    ++break_count;
    ChangeLease(entry, [](FileLease& lease) { return lease.Revoke(Caching::kAll); });
    ScheduleReadBreak(entry);
  }
  if (is_change && break_count > 0)
    history_.CountBreak(key, environment_.scheduler.GetTime(), break_count);
  UpdateFile(*directory);
}

void LeaseTable::ScheduleReadBreak(LeaseEntry& entry) {
  if (entry.read_break_timer || !entry.lease.CanSupersedeBreak()) return;
  entry.read_break_timer = std::make_unique<Timer>(environment_.scheduler);
  entry.read_break_timer->Start(
      kMaxReadBreakDelay, [this, &entry] { SendDeferredBreak(*entry.handles.front().claim); });
}

Task<> LeaseTable::StartBreaks(RecordKey key, Revocation revocation, bool is_remote) {
  // If this node died after a conflicting operation, and before its client is notified, a backup
  // would restore the lease.
  LeasedFile* file = FindFile(key);
  for (; file != nullptr; file = FindFile(key)) {
    // A claim that is only retained would keep write caching from other nodes.
    if (is_remote)
      file->claim.Withhold(file->leases.empty() && file->request_count == 0 ? kAll
                                                                            : revocation.revoked);
    if (IsReconnectionExpected(*file, revocation)) {
      co_await SleepFor(environment_.scheduler, kReconnectionPollInterval);
      continue;
    }
    const bool awaits_arrival = std::ranges::any_of(file->leases, [&](const LeaseEntry& entry) {
      return entry.is_arriving && MustRevoke(entry, revocation);
    });
    if (!awaits_arrival && !WithdrawBackups(key, revocation)) break;
    co_await file->change.Wait();
  }
  if (file == nullptr) co_return;
  bool has_notified = false;
  for (LeaseEntry& entry : file->leases) {
    if (!MustRevoke(entry, revocation)) continue;
    has_notified |= !entry.lease.GetState().is_breaking;
    ChangeLease(entry, [&](FileLease& lease) { return lease.Revoke(revocation.revoked); });
  }
  if (has_notified) history_.CountBreak(key, environment_.scheduler.GetTime());
  UpdateFile(*file);
}

Task<> LeaseTable::WaitForAcknowledgements(RecordKey key, Revocation revocation) {
  for (const RecordKey& stream : ListAffectedStreams(key, revocation))
    co_await WaitForAcknowledgements(stream, kHandleRevocation);
  const auto is_awaited = [&](const LeaseEntry& entry) {
    return entry.lease.GetState().is_breaking && IsAffected(entry, revocation);
  };
  for (LeasedFile* file = FindFile(key);
       file != nullptr &&
       (std::ranges::any_of(file->leases, is_awaited) || AwaitsStreamClose(*file, revocation));
       file = FindFile(key)) {
    co_await file->change.Wait();
  }
}

LeasedFile* LeaseTable::FindFile(const RecordKey& key) const {
  const auto entry = files_.find(key);
  return entry == files_.end() ? nullptr : entry->second.get();
}

LeasedFile& LeaseTable::FindOrCreateFile(const RecordKey& key) {
  std::unique_ptr<LeasedFile>& file = files_[key];
  if (!file) {
    // NOLINTNEXTLINE(modernize-make-unique): that would have to move the members.
    file.reset(new LeasedFile{key, {claims_, router_, key}, WaitQueue(environment_.scheduler)});
  }
  return *file;
}

LeaseEntry& LeaseTable::AddLease(LeasedFile& file, const FileLease& lease) {
  LeaseEntry& entry = file.leases.emplace_back(file, lease);
  entry.position = std::prev(file.leases.end());
  file.CountLease(lease, 1);
  if (const auto& key = lease.GetState().key) leases_by_key_.emplace(*key, &entry);
  return entry;
}

void LeaseTable::ChangeLease(LeaseEntry& entry,
                             absl::FunctionRef<std::optional<LeaseBreak>(FileLease&)> change) {
  entry.file.CountLease(entry.lease, -1);
  const std::optional<LeaseBreak> notification = change(entry.lease);
  entry.file.CountLease(entry.lease, 1);
  if (!entry.lease.CanSupersedeBreak()) entry.read_break_timer.reset();
  if (!entry.lease.GetState().is_breaking) {
    entry.timeout.reset();
  } else if (!entry.timeout) {
    StartBreakTimeout(entry, options_.lease_break_timeout);
  }
  if (!notification) return;
  entry.last_break = std::make_unique<LeaseBreak>(*notification);
  environment_.counters.Increment("leases.breaks");
  handlers_.send_break({entry.handles.data(), entry.handles.size()}, *notification);
}

void LeaseTable::StartBreakTimeout(LeaseEntry& entry, Duration timeout) {
  entry.break_deadline = environment_.scheduler.GetTime() + timeout;
  entry.timeout = std::make_unique<Timer>(environment_.scheduler);
  entry.timeout->Start(timeout, [this, &entry] { ExpireLease(entry); });
}

void LeaseTable::ExpireLease(LeaseEntry& entry) {
  // A backup would restore the handle with writes that another client's can now precede.
  if (HasAny(entry.lease.GetState().caching, kWrite) &&
      std::ranges::any_of(entry.handles, &LeaseHandle::has_backup)) {
    for (const LeaseHandle& handle : entry.handles) {
      if (handle.has_backup) handlers_.withdraw_backup(handle);
    }
    return entry.timeout->Start(kReconnectionPollInterval, [this, &entry] { ExpireLease(entry); });
  }
  environment_.counters.Increment("leases.break_timeouts");
  ChangeLease(entry, [](FileLease& lease) {
    lease.Expire();
    return std::nullopt;
  });
  UpdateFile(entry.file);
}

void LeaseTable::UpdateFile(LeasedFile& file) {
  const bool is_retained = file.retention_end != Time();
  Caching needed = file.GetEnforcedCaching();
  if (file.request_count > 0) needed = needed | file.claim.GetAvailable();
  if (is_retained) needed = needed | (file.claim.GetAvailable() - kWrite);
  const bool has_stream = !file.cached_streams.empty() || !file.closing_stream_handles.empty();
  if (has_stream) needed = needed | kHandle;
  file.claim.Retain(needed);
  file.change.NotifyAll();
  if (IsStream(file.key) && file.request_count == 0 && !HasAny(file.GetEnforcedCaching(), kHandle))
    SetStreamCached(file.key, false);
  if (file.leases.empty() && !has_stream && file.request_count == 0 && !is_retained &&
      !file.claim.IsRequestPending()) {
    files_.erase(RecordKey(file.key));
  }
}

void LeaseTable::RetainClaim(LeasedFile& file) {
  const Time end = environment_.scheduler.GetTime() + options_.delegation_idle_time;
  if (std::exchange(file.retention_end, end) == Time()) retentions_.emplace_back(end, file.key);
  if (retention_timer_.IsPending()) return;
  retention_timer_.Start(options_.delegation_idle_time, [this] { ReleaseIdleClaims(); });
}

void LeaseTable::ReleaseIdleClaims() {
  const Time now = environment_.scheduler.GetTime();
  while (!retentions_.empty() && retentions_.front().first <= now) {
    LeasedFile& file = *FindFile(retentions_.front().second);
    retentions_.pop_front();
    if (file.retention_end > now) {
      retentions_.emplace_back(now + options_.delegation_idle_time, file.key);
    } else {
      file.retention_end = {};
      UpdateFile(file);
    }
  }
  if (retentions_.empty()) return;
  retention_timer_.Start(retentions_.front().first - now, [this] { ReleaseIdleClaims(); });
}

}  // namespace godwit::records
