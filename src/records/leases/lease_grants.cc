#include "records/leases/lease_grants.h"

#include <algorithm>

namespace godwit::records {
namespace {

using enum Caching;

constexpr Duration kRefusedRequestInterval = 1s;
// A request on one handle of a lease takes time linear in them. A further open gets no lease.
constexpr std::size_t kMaxHandleCountPerLease = 1024;

// Linux keeps the pages of a lost lease until its last close, and would use them again.
bool CanUpgrade(const FileLease& lease, const LeaseRequest& request) {
  return !request.is_key_of_inode || lease.GetState().caching != kNone;
}

bool CanCacheStreamHandle(const LeaseTable& table, const RecordKey& stream) {
  const LeasedFile* file = table.FindFile(GetFileKey(stream));
  const FileClaims* claims = table.GetClaims().Find(GetFileKey(stream));
  return file != nullptr && HasAny(file->claim.GetAvailable(), kHandle) &&
         std::ranges::none_of(claims->links, [](const LinkClaim& link) {
           return link.state.NeedsUnlink() || link.state.names.size() > 1;
         });
}

// Returns the lease that the handle's open joins, null for a new one, or nullopt if it gets none.
std::optional<LeaseEntry*> FindOwnLease(const LeaseTable& table, const LeasedFile& file,
                                        const LeaseRequest& request) {
  const HandleClaim* known = request.key ? table.FindHandle(*request.key) : nullptr;
  if (known == nullptr) return nullptr;
  // The key can belong to a replaced file, or a concurrent open can have used it for another.
  LeaseEntry* const entry = known->lease;
  // Such an open was below the limit when it passed MustBreakOwnLease.
  const bool may_exceed_limit =
      request.is_key_of_inode && HasAny(entry->lease.GetState().caching, kWrite);
  const bool is_usable = &entry->file == &file && !entry->is_provisional &&
                         (entry->handles.size() < kMaxHandleCountPerLease || may_exceed_limit);
  return is_usable ? std::optional(entry) : std::nullopt;
}

Caching GetAllowedCaching(LeaseTable& table, LeasedFile& file, const HandleClaim& handle,
                          const LeaseRequest& request, const LeaseEntry* own_entry) {
  FileClaims& claims = *handle.file;
  const Caching own_caching = own_entry != nullptr ? own_entry->lease.GetEnforcedCaching() : kNone;
  if (claims.change_count > 0 || handle.has_missed_change ||
      HasAny(file.GetEnforcedCaching() - own_caching, kWrite) ||
      table.GetHistory().IsContended(file.key, table.GetEnvironment().scheduler.GetTime())) {
    return kNone;
  }
  // The remaining checks can visit each handle of the file.
  Caching allowed = file.claim.GetAvailable();
  if (allowed == kNone) return kNone;
  if (file.may_have_locks)
    file.may_have_locks = std::ranges::any_of(claims.handles, &HandleClaim::HasLocks);
  const auto prevents_caching = [range =
                                     GetCachedRange(request.file_size)](const HandleClaim& other) {
    return other.pending_request_count > 0 ||
           (other.ranges && range.length > 0 &&
            other.ranges->HasLockConflict({}, {range, locking::RangeMode::kExclusive}));
  };
  if (file.may_have_locks && std::ranges::any_of(claims.handles, prevents_caching)) return kNone;
  if (file.may_have_locks) allowed = allowed - kWrite;
  if (IsStream(file.key) && !CanCacheStreamHandle(table, file.key)) allowed = allowed - kHandle;
  const auto excludes_write_caching = [&](const HandleClaim& other) {
    if (&other == &handle || (own_entry != nullptr && other.lease == own_entry)) return false;
    // It is closed. A new file can have the inode number before its claim is removed.
    if (other.open.state == locking::OpenState::kUnlinking) return false;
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

}  // namespace

void PrepareLeaseGrant(LeaseTable& table, HandleClaim& handle, const LeaseRequest& request,
                       bool is_delegated) {
  const RecordKey key = handle.file->key;
  LeasedFile& file = table.FindOrCreateFile(key);
  handle.awaits_lease = true;
  ++file.request_count;
  if (request.key && handle.intent == OpenIntent::kTruncation)
    file.truncation_keys[&handle] = *request.key;
  const Time now = table.GetEnvironment().scheduler.GetTime();
  if (is_delegated) table.RetainClaim(file);
  const Caching requested = request.caching;
  if (IsStream(key) && HasAny(requested, kHandle)) table.SetStreamCached(key, true);
  if (!HasAny(requested, kRead) || HasAll(file.claim.GetAvailable(), requested) ||
      file.claim.IsRequestPending() || table.GetHistory().IsContended(key, now) ||
      (is_delegated && now < file.next_request_time)) {
    return;
  }
  // Without read caching this node learns of no other node's change, so what the earlier opens read
  // can be outdated before this request is granted.
  if (file.request_count > 1 && !HasAny(file.claim.GetAvailable(), kRead))
    NoteCompletedChange(table, *handle.file, handle.open.id);
  file.claim.Request(requested, request.file_size,
                     [&table, &file, requested](const wire::OperationResult& result) {
                       if (result.caching() != ToInteger(requested)) {
                         file.next_request_time =
                             table.GetEnvironment().scheduler.GetTime() + kRefusedRequestInterval;
                       }
                       table.UpdateFile(file);
                     });
}

Task<> WaitForCachingClaim(LeaseTable& table, RecordKey key) {
  for (LeasedFile* file = table.FindFile(key); file != nullptr && file->claim.IsRequestPending();
       file = table.FindFile(key)) {
    co_await file->change.Wait();
  }
}

std::optional<LeaseState> GrantLease(LeaseTable& table, LeaseHandle handle,
                                     const LeaseRequest& request) {
  HandleClaim& claim = *handle.claim;
  if (!std::exchange(claim.awaits_lease, false)) return std::nullopt;
  LeasedFile& file = *table.FindFile(claim.file->key);
  --file.request_count;
  file.truncation_keys.erase(&claim);
  const std::optional<LeaseEntry*> own_entry = FindOwnLease(table, file, request);
  if (!own_entry) {
    table.UpdateFile(file);
    return std::nullopt;
  }
  LeaseEntry* entry = *own_entry;
  const Caching allowed = GetAllowedCaching(table, file, claim, request, entry);
  if (entry != nullptr && request.hides_write_caching) entry->lease.HideWriteCaching();
  if (request.replaces_lost_lease || request.lost_cache != LostCache::kNone) {
    if (entry == nullptr) entry = &table.AddLease(file, FileLease(request, kNone));
    table.ChangeLease(*entry, [&](FileLease& lease) {
      if (request.lost_cache != LostCache::kNone)
        lease.ResumeLostLease(request.caching, allowed, request.lost_cache == LostCache::kValid);
      if (request.replaces_lost_lease) lease.WatchChanges(allowed);
      return std::nullopt;
    });
  } else if (entry == nullptr) {
    entry = &table.AddLease(file, FileLease(request, allowed));
  } else if (CanUpgrade(entry->lease, request)) {
    table.ChangeLease(*entry, [&](FileLease& lease) {
      lease.Upgrade(request.caching, allowed);
      return std::nullopt;
    });
  }
  entry->handles.push_back(handle);
  claim.lease = entry;
  table.UpdateFile(file);
  if (entry->lease.GetState().caching != kNone)
    table.GetEnvironment().counters.Increment("leases.granted");
  return entry->lease.GetState();
}

bool CanWatchChanges(LeaseTable& table, const HandleClaim& handle) {
  const LeaseEntry* entry = handle.lease;
  return entry != nullptr && entry->lease.IsIdle() && !entry->is_provisional &&
         !handle.awaits_lease && !handle.HasLocks() &&
         table.GetEnvironment().scheduler.GetTime() >= entry->next_watch_time &&
         !table.IsContended(entry->file.key) &&
         std::ranges::any_of(entry->handles, &LeaseHandle::CanWrite);
}

void PrepareWatch(LeaseTable& table, HandleClaim& handle) {
  handle.has_missed_change = false;
  // Without a file size, the master first recalls the delegations that would refuse this request.
  PrepareLeaseGrant(table, handle, {.caching = kRead}, /*is_delegated=*/false);
}

void StartWatch(LeaseTable& table, HandleClaim& handle) {
  if (!std::exchange(handle.awaits_lease, false)) return;
  LeaseEntry& entry = *handle.lease;
  --entry.file.request_count;
  const Caching allowed = GetAllowedCaching(table, entry.file, handle, {.caching = kRead}, &entry);
  table.ChangeLease(entry, [allowed](FileLease& lease) {
    if (lease.IsIdle()) lease.WatchChanges(allowed);
    return std::nullopt;
  });
  if (!HasAny(allowed, kRead))
    entry.next_watch_time = table.GetEnvironment().scheduler.GetTime() + kRefusedRequestInterval;
  table.UpdateFile(entry.file);
}

bool MustBreakOwnLease(const LeaseTable& table, const LeaseRequest& request) {
  const HandleClaim* sibling =
      request.is_key_of_inode && request.key ? table.FindHandle(*request.key) : nullptr;
  if (sibling == nullptr) return false;
  const LeaseEntry& entry = *sibling->lease;
  return (request.hides_write_caching && !entry.lease.GetState().hides_write_caching) ||
         entry.is_provisional || entry.handles.size() >= kMaxHandleCountPerLease;
}

bool WouldCacheWrites(LeaseTable& table, const HandleClaim& handle, const LeaseRequest& request) {
  if (!handle.awaits_lease) return false;
  LeasedFile& file = *table.FindFile(handle.file->key);
  const std::optional<LeaseEntry*> entry = FindOwnLease(table, file, request);
  if (!entry) return false;
  const Caching allowed = GetAllowedCaching(table, file, handle, request, *entry);
  if (*entry == nullptr) return FileLease(request, allowed).MayHaveCachedWrites();
  FileLease lease = (*entry)->lease;
  if (CanUpgrade(lease, request)) lease.Upgrade(request.caching, allowed);
  return lease.MayHaveCachedWrites();
}

bool MayGainWriteCaching(const LeaseTable& table, const HandleClaim& handle,
                         const LeaseRequest& request) {
  const HandleClaim* sibling = request.key ? table.FindHandle(*request.key) : nullptr;
  return sibling != nullptr && sibling->file == handle.file && HasAny(request.caching, kWrite) &&
         HasAny(sibling->lease->file.claim.GetAvailable() - LeaseTable::GetState(*sibling)->caching,
                kWrite);
}

HandleClaim* FindReadCachingClaim(const LeaseTable& table, const HandleClaim& handle) {
  const bool may_cache = handle.lease != nullptr
                             ? HasAny(handle.lease->lease.GetState().caching, kRead)
                             : handle.awaits_lease;
  const LeasedFile* file = may_cache ? table.FindFile(handle.file->key) : nullptr;
  return file != nullptr ? file->claim.FindReadClaim() : nullptr;
}

bool IsOutdatedTruncation(const LeaseTable& table, const HandleClaim& handle) {
  const std::optional<LeaseKey> key = FindTruncationKey(table, handle);
  const HandleClaim* holder = key ? table.FindHandle(*key) : nullptr;
  return holder != nullptr && holder->file == handle.file &&
         holder->lease->lease.HasOutdatedWrites();
}

std::optional<LeaseKey> FindTruncationKey(const LeaseTable& table, const HandleClaim& handle) {
  if (!handle.awaits_lease) return std::nullopt;
  const auto& keys = table.FindFile(handle.file->key)->truncation_keys;
  const auto entry = keys.find(&handle);
  return entry == keys.end() ? std::nullopt : std::optional(entry->second);
}

void NoteLockRequest(LeaseTable& table, const RecordKey& key) {
  if (LeasedFile* file = table.FindFile(key)) file->may_have_locks = true;
}

void NoteCompletedChange(LeaseTable& table, FileClaims& claims, locking::EntryId changer) {
  const LeasedFile* file = table.FindFile(claims.key);
  if (file == nullptr || file->request_count == 0) return;
  for (HandleClaim& handle : claims.handles) {
    handle.has_missed_change |= handle.awaits_lease && handle.open.id != changer;
  }
}

}  // namespace godwit::records
