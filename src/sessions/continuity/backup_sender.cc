#include "sessions/continuity/backup_sender.h"

#include <array>

#include <google/protobuf/arena.h>

#include "effects/concurrent_tasks.h"
#include "records/master/orphan_guards.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

using records::Caching;
using records::LeaseTable;

// A handle survives the simultaneous crash of this many nodes, including its own.
constexpr std::size_t kCopyCount = 3;
// Most handles are closed sooner, and cost no message for the further copies.
constexpr Duration kReplicationDelay = 3s;
constexpr Duration kReplicationInterval = 10ms;
constexpr std::size_t kReplicationBatchSize = 512;
constexpr Duration kMaxBatchDelay = 20ms;
constexpr Duration kHeartbeatInterval = 500ms;
constexpr Duration kAnswerPollInterval = 1ms;
constexpr std::size_t kArenaBlockSize = 4096;

void UpdateLeaseFlags(const DurableHandle& handle, bool has_caching) {
  if (handle.claim != nullptr && handle.claim->lease != nullptr)
    LeaseTable::SetBackedUp(*handle.claim, handle.HasBackup(), has_caching);
}

}  // namespace

void BackupSender::Store(DurableHandle& handle) {
  if (SendFirstCopy(handle)) ScheduleBatch(handle.backup_nodes.front());
}

bool BackupSender::SendFirstCopy(DurableHandle& handle) {
  if (!CanStore(handle)) return false;
  const std::vector<NodeId> nodes = ListBackupNodes(handle, 1);
  if (nodes.empty()) return false;
  std::erase(handle.backup_nodes, nodes.front());
  RemoveCopies(handle);
  AddCopies(handle, nodes);
  ScheduleReplication(handle);
  return true;
}

void BackupSender::AddCopies(DurableHandle& handle, std::span<const NodeId> nodes,
                             std::optional<NodeId> destination) {
  // The arena saves an allocation for each part of the message.
  alignas(std::max_align_t) std::array<char, kArenaBlockSize> block;
  google::protobuf::Arena arena(block.data(), block.size());
  HandleSet& backup = *google::protobuf::Arena::CreateMessage<HandleSet>(&arena);
  handle.ExportBackup(files_, environment_.scheduler.GetTime(), backup);
  for (const NodeId node : nodes) {
    std::erase(handle.outdated_nodes, node);
    handle.backup_nodes.push_back(node);
    Change& change = AddChange(node, handle.id);
    backup.SerializeToString(change.mutable_backup());
    if (destination) change.set_destination(ToInteger(*destination));
    if (handle.durability.has_replay_action()) change.set_create_id(handle.durability.create_id());
  }
  // An earlier copy can have caching until its replacement is confirmed.
  UpdateLeaseFlags(handle, backup.lease().caching() != 0 || LeaseTable::IsBackedUp(*handle.claim));
  environment_.counters.Increment("durable.backups");
}

void BackupSender::RemoveCopies(DurableHandle& handle) {
  ++handle.backup_version;
  for (const NodeId node : std::exchange(handle.backup_nodes, {})) {
    AddChange(node, handle.id);
    handle.outdated_nodes.push_back(node);
  }
}

void BackupSender::EndReplay(DurableHandle& handle) {
  for (const NodeId node : handle.backup_nodes) AddChange(node, handle.id).set_ends_replay(true);
}

void BackupSender::Relocate(DurableHandle& handle) {
  if (handle.claim == nullptr) return;
  if (handle.backup_nodes.empty() ||
      handle.backup_nodes != ListBackupNodes(handle, handle.backup_nodes.size())) {
    Store(handle);
  }
}

Task<> BackupSender::Synchronize(DurableHandlePointer handle) {
  if (SendFirstCopy(*handle)) {
    co_await ConfirmChanges(*handle);
  } else {
    co_await Withdraw(handle);
  }
}

Task<> BackupSender::WithdrawCaching(DurableHandlePointer handle) {
  ++handle->caching_withdrawal_count;
  while (handle->is_opening) co_await SleepFor(environment_.scheduler, kAnswerPollInterval);
  if (handle->claim == nullptr || !handle->durability.is_persistent() ||
      !handle->HasCaching(Caching::kWrite) || !handle->IsRestorable()) {
    co_await Synchronize(handle);
  }
  --handle->caching_withdrawal_count;
  UpdateLeaseFlags(*handle, /*has_caching=*/false);
}

Task<> BackupSender::Withdraw(DurableHandlePointer handle) {
  if (handle->claim == nullptr) co_return;
  ++handle->withdrawal_count;
  RemoveCopies(*handle);
  co_await ConfirmChanges(*handle);
  --handle->withdrawal_count;
  handle->outdated_nodes.clear();
  UpdateLeaseFlags(*handle, /*has_caching=*/false);
}

void BackupSender::Abandon(DurableHandle& handle) {
  RemoveCopies(handle);
  handle.outdated_nodes.clear();
  UpdateLeaseFlags(handle, /*has_caching=*/false);
}

void BackupSender::StoreForDestination(std::span<const DurableHandlePointer> handles,
                                       NodeId destination) {
  const records::OrphanGuards& guards = files_.GetLockService().GetOrphanGuards();
  for (const DurableHandlePointer& handle : handles) {
    if (CanStore(*handle)) {
      std::vector<NodeId> nodes = ListBackupNodes(*handle, 1);
      for (const NodeId node : guards.ListBackupNodes(handle->claim->file->key, destination, 1)) {
        if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
      }
      RemoveCopies(*handle);
      AddCopies(*handle, nodes, destination);
      for (const NodeId node : nodes) ScheduleBatch(node);
    }
    handle->is_backup_suspended = true;
  }
}

