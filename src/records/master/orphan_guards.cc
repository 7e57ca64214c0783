#include "records/master/orphan_guards.h"

#include <algorithm>

#include "records/master/location_master.h"
#include "records/protocol/entry_origin.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

using locking::Access;
using locking::Caching;
using locking::RangeLock;
using locking::RangeMode;
using locking::ShareMode;

// Each expiry visits all guards.
constexpr Duration kMinExpiryInterval = 50ms;
// It conflicts with every open that has any access.
constexpr ShareMode kExclusiveMode{Access::kRead, Access::kNone};
// It conflicts only with a handle that can write without a reservation.
constexpr ShareMode kReaderMode{Access::kRead, Access::kAll};
// Every change of the data or the size conflicts with one of these.
constexpr std::array kWholeFileLocks = {
    RangeLock{locking::MakeUnboundedRange(0), RangeMode::kShared},
    RangeLock{locking::MakeUnboundedRange(0), RangeMode::kLockedWrite}};

// What an orphan's handle, or its lease, excludes.
struct Exclusion {
  ShareMode mode;
  std::span<const RangeLock> locks;
};

Exclusion GetCachingExclusion(Caching caching) {
  if (HasAny(caching, Caching::kWrite)) return {kExclusiveMode};
  return caching != Caching::kNone ? Exclusion{kReaderMode, kWholeFileLocks} : Exclusion();
}

bool HasConflict(Record& record, Exclusion exclusion) {
  if (record.table.GetOpens().HasShareConflict(exclusion.mode)) return true;
  if (record.delegations) {
    std::vector<locking::EntryId> ids;
    record.delegations->scopes.AppendConflicts(exclusion.mode, ids);
    record.delegations->scopes.AppendConflicts(exclusion.locks, ids);
    if (!ids.empty()) return true;
  }
  return std::ranges::any_of(exclusion.locks, [&](RangeLock lock) {
    return record.table.GetRanges().MayHaveGrantedConflict(lock);
  });
}

bool HasConflict(const locking::Scope& bound, Exclusion exclusion) {
  return HasModeConflict(bound.mode, exclusion.mode) ||
         std::ranges::any_of(exclusion.locks,
                             [&](RangeLock lock) { return bound.HasRangeConflict(lock); });
}

// Returns the caching of a new lease that would end one of `guards`.
Caching GetExcludedCaching(const auto& guards) {
  const auto caches_writes = [](const auto& item) {
    return HasAny(item.second.caching, Caching::kWrite);
  };
  return std::ranges::any_of(guards, caches_writes) ? Caching::kAll : Caching::kWrite;
}

wire::OperationResult MakeResult(Status status) {
  wire::OperationResult result;
  result.set_status(ToInteger(status));
  return result;
}

}  // namespace

std::vector<NodeId> OrphanGuards::ListBackupNodes(const RecordKey& key, NodeId node,
                                                  std::size_t max_count) const {
  const NodeId master = buckets_.GetMaster(key);
  if (max_count == 1 && master != node) return {master};
  return buckets_.ListSuccessors(key, node, max_count);
}

bool OrphanGuards::AddGuard(const RecordKey& key, OrphanGuard guard) {
  if (!HasSeenAllOperations(key, guard)) return false;
  InsertGuard(key, std::move(guard));
  return true;
}

bool OrphanGuards::HasSeenAllOperations(const RecordKey& key, const OrphanGuard& guard) const {
  const NodeId self = environment_.self.id;
  // Until this node is active, another master can have served the record after the death.
  if (!buckets_.IsActive(self) || location_master_.FindUser(key)) return false;
  const bool has_moved = buckets_.HasJustMoved(key);
  // A new master awaits this node's report, which will have the guard.
  if (buckets_.GetMaster(key) != self &&
      !(has_moved && (buckets_.GetPreviousMaster(key) == self ||
                      std::ranges::count(dead_nodes_, buckets_.GetPreviousMaster(key)) != 0))) {
    return false;
  }
  if (!buckets_.HasAbsentNode()) return true;
  // An absent member can take itself for the master, and use all of its bound after the death.
  return std::ranges::none_of(buckets_.GetMembers(), [&](Member member) {
    if (buckets_.IsPresent(member.id)) return false;
    if (!bounds_.IsComplete(member.id) && (has_moved || !location_master_.IsServing(key)))
      return true;
    const locking::Scope* bound = bounds_.FindScope(member.id, key);
    return bound != nullptr &&
           (bound->has_link_state || HasConflict(*bound, {guard.mode, guard.locks}) ||
            HasConflict(*bound, GetCachingExclusion(guard.caching)));
  });
}

