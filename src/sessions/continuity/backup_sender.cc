#include "sessions/continuity/backup_sender.h"

#include "records/leases/lease_adopter.h"

namespace godwit::sessions {
namespace {

using records::LeaseTable;

// Each change of a lock sends all of them.
constexpr std::size_t kMaxLockCount = 256;

}  // namespace

void BackupSender::Store(DurableHandle& handle) {
  const std::optional<NodeId> target = CanStore(handle) ? FindBackupNode(handle) : std::nullopt;
  if (!target) return;
  std::erase(handle.backup_nodes, *target);
  for (const NodeId node : handle.backup_nodes) AddChange(node, handle.id);
  handle.backup_nodes.push_back(*target);
  LeaseTable::SetBackedUp(*handle.claim, true);
  HandleSet& backup = *AddChange(*target, handle.id).mutable_backup();
  EncodeLease(*handle.claim, *backup.mutable_lease());
  handle.ExportState(files_, environment_.scheduler.GetTime(), *backup.add_handles());
  environment_.counters.Increment("durable.backups");
}

void BackupSender::Relocate(DurableHandle& handle) {
  if (handle.claim == nullptr) return;
  if (handle.backup_nodes.empty() || handle.backup_nodes.back() != FindBackupNode(handle)) {
    Store(handle);
  }
}

Task<> BackupSender::Synchronize(DurableHandlePointer handle) {
  if (!CanStore(*handle) || !FindBackupNode(*handle)) co_return co_await Withdraw(handle);
  Store(*handle);
  co_await WaitForNodes(handle->backup_nodes);
}

Task<> BackupSender::Withdraw(DurableHandlePointer handle) {
  if (handle->claim == nullptr) co_return;
  ++handle->withdrawal_count;
  for (const NodeId node : handle->backup_nodes) AddChange(node, handle->id);
  co_await WaitForNodes(handle->backup_nodes);
  --handle->withdrawal_count;
  handle->backup_nodes.clear();
  if (handle->claim != nullptr && handle->claim->lease != nullptr) {
    LeaseTable::SetBackedUp(*handle->claim, false);
  }
}

void BackupSender::Abandon(DurableHandle& handle) {
  for (const NodeId node : std::exchange(handle.backup_nodes, {})) AddChange(node, handle.id);
  if (handle.claim->lease != nullptr) LeaseTable::SetBackedUp(*handle.claim, false);
}

bool BackupSender::CanStore(const DurableHandle& handle) const {
  using enum DurableHandle::Phase;
  return handle.claim != nullptr && (handle.phase == kAttached || handle.phase == kDisconnected) &&
         handle.withdrawal_count == 0 && handle.unsequenced_request_count == 0 &&
         !handle.is_moving && !handle.has_volatile_writes && handle.IsRestorable() &&
         (!handle.claim->ranges || handle.claim->ranges->GetSize() <= kMaxLockCount);
}

std::optional<NodeId> BackupSender::FindBackupNode(const DurableHandle& handle) const {
  return files_.GetLockService().GetLeaseAdopter().FindBackupNode(handle.claim->file->key);
}

proto::durable::Message::Backups::Change& BackupSender::AddChange(NodeId node, HandleId id) {
  if (batches_.empty()) environment_.scheduler.Post([this] { SendBatches(); });
  auto& change = *batches_[node].mutable_backups()->add_changes();
  change.set_id(ToInteger(id));
  return change;
}

// Each node answers an empty batch after those that precede it. An evicted node's copies do not
// matter: it is no member of a view in which this node is dead, so it restores none.
Task<> BackupSender::WaitForNodes(std::vector<NodeId> nodes) {
  for (const NodeId node : nodes) {
    proto::durable::Message batch;
    if (auto queued = batches_.extract(node)) batch = std::move(queued.mapped());
    batch.mutable_backups();
    std::ignore = co_await poll_.AskMember(node, std::move(batch), /*needs_lease=*/true);
  }
}

void BackupSender::SendBatches() {
  for (auto& [node, batch] : std::exchange(batches_, {})) poll_.SendMessage(node, std::move(batch));
}

}  // namespace godwit::sessions
