#include "sessions/continuity/backup_sender.h"

#include <array>
#include <functional>

#include <google/protobuf/arena.h>

#include "effects/concurrent_tasks.h"
#include "records/master/backup_bypass.h"
#include "records/master/orphan_guards.h"
#include "sessions/continuity/durable_request.h"

namespace godwit::sessions {
namespace {

using records::Caching;
using records::LeaseTable;

// A handle survives the simultaneous crash of this many nodes, including its own.
constexpr std::size_t kCopyCount = 3;
// Most handles are closed sooner, and cost no message for the further copies.
constexpr Duration kReplicationDelay = 2500ms;
// The handles of one interval share their round trips.
constexpr Duration kReplicationInterval = 400ms;
constexpr Duration kFullBatchInterval = 10ms;
constexpr std::size_t kReplicationBatchSize = 512;
// The export of a whole batch would stop the loop for milliseconds; see journal/processor-time.md.
constexpr std::size_t kExportsPerPause = 16;
constexpr Duration kExportPause = 500us;
constexpr Duration kMaxBatchDelay = 20ms;
constexpr Duration kHeartbeatInterval = 500ms;
// A node that cannot renew its lease sends heartbeats until its eviction. They count only for this
// long after its last renewal, so that their enforcement ends within 15 s of that failure.
constexpr Duration kMaxRenewalInterval = 2s;
constexpr Duration kAnswerPollInterval = 1ms;
constexpr std::size_t kArenaBlockSize = 4096;

void UpdateLeaseFlags(const DurableHandle& handle, bool has_caching) {
  if (handle.claim != nullptr && handle.claim->lease != nullptr)
    LeaseTable::SetBackedUp(*handle.claim, handle.HasBackup(), has_caching);
}

}  // namespace

void BackupSender::Store(DurableHandle& handle) {
  if (!SendFirstCopy(handle)) return;
  for (const NodeId node : handle.backup_nodes) {
    ScheduleBatch(node);
    if (!handle.has_substitute_backups) break;
  }
}

bool BackupSender::SendFirstCopy(DurableHandle& handle) {
  if (!CanStore(handle)) return false;
  std::vector<NodeId> nodes = files_.GetLockService().GetOrphanGuards().ListFirstBackupNodes(
      handle.claim->file->key, environment_.self.id);
  if (nodes.empty()) return false;
  const bool has_substitutes = nodes.size() > 1;
  // An anchor's removal would take a further round trip, and its replacement does not.
  if (!handle.anchors.empty() && handle.anchors.front() == nodes.front() &&
      !HasOutdatedAnchor(handle)) {
    for (const NodeId anchor : handle.anchors) {
      if (std::ranges::count(nodes, anchor) == 0) nodes.push_back(anchor);
    }
  }
  for (const NodeId node : nodes) std::erase(handle.backup_nodes, node);
  RemoveCopies(handle);
  AddCopies(handle, nodes);
  handle.has_substitute_backups = has_substitutes;
  handle.appended_change_count = 0;
  ScheduleReplication(handle);
  return true;
}

void BackupSender::AddCopies(DurableHandle& handle, std::span<const NodeId> nodes,
                             std::optional<NodeId> destination, const Change& links) {
  // The arena saves an allocation for each part of the message.
  alignas(std::max_align_t) std::array<char, kArenaBlockSize> block;
  google::protobuf::Arena arena(block.data(), block.size());
  HandleSet& backup = *google::protobuf::Arena::CreateMessage<HandleSet>(&arena);
  handle.ExportBackup(files_, environment_.serving_clock.GetTime(), backup);
  for (const NodeId node : nodes) {
    std::erase(handle.outdated_nodes, node);
    handle.backup_nodes.push_back(node);
    Change& change = AddChange(node, handle.id);
    backup.SerializeToString(change.mutable_backup());
    if (destination) change.set_destination(ToInteger(*destination));
    change.MergeFrom(links);
    if (handle.durability.has_replay_action()) change.set_create_id(handle.durability.create_id());
  }
  // An earlier copy can have caching until its replacement is confirmed.
  UpdateLeaseFlags(handle, backup.lease().caching() != 0 || LeaseTable::IsBackedUp(*handle.claim));
  environment_.counters.Increment("durable.backups");
}

void BackupSender::RemoveCopies(DurableHandle& handle, std::size_t kept_count) {
  ++handle.backup_version;
  handle.has_substitute_backups = false;
  for (; handle.backup_nodes.size() > kept_count; handle.backup_nodes.pop_back()) {
    const NodeId node = handle.backup_nodes.back();
    if (std::ranges::count(handle.anchors, node) == 0) AddChange(node, handle.id);
    handle.outdated_nodes.push_back(node);
  }
}

bool BackupSender::HasOutdatedAnchor(const DurableHandle& handle) {
  return std::ranges::find_first_of(handle.anchors, handle.outdated_nodes) != handle.anchors.end();
}

void BackupSender::RemoveLastAnchor(DurableHandle& handle) {
  const NodeId node = handle.anchors.back();
  if (std::ranges::count(handle.outdated_nodes, node) != 0) AddChange(node, handle.id);
  handle.anchors.pop_back();
  ++handle.anchor_version;
}

Task<> BackupSender::RemoveAnchors(std::vector<DurableHandlePointer> handles) {
  while (true) {
    std::erase_if(handles, [](const auto& handle) { return !HasOutdatedAnchor(*handle); });
    if (handles.empty()) co_return;
    std::set<NodeId> nodes;
    std::vector<std::uint32_t> versions;
    for (const DurableHandlePointer& handle : handles) {
      versions.push_back(handle->anchor_version);
      for (const auto* copies : {&handle->backup_nodes, &handle->outdated_nodes}) {
        std::ranges::copy_if(*copies, std::inserter(nodes, nodes.end()), [&](NodeId node) {
          return std::ranges::count(handle->anchors, node) == 0;
        });
      }
    }
    co_await WaitForNodes(std::move(nodes));
    for (std::size_t index = 0; index < handles.size(); ++index) {
      if (handles[index]->anchor_version == versions[index]) RemoveLastAnchor(*handles[index]);
    }
  }
}

void BackupSender::EndReplay(DurableHandle& handle) {
  for (const NodeId node : handle.backup_nodes) AddChange(node, handle.id).set_ends_replay(true);
}

void BackupSender::CopyToNewMaster(DurableHandle& handle) {
  if (handle.claim == nullptr || handle.backup_nodes.empty()) return;
  const std::vector<NodeId> nodes = ListBackupNodes(handle, 1);
  if (nodes.empty() || nodes.front() == handle.backup_nodes.front() ||
      !files_.GetLockService().GetOrphanGuards().IsPresent(handle.backup_nodes.front()) ||
      !CanStore(handle) || handle.IsExportOutdated(files_)) {
    return;
  }
  std::erase(handle.backup_nodes, nodes.front());
  AddCopies(handle, nodes);
  std::ranges::rotate(handle.backup_nodes, std::prev(handle.backup_nodes.end()));
  ++handle.backup_version;
  handle.has_substitute_backups = true;
  if (std::cmp_greater_equal(batches_[nodes.front()].backups().changes_size(),
                             kReplicationBatchSize))
    SendBatch(nodes.front());
}

void BackupSender::SendAllBatches() {
  while (!batches_.empty()) SendBatch(batches_.begin()->first);
}

void BackupSender::Relocate(DurableHandle& handle) {
  if (handle.claim == nullptr) return;
  const std::vector<NodeId> nodes = ListBackupNodes(handle, kCopyCount);
  const auto [wrong_node, missing_node] = std::ranges::mismatch(handle.backup_nodes, nodes);
  const bool has_further_copies = !handle.anchors.empty();
  if (handle.has_substitute_backups && wrong_node != handle.backup_nodes.begin() &&
      !files_.GetLockService().GetOrphanGuards().IsCommitted()) {
    return;
  }
  if (handle.backup_nodes.empty() || wrong_node != handle.backup_nodes.end() ||
      handle.has_substitute_backups) {
    Store(handle);
  } else if (missing_node == nodes.end()) {
    return;
  } else if (!has_further_copies) {
    ScheduleReplication(handle);  // The cluster can have had too few nodes.
  }
  if (has_further_copies) ScheduleImmediateReplication(handle);
}

Task<> BackupSender::Synchronize(DurableHandlePointer handle) {
  // The change cancels a move that has not reached its yield; see HandleMover::ServeCommit.
  if (handle->phase == DurableHandle::Phase::kBusy && !handle->is_moving)
    handle->is_backup_suspended = false;
  // An anchor without write caching would let opens pass that conflict with the further copies.
  if (handle->acknowledgement_count > 0 && !handle->anchors.empty()) {
    RemoveCopies(*handle, /*kept_count=*/1);
    co_await ConfirmChanges(*handle);
  }
  if (SendFirstCopy(*handle)) {
    co_await ConfirmCopies(handle);
  } else {
    co_await Withdraw(handle);
  }
}

// A whole copy after as many changes as it has locks bounds the size of the stored backup.
Task<> BackupSender::SynchronizeLocks(DurableHandlePointer handle, LockChange change) {
  const std::size_t lock_count = handle->answered_locks ? handle->answered_locks->size() : 0;
  if (lock_count <= kMaxResentLockCount || handle->appended_change_count >= lock_count ||
      !handle->can_append_to_backups || !CanStore(*handle) || handle->backup_nodes.empty() ||
      ListBackupNodes(*handle, 1) != std::vector{handle->backup_nodes.front()}) {
    return Synchronize(std::move(handle));
  }
  return AppendLockChange(std::move(handle), change);
}

void BackupSender::AppendToCopies(const DurableHandle& handle, const HandleSet& suffix) {
  for (const NodeId node : handle.backup_nodes)
    suffix.SerializeToString(AddChange(node, handle.id).mutable_suffix());
}

Task<> BackupSender::AppendLockChange(DurableHandlePointer handle, LockChange change) {
  HandleSet suffix;
  change.Encode(*suffix.add_lock_changes());
  AppendToCopies(*handle, suffix);
  handle->appended_change_count += std::max<std::size_t>(change.elements.size(), 1);
  environment_.counters.Increment("durable.appended_lock_changes");
  co_await ConfirmCopies(handle);
}

Task<> BackupSender::ConfirmCopies(DurableHandlePointer handle) {
  const NodeId node = handle->backup_nodes.front();
  co_await ConfirmChanges(*handle);
  // No node may have confirmed a copy. The next one goes to a present node.
  if (CanBypass(node)) co_await Synchronize(handle);
}

Task<> BackupSender::WithdrawCaching(DurableHandlePointer handle) {
  ++handle->caching_withdrawal_count;
  while (handle->is_opening) co_await SleepFor(environment_.scheduler, kAnswerPollInterval);
  if (handle->claim != nullptr && handle->is_moving && handle->is_backup_suspended &&
      handle->can_append_to_backups && !handle->HasCaching(Caching::kWrite) &&
      handle->IsRestorable()) {
    // A new copy could follow the death of the move's other node, which has made this one an
    // orphan.
    HandleSet suffix;
    suffix.set_has_lost_caching(true);
    AppendToCopies(*handle, suffix);
    co_await ConfirmChanges(*handle);
  } else if (handle->claim == nullptr || !handle->durability.is_persistent() ||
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

// The removals are sent at once, so that they precede the record's close on the link to its master.
// Otherwise, a conflicting open could begin and end while a backup still exists.
void BackupSender::Abandon(DurableHandle& handle) {
  RemoveCopies(handle);
  while (!handle.anchors.empty()) RemoveLastAnchor(handle);
  for (const NodeId node : std::exchange(handle.outdated_nodes, {})) SendBatch(node);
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

bool BackupSender::CanBypass(NodeId node) const {
  return files_.GetLockService().GetBackupBypass().CanBypass(node);
}

Task<> BackupSender::ConfirmChanges(DurableHandle& handle) {
  if (HasOutdatedAnchor(handle)) co_await RemoveAnchors({handle.shared_from_this()});
  std::set<NodeId> nodes(handle.outdated_nodes.begin(), handle.outdated_nodes.end());
  nodes.insert(handle.backup_nodes.begin(), handle.backup_nodes.end());
  const std::uint32_t version = handle.backup_version;
  co_await WaitForNodes(std::move(nodes));
  if (handle.backup_version != version || handle.outdated_nodes.empty()) co_return;
  handle.outdated_nodes.clear();
  while (!handle.anchors.empty()) RemoveLastAnchor(handle);  // No copy relies on them any more.
}

Task<> BackupSender::ConfirmChanges(std::span<const DurableHandlePointer> handles) {
  const std::vector<DurableHandlePointer> copied_handles(handles.begin(), handles.end());
  co_await RemoveAnchors(copied_handles);
  std::set<NodeId> nodes;
  for (const DurableHandlePointer& handle : copied_handles) {
    nodes.insert(handle->outdated_nodes.begin(), handle->outdated_nodes.end());
    nodes.insert(handle->backup_nodes.begin(), handle->backup_nodes.end());
  }
  co_await WaitForNodes(std::move(nodes));
}

void BackupSender::ScheduleReplication(DurableHandle& handle) {
  replications_.push_back({environment_.scheduler.GetTime() + kReplicationDelay,
                           handle.weak_from_this(), handle.backup_version});
  if (!replication_timer_.IsPending())
    replication_timer_.Start(kReplicationDelay, [this] { ReplicateHandles(); });
}

// The later entry of SendFirstCopy is void once this one has changed the backup version.
void BackupSender::ScheduleImmediateReplication(DurableHandle& handle) {
  if (replications_.empty() || replications_.front().time != Time::min())
    replication_timer_.Start(kFullBatchInterval, [this] { ReplicateHandles(); });
  replications_.push_front({Time::min(), handle.weak_from_this(), handle.backup_version});
}

void BackupSender::ReplicateHandles() {
  const Time now = environment_.scheduler.GetTime();
  std::vector<DurableHandlePointer> handles;
  for (; handles.size() < kReplicationBatchSize && !replications_.empty() &&
         replications_.front().time <= now;
       replications_.pop_front()) {
    const DurableHandlePointer handle = replications_.front().handle.lock();
    if (!handle || handle->backup_version != replications_.front().backup_version ||
        !CanStore(*handle) || handle->backup_nodes.empty()) {
      continue;
    }
    handles.push_back(handle);
  }
  const Duration interval =
      handles.size() == kReplicationBatchSize ? kFullBatchInterval : kReplicationInterval;
  tasks_.Spawn(SendFurtherCopies(std::move(handles)));
  if (replications_.empty()) return;
  replication_timer_.Start(std::max(replications_.front().time, now + interval) - now,
                           [this] { ReplicateHandles(); });
}

Task<> BackupSender::SendFurtherCopies(std::vector<DurableHandlePointer> handles) {
  struct Plan {
    DurableHandlePointer handle;
    std::vector<NodeId> nodes;  // Of all copies.
    std::uint32_t backup_version = 0;
  };
  const auto add_holders = [](const Plan& plan, std::size_t first_index, Change& change) {
    for (const NodeId node : std::span(plan.nodes).subspan(first_index))
      change.add_holders(ToInteger(node));
  };
  std::vector<Plan> plans;
  for (const DurableHandlePointer& handle : handles) {
    Plan plan{handle, ListBackupNodes(*handle, kCopyCount)};
    if (plan.nodes.size() < 2 || plan.nodes.front() != handle->backup_nodes.front()) continue;
    RemoveCopies(*handle, /*kept_count=*/1);
    plan.backup_version = handle->backup_version;
    add_holders(plan, 1, AddChange(plan.nodes.front(), handle->id));
    plans.push_back(std::move(plan));
  }
  const std::vector<Member> members = poll_.GetView().members;
  for (std::size_t index = 1; !plans.empty(); ++index) {
    co_await ConfirmChanges(handles);
    std::size_t visited_count = 0;
    for (Plan& plan : std::exchange(plans, {})) {
      if (++visited_count % kExportsPerPause == 0)
        co_await SleepFor(environment_.scheduler, kExportPause);
      DurableHandle& handle = *plan.handle;
      // A bypassed anchor may not know the further copies. Relocate schedules those again.
      if (handle.backup_version != plan.backup_version || !CanStore(handle) ||
          std::ranges::any_of(plan.nodes, std::bind_front(&BackupSender::CanBypass, this))) {
        continue;
      }
      handle.outdated_nodes.clear();
      handle.anchors = handle.backup_nodes;
      ++handle.anchor_version;
      Change links;
      for (const Member member : members) {
        if (std::ranges::count(handle.anchors, member.id) != 0)
          links.add_anchors(ToInteger(member.incarnation));
      }
      add_holders(plan, index + 1, links);
      AddCopies(handle, {&plan.nodes[index], 1}, std::nullopt, links);
      if (index + 1 < plan.nodes.size()) plans.push_back(std::move(plan));
    }
  }
}

BackupSender::Change& BackupSender::AddChange(NodeId node, HandleId id) {
  if (!batch_timer_.IsPending()) batch_timer_.Start(kMaxBatchDelay, [this] { SendAllBatches(); });
  Change& change = *batches_[node].mutable_backups()->add_changes();
  change.set_id(ToInteger(id));
  return change;
}

void BackupSender::ScheduleBatch(NodeId node) {
  scheduled_nodes_.push_back(node);
  if (scheduled_nodes_.size() > 1) return;
  environment_.scheduler.Post([this] {
    for (const NodeId recipient : std::exchange(scheduled_nodes_, {})) SendBatch(recipient);
  });
}

void BackupSender::SendBatch(NodeId node) {
  if (batches_.contains(node)) poll_.SendMessage(node, TakeBatch(node));
}

proto::durable::Message BackupSender::TakeBatch(NodeId node) {
  proto::durable::Message batch;
  if (auto queued = batches_.extract(node)) batch = std::move(queued.mapped());
  const Time now = environment_.scheduler.GetTime();
  if (std::exchange(lease_expiry_, lease_.GetExpiry()) != lease_.GetExpiry()) renewal_time_ = now;
  batch.mutable_backups()->set_overdue_duration(
      std::max(now - renewal_time_ - kMaxRenewalInterval, Duration{}).count());
  return batch;
}

// Each node answers a batch after those that precede it. An evicted node's copies do not matter: it
// is no member of a view in which this node is dead, so it restores none. Neither does a bypassed
// one.
Task<> BackupSender::WaitForNodes(std::set<NodeId> nodes) {
  std::vector<Task<std::optional<DurablePoll::Response>>> requests;
  std::erase_if(nodes, [this](NodeId node) { return !poll_.GetView().HasNode(node); });
  requests.reserve(nodes.size());
  for (const NodeId node : nodes) {
    if (CanBypass(node)) {
      SendBatch(node);
      environment_.counters.Increment("durable.bypasses");
    } else {
      requests.push_back(
          poll_.AskMember(node, TakeBatch(node), /*needs_lease=*/true, /*is_bypassable=*/true));
    }
  }
  if (requests.size() == 1) {
    std::ignore = co_await std::move(requests.front());
  } else {
    std::ignore = co_await RunConcurrently(environment_.scheduler, std::move(requests));
  }
}

}  // namespace godwit::sessions