void OrphanGuards::EnforceGuard(const RecordKey& key, std::uint64_t id, Time enforcement_end) {
  if (!HasGuard(key) || !files_.at(key).contains(id)) return;
  Entry& entry = files_.at(key).at(id);
  entry.enforcement_end = std::max(entry.enforcement_end, enforcement_end);
  if (!std::exchange(entry.is_enforced, true)) AddBarriers(key, entry);
  ScheduleExpiry(entry.enforcement_end);
}

void OrphanGuards::RemoveGuard(const RecordKey& key, std::uint64_t id) {
  const auto file = files_.find(key);
  if (file == files_.end()) return;
  if (auto entry = file->second.extract(id)) EndEnforcement(key, entry.mapped());
  if (file->second.empty()) files_.erase(file);
}

void OrphanGuards::RemoveGuards(const RecordKey& key) {
  while (HasGuard(key)) RemoveGuard(key, files_.at(key).begin()->first);
}

bool OrphanGuards::MayHaveGuard(const RecordKey& key, std::uint64_t id) {
  // It can be on its way back to this node.
  if (buckets_.GetMaster(key) != environment_.self.id || !location_master_.IsServing(key))
    return true;
  Record* const record = data_master_.GetStore().Find(key);
  if (record != nullptr && record->table.IsComplete()) ExamineRecord(key, *record);
  return HasGuard(key) && files_.at(key).contains(id);
}

std::set<std::uint32_t> OrphanGuards::ListFileSystemIds() const {
  std::set<std::uint32_t> ids;
  for (const auto& [key, entries] : files_) ids.insert(key.file_system_id);
  return ids;
}

bool OrphanGuards::MustWait(const RecordKey& key, Record& record,
                            const wire::Operation& operation) {
  // A waiter that is about to be granted can already have its lock, from a hand-off.
  if (operation.adopt().orphan_id() != 0) return record.table.HasWork();
  if (!operation.has_update_link()) return false;
  const Entries* entries = ExamineRecord(key, record);
  return entries != nullptr && HasEnforcedConflict(*entries, operation);
}

std::optional<wire::OperationResult> OrphanGuards::InterceptOperation(
    const RecordKey& key, Record& record, const wire::Operation& operation) {
  Entries* const entries = ExamineRecord(key, record);
  if (operation.adopt().orphan_id() != 0)
    return RestoreHandle(key, record, entries, operation.adopt());
  if (const auto& ids = operation.acquire_caching().orphan_ids(); !ids.empty()) {
    const auto has_caching = [&](std::uint64_t id) {
      return entries != nullptr && entries->contains(id) &&
             ToInteger(entries->at(id).caching) == operation.acquire_caching().caching();
    };
    if (!std::ranges::all_of(ids, has_caching)) return MakeResult(Status::kSuccess);
    wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
    // The caching entry of the lease's new node shows each further conflict.
    if (result.caching() == operation.acquire_caching().caching()) {
      for (const std::uint64_t id : ids) entries->at(id).caching = Caching::kNone;
    }
    return result;
  }
  if (entries == nullptr) return std::nullopt;
  // An open that waited here would keep the lease from moving to its node.
  if ((operation.has_open() || operation.has_probe()) && HasEnforcedConflict(*entries, operation)) {
    environment_.counters.Increment("durable.enforced");
    return MakeResult(Status::kRetry);
  }
  // The replacement of a file that nobody has open leaves no trace in the record.
  if (operation.open().is_replacing()) RemoveGuards(key);
  // The record can become implied, and is then rebuilt from claims that lack a closing handle.
  if (operation.has_open()) {
    wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
    if (result.is_only_open() && location_master_.HasBound(key)) result.set_is_only_open(false);
    ExamineRecord(key, record);
    return result;
  }
  if (!operation.has_acquire_caching() || operation.acquire_caching().is_adoption() ||
      location_master_.HasBound(key)) {
    return std::nullopt;
  }
  wire::Operation reduced = operation;
  reduced.mutable_acquire_caching()->set_caching(ToInteger(
      static_cast<Caching>(operation.acquire_caching().caching()) - GetExcludedCaching(*entries)));
  return data_master_.ExecuteOperation(key, record, reduced);
}

