#include "sessions/continuity/backup_store.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/check.h"
#include "base/progress.h"
#include "base/wire_structure.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

constexpr Duration kExpectedReconnectionTimeout = 5s;
// A node that is silent to all others is evicted sooner, so this one has had a failed link.
constexpr Duration kMinLinkFailureDuration = 8s;
// The enforcement still ends within 15 s of that failure.
constexpr Duration kLinkFailureExtension = 2700ms;
constexpr Duration kExpiryInterval = 10s;  // The guards expire on time.

HandleSet ParseBackup(const std::string& encoding) {
  HandleSet backup;
  GODWIT_CHECK(backup.ParseFromString(encoding), "a backup of size={} is malformed",
               encoding.size());
  return backup;
}

Time GetEnforcementEnd(const HandleSet& set, Time message_time, Time now) {
  const HandleState& state = set.handles(0);
  if (state.durability().is_persistent()) return message_time + kEnforcementPeriod;
  // Linux tells no program of a lost lock, and keeps its locks to itself under write caching. It
  // reconnects at once, or 3 s later if its address had no node yet.
  const bool may_have_locks = !state.claim().ranges().empty() ||
                              HasAny(DecodeLease(set.lease()).caching, records::Caching::kWrite);
  if (!state.durability().is_always_reconnected() || !may_have_locks) return now;
  return std::min(now + kExpectedReconnectionTimeout - Duration(state.disconnected_duration()),
                  message_time + kEnforcementPeriod);
}

}  // namespace

BackupStore::BackupStore(Environment environment, records::OrphanGuards& guards)
    : environment_(environment), guards_(guards) {
  guards.SetArrivalHandler([this](const records::OrphanGuard& guard) {
    if (!guard.backup.empty())
      return InsertOrphan({ParseBackup(guard.backup), guard.enforcement_end, guard.expiry_time});
    // That is the guard of a move, which must not validate the orphan of an earlier death.
    const auto orphan = orphans_.find(HandleId{guard.id});
    if (orphan != orphans_.end() && !orphan->second.source) EraseOrphan(orphan);
  });
}

void BackupStore::ApplyChanges(NodeId origin, const proto::durable::Message::Backups& batch) {
  auto& [backups, message_time, can_extend_enforcement, moves] = origins_[origin];
  can_extend_enforcement = batch.overdue_duration() == 0;
  message_time = environment_.scheduler.GetTime() - Duration(batch.overdue_duration());
  for (const auto& change : batch.changes()) {
    const HandleId id{change.id()};
    if (change.backup().empty() && (!change.holders().empty() || !change.suffix().empty())) {
      const auto backup = backups.find(id);
      if (backup == backups.end()) continue;
      backup->second.encoding += change.suffix();
      if (!change.holders().empty()) backup->second.UpdateLinks(change);
      continue;
    }
    if (!change.ends_replay()) moves.erase(id);
    if (change.has_destination())
      moves[id] = {static_cast<NodeId>(change.destination()), message_time};
    // The source has kept a handle whose destination has died.
    if (const auto orphan = orphans_.find(id);
        orphan != orphans_.end() && orphan->second.source == origin && !change.ends_replay()) {
      RemoveOrphan(id);
    }
    const auto previous = backups.find(id);
    if (previous != backups.end()) EndReplay(previous->second);
    if (!change.backup().empty()) {
      Backup& backup = backups[id];
      backup.encoding = change.backup();
      backup.create_id = change.create_id();
      backup.UpdateLinks(change);
      if (!change.create_id().empty()) ++create_counts_[change.create_id()];
    } else if (previous != backups.end() && !change.ends_replay()) {
      backups.erase(previous);
    }
  }
}

bool BackupStore::HasBackup(const Locate& query) const {
  if (query.id() == 0) return create_counts_.contains(query.create_id());
  return std::ranges::any_of(origins_, [&](const auto& entry) {
    return entry.second.backups.contains(HandleId{query.id()});
  });
}

bool BackupStore::HasBackupFrom(NodeId origin,
                                absl::FunctionRef<bool(const HandleState&)> is_selected) const {
  const auto entry = origins_.find(origin);
  return entry != origins_.end() &&
         std::ranges::any_of(entry->second.backups, [&](const auto& backup) {
           CountBulkStep();
           return is_selected(backup.second.Decode().handles(0));
         });
}

void BackupStore::DiscardBackups(HandleFilter filter) {
  for (auto& [node, origin] : origins_) {
    boost::unordered::erase_if(origin.backups, [&](auto& entry) {
      CountBulkStep();
      if (!filter(entry.second.Decode().handles(0).durability())) return false;
      EndReplay(entry.second);
      return true;
    });
  }
  RemoveOrphans([&](const HandleState& state) { return filter(state.durability()); },
                HandleEnd::kAdministrator);
}

void BackupStore::HandleEvictions(std::span<const Member> evicted_members) {
  for (const Member member : evicted_members) {
    const auto entry = origins_.find(member.id);
    if (entry == origins_.end()) continue;
    Origin& origin = entry->second;
    if (std::exchange(origin.can_extend_enforcement, false) &&
        environment_.scheduler.GetTime() >= origin.message_time + kMinLinkFailureDuration) {
      origin.message_time += kLinkFailureExtension;
    }
  }
}

