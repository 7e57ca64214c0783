#include "sessions/client_caches.h"

#include <algorithm>

#include "files/io/cache_owners.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/durable_table.h"

namespace godwit::sessions {

using records::LeaseHandle;
using records::LeaseTable;

Result<records::Caching> ClientCaches::AcknowledgeBreak(const records::LeaseKey& key,
                                                        records::Caching retained) {
  const auto caching = GetLeases().Acknowledge(key, retained);
  if (caching) durable_table_.StoreBackups(*GetLeases().FindHandle(key));
  return caching;
}

Result<records::Caching> ClientCaches::AcknowledgeBreak(HandleId handle_id,
                                                        records::Caching retained) {
  const files::Handle* handle = handles_.Find(handle_id);
  if (handle == nullptr) return Fail(Status::kFileClosed);
  const auto caching = GetLeases().Acknowledge(GetDataClaim(*handle), retained);
  if (caching) durable_table_.StoreBackups(GetDataClaim(*handle));
  return caching;
}

Task<> ClientCaches::PrepareAcknowledgement(records::LeaseKey key, records::Caching retained) {
  const records::HandleClaim* claim = GetLeases().FindHandle(key);
  if (claim != nullptr && !HasAny(retained, records::Caching::kWrite))
    co_await durable_table_.PrepareAcknowledgement(*claim);
}

Task<> ClientCaches::PrepareAcknowledgement(HandleId handle_id, records::Caching retained) {
  const files::Handle* handle = handles_.Find(handle_id);
  if (handle != nullptr && !HasAny(retained, records::Caching::kWrite))
    co_await durable_table_.PrepareAcknowledgement(GetDataClaim(*handle));
}

void ClientCaches::RepeatBreaks() {
  for (const auto& [handle_id, entry] : handles_.GetEntries())
    GetLeases().RepeatBreak(GetDataClaim(*entry.handle));
}

Task<Result<LostFile>> ClientCaches::InspectLostFile(TreeId tree_id, std::string_view path,
                                                     std::optional<files::VersionTime> version_time,
                                                     std::optional<records::LeaseKey> key,
                                                     std::uint32_t grant_id) {
  // Without access, it breaks no lease and conflicts with no share mode.
  const auto file = co_await opener_.Open(tree_id, path, {.version_time = version_time});
  if (!file) co_return Fail(file.error());
  Result<records::LostCache> cache = records::LostCache::kNone;
  if (key) {
    cache = co_await files_.GetCacheOwners().ReadLostCache(
        *handles_.GetEntry(file->handle_id).handle, key->key, grant_id);
  }
  std::ignore = co_await closer_.Close(file->handle_id);
  co_return cache.map([&](records::LostCache state) { return LostFile{file->info, state}; });
}

bool ClientCaches::KnowsCache(const records::LeaseKey& key) const {
  const records::HandleClaim* claim = GetLeases().FindHandle(key);
  return claim != nullptr &&
         (LeaseTable::GetState(*claim)->caching != records::Caching::kNone ||
          std::ranges::any_of(LeaseTable::GetHandles(*claim), &LeaseHandle::CanWrite));
}

Task<Result<records::Caching>> ClientCaches::AcknowledgeFlush(records::LeaseKey key,
                                                              records::Caching retained) {
  const records::HandleClaim* claim = GetLeases().FindHandle(key);
  const bool may_have_cached = claim != nullptr && claim->lease->lease.MayHaveCachedWrites();
  const Result<records::Caching> caching = AcknowledgeBreak(key, retained);
  if (!may_have_cached || claim->lease->lease.MayHaveCachedWrites()) co_return caching;
  for (const LeaseHandle& member : LeaseTable::GetHandles(*claim)) {
    auto* const entry = handles_.FindEntry(HandleId{member.id});
    if (!member.CanWrite() || entry == nullptr) continue;
    co_await files_.GetCacheOwners().RecordFlush(*entry->handle);
    break;
  }
  co_return caching;
}

Task<> ClientCaches::RemoveCacheOwner(HandleId handle_id) {
  if (auto* const entry = handles_.FindEntry(handle_id); entry != nullptr)
    co_await files_.GetCacheOwners().RecordClose(*entry->handle);
}

Task<bool> ClientCaches::HasOnlyOwnLocks(HandleId handle_id, std::uint32_t grant_id) {
  auto* const entry = handles_.FindEntry(handle_id);
  if (entry == nullptr) co_return false;
  co_return co_await files_.GetCacheOwners().HasOnlyOwnLocks(*entry->handle, grant_id);
}

Task<> ClientCaches::WatchChanges(HandleId handle_id) {
  const files::Handle* handle = handles_.Find(handle_id);
  if (handle == nullptr || !records::CanWatchChanges(GetLeases(), *handle->claim)) co_return;
  records::PrepareWatch(GetLeases(), *handle->claim);
  co_await records::WaitForCachingClaim(GetLeases(), handle->claim->file->key);
  handle = handles_.Find(handle_id);
  if (handle != nullptr) records::StartWatch(GetLeases(), *handle->claim);
}

records::LeaseTable& ClientCaches::GetLeases() const { return files_.GetLockService().GetLeases(); }

}  // namespace godwit::sessions
