#include "files/io/cache_owners.h"

#include <algorithm>
#include <functional>

#include "effects/interruption.h"
#include "file_store/stored_attributes.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"

namespace godwit::files {
namespace {

using records::Caching;
using records::LeaseTable;
using records::LostCache;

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
  if (!owners.HasClosedOwner()) return owners;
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
    return DecodeList(file_system, file, value).and_then([&](CacheOwnerList owners) {
      update(owners);
      return WriteList(file_system, file, owners, value);
    });
  });
}

// Returns true if it has outdated an owner. The file then needs a sync, which keeps a power loss
// from restoring that beside the change. Without space for the new value, the removal of all owners
// refuses their writes too.
SystemResult<bool> RecordChange(FileSystem& file_system, Descriptor file,
                                const std::optional<records::LeaseKey>& key) {
  const SystemResult<bool> has_outdated =
      ReadValue(file_system, file).and_then([&](std::string_view value) {
        CacheOwnerList owners(value);
        CacheOwnerList others = owners;
        if (key) others.RemoveOwner(key->key);
        const std::string previous_others = others.Encode();
        others.RecordChange(std::nullopt);
        owners.RecordChange(key ? std::optional(key->key) : std::nullopt);
        return WriteList(file_system, file, owners, value).map([&] {
          return others.Encode() != previous_others;
        });
      });
  if (has_outdated || !file_system.RemoveExtendedAttribute(file, "", kCacheOwnersKey))
    return has_outdated;
  return true;
}

std::optional<records::LeaseKey> FindLeaseKey(const Handle& handle) {
  const std::optional<records::LeaseState> lease = LeaseTable::GetState(*handle.claim);
  return lease ? lease->key : std::nullopt;
}

}  // namespace

template <typename Job>
Task<Status> CacheOwners::RunUpdate(Handle& handle, bool is_exclusive, Job job) {
  const HandleTable::Call call(handles_, handle);
  // This precedes the lock: an open that waits for the lock may hold the last descriptor permit.
  const auto pin = co_await descriptors_.AcquireDescriptor(handle);
  if (!pin) co_return pin.error();
  Result<records::ScopedLock> lock;
  if (!is_exclusive)
    lock =
        co_await AwaitInterruptibly(locks_.LockInodeName(GetAttributeLockKey(GetFileKey(handle))));
  if (!lock) co_return lock.error();
  co_return ToStatus(co_await modifications_.RunModification(
      handle, Modification::kUnlisted,
      storage_.Run(GetJobKey(handle), JobLength::kShort, [&](FileSystem& file_system) {
        return job(file_system, *(*pin)->descriptor);
      })));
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
  if (request.lost_cache == LostCache::kValid) co_return owners->FindOwner(key)->grant_id.value();
  co_return kInvalidGrantId;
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
        grant_id = owners.AddOwner(key, is_caching, seed);
        if (!has_changed) owners.MarkClosed(key, metadata);
        return WriteList(file_system, file, owners, bytes);
      });
    });
  };
  handle.has_checked_cache_owners = false;
  // Without owners, nobody else updates the attribute: no other client has the file open.
  Status status = co_await RunUpdate(handle, /*is_exclusive=*/!has_owners, add_owner);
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

Task<Status> CacheOwners::PrepareChange(Handle& handle) {
  const HandleTable::Call call(handles_, handle);
  // Of the writers that have opened a file before its first change, only one has to store anything.
  if (handle.has_checked_cache_owners && HasAny(handle.share, locking::Access::kWrite) &&
      co_await HasPreparedAttributes(handle)) {
    handle.has_prepared_attributes = true;
    if (handle.has_checked_cache_owners) co_return Status::kSuccess;
  }
  const auto key =
      records::LockService::HasOutdatedWrites(*handle.claim) ? std::nullopt : FindLeaseKey(handle);
  SystemResult<bool> needs_sync = false;
  const auto prepare_file = [&, has_attributes = handle.has_prepared_attributes,
                             has_owners = !handle.has_checked_cache_owners](FileSystem& file_system,
                                                                            Descriptor file) {
    // Full storage must still let the user shorten the file.
    if (!has_attributes)
      std::ignore = ExtendedAttributes::PrefetchInfo(file_system, file).and_then(PrepareDataChange);
    if (has_owners) needs_sync = RecordChange(file_system, file, key);
    return needs_sync;
  };
  Status status = co_await RunUpdate(handle, /*is_exclusive=*/false, prepare_file);
  if (needs_sync == true) status = co_await descriptors_.SyncWrites(handle, /*is_forced=*/true);
  if (status == Status::kSuccess)
    handle.has_checked_cache_owners = handle.has_prepared_attributes = true;
  co_return status;
}

SystemResult<> CacheOwners::PrepareTruncation(FileSystem& file_system, Descriptor file,
                                              const records::LeaseRequest* lease) {
  return RecordChange(file_system, file, lease != nullptr ? lease->key : std::nullopt)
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
  if (!result || !owners->HasClosedOwner()) return result;
  // A failure can only make a reconnection fail.
  std::ignore = file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
    const std::string previous_value = owners->Encode();
    owners->UpdateClosedOwners(metadata);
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
  modifications_.RecordAttributeChange(handle);
  std::ignore = co_await storage_.Run(GetJobKey(handle), [&](FileSystem& file_system) {
    const Descriptor file = *(*pin)->descriptor;
    return file_system.GetMetadata(file).and_then([&](const FileMetadata& metadata) {
      return UpdateList(file_system, file, [&](CacheOwnerList& owners) {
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
