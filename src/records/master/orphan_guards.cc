#include "records/master/orphan_guards.h"

#include <algorithm>

#include "base/progress.h"
#include "records/master/location_master.h"
#include "records/protocol/entry_origin.h"
#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

using locking::Access;
using locking::Caching;

// Each expiry visits all guards.
constexpr Duration kMinExpiryInterval = 50ms;
constexpr std::size_t kHolderCount = 2;
// For the delivery of a restoration's answer, or for a move and the repetition after that.
constexpr Duration kRepetitionTimeout = 5s;
// Between two restorations at one master, while the clients of a dead node still reconnect.
constexpr Duration kMaxRestorationInterval = 10s;

locking::Scope GetRequestScope(const locking::RangeRequest& request) {
  locking::Scope scope;
  for (const locking::RangeLock lock : request.locks) scope.AddRange(lock);
  return scope;
}

// Returns true if a guard with `mode` and `caching` must have no copy when `open` is executed.
bool IsOutdatedByOpen(locking::ShareMode mode, Caching caching, const wire::Operation& open) {
  const locking::Scope scope = GetScope(open);
  return open.open().is_replacing() || OrphanExclusion{mode}.HasConflict(scope) ||
         OrphanExclusion::ForCaching(caching & Caching::kWrite).HasConflict(scope);
}

bool CanUseEntry(locking::EntryId required_id, std::uint64_t id) {
  return required_id == locking::EntryId{} || ToInteger(required_id) == id;
}

