#pragma once

#include <map>

#include <absl/functional/function_ref.h>

#include "file_store/cache_owner_format.h"
#include "files/descriptors/descriptor_cache.h"
#include "files/handles/handle_table.h"
#include "files/io/modification_claims.h"

namespace godwit::files {

// Maintains each file's CacheOwnerList, which answers one question after any failure: has another
// client changed the file since a Linux client got write caching? tests/model/lost_handle.pml has
// the rules. A file without that attribute costs no other client anything.
class CacheOwners {
 public:
  CacheOwners(Scheduler& scheduler, Storage& storage, records::LockService& locks,
              HandleTable& handles, DescriptorCache& descriptors, ModificationClaims& modifications)
      : scheduler_(scheduler),
        storage_(storage),
        locks_(locks),
        handles_(handles),
        descriptors_(descriptors),
        modifications_(modifications) {}

  // Precedes GrantLease for a Linux client's open, and returns the handle's grant ID. Sets
  // `request.lost_cache`, and removes write caching that the file cannot record.
  Task<std::uint32_t> PrepareGrant(const OpenResult& open, records::LeaseRequest& request);
  // See CacheOwnerList::GetLostCache. The handle needs no data access.
  Task<Result<records::LostCache>> ReadLostCache(Handle& handle, records::Guid key,
                                                 std::uint32_t grant_id);

  // See CacheOwnerList::HasOnlyOwnLocks. Returns false after an error.
  Task<bool> HasOnlyOwnLocks(Handle& handle, std::uint32_t grant_id);

  // Returns true if a change through the handle can concern an entry of its file's attribute.
  static bool MayHaveOwners(const Handle& handle);
  // Returns false if a change of the file's data needs PrepareChange: the handle's first, and an
  // owner's first in each change period. Most handles that may write never do, so their opens store
  // nothing.
  bool IsChangePrepared(const Handle& handle) const;
  // Its job also runs PrepareDataChange, which needs the same lock.
  Task<Status> PrepareChange(Handle& handle);
  // Returns true if a change that completes now can leave a modification time outside its owner's
  // change period, because it is late, or has failed or had no effect.
  bool MustRecordTime(const Handle& handle, bool is_applied) const;
  // Stores that time. A failure can only make a reconnection fail.
  Task<> RecordTime(Handle& handle);
  // With HandleClaim::must_record_lock, it precedes a lock request, and a grant of write caching,
  // under which a client sends no locks.
  Task<Status> RecordLock(Handle& handle, std::optional<records::LeaseKey> key);
  // PrepareChange inside the Storage job of an open that truncates `file`, under the attribute
  // lock.
  static SystemResult<> PrepareTruncation(FileSystem& file_system, Descriptor file,
                                          const records::LeaseRequest* lease);

  // Runs `set_time`, which changes the modification time of `file`, so that no owner takes that for
  // a direct change. It belongs to a Storage job under the attribute lock.
  static SystemResult<> ChangeTime(FileSystem& file_system, Descriptor file,
                                   absl::FunctionRef<SystemResult<>()> set_time);

  // These three concern the handle's lease. A failure can only make a reconnection fail.

  // Follows the acknowledgement that has ended its write caching.
  Task<> RecordFlush(Handle& handle);
  // Precedes its client's close.
  Task<> RecordClose(Handle& handle);
  // For a handle that is about to be lost. Its reconnection then notices direct changes too.
  Task<> RecordLoss(Handle& handle);

 private:
  // A volume's clock is ahead of this host's by `offset`.
  struct StorageClock {
    Duration offset{};
    Time expiry_time = Time::min();
  };

  Task<std::uint32_t> ResumeOwner(Handle& handle, records::LeaseRequest& request);
  Task<std::uint32_t> AddOwner(Handle& handle, const records::LeaseRequest& request,
                               bool needs_sync);
  Task<Result<CacheOwnerList>> ReadOwners(Handle& handle);
  Task<bool> HasPreparedAttributes(Handle& handle);
  template <typename Update>
  Task<Status> UpdateOwners(Handle& handle, Update update);
  // Runs `job(file_system, descriptor)`.
  template <typename Job>
  Task<Status> RunJob(Handle& handle, const CachedDescriptor& entry, Job job);
  // Awaits `update(entry)` under the attribute lock, unless `is_exclusive`.
  template <typename Update>
  Task<Status> RunLocked(Handle& handle, bool is_exclusive, Update update);
  template <typename Job>
  Task<Status> RunUpdate(Handle& handle, bool is_exclusive, Job job);
  Task<Status> StoreChange(Handle& handle, const CachedDescriptor& entry);

  Scheduler& scheduler_;
  Storage& storage_;
  records::LockService& locks_;
  HandleTable& handles_;
  DescriptorCache& descriptors_;
  ModificationClaims& modifications_;
  std::map<std::uint32_t, StorageClock> clocks_;  // By file system ID.
};

}  // namespace godwit::files
