#include "records/leases/lease_revocation.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <ranges>

#include <xxhash.h>

namespace godwit::records {
namespace {

using enum Caching;

// A client can delay its acknowledgement until its own write completes, which may wait in turn.
constexpr Duration kMaxReadBreakDelay = 1s;
constexpr Revocation kHandleRevocation{.revoked = kHandle, .cause = kHandle};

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

// Returns those of the file's streams that must lose their handle caching too.
std::vector<RecordKey> ListAffectedStreams(const LeaseTable& table, const RecordKey& key,
                                           const Revocation& revocation) {
  // A stream's share mode denies only the deletion of its file.
  if (!HasAny(revocation.cause, kHandle) ||
      (revocation.mode && !HasAny(revocation.mode->access, locking::Access::kDelete))) {
    return {};
  }
  const LeasedFile* file = table.FindFile(key);
  if (file == nullptr) return {};
  return {file->cached_streams.begin(), file->cached_streams.end()};
}

using Leases = absl::InlinedVector<LeaseEntry*, 8>;

// Returns the leases for which MustRevoke holds, the oldest first. A popular file keeps hundreds of
// leases that earlier breaks have ended, so the search starts with the newest, and stops early.
Leases ListRevokedLeases(LeaseTable& table, LeasedFile& file, const Revocation& revocation) {
  Leases leases;
  std::size_t examined_count = 0;
  int remaining_count = file.CountEnforcements(revocation.cause);
  for (auto entry = file.leases.rbegin(); entry != file.leases.rend() && remaining_count > 0;
       ++entry, ++examined_count) {
    remaining_count -=
        std::popcount(ToInteger(entry->lease.GetEnforcedCaching() & revocation.cause));
    if (MustRevoke(*entry, revocation)) leases.push_back(&*entry);
  }
  table.GetEnvironment().counters.Increment("leases.examined_for_breaks", examined_count);
  std::ranges::reverse(leases);
  return leases;
}

// Returns false if none of `leases` has a backup.
bool WithdrawBackups(LeaseTable& table, const Leases& leases) {
  bool has_backup = false;
  for (const LeaseEntry* entry : leases) {
    for (const LeaseHandle& handle : entry->handles) {
      if (handle.is_backed_up) table.WithdrawBackup(handle);
      has_backup |= handle.is_backed_up;  // A withdrawal from a dead node ends at once.
    }
  }
  return has_backup;
}

// Returns true if `revocation` must wait for the client of a disconnected handle.
bool AwaitsReconnection(LeaseTable& table, const LeasedFile& file, const Leases& leases,
                        const Revocation& revocation) {
  // Nobody waits for a break of read caching.
  if (revocation.cause == kRead && !HasAny(file.GetEnforcedCaching(), kWrite)) return false;
  return std::ranges::any_of(leases, [&](const LeaseEntry* entry) {
    return std::ranges::any_of(entry->handles, [&](const LeaseHandle& handle) {
      return table.IsReconnectionExpected(handle);
    });
  });
}

}  // namespace

bool MustRevoke(const LeaseEntry& entry, const Revocation& revocation) {
  return HasAny(entry.lease.GetEnforcedCaching(), revocation.cause) &&
         IsAffected(entry, revocation);
}

LeaseTag MakeLeaseTag(const LeaseKey& key) { return LeaseTag{XXH3_64bits(&key, sizeof(key)) | 1U}; }

bool HasLeaseConflict(const LeaseTable& table, const RecordKey& key, const Revocation& revocation) {
  for (const RecordKey& stream : ListAffectedStreams(table, key, revocation)) {
    if (HasLeaseConflict(table, stream, kHandleRevocation)) return true;
  }
  const LeasedFile* file = table.FindFile(key);
  if (file != nullptr && AwaitsStreamClose(*file, revocation)) return true;
  if (file == nullptr || !HasAny(file->GetEnforcedCaching(), revocation.cause)) return false;
  return std::ranges::any_of(file->leases | std::views::reverse, [&](const LeaseEntry& entry) {
    return MustRevoke(entry, revocation);
  });
}

Task<> RevokeLeases(LeaseTable& table, RecordKey key, Revocation revocation, bool is_remote) {
  co_await StartBreaks(table, key, revocation, is_remote);
  for (const RecordKey& stream : ListAffectedStreams(table, key, revocation))
    co_await StartBreaks(table, stream, kHandleRevocation, /*is_remote=*/false);
  // A lease normally has one break at a time (MS-SMB2 3.3.4.7), and its client reads from its cache
  // until the last one.
  while (revocation.cause == kRead && HasLeaseConflict(table, key, revocation)) {
    LeasedFile& file = *table.FindFile(key);
    bool is_deferred = false;
    for (LeaseEntry& entry : file.leases) {
      if (!entry.lease.GetState().is_breaking || !MustRevoke(entry, revocation) ||
          entry.is_arriving) {
        continue;
      }
      is_deferred = true;
      ScheduleReadBreak(table, entry);
    }
    if (is_deferred) {
      co_await file.change.Wait();
    } else {
      co_await StartBreaks(table, key, revocation, is_remote);
    }
  }
}

Task<> StartBreaks(LeaseTable& table, RecordKey key, Revocation revocation, bool is_remote) {
  // If this node died after a conflicting operation, and before its client is notified, a backup
  // would restore the lease.
  LeasedFile* file = table.FindFile(key);
  Leases leases;
  for (; file != nullptr; file = table.FindFile(key)) {
    // A claim that is only retained would keep write caching from other nodes.
    if (is_remote)
      file->claim.Withhold(file->leases.empty() && file->request_count == 0 ? kAll
                                                                            : revocation.revoked);
    leases = ListRevokedLeases(table, *file, revocation);
    if (AwaitsReconnection(table, *file, leases, revocation)) {
      co_await SleepFor(table.GetEnvironment().scheduler, kReconnectionPollInterval);
      continue;
    }
    const bool awaits_arrival = std::ranges::any_of(leases, &LeaseEntry::is_arriving);
    if (!awaits_arrival && !WithdrawBackups(table, leases)) break;
    co_await file->change.Wait();
  }
  if (file == nullptr) co_return;
  bool has_notified = false;
  for (LeaseEntry* entry : leases) {
    if (revocation.is_for_restoration && !entry->lease.GetState().is_breaking &&
        RetainOnlyHandleCaching(table, *entry)) {
      continue;
    }
    has_notified |= !entry->lease.GetState().is_breaking;
    table.ChangeLease(*entry, [&](FileLease& lease) { return lease.Revoke(revocation.revoked); });
  }
  if (has_notified) table.GetHistory().CountBreak(key, table.GetEnvironment().scheduler.GetTime());
  table.UpdateFile(*file);
}

Task<> WaitForAcknowledgements(LeaseTable& table, RecordKey key, Revocation revocation) {
  for (const RecordKey& stream : ListAffectedStreams(table, key, revocation))
    co_await WaitForAcknowledgements(table, stream, kHandleRevocation);
  const auto is_awaited = [&](const LeaseEntry& entry) {
    return entry.lease.GetState().is_breaking && IsAffected(entry, revocation);
  };
  for (LeasedFile* file = table.FindFile(key);
       file != nullptr && ((file->breaking_count > 0 &&
                            std::ranges::any_of(file->leases | std::views::reverse, is_awaited)) ||
                           AwaitsStreamClose(*file, revocation));
       file = table.FindFile(key)) {
    co_await file->change.Wait();
  }
}

void BreakDirectoryLeases(LeaseTable& table, const RecordKey& key, LeaseTag spared_lease,
                          bool is_change) {
  LeasedFile* const directory = table.FindFile(key);
  if (directory == nullptr) return;
  int break_count = 0;
  for (LeaseEntry& entry : directory->leases) {
    // An oplock belongs to a file that has reused the inode number of the removed directory.
    const std::optional<LeaseKey> lease_key = entry.lease.GetState().key;
    if (entry.is_arriving || !HasAny(entry.lease.GetEnforcedCaching(), Caching::kRead) ||
        !lease_key || MakeLeaseTag(*lease_key) == spared_lease) {
      continue;
    }
    if (!is_change && !entry.lease.GetState().is_breaking && RetainOnlyHandleCaching(table, entry))
      continue;
    ++break_count;
    table.ChangeLease(entry, [](FileLease& lease) { return lease.Revoke(Caching::kAll); });
    ScheduleReadBreak(table, entry);
  }
  if (is_change && break_count > 0)
    table.GetHistory().CountBreak(key, table.GetEnvironment().scheduler.GetTime(), break_count);
  table.UpdateFile(*directory);
}

bool RetainOnlyHandleCaching(LeaseTable& table, LeaseEntry& entry) {
  const LeaseState& state = entry.lease.GetState();
  if (!HasAny(state.caching, Caching::kHandle) || HasAny(state.caching, Caching::kWrite) ||
      !std::ranges::all_of(entry.handles, std::bind_front(&LeaseTable::IsDisconnected, &table))) {
    return false;
  }
  entry.is_provisional = true;
  entry.last_break.reset();
  table.ChangeLease(entry, [](FileLease& lease) {
    LeaseState reduced = RemoveCaching(lease.GetState());
    reduced.caching = Caching::kHandle;
    lease = FileLease(reduced);
    return std::nullopt;
  });
  return true;
}

void ScheduleReadBreak(LeaseTable& table, LeaseEntry& entry) {
  if (entry.read_break_timer || !entry.lease.CanSupersedeBreak()) return;
  entry.read_break_timer = std::make_unique<Timer>(table.GetEnvironment().scheduler);
  entry.read_break_timer->Start(kMaxReadBreakDelay, [&table, &entry] {
    SendDeferredBreak(table, *entry.handles.front().claim);
  });
}

void SendDeferredBreak(LeaseTable& table, const HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  if (!entry.read_break_timer) return;
  table.GetEnvironment().counters.Increment("leases.superseded_breaks");
  table.ChangeLease(entry, &FileLease::SupersedeBreak);
  table.UpdateFile(entry.file);
}

}  // namespace godwit::records
