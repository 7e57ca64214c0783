#include "sessions/continuity/backup_store.h"

#include "records/leases/lease_adopter.h"
#include "sessions/continuity/cache_tag.h"

namespace godwit::sessions {
namespace {

// A stored backup's `retention_time` counts from the epoch of this node's clock.
void AddRetentionTime(proto::durable::Lease& lease, Duration amount) {
  for (proto::durable::Handle& handle : *lease.mutable_handles())
    handle.set_retention_time(handle.retention_time() + amount.count());
}

}  // namespace

void BackupStore::ApplyChanges(NodeId origin, const proto::durable::Message::Backups& batch) {
  Backups& backups = backups_[origin];
  for (const auto& change : batch.changes()) {
    const HandleId id{change.id()};
    if (change.has_is_cache_flushed()) {
      if (change.is_cache_flushed()) {
        table_.GetCachingEnds().AddEnd(id, kNoWriteCachingTag);
      } else {
        table_.GetCachingEnds().RemoveEnd(id);
      }
      continue;
    }
    if (const auto previous = backups.extract(id)) {
      CountCreate(previous.mapped(), -1);
      if (change.is_withdrawn()) RecordLostHandles(previous.mapped());
    }
    if (!change.has_lease()) continue;
    AddRetentionTime(backups[id] = change.lease(), environment_.scheduler.GetTime() - Time());
    CountCreate(change.lease(), 1);
  }
}

bool BackupStore::HasBackup(const proto::durable::Message::Locate& query) const {
  if (query.id() == 0) return create_counts_.contains(query.create_id());
  return std::ranges::any_of(
      backups_, [&](const auto& entry) { return entry.second.contains(HandleId{query.id()}); });
}

std::vector<records::LeaseKey> BackupStore::ListCachingKeys(const records::Guid& client) const {
  std::vector<records::LeaseKey> keys;
  for (const auto& [origin, backups] : backups_) {
    for (const auto& [id, lease] : backups) {
      if (const auto key = FindCachingKey(lease, lease.handles(0)); key && key->client == client)
        keys.push_back(*key);
    }
  }
  return keys;
}

void BackupStore::DiscardBackups(HandleFilter filter) {
  for (auto& [origin, backups] : backups_) {
    absl::erase_if(backups, [&](const auto& entry) {
      if (!filter(entry.second.handles(0))) return false;
      CountCreate(entry.second, -1);
      RecordLostHandles(entry.second);
      return true;
    });
  }
}

void BackupStore::HandleDeadNodes(std::span<const NodeId> dead_nodes) {
  for (const NodeId node : dead_nodes) {
    const auto backups = backups_.extract(node);
    if (!backups) continue;
    std::map<std::string, proto::durable::Lease> shared_leases;  // By key.
    for (auto& [id, lease] : backups.mapped()) {
      CountCreate(lease, -1);
      if (lease.key().empty()) {
        tasks_.Spawn(RestoreLease(std::move(lease)));
      } else if (const auto [entry, is_new] = shared_leases.try_emplace(lease.key(), lease);
                 !is_new) {
        // A key can have passed to another file while the removal of this backup was under way.
        if (entry->second.file().SerializeAsString() != lease.file().SerializeAsString()) continue;
        *entry->second.add_handles() = lease.handles(0);
      }
    }
    for (auto& [key, lease] : shared_leases) tasks_.Spawn(RestoreLease(std::move(lease)));
  }
}

void BackupStore::CountCreate(const proto::durable::Lease& backup, int amount) {
  const proto::durable::Handle& handle = backup.handles(0);
  if (!handle.has_replay_action()) return;
  int& count = create_counts_[handle.create_id()];
  count += amount;
  if (count == 0) create_counts_.erase(handle.create_id());
}

void BackupStore::RecordLostHandles(const proto::durable::Lease& lease) {
  for (const proto::durable::Handle& state : lease.handles())
    table_.GetCachingEnds().AddLostHandle(HandleId{state.id()}, FindCachingKey(lease, state));
}

Task<> BackupStore::RestoreLease(proto::durable::Lease lease) {
  AddRetentionTime(lease, Time() - environment_.scheduler.GetTime());
  const std::vector<DurableHandlePointer> handles = table_.AddPlaceholders(lease);
  if (handles.empty()) co_return RecordLostHandles(lease);
  records::HandleClaim& placeholder = *handles.front()->claim;
  const bool is_adopted =
      co_await files_.GetLockService().GetLeaseAdopter().AdoptFromDeadNode(placeholder);
  if (is_adopted) records::LeaseTable::ConfirmAdoption(placeholder);
  environment_.counters.Increment(is_adopted ? "durable.restored" : "durable.not_restored");
  for (const DurableHandlePointer& handle : handles) {
    handle->is_discarded |= !is_adopted;
    table_.Settle(handle);
  }
}

}  // namespace godwit::sessions
