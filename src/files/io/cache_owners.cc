#include "files/io/cache_owners.h"

#include <algorithm>
#include <functional>

#include "effects/interruption.h"
#include "file_store/stored_attributes.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"
#include "volumes/share_roots.h"

namespace godwit::files {
namespace {

using records::Caching;
using records::LeaseTable;
using records::LostCache;

constexpr Duration kClockOffsetLifetime = 60s;

// Returns "" if the file has no such attribute.
SystemResult<std::string> ReadValue(FileSystem& file_system, Descriptor file) {
  auto value = file_system.ReadExtendedAttribute(file, "", kCacheOwnersKey);
  const bool is_absent = value == Fail(std::errc::no_message_available) ||
                         value == Fail(std::errc::operation_not_supported);
  return is_absent ? std::string() : std::move(value);
}

SystemResult<CacheOwnerList> DecodeList(FileSystem& file_system, Descriptor file,
                                        std::string_view value) {
  CacheOwnerList owners(value);
  if (!owners.CanDetectDirectChange()) return owners;
  return file_system.GetMetadata(file).map([&](const FileMetadata& metadata) {
    owners.DetectDirectChange(metadata);
    return owners;
  });
}

SystemResult<> WriteList(FileSystem& file_system, Descriptor file, const CacheOwnerList& owners,
                         std::string_view previous_value) {
  const std::string value = owners.Encode();
  if (value == previous_value) return {};
  return value.empty() ? file_system.RemoveExtendedAttribute(file, "", kCacheOwnersKey)
                       : file_system.WriteExtendedAttribute(file, "", kCacheOwnersKey, value);
}

SystemResult<> UpdateList(FileSystem& file_system, Descriptor file, const auto& update) {
  return ReadValue(file_system, file).and_then([&](std::string_view value) {
    CacheOwnerList owners(value);
    update(owners);
    return WriteList(file_system, file, owners, value);
  });
}

// Like UpdateList. Returns true if an owner other than `key` has changed. The file then needs a
// sync, which keeps a power loss from restoring that. Without space for the new value, the removal
// of all owners refuses their writes and locks too.
SystemResult<bool> RestrictOwners(FileSystem& file_system, Descriptor file,
                                  const std::optional<records::Guid>& key, const auto& update) {
  const auto encode_others = [&key](CacheOwnerList owners) {
    if (key) owners.RemoveOwner(*key);
    return owners.Encode();
  };
  bool has_restricted = false;
  const SystemResult<> updated = UpdateList(file_system, file, [&](CacheOwnerList& owners) {
    const std::string previous_others = encode_others(owners);
    update(owners);
    has_restricted = encode_others(owners) != previous_others;
  });
  if (updated || !file_system.RemoveExtendedAttribute(file, "", kCacheOwnersKey))
    return updated.map([&] { return has_restricted; });
  return true;
}

std::optional<records::Guid> GetGuid(const std::optional<records::LeaseKey>& key) {
  return key ? std::optional(key->key) : std::nullopt;
}

std::optional<records::LeaseKey> FindLeaseKey(const Handle& handle) {
  const std::optional<records::LeaseState> lease = LeaseTable::GetState(*handle.claim);
  return lease ? lease->key : std::nullopt;
}

// Also true for a handle that is older than its lease's entry, and after the period's end.
bool HasChangePeriods(const Handle& handle) {
  const records::LeaseEntry* lease = handle.claim->lease;
  return lease != nullptr && lease->change_period_end != Time::min();
}

}  // namespace

template <typename Job>
Task<Status> CacheOwners::RunJob(Handle& handle, const CachedDescriptor& entry, Job job) {
  co_return ToStatus(co_await modifications_.RunModification(
      handle, Modification::kUnlisted,
      storage_.Run(GetJobKey(handle), JobLength::kShort,
                   [&](FileSystem& file_system) { return job(file_system, *entry.descriptor); })));
}

template <typename Update>
Task<Status> CacheOwners::RunLocked(Handle& handle, bool is_exclusive, Update update) {
  const HandleTable::Call call(handles_, handle);
  // This precedes the lock: an open that waits for the lock may hold the last descriptor permit.
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  Result<records::ScopedLock> lock;
  if (!is_exclusive)
    lock =
        co_await AwaitInterruptibly(locks_.LockInodeName(GetAttributeLockKey(GetFileKey(handle))));
  if (!lock) co_return lock.error();
  co_return co_await update(**pin);
}

template <typename Job>
Task<Status> CacheOwners::RunUpdate(Handle& handle, bool is_exclusive, Job job) {
  return RunLocked(handle, is_exclusive, [this, &handle, job](const CachedDescriptor& entry) {
    return RunJob(handle, entry, job);
  });
}

template <typename Update>
Task<Status> CacheOwners::UpdateOwners(Handle& handle, Update update) {
  return RunUpdate(handle, /*is_exclusive=*/false,
                   [update](FileSystem& file_system, Descriptor file) {
                     return UpdateList(file_system, file, update);
                   });
}

Task<std::uint32_t> CacheOwners::PrepareGrant(const OpenResult& open,
                                              records::LeaseRequest& request) {
  Handle& handle = *open.handle;
  if (!request.key || !handle.claim->awaits_lease || !HasAccess(handle, locking::Access::kWrite))
    co_return kInvalidGrantId;
  if (request.lost_grant_id) co_return co_await ResumeOwner(handle, request);
  const records::HandleClaim* sibling = locks_.GetLeases().FindHandle(*request.key);
  const bool is_outdated = request.lost_cache == LostCache::kOutdated ||
                           (sibling != nullptr && sibling->lease->lease.HasOutdatedWrites());
  // A lost handle without a grant ID could carry the new pages, and relies on this entry.
  const bool needs_sync = request.may_have_lost_handles && open.action != CreateAction::kCreated;
  const std::uint32_t grant_id =
      is_outdated ? kInvalidGrantId : co_await AddOwner(handle, request, needs_sync);
  if (grant_id == kInvalidGrantId) request.caching = request.caching - Caching::kWrite;
  co_return grant_id;
}

Task<std::uint32_t> CacheOwners::ResumeOwner(Handle& handle, records::LeaseRequest& request) {
  const records::Guid key = request.key->key;
  const Result<CacheOwnerList> owners = co_await ReadOwners(handle);
  request.lost_cache =
      owners ? owners->GetLostCache(key, *request.lost_grant_id) : LostCache::kOutdated;
  if (request.lost_cache != LostCache::kValid) co_return kInvalidGrantId;
  // With write caching, its client would not send its locks again, and so not learn of their loss.
  const std::uint32_t grant_id = owners->FindOwner(key)->GetGrantId();
  if (!owners->HasOnlyOwnLocks(key, grant_id)) request.caching = request.caching - Caching::kWrite;
  co_return grant_id;
}

Task<std::uint32_t> CacheOwners::AddOwner(Handle& handle, const records::LeaseRequest& request,
                                          bool needs_sync) {
  const records::Guid key = request.key->key;
  records::LeaseTable& leases = locks_.GetLeases();
  const bool is_caching = records::WouldCacheWrites(leases, *handle.claim, request);
  const std::uint64_t seed = scheduler_.GetWallTime().time_since_epoch() / 1us;
  std::uint32_t grant_id = kInvalidGrantId;
  const bool has_owners = !handle.has_checked_cache_owners;
  if (!has_owners && !is_caching) co_return kInvalidGrantId;
  const bool can_store_period = locks_.CanUseRelease05Formats();
  // Until its first change, an owner has the file's state, which reveals a direct change.
  const auto add_owner = [&](FileSystem& file_system, Descriptor file) {
    // The open has just read it. Only other owners could be harmed by an outdated state.
    const Coherence coherence = has_owners ? Coherence::kEnforced : Coherence::kSkipped;
    return file_system.GetMetadata(file, coherence).and_then([&](const FileMetadata& metadata) {
      const auto value = has_owners ? ReadValue(file_system, file) : std::string();
      return value.and_then([&](std::string_view bytes) {
        CacheOwnerList owners(bytes);
        owners.DetectDirectChange(metadata);
        const CacheOwner* previous = owners.FindOwner(key);
        const bool has_changed =
            previous != nullptr && previous->state == CacheOwner::State::kCaching;
        const bool has_truncated = has_changed && previous->size_or_deadline == 0;
        grant_id = owners.AddOwner(key, is_caching, seed);
        if (!has_changed) owners.MarkClosed(key, metadata);
        if (has_truncated && can_store_period) {
          owners.RecordTime(metadata);
          owners.StartChangePeriod(key, metadata.change_time, /*keeps_time=*/true);
        }
        return WriteList(file_system, file, owners, bytes);
      });
    });
  };
  handle.has_checked_cache_owners = false;
  // Without owners, nobody else updates the attribute: no other client has the file open.
  Status status = co_await RunUpdate(handle, /*is_exclusive=*/!has_owners, add_owner);
  // The entry can be new, so the next change through any handle of the lease must update it.
  if (const records::HandleClaim* sibling = leases.FindHandle(*request.key))
    sibling->lease->change_period_end = scheduler_.GetTime();
  if (status == Status::kSuccess && is_caching && needs_sync) {
    const HandleTable::Call call(handles_, handle);
    status = co_await descriptors_.SyncWrites(handle, /*is_forced=*/true);
  }
  if (status != Status::kSuccess || !is_caching) co_return kInvalidGrantId;
  if (records::WouldCacheWrites(leases, *handle.claim, request)) co_return grant_id;
  // Another client's open has prevented the grant, so no acknowledgement will follow.
  std::ignore =
      co_await UpdateOwners(handle, [key](CacheOwnerList& owners) { owners.MarkFlushed(key); });
  co_return kInvalidGrantId;
}

Task<Result<LostCache>> CacheOwners::ReadLostCache(Handle& handle, records::Guid key,
                                                   std::uint32_t grant_id) {
  co_return (co_await ReadOwners(handle)).map([&](const CacheOwnerList& owners) {
    return owners.GetLostCache(key, grant_id);
  });
}

Task<bool> CacheOwners::HasOnlyOwnLocks(Handle& handle, std::uint32_t grant_id) {
  const auto key = FindLeaseKey(handle);
  if (!key || grant_id == kNoGrantId) co_return false;
  const Result<CacheOwnerList> owners = co_await ReadOwners(handle);
  co_return owners && owners->HasOnlyOwnLocks(key->key, grant_id);
}

// Repeats the open's test, which needs no lock. Times do not matter to it, and on CephFS reading
// current ones would stall every host's writes; see journal/full-size-on-separate-machines.md.
Task<bool> CacheOwners::HasPreparedAttributes(Handle& handle) {
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return false;
  const Descriptor file = *(*pin)->descriptor;
  co_return co_await storage_.Run(
      GetJobKey(handle), JobLength::kShort, [file](FileSystem& file_system) {
        const auto metadata = file_system.GetMetadata(file, Coherence::kSkipped);
        if (!metadata) return false;
        const auto attributes = ExtendedAttributes::List(file_system, file, "", *metadata)
                                    .and_then(ReadStoredAttributes);
        return attributes && !DependsOnModificationTime(*metadata, *attributes);
      });
}

bool CacheOwners::MayHaveOwners(const Handle& handle) {
  return !handle.has_checked_cache_owners || HasChangePeriods(handle);
}

bool CacheOwners::IsChangePrepared(const Handle& handle) const {
  return handle.has_prepared_attributes &&
         (HasChangePeriods(handle) ? scheduler_.GetTime() < handle.claim->lease->change_period_end
                                   : handle.has_checked_cache_owners);
}

bool CacheOwners::MustRecordTime(const Handle& handle, bool is_applied) const {
  return !handle.stream && HasChangePeriods(handle) &&
         (!is_applied ||
          scheduler_.GetTime() > handle.claim->lease->change_period_end + kChangePeriodSlack / 2);
}

Task<> CacheOwners::RecordTime(Handle& handle) {
  const auto key = GetGuid(FindLeaseKey(handle));
  if (!key) co_return;
  const auto record_time = [&key](FileSystem& file_system, Descriptor file) {
    return file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
      return UpdateList(file_system, file, [&](CacheOwnerList& owners) {
        const CacheOwner* owner = owners.FindOwner(*key);
        if (owner != nullptr && owner->state == CacheOwner::State::kCaching)
          owners.RecordTime(metadata);
      });
    });
  };
  std::ignore = co_await RunUpdate(handle, /*is_exclusive=*/false, record_time);
}

