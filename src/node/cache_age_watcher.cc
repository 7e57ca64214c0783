#include "node/cache_age_watcher.h"

#include "identity/shares.h"

namespace godwit::node {

void CacheAgeWatcher::HandleShareChange() {
  has_change_ = true;
  if (task_.IsEmpty()) task_.Spawn(ApplyChanges());
}

Task<> CacheAgeWatcher::ApplyChanges() {
  while (std::exchange(has_change_, false)) {
    const std::vector<proto::ShareEntry> shares = co_await identities_.ListShares();
    const std::map<std::string, Duration> previous_ages = std::exchange(ages_, {});
    std::map<std::string, Duration, std::less<>> limits;
    for (const proto::ShareEntry& share : shares) {
      if (share.is_storage_exclusive()) continue;
      const Duration age = ages_[share.name()] = identity::GetMaxCacheAge(share);
      const auto previous = previous_ages.find(share.name());
      if (previous != previous_ages.end() && previous->second <= age) continue;
      Duration& limit = limits.try_emplace(share.path(), age).first->second;
      limit = std::min(limit, age);
    }
    if (!limits.empty()) files_.LimitCacheAges(limits);
  }
}

}  // namespace godwit::node
