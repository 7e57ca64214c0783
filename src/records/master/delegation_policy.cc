#include "records/master/delegation_policy.h"

#include <algorithm>

#include <boost/container_hash/hash.hpp>

#include "records/protocol/entry_origin.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

using locking::Access;
using locking::RangeMode;

// I/O is delegated in aligned regions of this size. Applications that use locks as semaphores, such
// as SQLite and those with compound documents, put them beyond the first region.
constexpr std::uint64_t kIoRegionSize = 1 << 30;

bool MayHaveOtherWriter(const Record& record, NodeId node) {
  const auto next_node = static_cast<NodeId>(ToInteger(node) + 1);
  if (record.table.GetOpens().HasWriterOutside(MakeEntryId(node, 0), MakeEntryId(next_node, 0)))
    return true;
  if (!record.delegations) return false;
  const locking::DelegationSet& scopes = record.delegations->scopes;
  std::vector<locking::EntryId> ids;
  scopes.AppendConflicts({Access::kRead, Access::kRead | Access::kDelete}, ids);
  return std::ranges::any_of(ids, [&](auto id) { return scopes.GetHolder(id) != node; });
}

// A delegation of writes excludes all other nodes' writes in its region, also while its holder is
// silent. So only a file's sole writing node gets one.
locking::RangeLock MakeIoScope(const Record& record, NodeId node, std::uint64_t offset,
                               bool is_write) {
  const bool covers_writes = is_write && !MayHaveOtherWriter(record, node);
  return {{offset - offset % kIoRegionSize, kIoRegionSize},
          covers_writes ? RangeMode::kWrite : RangeMode::kRead};
}

DelegationPolicy::Scopes SelectOpenScopes(const Record& record, NodeId node,
                                          const wire::Operation::Open& open) {
  const locking::ShareMode mode = DecodeShareMode(open);
  DelegationPolicy::Scopes scopes;
  if (!HasModeConflict(mode, mode)) {
    scopes.emplace_back(locking::OpenScope{locking::NameHash{open.name()}, mode});
  }
  if (HasAny(mode.access, locking::kDataAccess) && HasAny(mode.share, locking::kDataAccess)) {
    scopes.emplace_back(MakeIoScope(record, node, 0, HasAny(mode.access, Access::kWrite)));
  }
  return scopes;
}

}  // namespace

DelegationPolicy::Scopes DelegationPolicy::SelectScopes(const RecordKey& key, Record& record,
                                                        NodeId requester,
                                                        const wire::Operation& operation) {
  if (!options_.has_delegations) return {};
  RecordUsage& usage = *record.usage;
  usage.delegation_credit = std::min(usage.delegation_credit + 1, options_.delegation_threshold);
  // It needs no credit, because a recall only restores the round trip that it has saved.
  if (PrecedesLockedWrites(operation))
    return {locking::RangeLock{locking::MakeUnboundedRange(0), RangeMode::kLockedWrite}};
  if (usage.delegation_credit < options_.delegation_threshold) return {};
  if (operation.has_open()) return SelectOpenScopes(record, requester, operation.open());
  if (!operation.has_release()) return {};
  const locking::RangeLock lock = Decode(operation.release()).lock;
  if (lock.mode == RangeMode::kRead || lock.mode == RangeMode::kWrite)
    return {MakeIoScope(record, requester, lock.range.offset, lock.mode == RangeMode::kWrite)};
  if (IsReservation(lock.mode)) return {};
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