Task<Status> CacheOwners::PrepareChange(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  // Of the writers that have opened a file before its first change, only one has to store anything.
  if (!MayHaveOwners(handle) && HasAny(handle.share, locking::Access::kWrite) &&
      co_await HasPreparedAttributes(handle)) {
    handle.has_prepared_attributes = true;
    if (!MayHaveOwners(handle)) co_return Status::kSuccess;
  }
  co_return co_await RunLocked(handle, /*is_exclusive=*/false, [&](const CachedDescriptor& entry) {
    return StoreChange(handle, entry);
  });
}

Task<Status> CacheOwners::StoreChange(Handle& handle, const CachedDescriptor& entry) {
  if (IsChangePrepared(handle)) co_return Status::kSuccess;  // By a concurrent request.
  const auto key = GetGuid(
      records::LockService::HasOutdatedWrites(*handle.claim) ? std::nullopt : FindLeaseKey(handle));
  const Time start_time = scheduler_.GetTime();
  const WallTime wall_time = scheduler_.GetWallTime();
  StorageClock clock = clocks_[handle.tree->options.file_system_id];
  const bool needs_offset =
      !handle.tree->root->mount.info.is_local && start_time > clock.expiry_time;
  const bool can_store_period = locks_.CanUseRelease05Formats();
  bool is_owner = false;
  SystemResult<bool> needs_sync = false;
  const auto record_change = [&, keeps_time = handle.fixed_modification_time !=
                                              nullptr](CacheOwnerList& owners) {
    owners.RecordChange(key);
    const CacheOwner* owner = key ? owners.FindOwner(*key) : nullptr;
    is_owner = can_store_period && owner != nullptr && owner->state == CacheOwner::State::kCaching;
    if (is_owner) owners.StartChangePeriod(*key, wall_time + clock.offset, keeps_time);
  };
  const auto prepare_file = [&, has_attributes = handle.has_prepared_attributes,
                             has_owners = MayHaveOwners(handle)](
                                FileSystem& file_system, Descriptor file) -> SystemResult<> {
    // Full storage must still let the user shorten the file.
    if (!has_attributes)
      std::ignore = ExtendedAttributes::PrefetchInfo(file_system, file).and_then(PrepareDataChange);
    if (has_owners) needs_sync = RestrictOwners(file_system, file, key, record_change);
    if (!needs_sync || !is_owner || !needs_offset) return needs_sync.map([](bool) {});
    // The storage has just set the change time by its own clock.
    return file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
      clock = {metadata.change_time - wall_time, start_time + kClockOffsetLifetime};
      return RestrictOwners(file_system, file, key, record_change).map([](bool) {});
    });
  };
  Status status = co_await RunJob(handle, entry, prepare_file);
  // The offset includes the job's duration.
  if (is_owner && needs_offset && scheduler_.GetTime() - start_time < kChangePeriodSlack / 2)
    clocks_[handle.tree->options.file_system_id] = clock;
  if (needs_sync == true) status = co_await descriptors_.SyncWrites(handle, /*is_forced=*/true);
  if (status != Status::kSuccess) co_return status;
  handle.has_prepared_attributes = true;
  handle.has_checked_cache_owners = !is_owner;
  if (records::LeaseEntry* lease = handle.claim->lease)
    lease->change_period_end = is_owner ? start_time + kChangePeriod : Time::min();
  co_return status;
}