Task<> BackupSender::StoreAndSuspend(std::vector<DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    handle->is_backup_suspended = false;
    SendFirstCopy(*handle);
    handle->is_backup_suspended = true;
  }
  co_await ConfirmChanges(handles);
}

Task<> BackupSender::WithdrawAndSuspend(std::vector<DurableHandlePointer> handles) {
  for (const DurableHandlePointer& handle : handles) {
    handle->is_backup_suspended = true;
    RemoveCopies(*handle);
  }
  co_await ConfirmChanges(handles);
  for (const DurableHandlePointer& handle : handles) Abandon(*handle);
}

void BackupSender::AdjustPersistentHandleCount(int amount) {
  persistent_handle_count_ += amount;
  if (!heartbeat_timer_.IsPending())
    heartbeat_timer_.Start(kHeartbeatInterval, [this] { SendHeartbeats(); });
}

void BackupSender::SendHeartbeats() {
  if (persistent_handle_count_ == 0) return;
  for (const Member member : poll_.GetView().members) {
    if (member != environment_.self) poll_.SendMessage(member.id, TakeBatch(member.id));
  }
  heartbeat_timer_.Start(kHeartbeatInterval, [this] { SendHeartbeats(); });
}

bool BackupSender::CanStore(const DurableHandle& handle) {
  return handle.claim != nullptr && handle.withdrawal_count == 0 && !handle.is_backup_suspended &&
         handle.IsRestorable();
}

std::vector<NodeId> BackupSender::ListBackupNodes(const DurableHandle& handle,
                                                  std::size_t max_count) const {
  return files_.GetLockService().GetOrphanGuards().ListBackupNodes(handle.claim->file->key,
                                                                   environment_.self.id, max_count);
}

Task<> BackupSender::ConfirmChanges(DurableHandle& handle) {
  std::set<NodeId> nodes(handle.outdated_nodes.begin(), handle.outdated_nodes.end());
  nodes.insert(handle.backup_nodes.begin(), handle.backup_nodes.end());
  const std::uint32_t version = handle.backup_version;
  co_await WaitForNodes(std::move(nodes));
  if (handle.backup_version == version) handle.outdated_nodes.clear();
}

Task<> BackupSender::ConfirmChanges(std::span<const DurableHandlePointer> handles) {
  std::set<NodeId> nodes;
  for (const DurableHandlePointer& handle : handles) {
    nodes.insert(handle->outdated_nodes.begin(), handle->outdated_nodes.end());
    nodes.insert(handle->backup_nodes.begin(), handle->backup_nodes.end());
  }
  return WaitForNodes(std::move(nodes));
}

void BackupSender::ScheduleReplication(DurableHandle& handle) {
  replications_.push_back({environment_.scheduler.GetTime() + kReplicationDelay,
                           handle.weak_from_this(), handle.backup_version});
  if (!replication_timer_.IsPending())
    replication_timer_.Start(kReplicationDelay, [this] { ReplicateHandles(); });
}

void BackupSender::ReplicateHandles() {
  const Time now = environment_.scheduler.GetTime();
  for (std::size_t count = 0;
       count < kReplicationBatchSize && !replications_.empty() && replications_.front().time <= now;
       replications_.pop_front()) {
    const DurableHandlePointer handle = replications_.front().handle.lock();
    if (!handle || handle->backup_version != replications_.front().backup_version ||
        !CanStore(*handle)) {
      continue;
    }
    std::vector<NodeId> nodes = ListBackupNodes(*handle, kCopyCount);
    std::erase_if(nodes,
                  [&](NodeId node) { return std::ranges::count(handle->backup_nodes, node); });
    if (!nodes.empty()) AddCopies(*handle, nodes);
    ++count;
  }
  if (replications_.empty()) return;
  replication_timer_.Start(std::max(replications_.front().time - now, kReplicationInterval),
                           [this] { ReplicateHandles(); });
}

BackupSender::Change& BackupSender::AddChange(NodeId node, HandleId id) {
  if (!batch_timer_.IsPending()) {
    batch_timer_.Start(kMaxBatchDelay, [this] {
      for (auto& [recipient, batch] : std::exchange(batches_, {}))
        poll_.SendMessage(recipient, std::move(batch));
    });
  }
  Change& change = *batches_[node].mutable_backups()->add_changes();
  change.set_id(ToInteger(id));
  return change;
}

void BackupSender::ScheduleBatch(NodeId node) {
  scheduled_nodes_.push_back(node);
  if (scheduled_nodes_.size() > 1) return;
  environment_.scheduler.Post([this] {
    for (const NodeId recipient : std::exchange(scheduled_nodes_, {})) {
      if (batches_.contains(recipient)) poll_.SendMessage(recipient, TakeBatch(recipient));
    }
  });
}

proto::durable::Message BackupSender::TakeBatch(NodeId node) {
  proto::durable::Message batch;
  if (auto queued = batches_.extract(node)) batch = std::move(queued.mapped());
  batch.mutable_backups();
  return batch;
}

// Each node answers a batch after those that precede it. An evicted node's copies do not matter: it
// is no member of a view in which this node is dead, so it restores none.
Task<> BackupSender::WaitForNodes(std::set<NodeId> nodes) {
  std::vector<Task<std::optional<DurablePoll::Response>>> requests;
  std::erase_if(nodes, [this](NodeId node) { return !poll_.GetView().HasNode(node); });
  requests.reserve(nodes.size());
  for (const NodeId node : nodes)
    requests.push_back(poll_.AskMember(node, TakeBatch(node), /*needs_lease=*/true));
  if (requests.size() == 1) {
    std::ignore = co_await std::move(requests.front());
  } else {
    std::ignore = co_await RunConcurrently(environment_.scheduler, std::move(requests));
  }
}

}  // namespace godwit::sessions
