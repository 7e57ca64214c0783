#include "records/master/delegation_policy.h"

#include <algorithm>

#include <boost/container_hash/hash.hpp>

namespace godwit::records {
namespace {

using locking::Access;
using locking::RangeMode;

// I/O is delegated in aligned regions of this size. Applications that use locks as semaphores, such
// as SQLite and those with compound documents, put them beyond the first region.
constexpr std::uint64_t kIoRegionSize = 1 << 30;

locking::RangeLock MakeIoScope(std::uint64_t offset, RangeMode mode) {
  return {{offset - offset % kIoRegionSize, kIoRegionSize}, mode};
}

DelegationPolicy::Scopes SelectOpenScopes(const wire::Operation::Open& open) {
  const locking::ShareMode mode = DecodeShareMode(open);
  DelegationPolicy::Scopes scopes;
  if (!HasModeConflict(mode, mode)) {
    scopes.emplace_back(locking::OpenScope{locking::NameHash{open.name()}, mode});
  }
  if (HasAny(mode.access, locking::kDataAccess) && HasAny(mode.share, locking::kDataAccess)) {
    const bool can_write = HasAny(mode.access, Access::kWrite);
    scopes.emplace_back(MakeIoScope(0, can_write ? RangeMode::kWrite : RangeMode::kRead));
  }
  return scopes;
}

}  // namespace

DelegationPolicy::Scopes DelegationPolicy::SelectScopes(const RecordKey& key, RecordUsage& usage,
                                                        NodeId requester,
                                                        const wire::Operation& operation) {
  usage.delegation_credit = std::min(usage.delegation_credit + 1, options_.delegation_threshold);
  if (!options_.has_delegations || usage.delegation_credit < options_.delegation_threshold) {
    return {};
  }
  if (operation.has_open()) return SelectOpenScopes(operation.open());
  if (!operation.has_release()) return {};
  const locking::RangeLock lock = Decode(operation.release()).lock;
  if (lock.mode == RangeMode::kAppend) return {};  // Its range has no end.
  if (IsReservation(lock.mode)) return {MakeIoScope(lock.range.offset, lock.mode)};
  if (lock.range.length > 0 &&
      CountRelease(key, lock, requester) >= options_.min_consecutive_release_count) {
    return {lock};
  }
  return {};
}

std::uint32_t DelegationPolicy::CountRelease(const RecordKey& key, locking::RangeLock lock,
                                             NodeId node) {
  std::size_t hash = hash_value(key);
  boost::hash_combine(hash, lock.range.offset);
  boost::hash_combine(hash, lock.range.length);
  // Several nodes can hold delegations for one shared lock, so each has its own count.
  if (lock.mode == RangeMode::kShared) boost::hash_combine(hash, node);

  if (release_counts_.size() > options_.release_count_capacity) release_counts_.clear();
  ConsecutiveReleaseCount& releases = release_counts_[hash];
  if (releases.node != node) releases = {node};
  return ++releases.count;
}

}  // namespace godwit::records