Task<Status> CacheOwners::RecordLock(Handle& handle, std::optional<records::LeaseKey> key) {
  // Release 0.4.0 would refuse the cached writes of an owner with the flag.
  if (!locks_.CanUseRelease05Formats()) co_return Status::kSuccess;
  const HandleTable::Call call(handles_, handle);
  const auto guid = GetGuid(key);
  SystemResult<bool> needs_sync = false;
  Status status = co_await RunUpdate(
      handle, /*is_exclusive=*/false, [&](FileSystem& file_system, Descriptor file) {
        return needs_sync = RestrictOwners(file_system, file, guid, [&](CacheOwnerList& owners) {
                 owners.RecordLock(guid);
               });
      });
  if (needs_sync == true) status = co_await descriptors_.SyncWrites(handle, /*is_forced=*/true);
  if (status == Status::kSuccess) handle.claim->must_record_lock = false;
  co_return status;
}

SystemResult<> CacheOwners::PrepareTruncation(FileSystem& file_system, Descriptor file,
                                              const records::LeaseRequest* lease) {
  const auto key = lease != nullptr ? GetGuid(lease->key) : std::nullopt;
  return RestrictOwners(file_system, file, key,
                        [&key](CacheOwnerList& owners) { owners.RecordChange(key); })
      .and_then([&](bool needs_sync) {
        return needs_sync ? file_system.SyncFile(file) : SystemResult<>();
      });
}