void BackupStore::HandleDeadNodes(std::span<const NodeId> dead_nodes) {
  // `orphans_` can also have a handle from an earlier death, after which it was restored.
  boost::unordered_flat_set<HandleId> orphaned_ids;
  for (const NodeId node : dead_nodes) {
    const auto origin = origins_.extract(node);
    if (!origin) continue;
    for (auto& [id, backup] : origin.mapped().backups) {
      AddOrphan(backup, origin.mapped().message_time, std::nullopt);
      orphaned_ids.insert(id);
      EndReplay(backup);
    }
  }
  for (auto& [source, origin] : origins_) {
    std::erase_if(origin.moves, [&](const auto& entry) {
      if (std::ranges::count(dead_nodes, entry.second.destination) == 0) return false;
      if (auto backup = origin.backups.find(entry.first); backup != origin.backups.end()) {
        // The source is about to withdraw its copy if the destination has stored its own.
        if (!orphaned_ids.contains(entry.first))
          AddOrphan(backup->second, entry.second.start_time, source);
        EndReplay(backup->second);
        origin.backups.erase(backup);
      }
      return true;
    });
  }
}

void BackupStore::AddOrphan(const Backup& backup, Time message_time, std::optional<NodeId> source) {
  CountBulkStep();
  HandleSet set = backup.Decode();
  const HandleState& state = set.handles(0);
  const Durability& durability = state.durability();
  const HandleId id{state.id()};
  RemoveOrphan(id);
  const Time now = environment_.scheduler.GetTime();
  records::OrphanGuard guard{
      .id = state.id(),
      .mode = GetShareMode(state),
      .caching = DecodeLease(set.lease()).caching,
      .enforcement_end = GetEnforcementEnd(set, message_time, now),
      .expiry_time = environment_.serving_clock.GetTime() +
                     Duration(durability.timeout() - state.disconnected_duration())};
  for (const auto& lock : state.claim().ranges())
    guard.locks.push_back(records::Decode(lock.range()).lock);
  guard.has_birth_time = state.birth_time() != 0;
  guard.names = {{locking::NameHash{state.claim().open().link()}}};
  if (state.claim().has_link())
    guard.names = records::Decode(state.claim().link()).ListVisibleNames();
  for (locking::LinkName& name : guard.names) name = {name.hash};  // The backup has the paths.
  // The source of a move can keep the handle, and would not reach the copies of its guard.
  if (!source) guard.backup = set.SerializeAsString();
  if (!guards_.AddGuard(GetFileKey(set), guard, backup.links ? *backup.links : BackupLinks()))
    return;
  environment_.counters.Increment("durable.orphans");
  InsertOrphan({std::move(set), guard.enforcement_end, guard.expiry_time, source});
}

void BackupStore::InsertOrphan(Orphan orphan) {
  const HandleId id{orphan.set.handles(0).id()};
  const HandleSet& set = (orphans_[id] = std::move(orphan)).set;
  const Durability& durability = set.handles(0).durability();
  if (durability.has_replay_action()) orphans_by_create_[durability.create_id()] = id;
  if (!set.lease().key().empty()) orphans_by_lease_.emplace(set.lease().key(), id);
  AwaitReconnection(set);
  if (!expiry_timer_.IsPending()) expiry_timer_.Start(kExpiryInterval, [this] { ExpireOrphans(); });
}

std::optional<HandleSet> BackupStore::FindOrphans(const Locate& query) {
  const auto create = orphans_by_create_.find(query.create_id());
  const HandleId id = create != orphans_by_create_.end() ? create->second : HandleId{query.id()};
  const Orphan* const orphan = FindOrphan(id);
  if (orphan == nullptr) return std::nullopt;
  HandleSet set = orphan->set;
  set.set_is_orphaned(true);
  for (std::string& path : guards_.ListLinkPaths(GetFileKey(set), ToInteger(id)))
    set.add_link_paths(std::move(path));
  // A move's destination adds the lease before the source knows of that move.
  if (guards_.HasWriteCaching(GetFileKey(set))) set.clear_is_sole_copy();
  const std::string& key = set.lease().key();
  const Durability& durability = orphan->set.handles(0).durability();
  for (auto next = orphans_by_lease_.lower_bound({key, HandleId{}});
       next != orphans_by_lease_.end() && next->first == key;) {
    const HandleId sibling_id = next++->second;
    const Orphan* const sibling = sibling_id != id ? FindOrphan(sibling_id) : nullptr;
    // A key can have passed to another file while the removal of a backup was under way.
    if (sibling != nullptr && GetFileKey(sibling->set) == GetFileKey(set) &&
        sibling->set.lease().caching() == set.lease().caching() &&
        sibling->set.handles(0).durability().user_sid() == durability.user_sid() &&
        sibling->set.handles(0).durability().share() == durability.share()) {
      *set.add_handles() = sibling->set.handles(0);
      if (!sibling->set.is_sole_copy()) set.clear_is_sole_copy();
    }
  }
  return set;
}