wire::OperationResult OrphanGuards::RestoreHandle(const RecordKey& key, Record& record,
                                                  Entries* entries,
                                                  const wire::Operation::Adopt& adopt) {
  const locking::OpenEntry open = Decode(adopt.open());
  std::vector<locking::RangeEntry> ranges = Decode(adopt.previous_ranges());
  // Both nodes of a move can die, and leave different backups.
  if (entries == nullptr || !entries->contains(adopt.orphan_id()) ||
      !std::ranges::equal(entries->at(adopt.orphan_id()).locks, ranges, {}, {},
                          &locking::RangeEntry::lock)) {
    return MakeResult(Status::kFileClosed);
  }
  wire::Operation operation;
  operation.mutable_open()->set_id(ToInteger(open.id));
  operation.mutable_open()->set_name(ToInteger(open.link));
  EncodeShareMode(open.mode, *operation.mutable_open());
  if (open.mode.access != Access::kNone)
    operation.mutable_open()->set_conflicting_caching(ToInteger(Caching::kWrite));
  wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
  // The waiters that this wakes are examined later, and find the locks below.
  RemoveGuard(key, adopt.orphan_id());
  if (Status{result.status()} != Status::kSuccess) return MakeResult(Status::kFileClosed);
  std::uint64_t id = adopt.first_range_id();
  for (locking::RangeEntry& range : ranges) {
    range.id = locking::EntryId{id++};
    range.owner = open.id;
    record.table.GetRanges().Restore({&range, 1});
  }
  if (ranges.empty()) return result;
  // Other clients can have got leases while the record had no lock.
  result.clear_caching_nodes();
  for (const locking::CachingEntry& entry : record.table.GetOpens().GetCachingEntries()) {
    if (HasAny(entry.caching, Caching::kRead) && GetOrigin(entry.id) != GetOrigin(open.id))
      result.add_caching_nodes(ToInteger(GetOrigin(entry.id)));
  }
  return result;
}

void OrphanGuards::ExamineRecords() {
  for (auto next = files_.begin(); next != files_.end();) {
    const RecordKey key = next++->first;
    if (Record* record = data_master_.GetStore().Find(key)) ExamineRecord(key, *record);
  }
}

void OrphanGuards::HandleChange(const BucketMap::Change& change) {
  // While this node was absent, others can have served its buckets.
  if (std::ranges::count(change.nodes, environment_.self.id) != 0) {
    while (!files_.empty()) {
      environment_.counters.Increment("durable.lost.master_was_absent");
      RemoveGuards(RecordKey(files_.begin()->first));
    }
  }
  for (auto& [key, entries] : files_) {
    if (!buckets_.HasJustMoved(key) || change.nodes.empty()) continue;
    for (auto& [id, entry] : entries) AddBarriers(key, entry);  // The record was discarded.
  }
  dead_nodes_ = change.dead_nodes;
  if (handle_change_) handle_change_(change.dead_nodes);
  dead_nodes_ = {};
}

std::vector<std::pair<RecordKey, OrphanGuard>> OrphanGuards::ExtractMovedGuards() {
  std::vector<std::pair<RecordKey, OrphanGuard>> guards;
  std::erase_if(files_, [&](const auto& file) {
    if (buckets_.GetMaster(file.first) == environment_.self.id) return false;
    for (const auto& [id, entry] : file.second) guards.emplace_back(file.first, entry);
    return true;
  });
  return guards;
}

void OrphanGuards::MergeGuard(const RecordKey& key, OrphanGuard guard) {
  if (location_master_.IsServing(key) || location_master_.FindUser(key))
    return environment_.counters.Increment("durable.lost.late_report");
  InsertGuard(key, std::move(guard));
}

