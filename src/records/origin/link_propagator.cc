#include "records/origin/link_propagator.h"

#include <algorithm>
#include <set>

namespace godwit::records {

Task<> LinkPropagator::UpdateBackups(RecordKey key) {
  const FileClaims* const file = claims_.Find(key);
  if (file != nullptr && update_backups_) co_await update_backups_(*file);
}

void LinkPropagator::StartPropagation(const HandleClaim& handle,
                                      const wire::OperationResult& result, bool awaits_fence) {
  if (!result.has_link_state()) return;
  const locking::LinkState state = Decode(result.link_state());
  if (claims_.StoreLink(*handle.file, state).is_propagated) return;
  std::set<NodeId> nodes;
  for (const std::uint32_t opener : result.opener_nodes())
    nodes.insert(static_cast<NodeId>(opener));
  for (const NodeId node : nodes) {
    if (node == environment_.self.id || !buckets_.IsParticipant(node)) continue;
    if (!awaits_fence && buckets_.HasLeaseEnded(node)) {
      environment_.counters.Increment("records.link_notices_omitted");
      deletions_.RetainPaths(state);
      continue;
    }
    wire::LinkNotice& notice = *outbox_.GetMessage(node).add_link_notices();
    Encode(handle.file->key, *notice.mutable_key());
    *notice.mutable_state() = result.link_state();
    notice.set_notice_id(ToInteger(handle.open.id));
    Propagation& propagation = propagations_[handle.open.id];
    propagation = {&handle, state.version, propagation.unacknowledged_count + 1};
    environment_.counters.Increment("records.link_notices");
  }
}

Task<bool> LinkPropagator::WaitUntilPropagated(locking::EntryId handle_id, Epoch epoch) {
  while (epoch == buckets_.GetEpoch() && propagations_.contains(handle_id)) {
    co_await completion_.Wait();
  }
  co_return epoch == buckets_.GetEpoch();
}

void LinkPropagator::AbandonPropagation(locking::EntryId handle_id) {
  const auto entry = propagations_.find(handle_id);
  if (entry != propagations_.end()) entry->second.handle = nullptr;
}

void LinkPropagator::EndAdoption(const RecordKey& key, NodeId source) {
  adoptions_.erase(adoptions_.find({key, source}));
  completion_.NotifyAll();
}

void LinkPropagator::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::LinkNotice& notice : message.link_notices()) {
    const RecordKey key = Decode(notice.key());
    const locking::LinkState state = Decode(notice.state());
    if (FileClaims* file = claims_.Find(key)) claims_.StoreLink(*file, state);
    tasks_.Spawn(AcknowledgeNotice(sender, key, state.id, notice.notice_id()));
  }
  for (const std::uint64_t id : message.acknowledged_notice_ids()) {
    HandleAcknowledgement(locking::EntryId{id});
  }
  for (const std::uint64_t id : message.unlogged_notice_ids()) {
    if (const HandleClaim* handle = propagations_.at(locking::EntryId{id}).handle) {
      LinkClaim& link = *handle->file->FindLink(handle->open.link);
      link.log.unlogged_version = link.state.deletion_version;
    }
    HandleAcknowledgement(locking::EntryId{id});
  }
}

void LinkPropagator::HandleChange() {
  propagations_.clear();
  completion_.NotifyAll();
}

Task<> LinkPropagator::AcknowledgeNotice(NodeId sender, RecordKey key, locking::LinkId link,
                                         std::uint64_t notice_id) {
  const Epoch epoch = buckets_.GetEpoch();
  while (epoch == buckets_.GetEpoch() && HasPendingAdoption(key)) co_await completion_.Wait();
  Status status = co_await deletions_.LogLink(key, link);
  // One error of this node's storage need not fail another node's request.
  if (status != Status::kSuccess) status = co_await deletions_.LogLink(key, link);
  co_await UpdateBackups(key);
  if (epoch != buckets_.GetEpoch()) co_return;
  wire::RecordMessage& message = outbox_.GetMessage(sender);
  if (status == Status::kSuccess) {
    message.add_acknowledged_notice_ids(notice_id);
  } else {
    message.add_unlogged_notice_ids(notice_id);
  }
}

// No takeover uses the claim of an evicted source, and its adoption can wait for its fence.
bool LinkPropagator::HasPendingAdoption(const RecordKey& key) const {
  return std::any_of(adoptions_.lower_bound({key, NodeId{}}),
                     adoptions_.lower_bound({key, NodeId{kMaxNodeCount}}),
                     [this](const auto& adoption) { return buckets_.IsMember(adoption.second); });
}

void LinkPropagator::HandleAcknowledgement(locking::EntryId handle_id) {
  auto& [handle, version, unacknowledged_count] = propagations_.at(handle_id);
  if (--unacknowledged_count > 0) return;
  if (handle != nullptr) {
    LinkClaim& link = *handle->file->FindLink(handle->open.link);
    if (link.state.version == version) link.is_propagated = true;
  }
  propagations_.erase(handle_id);
  completion_.NotifyAll();
}

}  // namespace godwit::records