const BackupStore::Orphan* BackupStore::FindOrphan(HandleId id) {
  const auto orphan = orphans_.find(id);
  if (orphan == orphans_.end()) return nullptr;
  if (guards_.MayHaveGuard(GetFileKey(orphan->second.set), ToInteger(id))) return &orphan->second;
  RemoveOrphan(id);
  return nullptr;
}

void BackupStore::RemoveOrphan(HandleId id, std::optional<HandleEnd> cause) {
  const auto orphan = orphans_.find(id);
  if (orphan == orphans_.end()) return;
  guards_.RemoveGuard(GetFileKey(orphan->second.set), ToInteger(id), cause);
  EraseOrphan(orphan);
}

void BackupStore::EraseOrphan(std::map<HandleId, Orphan>::iterator orphan) {
  const HandleSet& set = orphan->second.set;
  orphans_by_create_.erase(set.handles(0).durability().create_id());
  orphans_by_lease_.erase({set.lease().key(), orphan->first});
  if (!set.handles(0).durability().application_instance_id().empty()) ++removed_instance_count_;
  orphans_.erase(orphan);
}

void BackupStore::RemoveOrphans(absl::FunctionRef<bool(const HandleState&)> is_selected,
                                HandleEnd cause) {
  for (auto next = orphans_.begin(); next != orphans_.end();) {
    CountBulkStep();
    const auto& [id, orphan] = *next++;
    if (is_selected(orphan.set.handles(0))) RemoveOrphan(id, cause);
  }
}

bool BackupStore::IsEnforcingOrphans() const {
  const Time now = environment_.scheduler.GetTime();
  return std::ranges::any_of(orphans_, [now](const auto& entry) {
    return entry.second.source && now < entry.second.enforcement_end;
  });
}

void BackupStore::ExpectReconnections(const std::string& client) {
  const Time now = environment_.scheduler.GetTime();
  std::erase_if(reconnection_deadlines_, [now](const auto& entry) { return entry.second <= now; });
  reconnection_deadlines_[client] = now + kExpectedReconnectionTimeout;
  const std::string guid = client.substr(0, sizeof(records::Guid));
  for (auto entry = orphans_by_lease_.lower_bound({guid, HandleId{}});
       entry != orphans_by_lease_.end() && entry->first.starts_with(guid); ++entry) {
    AwaitReconnection(orphans_.at(entry->second).set);
  }
}

Time BackupStore::GetReconnectionDeadline(const records::LeaseKey& key,
                                          const std::string& user_sid) const {
  const auto entry = reconnection_deadlines_.find(std::string(GetBytes(key.client)) + user_sid);
  return entry == reconnection_deadlines_.end() ? Time() : entry->second;
}

void BackupStore::AwaitReconnection(const HandleSet& set) {
  const records::LeaseState lease = DecodeLease(set.lease());
  if (!lease.key || !HasAny(lease.caching, records::Caching::kWrite)) return;
  const Time deadline = GetReconnectionDeadline(*lease.key, set.handles(0).durability().user_sid());
  if (environment_.scheduler.GetTime() < deadline)
    guards_.EnforceGuard(GetFileKey(set), set.handles(0).id(), deadline);
}

void BackupStore::ExpireOrphans() {
  const auto has_expired = [this](const HandleState& state) {
    return guards_.HasExpired(orphans_.at(HandleId{state.id()}).expiry_time);
  };
  RemoveOrphans(has_expired, HandleEnd::kTimeout);
  if (!orphans_.empty()) expiry_timer_.Start(kExpiryInterval, [this] { ExpireOrphans(); });
}

HandleSet BackupStore::Backup::Decode() const {
  HandleSet backup = ParseBackup(encoding);
  ApplyLockChanges(backup);
  if (backup.has_lost_caching() && backup.lease().caching() != 0)
    records::EncodeLease(records::RemoveCaching(DecodeLease(backup.lease())),
                         *backup.mutable_lease());
  if (create_id.empty()) backup.mutable_handles(0)->mutable_durability()->clear_replay_action();
  return backup;
}

// The holders of a replaced backup can still have that.
void BackupStore::Backup::UpdateLinks(const proto::durable::Message::Backups::Change& change) {
  if (!links && change.holders().empty() && change.anchors().empty()) return;
  if (!links) links = std::make_unique<BackupLinks>();
  for (const std::uint32_t holder : change.holders()) {
    const auto node = static_cast<NodeId>(holder);
    if (std::ranges::count(links->holders, node) == 0) links->holders.push_back(node);
  }
  links->anchors.clear();
  for (const std::uint64_t anchor : change.anchors()) links->anchors.push_back(Incarnation{anchor});
}

void BackupStore::EndReplay(Backup& backup) {
  if (backup.create_id.empty()) return;
  const auto count = create_counts_.find(std::exchange(backup.create_id, {}));
  if (--count->second == 0) create_counts_.erase(count);
}

}  // namespace godwit::sessions
