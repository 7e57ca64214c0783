// The methods of Session for the caches of a Linux client; see files::CacheOwners.

#include <algorithm>

#include "files/io/cache_owners.h"
#include "records/leases/lease_table.h"
#include "sessions/session.h"

namespace godwit::sessions {

using records::LeaseHandle;
using records::LeaseTable;

Task<Result<LostFile>> Session::InspectLostFile(TreeId tree_id, std::string_view path,
                                                std::optional<files::VersionTime> version_time,
                                                std::optional<records::LeaseKey> key,
                                                std::uint32_t grant_id) {
  // Without access, it breaks no lease and conflicts with no share mode.
  const auto file = co_await Open(tree_id, path, {.version_time = version_time});
  if (!file) co_return Fail(file.error());
  Result<records::LostCache> cache = records::LostCache::kNone;
  if (key) {
    cache = co_await context_.files.GetCacheOwners().ReadLostCache(
        *handles_.at(file->handle_id).handle, key->key, grant_id);
  }
  std::ignore = co_await Close(file->handle_id);
  co_return cache.map([&](records::LostCache state) { return LostFile{file->info, state}; });
}

bool Session::KnowsCache(const records::LeaseKey& key) const {
  const records::HandleClaim* claim = GetLeases().FindHandle(key);
  return claim != nullptr &&
         (LeaseTable::GetState(*claim)->caching != records::Caching::kNone ||
          std::ranges::any_of(LeaseTable::GetHandles(*claim), &LeaseHandle::CanWrite));
}

Task<Result<records::Caching>> Session::AcknowledgeFlush(records::LeaseKey key,
                                                         records::Caching retained) {
  const records::HandleClaim* claim = GetLeases().FindHandle(key);
  const bool may_have_cached = claim != nullptr && claim->lease->lease.MayHaveCachedWrites();
  const Result<records::Caching> caching = AcknowledgeBreak(key, retained);
  if (!may_have_cached || claim->lease->lease.MayHaveCachedWrites()) co_return caching;
  for (const LeaseHandle& member : LeaseTable::GetHandles(*claim)) {
    const auto entry = handles_.find(HandleId{member.id});
    if (!member.CanWrite() || entry == handles_.end()) continue;
    co_await context_.files.GetCacheOwners().RecordFlush(*entry->second.handle);
    break;
  }
  co_return caching;
}

Task<> Session::RemoveCacheOwner(HandleId handle_id) {
  if (const auto entry = handles_.find(handle_id); entry != handles_.end())
    co_await context_.files.GetCacheOwners().RecordClose(*entry->second.handle);
}

}  // namespace godwit::sessions
