#include "sessions/continuity/backup_store.h"

#include "base/check.h"
#include "records/leases/lease_adopter.h"

namespace godwit::sessions {
namespace {

constexpr Duration kMovePollInterval = 1ms;

}  // namespace

void BackupStore::ApplyChanges(NodeId origin, const proto::durable::Message::Backups& batch) {
  Backups& backups = backups_[origin];
  for (const auto& change : batch.changes()) {
    const HandleId id{change.id()};
    const auto previous = backups.find(id);
    if (previous != backups.end()) EndReplay(previous->second);
    if (!change.backup().empty()) {
      backups[id] = {change.backup(), change.create_id()};
      if (!change.create_id().empty()) ++create_counts_[change.create_id()];
    } else if (previous != backups.end() && !change.ends_replay()) {
      backups.erase(previous);
    }
  }
}

bool BackupStore::HasBackup(const proto::durable::Message::Locate& query) const {
  if (query.id() == 0) return create_counts_.contains(query.create_id());
  return std::ranges::any_of(
      backups_, [&](const auto& entry) { return entry.second.contains(HandleId{query.id()}); });
}

std::optional<BackupChange> BackupStore::FindBackup(NodeId origin, HandleId id) const {
  const auto backups = backups_.find(origin);
  if (backups == backups_.end()) return std::nullopt;
  const auto entry = backups->second.find(id);
  if (entry == backups->second.end()) return std::nullopt;
  BackupChange change;
  change.set_id(ToInteger(id));
  change.set_backup(entry->second.encoding);
  change.set_create_id(entry->second.create_id);
  return change;
}

void BackupStore::DiscardBackups(HandleFilter filter) {
  for (auto& [origin, backups] : backups_) {
    boost::unordered::erase_if(backups, [&](auto& entry) {
      if (!filter(entry.second.Decode().handles(0).durability())) return false;
      EndReplay(entry.second);
      return true;
    });
  }
}

void BackupStore::HandleDeadNodes(std::span<const NodeId> dead_nodes) {
  for (const NodeId node : dead_nodes) {
    const auto backups = backups_.extract(node);
    if (!backups) continue;
    std::map<std::string, HandleSet> shared_leases;  // By key.
    for (auto& [id, stored] : backups.mapped()) {
      HandleSet backup = stored.Decode();
      EndReplay(stored);
      if (backup.lease().key().empty()) {
        tasks_.Spawn(RestoreHandles(std::move(backup)));
      } else if (const auto [entry, is_new] =
                     shared_leases.try_emplace(backup.lease().key(), backup);
                 !is_new) {
        // A key can have passed to another file while the removal of this backup was under way.
        if (GetFileKey(entry->second) == GetFileKey(backup))
          *entry->second.add_handles() = backup.handles(0);
      }
    }
    for (auto& [key, backup] : shared_leases) tasks_.Spawn(RestoreHandles(std::move(backup)));
  }
}

HandleSet BackupStore::Backup::Decode() const {
  HandleSet backup;
  GODWIT_CHECK(backup.ParseFromString(encoding), "a backup of size={} is malformed",
               encoding.size());
  if (create_id.empty()) backup.mutable_handles(0)->mutable_durability()->clear_replay_action();
  return backup;
}

void BackupStore::EndReplay(Backup& backup) {
  if (backup.create_id.empty()) return;
  const auto count = create_counts_.find(std::exchange(backup.create_id, {}));
  if (--count->second == 0) create_counts_.erase(count);
}

Task<> BackupStore::RestoreHandles(HandleSet backup) {
  locking::ShareMode mode;
  for (HandleState& state : *backup.mutable_handles()) {
    state.set_is_placeholder(true);
    state.mutable_durability()->clear_is_drained();
    if (const locking::ShareMode own = GetShareMode(state); own.access != locking::Access::kNone)
      mode = {mode.access | own.access, mode.share & own.share};
    if (const auto copy = table_.Find(HandleId{state.id()}); copy && copy->is_moving)
      copy->restored_state = std::make_unique<HandleState>(state);
  }
  std::vector<DurableHandlePointer> handles;
  const bool is_adopted = co_await files_.GetLockService().GetLeaseAdopter().AdoptFromDeadNode(
      GetFileKey(backup), DecodeLease(backup.lease()).caching, mode,
      ImportHandles(backup, handles));
  environment_.counters.Increment(is_adopted ? "durable.restored" : "durable.not_restored");
  for (const DurableHandlePointer& handle : handles) handle->is_discarded |= !is_adopted;
  table_.CompleteImport(handles);
}

// If this node has survived a move of the handles, it restores or discards its own copies first.
Task<records::HandleClaim*> BackupStore::ImportHandles(const HandleSet& backup,
                                                       std::vector<DurableHandlePointer>& handles) {
  const auto is_moving = [this](const HandleState& state) {
    const DurableHandlePointer copy = table_.Find(HandleId{state.id()});
    return copy && copy->is_moving;
  };
  while (std::ranges::any_of(backup.handles(), is_moving))
    co_await SleepFor(environment_.scheduler, kMovePollInterval);
  auto imported = table_.ImportHandles(backup, /*trees=*/{});
  if (!imported) co_return nullptr;
  handles = *std::move(imported);
  co_return handles.front()->claim;
}

}  // namespace godwit::sessions