SystemResult<> CacheOwners::ChangeTime(FileSystem& file_system, Descriptor file,
                                       absl::FunctionRef<SystemResult<>()> set_time) {
  const auto value = ReadValue(file_system, file);
  auto owners = value.and_then(std::bind_front(DecodeList, std::ref(file_system), file));
  // The new time could hide a direct change.
  SystemResult<> result = owners.and_then(
      [&](const CacheOwnerList& list) { return WriteList(file_system, file, list, *value); });
  if (result) result = set_time();
  if (!result || !owners->CanDetectDirectChange()) return result;
  // A failure can only make a reconnection fail.
  std::ignore = file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
    const std::string previous_value = owners->Encode();
    owners->RecordTime(metadata);
    return WriteList(file_system, file, *owners, previous_value);
  });
  return {};
}

Task<> CacheOwners::RecordFlush(Handle& handle) {
  const auto key = FindLeaseKey(handle);
  if (!key) co_return;  // The lease of a stream's handle is not its file's.
  std::ignore = co_await UpdateOwners(
      handle, [key = key->key](CacheOwnerList& owners) { owners.MarkFlushed(key); });
}

Task<> CacheOwners::RecordClose(Handle& handle) {
  const auto key = FindLeaseKey(handle);
  const auto siblings = LeaseTable::GetHandles(*handle.claim);
  if (!key || std::ranges::count_if(siblings, &records::LeaseHandle::CanWrite) > 1) co_return;
  std::ignore = co_await UpdateOwners(
      handle, [key = key->key](CacheOwnerList& owners) { owners.RemoveOwner(key); });
}

