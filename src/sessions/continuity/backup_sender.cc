#include "sessions/continuity/backup_sender.h"

#include <array>
#include <set>

#include <google/protobuf/arena.h>

#include "effects/concurrent_tasks.h"
#include "records/leases/lease_adopter.h"

namespace godwit::sessions {
namespace {

using records::LeaseTable;

// Each change of a lock sends all of them.
constexpr std::size_t kMaxLockCount = 256;
constexpr std::size_t kArenaBlockSize = 4096;

}  // namespace

void BackupSender::Store(DurableHandle& handle) {
  const std::optional<NodeId> target = CanStore(handle) ? FindBackupNode(handle) : std::nullopt;
  if (!target) return;
  std::erase(handle.backup_nodes, *target);
  for (const NodeId node : handle.backup_nodes) AddChange(node, handle.id);
  handle.backup_nodes.push_back(*target);
  SendBackup(handle, *target);
}

void BackupSender::SendBackup(DurableHandle& handle, NodeId node) {
  LeaseTable::SetBackedUp(*handle.claim, true);
  // The arena saves an allocation for each part of the message.
  alignas(std::max_align_t) std::array<char, kArenaBlockSize> block;
  google::protobuf::Arena arena(block.data(), block.size());
  HandleSet& backup = *google::protobuf::Arena::CreateMessage<HandleSet>(&arena);
  EncodeLease(*handle.claim, *backup.mutable_lease());
  handle.ExportState(files_, environment_.scheduler.GetTime(), *backup.add_handles());
  auto& change = AddChange(node, handle.id);
  backup.SerializeToString(change.mutable_backup());
  if (handle.durability.has_replay_action()) change.set_create_id(handle.durability.create_id());
  environment_.counters.Increment("durable.backups");
}

void BackupSender::EndReplay(DurableHandle& handle) {
  if (!handle.backup_nodes.empty())
    AddChange(handle.backup_nodes.back(), handle.id).set_ends_replay(true);
}

// A request that needs no other node has ended before the callback, and withdraws the backup
// itself.
void BackupSender::WithdrawDuringLockRequest(DurableHandlePointer handle) {
  if (handle->backup_nodes.empty()) return;
  environment_.scheduler.Post([this, handle = std::move(handle)] {
    if (handle->unsequenced_request_count > 0 && handle->withdrawal_count == 0)
      tasks_.Spawn(WithdrawAndStore(handle));
  });
}

Task<> BackupSender::WithdrawAndStore(DurableHandlePointer handle) {
  co_await Withdraw(handle);
  Store(*handle);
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

void BackupSender::StoreOnDestination(DurableHandle& handle, NodeId destination) {
  if (handle.withdrawal_count > 0 || !CanRestore(handle)) return;
  if (std::ranges::count(handle.backup_nodes, destination) == 0)
    handle.backup_nodes.insert(handle.backup_nodes.begin(), destination);
  SendBackup(handle, destination);
}

Task<> BackupSender::WithdrawFromOtherNodes(std::vector<DurableHandlePointer> handles,
                                            NodeId destination) {
  std::set<NodeId> nodes;
  for (const DurableHandlePointer& handle : handles) {
    for (const NodeId node : handle->backup_nodes) {
      if (node == destination) continue;
      AddChange(node, handle->id);
      nodes.insert(node);
    }
  }
  co_await WaitForNodes({nodes.begin(), nodes.end()});
  for (const DurableHandlePointer& handle : handles)
    std::erase_if(handle->backup_nodes, [&](NodeId node) { return node != destination; });
}

Task<> BackupSender::StoreCopies(std::vector<BackupChange> copies,
                                 std::vector<DurableHandlePointer> handles) {
  std::set<NodeId> nodes;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    DurableHandle& handle = *handles[index];
    const std::optional<NodeId> node = handle.GetLease() ? FindBackupNode(handle) : std::nullopt;
    if (!node) continue;
    AddChange(*node, handle.id) = std::move(copies[index]);
    handle.backup_nodes.push_back(*node);
    LeaseTable::SetBackedUp(*handle.claim, true);
    nodes.insert(*node);
  }
  co_await WaitForNodes({nodes.begin(), nodes.end()});
}

bool BackupSender::CanRestore(const DurableHandle& handle) {
  using enum DurableHandle::Phase;
  return handle.claim != nullptr && (handle.phase == kAttached || handle.phase == kDisconnected) &&
         handle.unsequenced_request_count == 0 && !handle.has_volatile_writes &&
         handle.IsRestorable() &&
         (!handle.claim->ranges || handle.claim->ranges->GetSize() <= kMaxLockCount);
}

std::optional<NodeId> BackupSender::FindBackupNode(const DurableHandle& handle) const {
  return files_.GetLockService().GetLeaseAdopter().FindBackupNode(handle.claim->file->key);
}

BackupChange& BackupSender::AddChange(NodeId node, HandleId id) {
  if (batches_.empty()) environment_.scheduler.Post([this] { SendBatches(); });
  auto& change = *batches_[node].mutable_backups()->add_changes();
  change.set_id(ToInteger(id));
  return change;
}

// Each node answers an empty batch after those that precede it. An evicted node's copies do not
// matter: it is no member of a view in which this node is dead, so it restores none.
Task<> BackupSender::WaitForNodes(std::vector<NodeId> nodes) {
  std::vector<Task<std::optional<DurablePoll::Response>>> requests;
  for (const NodeId node : nodes) {
    proto::durable::Message batch;
    if (auto queued = batches_.extract(node)) batch = std::move(queued.mapped());
    batch.mutable_backups();
    requests.push_back(poll_.AskMember(node, std::move(batch), /*needs_lease=*/true));
  }
  std::ignore = co_await RunConcurrently(environment_.scheduler, std::move(requests));
}

void BackupSender::SendBatches() {
  for (auto& [node, batch] : std::exchange(batches_, {})) poll_.SendMessage(node, std::move(batch));
}

}  // namespace godwit::sessions