// Gives `guard` the new names of its link. Returns false if that link is being removed. Another
// hard link's removal leaves the file, unless the guard's names are outdated.
bool FollowLink(const Record& record, OrphanGuard& guard) {
  const auto is_known = [&](const locking::LinkName& name) { return guard.HasName(name.hash); };
  for (const locking::LinkState& link : record.table.GetOpens().GetLinkStates()) {
    const bool is_own =
        guard.HasName(link.original_name) || std::ranges::any_of(link.names, is_known);
    if (link.NeedsUnlink() && (is_own || !guard.has_birth_time)) return false;
    if (!is_own || std::ranges::all_of(link.names, is_known)) continue;
    guard.RemoveReadCaching();  // The rename would have broken its handle caching.
    std::erase_if(guard.names, [&](const locking::LinkName& name) {
      return !name.path.empty() &&
             std::ranges::count(link.names, name.hash, &locking::LinkName::hash) == 0;
    });
    for (const locking::LinkName& name : link.names) {
      if (!is_known(name)) guard.names.push_back({name.hash, name.path});
    }
  }
  return true;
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

std::vector<NodeId> OrphanGuards::ListFirstBackupNodes(const RecordKey& key, NodeId node) const {
  if (is_committed_) return ListBackupNodes(key, node, 1);
  std::vector<NodeId> nodes = ListBackupNodes(key, node, 1 + kHolderCount);
  const auto last = std::ranges::find_if(nodes, [this](NodeId each) {
    return buckets_.GetPresence().GetCounter(each) == committed_presence_.GetCounter(each);
  });
  if (last != nodes.end()) nodes.erase(std::next(last), nodes.end());
  return nodes;
}

bool OrphanGuards::AddGuard(const RecordKey& key, OrphanGuard guard, const BackupLinks& links) {
  // This node serves nothing before the reports, so the other copies stay valid.
  if (change_->awaits_backups) return false;
  const bool can_start = validator_.PrepareGuard(key, guard, links.anchors, change_->dead_nodes);
  if (buckets_.GetMaster(key) != environment_.self.id) {
    if (!buckets_.HasJustMoved(key)) guard.RemoveReadCaching();
    if (can_start) copies_.Add(key, std::move(guard));
    return can_start;
  }
  Entry entry{std::move(guard)};
  for (const NodeId node : links.holders) AddHolder(entry, node);
  can_start ? InsertGuard(key, std::move(entry)) : EndGuard(key, entry, HandleEnd::kUnguarded);
  return can_start;
}

void OrphanGuards::EnforceGuard(const RecordKey& key, std::uint64_t id, Time enforcement_end) {
  Entry* const entry = FindEntry(key, id);
  if (entry == nullptr) return;
  entry->enforcement_end = std::max(entry->enforcement_end, enforcement_end);
  if (!std::exchange(entry->is_enforced, true)) AddBarriers(key, *entry);
  files_.at(key).summary.AddGuard(*entry, /*is_enforced=*/true);
  ScheduleExpiry(entry->enforcement_end);
}

void OrphanGuards::RemoveGuard(const RecordKey& key, std::uint64_t id,
                               std::optional<HandleEnd> cause) {
  copies_.Remove(key, id);
  const auto file = files_.find(key);
  if (file == files_.end()) return;
  if (auto entry = file->second.extract(id)) EndGuard(key, entry.mapped(), cause);
  if (file->second.empty()) files_.erase(file);
}

void OrphanGuards::RemoveGuards(const RecordKey& key, HandleEnd cause) {
  while (files_.contains(key)) RemoveGuard(key, files_.at(key).begin()->first, cause);
}

bool OrphanGuards::MayHaveGuard(const RecordKey& key, std::uint64_t id) {
  if (FindEntry(key, id) != nullptr) ExamineGuard(key, id);
  const OrphanGuard* guard = FindEntry(key, id);
  if (guard == nullptr) guard = copies_.Find(key, id);
  return guard != nullptr && guard->restored_open_id == locking::EntryId{};
}

std::vector<std::string> OrphanGuards::ListLinkPaths(const RecordKey& key, std::uint64_t id) {
  const OrphanGuard* guard = FindEntry(key, id);
  if (guard == nullptr) guard = copies_.Find(key, id);
  std::vector<std::string> paths;
  if (guard == nullptr) return paths;
  for (const locking::LinkName& name : guard->names) {
    if (!name.path.empty()) paths.push_back(name.path);
  }
  return paths;
}

bool OrphanGuards::HasWriteCaching(const RecordKey& key) const {
  const Record* const record = data_master_.GetStore().Find(key);
  return record != nullptr &&
         std::ranges::any_of(record->table.GetOpens().GetCachingEntries(), [](const auto& entry) {
           return HasAny(entry.caching, Caching::kWrite);
         });
}

std::set<std::uint32_t> OrphanGuards::ListFileSystemIds() const {
  std::set<std::uint32_t> ids;
  for (const auto& [key, entries] : files_) ids.insert(key.file_system_id);
  return ids;
}

bool OrphanGuards::MustWait(const RecordKey& key, Record& record,
                            const wire::Operation& operation) {
  if (!operation.has_open() && !operation.has_acquire() && !operation.has_update_link() &&
      !IsRestoration(operation)) {
    return false;
  }
  if (Entries* entries = ExamineRecord(key, record)) {
    // InterceptOperation refuses an open.
    if (HasEnforcedConflict(*entries, operation)) return !operation.has_open();
    const auto awaits_validation = [](const Entry* entry) { return entry->validation.has_value(); };
    if (IsRestoration(operation) && entries->summary.may_await_validation &&
        std::ranges::any_of(ListGuards(*entries), awaits_validation)) {
      return true;
    }
    for (Entry* entry : ListAffectedGuards(*entries, operation)) {
      if (!entry->holders.empty() && OutdatesCopies(*entry, operation)) WithdrawCopies(key, *entry);
    }
  }
  // A waiter that is about to be granted can already have its lock, from a hand-off.
  return withdrawals_.IsPending(key) ||
         (operation.adopt().orphan_id() != 0 && record.table.HasWork());
}

std::optional<wire::OperationResult> OrphanGuards::InterceptOperation(
    const RecordKey& key, Record& record, const wire::Operation& operation) {
  if (operation.has_hand_off() || operation.has_adopt()) AdmitSuccessors(key, record, operation);
  Entries* const entries = ExamineRecord(key, record);
  if (operation.adopt().orphan_id() != 0)
    return RestoreHandle(key, record, entries, operation.adopt());
  if (!operation.acquire_caching().orphan_ids().empty())
    return RestoreCaching(key, record, entries, operation);
  if (entries == nullptr) return std::nullopt;
  // An open that waited here would keep the lease from moving to its node.
  if ((operation.has_open() || operation.has_probe()) && HasEnforcedConflict(*entries, operation)) {
    environment_.counters.Increment("durable.enforced");
    return MakeResult(Status::kRetry);
  }
  // The replacement of a file that nobody has open leaves no trace in the record.
  if (operation.open().is_replacing()) RemoveGuards(key, HandleEnd::kConflict);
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
  // A new lease must not end a guard.
  const auto caches_writes = [](const Entry* entry) {
    return HasAny(entry->caching, Caching::kWrite);
  };
  const bool has_write_caching = HasAny(entries->summary.scope.caching, Caching::kWrite) &&
                                 std::ranges::any_of(ListGuards(*entries), caches_writes);
  wire::Operation reduced = operation;
  reduced.mutable_acquire_caching()->set_caching(
      ToInteger(static_cast<Caching>(operation.acquire_caching().caching()) -
                (has_write_caching ? Caching::kAll : Caching::kWrite)));
  return data_master_.ExecuteOperation(key, record, reduced);
}

wire::OperationResult OrphanGuards::RestoreCaching(const RecordKey& key, Record& record,
                                                   Entries* entries,
                                                   const wire::Operation& operation) {
  const wire::Operation::Caching& request = operation.acquire_caching();
  const auto has_caching = [&](std::uint64_t id) {
    return entries != nullptr && entries->contains(id) &&
           ToInteger(entries->at(id).caching) == request.caching() &&
           CanUseEntry(entries->at(id).caching_entry_id, request.id());
  };
  if (!std::ranges::all_of(request.orphan_ids(), has_caching)) return MakeResult(Status::kSuccess);
  wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
  if (result.caching() != request.caching()) return result;
  // Only one lease has write caching. Its other orphans can only join it on that node.
  const auto caching = static_cast<Caching>(result.caching());
  if (HasAny(caching, Caching::kWrite)) {
    for (auto& [id, entry] : *entries) entry.caching = Caching::kNone;
  }
  // The caching entry shows each further conflict, so the guards keep this only for a repetition.
  for (const std::uint64_t id : request.orphan_ids()) {
    if (entries->at(id).caching_entry_id != locking::EntryId{})
      environment_.counters.Increment("durable.repeated_lease_adoptions");
    entries->at(id).caching = buckets_.CanValidateGuards() ? caching : Caching::kNone;
    entries->at(id).caching_entry_id = locking::EntryId{request.id()};
  }
  return result;
}

wire::OperationResult OrphanGuards::RestoreHandle(const RecordKey& key, Record& record,
                                                  Entries* entries,
                                                  const wire::Operation::Adopt& adopt) {
  const locking::OpenEntry open = Decode(adopt.open());
  std::vector<locking::RangeEntry> ranges = Decode(adopt.previous_ranges());
  // Both nodes of a move can die, and leave different backups.
  if (entries == nullptr || !entries->contains(adopt.orphan_id()) ||
      !CanUseEntry(entries->at(adopt.orphan_id()).restored_open_id, ToInteger(open.id)) ||
      !std::ranges::equal(entries->at(adopt.orphan_id()).locks, ranges, {}, {},
                          &locking::RangeEntry::lock)) {
    return MakeResult(Status::kFileClosed);
  }
  if (ConflictsWithEnforcedGuard(*entries, entries->at(adopt.orphan_id()))) {
    RemoveGuard(key, adopt.orphan_id(), HandleEnd::kConflict);
    return MakeResult(Status::kFileClosed);
  }
  wire::Operation operation;
  operation.mutable_open()->set_id(ToInteger(open.id));
  operation.mutable_open()->set_name(ToInteger(open.link));
  EncodeShareMode(open.mode, *operation.mutable_open());
  if (open.mode.access != Access::kNone)
    operation.mutable_open()->set_conflicting_caching(ToInteger(Caching::kWrite));
  wire::OperationResult result = data_master_.ExecuteOperation(key, record, operation);
  if (entries->at(adopt.orphan_id()).restored_open_id == open.id)
    environment_.counters.Increment("durable.repeated_restorations");
  if (Status{result.status()} != Status::kSuccess) {
    RemoveGuard(key, adopt.orphan_id(), HandleEnd::kConflict);
    return MakeResult(Status::kFileClosed);
  }
  min_expiry_time_ = environment_.serving_clock.GetTime() + kMaxRestorationInterval;
  RetainRestoredGuard(key, entries->at(adopt.orphan_id()), open.id);
  // The waiters that this wakes are examined later, and find the locks below.
  RemoveGuard(key, adopt.orphan_id());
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

void OrphanGuards::RetainRestoredGuard(const RecordKey& key, const OrphanGuard& guard,
                                       locking::EntryId open_id) {
  if (!buckets_.CanValidateGuards()) return;
  const Time now = environment_.serving_clock.GetTime();
  while (!restored_guards_.empty() && restored_guards_.front().second.expiry_time <= now)
    restored_guards_.pop_front();
  restored_guards_.emplace_back(key, OrphanGuard{.id = guard.id,
                                                 .mode = guard.mode,
                                                 .locks = guard.locks,
                                                 .enforcement_end = guard.enforcement_end,
                                                 .expiry_time = now + kRepetitionTimeout,
                                                 .restored_open_id = open_id});
}

void OrphanGuards::PrepareWaiter(const RecordKey& key, const locking::RangeRequest& waiter) {
  const auto file = files_.find(key);
  if (file == files_.end()) return;
  const locking::Scope scope = GetRequestScope(waiter);
  for (Entry* entry : ListGuardsWithLocks(file->second)) {
    if (!entry->is_enforced && OrphanExclusion{.locks = entry->locks}.HasConflict(scope))
      WithdrawCopies(key, *entry);
  }
}

void OrphanGuards::EnforceRepeatedRestorations() {
  const Time now = environment_.scheduler.GetTime();
  for (auto& [key, entries] : files_) {
    for (auto& [id, entry] : entries) {
      if (entry.restored_open_id != locking::EntryId{} && now < entry.enforcement_end &&
          location_master_.HasPendingAdoption(key, entry.restored_open_id)) {
        EnforceGuard(key, id, entry.enforcement_end);
      }
    }
  }
}

void OrphanGuards::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const auto visit_current_items = [&](const auto& items, const auto& visitor) {
    for (const auto& item : items) {
      const RecordKey key = Decode(item.key());
      if (buckets_.IsCurrent(key, sender, Epoch{message.epoch()})) visitor(key, item);
    }
  };
  visit_current_items(message.guard_copies(), [&](const RecordKey& key, const auto& item) {
    OrphanGuard guard = Decode(item, environment_);
    guard.RemoveReadCaching();
    if (handle_arrival_) handle_arrival_(guard);
    copies_.Add(key, std::move(guard));
  });
  visit_current_items(message.withdrawn_guards(), [&](const RecordKey& key, const auto& item) {
    copies_.Remove(key, item.id());
    *outbox_.GetMessage(sender).add_discarded_guards() = item;
  });
  visit_current_items(message.discarded_guards(), [&](const RecordKey& key, const auto& item) {
    withdrawals_.HandleAnswer(sender, key, item.id());
  });
}

void OrphanGuards::ExamineRecords() {
  for (auto next = files_.begin(); next != files_.end();) {
    const RecordKey key = next++->first;
    if (Record* record = data_master_.GetStore().Find(key)) ExamineRecord(key, *record);
  }
}

void OrphanGuards::HandleCommit() {
  committed_presence_ = buckets_.GetPresence();
  if (!std::exchange(is_committed_, true) && handle_change_) handle_change_({});
}

void OrphanGuards::HandleChange(const BucketMap::Change& change) {
  is_committed_ &= change.nodes.empty();
  if (!change.nodes.empty() || !change.dead_nodes.empty()) MoveGuards(change);
  validator_.HandleProgress();
  change_ = &change;
  if (handle_change_) handle_change_(change.dead_nodes);
  change_ = nullptr;
}

void OrphanGuards::MoveGuards(const BucketMap::Change& change) {
  const NodeId self = environment_.self.id;
  // A node that raises its own counter can skip the value with which others hold it absent.
  std::span<const NodeId> absent_nodes;
  if (!change.is_rebuild) absent_nodes = change.nodes;
  withdrawals_.DiscardMovedBuckets();
  // While this node was absent, other masters can have served without its report.
  if (std::ranges::count(absent_nodes, self) != 0) {
    for (auto& [key, entries] : std::exchange(files_, {})) {
      for (auto& [id, entry] : entries) {
        if (!entry.is_provisional) validator_.RetainGuard(key, static_cast<OrphanGuard&&>(entry));
      }
    }
    copies_.Clear();
    restored_guards_.clear();
  }
  std::erase_if(restored_guards_, [this](const auto& item) {
    const auto& [key, guard] = item;
    // The handle then becomes an orphan again, with a guard of its own.
    if (!buckets_.IsMember(GetOrigin(guard.restored_open_id))) return true;
    if (buckets_.HasJustMoved(key)) copies_.Add(key, guard);
    return buckets_.HasJustMoved(key);
  });
  for (auto file = files_.begin(); file != files_.end();) {
    auto& [key, entries] = *file;
    for (auto next = entries.begin(); next != entries.end();)
      next = UpdateEntry(key, next->second, absent_nodes) ? std::next(next) : entries.erase(next);
    file = entries.empty() ? files_.erase(file) : std::next(file);
  }
  std::vector<std::pair<RecordKey, OrphanGuard>> own_guards;
  copies_.RemoveIf([&](const RecordKey& key, const OrphanGuard& guard) {
    if (HasExpired(guard.expiry_time)) return true;
    if (buckets_.GetMaster(key) == self) own_guards.emplace_back(key, guard);
    return buckets_.GetMaster(key) == self;
  });
  for (auto& [key, guard] : own_guards) {
    if (validator_.ValidateGuard(key, guard)) InsertGuard(key, {std::move(guard)});
  }
}

bool OrphanGuards::UpdateEntry(const RecordKey& key, Entry& entry,
                               std::span<const NodeId> absent_nodes) {
  CountBulkStep();
  if (buckets_.HasJustMoved(key)) {
    if (!entry.is_provisional) copies_.Add(key, static_cast<OrphanGuard&&>(entry));
    return false;
  }
  std::erase_if(entry.copied_nodes,
                [&](NodeId node) { return std::ranges::count(absent_nodes, node) != 0; });
  // A provisional guard is valid only if one of its reporters has not been absent.
  const bool is_unfounded = entry.is_provisional && entry.copied_nodes.empty();
  if (!is_unfounded && validator_.ValidateGuard(key, entry)) return true;
  EndGuard(key, entry, HandleEnd::kUnguarded);
  return false;
}

void OrphanGuards::ReportCopies(Epoch epoch, GuardCopies::Visitor visitor) {
  copies_.Visit([&](const RecordKey& key, OrphanGuard& guard) {
    CountBulkStep();
    if (buckets_.IsCurrent(key, epoch)) return;
    if (guard.restored_open_id == locking::EntryId{})
      guard.expiry_time = std::max(guard.expiry_time, min_expiry_time_);
    visitor(key, guard);
    guard.RemoveReadCaching();
  });
}

void OrphanGuards::MergeGuard(NodeId sender, const RecordKey& key, OrphanGuard guard) {
  // A sender that has been absent discards its copy when it learns of that.
  if (location_master_.IsServing(key) || buckets_.GetAnnouncedPresence(sender).GetCounter(sender) !=
                                             buckets_.GetPresence().GetCounter(sender)) {
    return environment_.counters.Increment("durable.late_reports");
  }
  // An implied record lacks the write that this node's client has completed during the takeover.
  if (location_master_.HasDeferredRelease(key)) guard.RemoveReadCaching();
  Entry reported{std::move(guard)};
  reported.has_unvalidated_copies = reported.validation.has_value();
  if (!validator_.ValidateGuard(key, reported)) return;
  Entry* const existing = FindEntry(key, reported.id);
  const auto is_restored = [](const Entry& entry) {
    return entry.restored_open_id != locking::EntryId{};
  };
  const bool replaces_existing =
      existing != nullptr && (is_restored(*existing) != is_restored(reported)
                                  ? is_restored(*existing)
                                  : existing->validation && !reported.validation);
  if (replaces_existing) reported.holders = std::exchange(existing->holders, {});
  Entry& entry = existing != nullptr && !replaces_existing ? *existing : reported;
  AddHolder(entry, sender);
  // A copy that awaits its validation proves nothing for a guard that does not.
  if (reported.validation && !entry.validation) return;
  if (reported.restored_open_id != entry.restored_open_id) return;
  entry.copied_nodes.push_back(sender);
  entry.has_unvalidated_copies |= reported.has_unvalidated_copies;
  if (&entry == existing) {
    // Only the previous master reports read caching.
    if (entry.caching == Caching::kNone && !HasAny(reported.caching, Caching::kWrite)) {
      entry.caching = reported.caching;
      entry.caching_entry_id = std::max(entry.caching_entry_id, reported.caching_entry_id);
    }
    files_.at(key).summary.AddGuard(entry, entry.is_enforced);
    return ExamineGuard(key, entry.id);
  }
  if (location_master_.FindUser(key)) return WithdrawCopies(key, reported);
  reported.is_provisional = true;
  const OrphanGuard arrived = reported;
  InsertGuard(key, std::move(reported));
  if (handle_arrival_) handle_arrival_(arrived);
}

void OrphanGuards::HandleProgress() {
  validator_.HandleProgress();
  withdrawals_.ReleaseEvictedHolders();
  std::vector<RecordKey> keys;
  for (auto& [key, entries] : files_) {
    if (!location_master_.IsServing(key)) continue;
    keys.push_back(key);
    for (auto& [id, entry] : entries) {
      entry.is_provisional = false;
      if (std::exchange(entry.has_unvalidated_copies, false)) entry.copied_nodes.clear();
    }
  }
  copy_sweep_.Cancel();
  copy_sweep_.Start(std::move(keys));
}

OrphanGuards::Entry* OrphanGuards::FindEntry(const RecordKey& key, std::uint64_t id) {
  const auto file = files_.find(key);
  if (file == files_.end()) return nullptr;
  const auto entry = file->second.find(id);
  return entry == file->second.end() ? nullptr : &entry->second;
}

void OrphanGuards::InsertGuard(const RecordKey& key, Entry entry) {
  CountBulkStep();
  const std::uint64_t id = entry.id;
  if (FindEntry(key, id) != nullptr) RemoveGuard(key, id);
  entry.is_enforced = entry.restored_open_id == locking::EntryId{} &&
                      environment_.scheduler.GetTime() < entry.enforcement_end;
  ScheduleExpiry(GetNextDeadline(entry));
  AddBarriers(key, entry);
  if (!entry.holders.empty() && HasConflictingWaiter(key, entry)) WithdrawCopies(key, entry);
  Entries& entries = files_[key];
  entries.summary.AddGuard(entry, entry.is_enforced);
  entries.emplace(id, std::move(entry));
  // An implied record loses an entry with its claim, before the operation that removes it.
  ExamineGuard(key, id);
}

void OrphanGuards::EndGuard(const RecordKey& key, Entry& entry, std::optional<HandleEnd> cause) {
  // A restored handle's guard only awaits a repetition. That of a move, which has no `backup`,
  // conflicts with the entries of a source that has kept the handle.
  if (cause && entry.restored_open_id == locking::EntryId{} &&
      (cause != HandleEnd::kConflict || !entry.backup.empty()))
    CountHandleEnd(environment_.counters, *cause);
  EndEnforcement(key, entry);
  // The record of a bucket that has just moved is examined before it is discarded.
  if (buckets_.GetMaster(key) == environment_.self.id) WithdrawCopies(key, entry);
}

void OrphanGuards::AddHolder(Entry& entry, NodeId node) const {
  if (node == environment_.self.id || !buckets_.IsParticipant(node)) return;
  const Member holder{node, buckets_.GetIncarnation(node)};
  if (std::ranges::count(entry.holders, holder) == 0) entry.holders.push_back(holder);
}

void OrphanGuards::SendCopies(const RecordKey& key) {
  if (!files_.contains(key) || !location_master_.IsServing(key)) return;
  Record* const record = data_master_.GetStore().Find(key);
  Entries* const entries = record != nullptr ? ExamineRecord(key, *record) : &files_.at(key);
  if (entries == nullptr) return;
  // A withdrawal that is still in the outbox would remove the new copy.
  if (withdrawals_.IsPending(key)) outbox_.Flush();
  const std::vector<NodeId> nodes =
      buckets_.ListSuccessors(key, environment_.self.id, kHolderCount);
  for (auto& [id, entry] : *entries) {
    CountBulkStep();
    if (entry.backup.empty() || HasConflictingWaiter(key, entry)) continue;
    for (const NodeId node : nodes) {
      if (std::ranges::count(entry.copied_nodes, node) != 0) continue;
      Encode(key, entry, environment_, *outbox_.GetMessage(node).add_guard_copies());
      AddHolder(entry, node);
      entry.copied_nodes.push_back(node);
      environment_.counters.Increment("durable.guard_copies");
    }
  }
}

void OrphanGuards::WithdrawCopies(const RecordKey& key, Entry& entry) {
  if (entry.holders.empty()) return;
  environment_.counters.Increment("durable.guard_withdrawals");
  entry.copied_nodes.clear();
  withdrawals_.Start(key, entry, std::exchange(entry.holders, {}));
}

bool OrphanGuards::HasConflictingWaiter(const RecordKey& key, const Entry& entry) const {
  if (entry.is_enforced || entry.locks.empty()) return false;
  Record* const record = data_master_.GetStore().Find(key);
  return record != nullptr &&
         std::ranges::any_of(record->table.GetRanges().GetWaiters(), [&](const auto& waiter) {
           return OrphanExclusion{.locks = entry.locks}.HasConflict(GetRequestScope(waiter));
         });
}

std::vector<OrphanGuards::Entry*> OrphanGuards::ListGuards(Entries& entries) {
  environment_.counters.Increment("durable.guard_visits", entries.size());
  entries.summary = {};
  std::vector<Entry*> guards;
  guards.reserve(entries.size());
  for (auto& [id, entry] : entries) {
    entries.summary.AddGuard(entry, entry.is_enforced);
    guards.push_back(&entry);
  }
  return guards;
}

std::vector<OrphanGuards::Entry*> OrphanGuards::ListGuardsWithLocks(Entries& entries) {
  std::vector<Entry*> guards;
  std::erase_if(entries.summary.ids_with_locks, [&](std::uint64_t id) {
    const auto entry = entries.find(id);
    if (entry != entries.end()) guards.push_back(&entry->second);
    return entry == entries.end();
  });
  return guards;
}

std::vector<OrphanGuards::Entry*> OrphanGuards::ListAffectedGuards(
    Entries& entries, const wire::Operation& operation) {
  if (operation.has_acquire()) return ListGuardsWithLocks(entries);
  const locking::Scope& scope = entries.summary.scope;
  const auto& adopted_ids = operation.acquire_caching().orphan_ids();
  if (operation.has_update_link() ||
      (operation.has_open() && IsOutdatedByOpen(scope.mode, scope.caching, operation)) ||
      (!adopted_ids.empty() && HasAny(scope.caching, Caching::kWrite))) {
    return ListGuards(entries);
  }
  std::vector<Entry*> guards;
  const auto add_guard = [&](std::uint64_t id) {
    if (const auto entry = entries.find(id); entry != entries.end())
      guards.push_back(&entry->second);
  };
  std::ranges::for_each(adopted_ids, add_guard);
  add_guard(operation.adopt().orphan_id());
  return guards;
}

bool OrphanGuards::OutdatesCopies(const Entry& entry, const wire::Operation& operation) {
  if (operation.has_open()) return IsOutdatedByOpen(entry.mode, entry.caching, operation);
  if (operation.has_acquire()) {
    return !entry.is_enforced && OrphanExclusion{.locks = entry.locks}.HasConflict(
                                     GetRequestScope(Decode(operation.acquire())));
  }
  // See InterceptOperation for the other orphans of a lease with write caching.
  if (!operation.acquire_caching().orphan_ids().empty() && HasAny(entry.caching, Caching::kWrite))
    return true;
  return operation.has_update_link() || operation.adopt().orphan_id() == entry.id ||
         std::ranges::count(operation.acquire_caching().orphan_ids(), entry.id) != 0;
}

void OrphanGuards::AdmitSuccessors(const RecordKey& key, Record& record,
                                   const wire::Operation& operation) {
  if (operation.adopt().orphan_id() != 0 || (!files_.contains(key) && !withdrawals_.IsPending(key)))
    return;
  std::set ids{locking::EntryId{operation.hand_off()}};
  for (const locking::RangeEntry& range : Decode(operation.adopt().previous_ranges()))
    ids.insert(range.id);
  for (const locking::RangeRequest& waiter : record.table.GetRanges().GetWaiters()) {
    if (!ids.contains(waiter.id)) continue;
    const locking::Scope scope = GetRequestScope(waiter);
    std::vector<std::uint64_t> outdated_ids;
    if (const auto file = files_.find(key); file != files_.end()) {
      for (const auto& [id, entry] : file->second) {
        if (OrphanExclusion{.locks = entry.locks}.HasConflict(scope)) outdated_ids.push_back(id);
      }
    }
    for (const std::uint64_t id : outdated_ids) RemoveGuard(key, id, HandleEnd::kConflict);
    withdrawals_.RemoveBarriers(key, record, scope);
  }
}

void OrphanGuards::AddBarriers(const RecordKey& key, Entry& entry) {
  entry.barrier_id = {};
  if (!entry.is_enforced || entry.locks.empty()) return;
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
  CountBulkStep();
  Entries& entries = file->second;
  const bool may_affect_all =
      !record.table.GetOpens().GetLinkStates().empty() || entries.summary.MayConflict(record);
  for (Entry* entry : may_affect_all ? ListGuards(entries) : ListGuardsWithLocks(entries)) {
    if (!ApplyConflicts(record, *entry)) continue;
    EndGuard(key, *entry, HandleEnd::kConflict);
    entries.erase(std::uint64_t{entry->id});
  }
  if (!entries.empty()) return &entries;
  files_.erase(file);
  return nullptr;
}

void OrphanGuards::ExamineGuard(const RecordKey& key, std::uint64_t id) {
  Record* const record = data_master_.GetStore().Find(key);
  if (record == nullptr || !ApplyConflicts(*record, files_.at(key).at(id))) return;
  RemoveGuard(key, id, HandleEnd::kConflict);
}

bool OrphanGuards::ApplyConflicts(Record& record, Entry& entry) {
  if (!FollowLink(record, entry)) return true;
  if (OrphanExclusion::ForCaching(entry.caching).HasConflict(record)) {
    // The client's cached writes cannot be sent after another client has opened the file.
    // After the lease's adoption, the cause can be another handle of that lease.
    if (HasAny(entry.caching, Caching::kWrite) && entry.caching_entry_id == locking::EntryId{})
      return true;
    entry.caching = Caching::kNone;
  }
  // An incomplete table can still have the orphan's own locks, and grants or releases none.
  OrphanExclusion exclusion{entry.mode};
  if (record.table.IsComplete()) exclusion.locks = entry.locks;
  return exclusion.HasConflict(record);
}

// The backup of a durable handle can have a lock whose release was not answered.
bool OrphanGuards::ConflictsWithEnforcedGuard(const Entries& entries, const Entry& entry) {
  if (entry.is_enforced || entry.locks.empty()) return false;
  // A comparison of each pair of locks would stop the loop for seconds.
  locking::RangeSet ranges;
  for (std::uint64_t id = 1; const locking::RangeLock lock : entry.locks)
    ranges.Insert({.id = locking::EntryId{id++}, .owner = locking::EntryId{1}, .lock = lock});
  const auto has_conflict = [&](locking::RangeLock lock) {
    return ranges.HasForeignConflict({.lock = lock});
  };
  return std::ranges::any_of(entries, [&](const auto& item) {
    return item.second.is_enforced && std::ranges::any_of(item.second.locks, has_conflict);
  });
}

bool OrphanGuards::HasEnforcedConflict(Entries& entries, const wire::Operation& operation) {
  const auto has_conflict = [&] {
    // The restoration learns the state of the link, so an open need not pass that on.
    const locking::Scope& scope = entries.summary.enforced_scope;
    return scope.has_open && HasBoundConflict(scope, operation, locking::OpenTable());
  };
  if (!has_conflict()) return false;
  ListGuards(entries);  // The summary is now exact.
  return has_conflict();
}

Time OrphanGuards::GetNextDeadline(const Entry& entry) const {
  const Time expiry_time =
      environment_.scheduler.GetTime() +
      (std::max(entry.expiry_time, min_expiry_time_) - environment_.serving_clock.GetTime());
  return entry.is_enforced ? std::min(entry.enforcement_end, expiry_time) : expiry_time;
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
      CountBulkStep();
      if (HasExpired(entry.expiry_time)) {
        EndGuard(key, entry, HandleEnd::kTimeout);
        next = entries.erase(next);
        continue;
      }
      if (entry.is_enforced && now >= entry.enforcement_end) {
        EndEnforcement(key, entry);
        if (HasConflictingWaiter(key, entry)) WithdrawCopies(key, entry);
      }
      next_time = std::min(next_time, GetNextDeadline(entry));
      ++next;
    }
    file = entries.empty() ? files_.erase(file) : std::next(file);
  }
  ScheduleExpiry(next_time);
}

}  // namespace godwit::records