void OrphanGuards::InsertGuard(const RecordKey& key, OrphanGuard guard) {
  RemoveGuard(key, guard.id);
  const bool is_enforced = environment_.scheduler.GetTime() < guard.enforcement_end;
  ScheduleExpiry(is_enforced ? guard.enforcement_end : guard.expiry_time);
  Entry& entry = files_[key][guard.id];
  entry = {std::move(guard), is_enforced};
  AddBarriers(key, entry);
  if (buckets_.GetMaster(key) != environment_.self.id) return;
  // An implied record loses an entry with its claim, before the operation that removes it.
  if (Record* record = data_master_.GetStore().Find(key)) ExamineRecord(key, *record);
}

void OrphanGuards::AddBarriers(const RecordKey& key, Entry& entry) {
  entry.barrier_id = {};
  if (!entry.is_enforced || entry.locks.empty() || buckets_.GetMaster(key) != environment_.self.id)
    return;
  entry.barrier_id = claims_.AllocateIds(entry.locks.size());
  data_master_.GetStore().FindOrCreate(key).table.GetRanges().AddBarriers(entry.barrier_id,
                                                                          entry.locks);
}

void OrphanGuards::EndEnforcement(const RecordKey& key, Entry& entry) {
  if (!std::exchange(entry.is_enforced, false)) return;
  Record* const record = data_master_.GetStore().Find(key);
  if (record != nullptr && entry.barrier_id != locking::EntryId{})
    record->table.GetRanges().RemoveBarriers(std::exchange(entry.barrier_id, {}));
  data_master_.ScheduleWork(key);  // That also resumes the suspended operations.
}

OrphanGuards::Entries* OrphanGuards::ExamineRecord(const RecordKey& key, Record& record) {
  const auto file = files_.find(key);
  if (file == files_.end()) return nullptr;
  const bool is_deleted = std::ranges::any_of(record.table.GetOpens().GetLinkStates(),
                                              &locking::LinkState::NeedsUnlink);
  Entries& entries = file->second;
  for (auto next = entries.begin(); next != entries.end();) {
    Entry& entry = next++->second;
    const bool has_caching_conflict = HasConflict(record, GetCachingExclusion(entry.caching));
    // The client's cached writes cannot be sent after another client has opened the file.
    if (is_deleted || (has_caching_conflict && HasAny(entry.caching, Caching::kWrite)) ||
        HasConflict(record, {entry.mode, entry.locks})) {
      environment_.counters.Increment("durable.lost.conflict");
      EndEnforcement(key, entry);
      entries.erase(std::uint64_t{entry.id});
    } else if (has_caching_conflict) {
      entry.caching = Caching::kNone;
    }
  }
  if (!entries.empty()) return &entries;
  files_.erase(file);
  return nullptr;
}

bool OrphanGuards::HasEnforcedConflict(const Entries& entries, const wire::Operation& operation) {
  return std::ranges::any_of(entries, [&](const auto& item) {
    const Entry& entry = item.second;
    if (!entry.is_enforced) return false;
    const locking::Scope scope{
        .mode = entry.mode, .has_open = true, .caching = entry.caching & Caching::kWrite};
    // The restoration learns the state of the link, so an open need not pass that on.
    return HasBoundConflict(scope, operation, locking::OpenTable());
  });
}

void OrphanGuards::ScheduleExpiry(Time time) {
  if (time >= next_expiry_time_) return;
  next_expiry_time_ = time;
  expiry_timer_.Start(std::max(time - environment_.scheduler.GetTime(), kMinExpiryInterval),
                      [this] { ExpireGuards(); });
}

void OrphanGuards::ExpireGuards() {
  const Time now = environment_.scheduler.GetTime();
  next_expiry_time_ = Time::max();
  Time next_time = Time::max();
  for (auto file = files_.begin(); file != files_.end();) {
    auto& [key, entries] = *file;
    for (auto next = entries.begin(); next != entries.end();) {
      Entry& entry = next->second;
      if (now >= std::min(entry.enforcement_end, entry.expiry_time)) EndEnforcement(key, entry);
      if (now >= entry.expiry_time) {
        next = entries.erase(next);
        continue;
      }
      next_time = std::min(
          {next_time, entry.expiry_time, entry.is_enforced ? entry.enforcement_end : Time::max()});
      ++next;
    }
    file = entries.empty() ? files_.erase(file) : std::next(file);
  }
  ScheduleExpiry(next_time);
}

}  // namespace godwit::records
