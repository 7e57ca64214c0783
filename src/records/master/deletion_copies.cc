#include "records/master/deletion_copies.h"

#include <algorithm>

namespace godwit::records {

void DeletionCopies::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::DeletionBackup& item : message.backups()) {
    const std::tuple id{Decode(item.key()), locking::LinkId{item.state().id()}, sender};
    if (item.state().is_delete_pending()) {
      copies_[id] = Decode(item.state());
    } else {
      copies_.erase(id);
    }
    wire::DeletionBackup& answer = *outbox_.GetMessage(sender).add_acknowledged_backups();
    *answer.mutable_key() = item.key();
    answer.mutable_state()->set_id(item.state().id());
  }
}

void DeletionCopies::DiscardOlderCopies(const RecordKey& key, const locking::LinkState& link) {
  auto entry = copies_.lower_bound({key, link.id, NodeId{}});
  for (const auto end = copies_.lower_bound({key, link.id, NodeId{kMaxNodeCount}}); entry != end;) {
    entry = entry->second.version < link.version ? copies_.erase(entry) : std::next(entry);
  }
  const auto is_older = [&](const Copy& copy) {
    const auto& [copy_key, state] = copy.deletion;
    return copy_key == key && state.id == link.id && state.version < link.version;
  };
  std::erase_if(reported_copies_, is_older);
  std::erase_if(orphaned_copies_, is_older);
}

std::vector<PendingDeletion> DeletionCopies::HandleDeaths(std::span<const NodeId> dead_nodes) {
  std::vector<PendingDeletion> deletions;
  const auto try_release = [&](NodeId origin, const RecordKey& key, const auto& link) {
    if (std::ranges::count(dead_nodes, origin) == 0) return false;
    if (buckets_.GetMaster(key) == self_) {
      deletions.push_back({key, link});
    } else {
      orphaned_copies_.push_back({std::nullopt, {key, link}});
    }
    return true;
  };
  std::erase_if(copies_, [&](const auto& entry) {
    return try_release(std::get<NodeId>(entry.first), std::get<RecordKey>(entry.first),
                       entry.second);
  });
  std::erase_if(reported_copies_, [&](const Copy& copy) {
    return try_release(*copy.origin, copy.deletion.key, copy.deletion.link);
  });
  return deletions;
}

void DeletionCopies::HandleCommit() {
  orphaned_copies_.clear();
  std::erase_if(reported_copies_,
                [this](const Copy& copy) { return buckets_.IsPresent(*copy.origin); });
}

std::vector<DeletionCopies::Copy> DeletionCopies::ListCopies() const {
  std::vector<Copy> copies = orphaned_copies_;
  for (const auto& [id, link] : copies_) {
    copies.push_back({std::get<NodeId>(id), {std::get<RecordKey>(id), link}});
  }
  return copies;
}

}  // namespace godwit::records
