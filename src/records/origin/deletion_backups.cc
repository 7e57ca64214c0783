#include "records/origin/deletion_backups.h"

#include <algorithm>
#include <ranges>

namespace godwit::records {

using locking::LinkId;

void DeletionBackups::UpdateBackups(const RecordKey& key) {
  std::vector<LinkId> ids;
  for (const auto& [link, backup] : FindBackups(key)) ids.push_back(link.second);
  if (const FileClaims* file = claims_.Find(key)) {
    for (const LinkClaim& link : file->links) {
      if (link.state.is_delete_pending) ids.push_back(link.state.id);
    }
  }
  for (const LinkId id : ids) UpdateBackup(key, id);
}

bool DeletionBackups::IsAcknowledged(const RecordKey& key) const {
  return std::ranges::all_of(
      FindBackups(key), [](const auto& entry) { return entry.second.unacknowledged_count == 0; });
}

Task<> DeletionBackups::WaitUntilAcknowledged(RecordKey key) {
  while (!IsAcknowledged(key)) co_await acknowledgement_.Wait();
}

void DeletionBackups::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const Generation generation{message.generation()};
  for (const wire::DeletionBackup& item : message.backups()) {
    const RecordKey key = Decode(item.key());
    if (!buckets_.IsCurrent(key, generation)) continue;
    const LinkId id{item.state().id()};
    if (item.state().is_delete_pending()) {
      copies_[{key, id, sender}] = Decode(item.state());
    } else {
      copies_.erase({key, id, sender});
    }
    wire::DeletionBackup& answer = *outbox_.GetMessage(sender).add_acknowledged_backups();
    *answer.mutable_key() = item.key();
    answer.mutable_state()->set_id(item.state().id());
  }
  for (const wire::DeletionBackup& item : message.acknowledged_backups()) {
    const RecordKey key = Decode(item.key());
    const auto entry = backups_.find({key, LinkId{item.state().id()}});
    if (!buckets_.IsCurrent(key, generation) || entry == backups_.end()) continue;
    Backup& backup = entry->second;
    if (backup.witness != sender || --backup.unacknowledged_count > 0) continue;
    if (!backup.version) backups_.erase(entry);
    acknowledgement_.NotifyAll();
  }
}

std::vector<PendingDeletion> DeletionBackups::HandleView(std::span<const NodeId> dead_nodes) {
  // An evicted witness handles no further view, so it never adopts its copy.
  for (auto& [link, backup] : backups_) {
    const bool has_member_witness =
        backup.witness && std::ranges::binary_search(buckets_.GetMasters(), *backup.witness);
    if (!has_member_witness || buckets_.HasJustMoved(link.first)) backup = {};
  }
  acknowledgement_.NotifyAll();

  std::vector<PendingDeletion> deletions;
  std::erase_if(copies_, [&](const auto& entry) {
    const auto& [key, id, origin] = entry.first;
    if (!buckets_.HasJustMoved(key) && std::ranges::count(dead_nodes, origin) == 0) return false;
    deletions.push_back({key, entry.second});
    return true;
  });
  return deletions;
}

void DeletionBackups::UpdateAllBackups() {
  const auto links = std::views::keys(backups_);
  for (const auto& [key, id] : std::vector(links.begin(), links.end())) UpdateBackup(key, id);
}

const locking::LinkState* DeletionBackups::FindPendingLink(const RecordKey& key, LinkId id) const {
  FileClaims* file = claims_.Find(key);
  const LinkClaim* link = file != nullptr ? file->FindLink(id) : nullptr;
  if (link == nullptr || !link->state.is_delete_pending) return nullptr;
  const bool is_open = std::ranges::any_of(file->handles, [id](const HandleClaim& handle) {
    return handle.is_open_granted && handle.open.link == id;
  });
  return is_open ? &link->state : nullptr;
}

std::optional<NodeId> DeletionBackups::SelectWitness(const RecordKey& key) const {
  const NodeId master = buckets_.GetMaster(key);
  if (master != environment_.self.id) {
    return store_.Contains(key) ? std::optional(master) : std::nullopt;
  }
  return buckets_.FindWitness(master);
}

void DeletionBackups::UpdateBackup(const RecordKey& key, LinkId id) {
  const locking::LinkState* link = FindPendingLink(key, id);
  Backup& backup = backups_[{key, id}];
  if (link != nullptr && !backup.witness) backup.witness = SelectWitness(key);
  const auto version = link != nullptr ? std::optional(link->version) : std::nullopt;
  if (backup.witness && std::exchange(backup.version, version) != version) {
    wire::DeletionBackup& item = *outbox_.GetMessage(*backup.witness).add_backups();
    Encode(key, *item.mutable_key());
    Encode(link != nullptr ? *link : locking::LinkState{.id = id}, *item.mutable_state());
    ++backup.unacknowledged_count;
    environment_.counters.Increment("records.deletion_backups");
  }
  if (link == nullptr && backup.unacknowledged_count == 0) backups_.erase({key, id});
}

}  // namespace godwit::records
