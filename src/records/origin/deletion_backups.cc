#include "records/origin/deletion_backups.h"

#include <algorithm>

namespace godwit::records {

using locking::LinkId;

void DeletionBackups::UpdateBackups(const RecordKey& key) {
  std::map<LinkId, const locking::LinkState*> links;
  for (const auto& [link, backups] : FindBackups(key)) links.emplace(link.second, nullptr);
  if (FileClaims* file = claims_.Find(key)) {
    for (const LinkClaim& link : file->links) {
      if (link.state.is_delete_pending && file->HasGrantedOpen(link.state.id))
        links[link.state.id] = &link.state;
    }
  }
  if (links.empty()) return;
  const auto nodes = buckets_.ListSuccessors(key, environment_.self.id, kBackupNodeCount);
  for (const auto& [id, link] : links) UpdateBackups(key, id, link, nodes);
}

Task<> DeletionBackups::WaitUntilAcknowledged(RecordKey key, bool includes_absent_nodes) {
  while (!IsAcknowledged(key, includes_absent_nodes)) co_await acknowledgement_.Wait();
}

void DeletionBackups::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::DeletionBackup& item : message.acknowledged_backups()) {
    const RecordKey key = Decode(item.key());
    const LinkId id{item.state().id()};
    const auto entry = backups_.find({key, id});
    if (entry == backups_.end()) continue;
    const auto backup = std::ranges::find(entry->second, sender, &Backup::node);
    if (backup == entry->second.end() || --backup->unacknowledged_count > 0) continue;
    RemoveCompletedWithdrawals(key, id, FindPendingLink(key, id) != nullptr);
    acknowledgement_.NotifyAll();
  }
}

// An evicted node handles no further view, so it never uses its copy.
void DeletionBackups::HandleChange(std::span<const NodeId> dead_nodes) {
  const auto links = std::views::keys(backups_);
  for (const auto& [key, id] : std::vector(links.begin(), links.end())) {
    std::erase_if(backups_.at({key, id}), [&](const Backup& backup) {
      return !buckets_.IsMember(backup.node) || std::ranges::count(dead_nodes, backup.node) > 0;
    });
    UpdateBackups(key, id, FindPendingLink(key, id),
                  buckets_.ListSuccessors(key, environment_.self.id, kBackupNodeCount));
  }
  acknowledgement_.NotifyAll();
}

bool DeletionBackups::IsAcknowledged(const RecordKey& key, bool includes_absent_nodes) const {
  const auto is_acknowledged = [&](const Backup& backup) {
    return backup.unacknowledged_count == 0 ||
           !(includes_absent_nodes || buckets_.IsPresent(backup.node));
  };
  return std::ranges::all_of(FindBackups(key), [&](const auto& entry) {
    return std::ranges::all_of(entry.second, is_acknowledged);
  });
}

const locking::LinkState* DeletionBackups::FindPendingLink(const RecordKey& key, LinkId id) const {
  FileClaims* file = claims_.Find(key);
  const LinkClaim* link = file != nullptr ? file->FindLink(id) : nullptr;
  if (link == nullptr || !link->state.is_delete_pending) return nullptr;
  return file->HasGrantedOpen(id) ? &link->state : nullptr;
}

void DeletionBackups::UpdateBackups(const RecordKey& key, LinkId id, const locking::LinkState* link,
                                    std::span<const NodeId> nodes) {
  std::vector<Backup>& backups = backups_[{key, id}];
  if (link != nullptr) {
    for (const NodeId node : nodes) {
      if (std::ranges::count(backups, node, &Backup::node) == 0) backups.push_back({node});
    }
  }
  const auto version = link != nullptr ? std::optional(link->version) : std::nullopt;
  for (Backup& backup : backups) {
    if (std::exchange(backup.version, version) == version) continue;
    wire::DeletionBackup& item = *outbox_.GetMessage(backup.node).add_backups();
    Encode(key, *item.mutable_key());
    Encode(link != nullptr ? *link : locking::LinkState{.id = id}, *item.mutable_state());
    ++backup.unacknowledged_count;
    environment_.counters.Increment("records.deletion_backups");
  }
  RemoveCompletedWithdrawals(key, id, link != nullptr);
}

void DeletionBackups::RemoveCompletedWithdrawals(const RecordKey& key, LinkId id, bool is_pending) {
  const auto entry = backups_.find({key, id});
  std::erase_if(entry->second, [](const Backup& backup) {
    return !backup.version && backup.unacknowledged_count == 0;
  });
  if (entry->second.empty() && !is_pending) backups_.erase(entry);
}

}  // namespace godwit::records
