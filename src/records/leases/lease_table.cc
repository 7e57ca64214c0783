#include "records/leases/lease_table.h"

#include <algorithm>

namespace godwit::records {
namespace {

using enum Caching;

constexpr std::array kCachingKinds = {kRead, kHandle, kWrite};
constexpr Duration kBreakCheckInterval = 1s;
// A rate limit can hold a client's unrelated requests for ever, and that client may never answer.
constexpr Duration kMaxBreakDelay = 300s;

}  // namespace

Caching LeasedFile::GetEnforcedCaching() const {
  Caching caching = kNone;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) caching = caching | kCachingKinds[index];
  }
  return caching;
}

int LeasedFile::CountEnforcements(Caching caching) const {
  int count = 0;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (HasAny(caching, kCachingKinds[index])) count += counts[index];
  }
  return count;
}

void LeasedFile::CountLease(const FileLease& lease, int amount) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (HasAny(lease.GetEnforcedCaching(), kCachingKinds[index])) counts[index] += amount;
  }
  if (lease.IsOplock() && lease.GetState().caching != kNone) oplock_count += amount;
  if (lease.GetState().is_breaking) breaking_count += amount;
}

std::size_t LeaseTable::LeaseKeyHash::operator()(const LeaseKey& key) const {
  return absl::HashOf(key.client, key.key);
}

std::span<LeaseEntry* const> LeaseTable::FindLeases(const LeaseKey& key) const {
  const auto leases = leases_by_key_.find(key);
  if (leases == leases_by_key_.end()) return {};
  return leases->second;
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

Result<Caching> LeaseTable::Acknowledge(const LeaseKey& key, Caching retained) {
  LeaseEntry* selected = nullptr;
  for (LeaseEntry* const entry : FindLeases(key)) {
    if (entry->is_arriving) continue;
    if (selected == nullptr || entry->lease.GetState().is_breaking) selected = entry;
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
    return next_break ? *next_break : lease.AcknowledgeExpiry(retained);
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
        const auto leases = leases_by_key_.find(*key);
        leases->second.erase(std::ranges::find(leases->second, entry));
        if (leases->second.empty()) leases_by_key_.erase(leases);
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

LeaseState RemoveCaching(LeaseState state) {
  if (state.epoch) ++*state.epoch;
  return {.key = state.key, .epoch = state.epoch};
}

std::span<const LeaseHandle> LeaseTable::GetHandles(const HandleClaim& handle) {
  if (handle.lease == nullptr) return {};
  return {handle.lease->handles.data(), handle.lease->handles.size()};
}

const HandleClaim* LeaseTable::FindHandle(const LeaseKey& key) const {
  const std::span leases = FindLeases(key);
  return leases.empty() ? nullptr : leases.front()->handles.front().claim;
}

void LeaseTable::EndCaching(const HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  entry.last_break.reset();
  ChangeLease(entry, [](FileLease& lease) {
    lease = FileLease(RemoveCaching(lease.GetState()));
    return std::nullopt;
  });
  environment_.counters.Increment("leases.ended_without_client");
  UpdateFile(entry.file);
}

void LeaseTable::SetBackedUp(const HandleClaim& handle, bool has_backup, bool has_caching) {
  LeaseEntry& entry = *handle.lease;
  LeaseHandle& member = *std::ranges::find(entry.handles, &handle, &LeaseHandle::claim);
  member.has_backup = has_backup;
  entry.file.backup_count +=
      int{has_caching} - int{std::exchange(member.is_backed_up, has_caching)};
  if (!has_caching) entry.file.change.NotifyAll();
}

bool LeaseTable::IsBackedUp(const HandleClaim& handle) {
  return handle.lease != nullptr &&
         std::ranges::find(handle.lease->handles, &handle, &LeaseHandle::claim)->is_backed_up;
}

void LeaseTable::WithdrawBreak(const HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  LeaseEntry& entry = *handle.lease;
  ChangeLease(entry, [&](FileLease& lease) {
    if (lease.WithdrawBreak()) {
      entry.last_break.reset();
      environment_.counters.Increment("leases.withdrawn_breaks");
    }
    return std::nullopt;
  });
  UpdateFile(entry.file);
}

void LeaseTable::CheckBackups() {
  if (handlers_.check_backups) handlers_.check_backups();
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
  if (const auto& key = lease.GetState().key) leases_by_key_[*key].push_back(&entry);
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
  entry.break_deadline = environment_.serving_clock.GetTime() + timeout;
  entry.break_delay = {};
  entry.timeout = std::make_unique<Timer>(environment_.serving_clock);
  ScheduleBreakCheck(entry);
}

void LeaseTable::NoteWriteBack(const HandleClaim& handle) {
  LeaseEntry* const entry = handle.lease;
  if (entry == nullptr || !entry->timeout || !HasAny(entry->lease.GetState().caching, kWrite))
    return;
  entry->break_deadline = environment_.serving_clock.GetTime() + options_.lease_break_timeout;
  entry->break_delay = {};
}

bool LeaseTable::IsReconnectionExpected(const LeaseHandle& handle) {
  const LeaseEntry& entry = *handle.claim->lease;
  return is_reconnection_expected_(handle) ||
         (entry.reconnection_time && HasAny(entry.lease.GetState().caching, kWrite) &&
          environment_.scheduler.GetTime() < *entry.reconnection_time + kLeaseApplicationDelay);
}

void LeaseTable::ScheduleBreakCheck(LeaseEntry& entry) {
  const Time now = environment_.serving_clock.GetTime();
  entry.timeout->Start(
      std::clamp(entry.break_deadline - now, kReconnectionPollInterval, kBreakCheckInterval),
      [this, &entry, now] { CheckBreak(entry, now); });
}

void LeaseTable::CheckBreak(LeaseEntry& entry, Time previous_time) {
  const Time now = environment_.serving_clock.GetTime();
  if (entry.last_break && entry.break_delay < kMaxBreakDelay &&
      handlers_.is_break_delayed({entry.handles.data(), entry.handles.size()}, *entry.last_break)) {
    entry.break_delay += now - previous_time;
    entry.break_deadline =
        std::min(entry.break_deadline + (now - previous_time), now + options_.lease_break_timeout);
  } else if (now >= entry.break_deadline) {
    return ExpireLease(entry);
  }
  ScheduleBreakCheck(entry);
}

void LeaseTable::ExpireLease(LeaseEntry& entry) {
  // A backup would restore the handle with writes that another client's can now precede.
  if (HasAny(entry.lease.GetState().caching, kWrite) &&
      std::ranges::any_of(entry.handles, &LeaseHandle::has_backup)) {
    for (const LeaseHandle& handle : entry.handles) {
      if (handle.has_backup) handlers_.withdraw_backup(handle);
    }
    return ScheduleBreakCheck(entry);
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