// The last node of a cluster runs this after the others have exited, so it may await no master.
// Write caching excludes other updates, and a cached change time that is outdated only expires.
Task<> CacheOwners::RecordLoss(Handle& handle) {
  const std::optional<records::LeaseState> lease = LeaseTable::GetState(*handle.claim);
  if (!lease || !lease->key || !HasAny(lease->caching, Caching::kWrite)) co_return;
  const HandleTable::Call call(handles_, handle);
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return;
  handle.has_checked_cache_owners = false;
  handle.claim->lease->change_period_end = Time::min();
  modifications_.RecordAttributeChange(handle);
  std::ignore = co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    const Descriptor file = *(*pin)->descriptor;
    return file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
      return UpdateList(file_system, file, [&](CacheOwnerList& owners) {
        owners.DetectDirectChange(metadata);
        owners.MarkClosed(lease->key->key, metadata);
      });
    });
  });
}

Task<Result<CacheOwnerList>> CacheOwners::ReadOwners(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return Fail(pin.error());
  auto owners =
      co_await storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        const Descriptor file = *(*pin)->descriptor;
        return ReadValue(file_system, file).and_then([&](std::string_view value) {
          return DecodeList(file_system, file, value);
        });
      });
  if (!owners) co_return Fail(ToStatus(owners));
  co_return *std::move(owners);
}

}  // namespace godwit::files
