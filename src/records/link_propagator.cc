#include "records/link_propagator.h"

namespace godwit::records {

void LinkPropagator::StartPropagation(const HandleClaim& handle,
                                      const wire::OperationResult& result) {
  if (!result.has_link_state()) return;
  const locking::LinkState state = Decode(result.link_state());
  if (handle.file->StoreLink(state).is_propagated) return;
  for (const std::uint32_t opener : result.opener_nodes()) {
    const auto node = static_cast<NodeId>(opener);
    if (node == environment_.self.id) continue;
    wire::LinkNotice& notice = *outbox_.GetMessage(node).add_link_notices();
    Encode(handle.file->key, *notice.mutable_key());
    *notice.mutable_state() = result.link_state();
    notice.set_notice_id(ToInteger(handle.open.id));
    Propagation& propagation = propagations_[handle.open.id];
    propagation = {&handle, state.version, propagation.unacknowledged_count + 1};
    environment_.counters.Increment("records.link_notices");
  }
}

Task<> LinkPropagator::WaitUntilPropagated(const HandleClaim& handle) {
  while (IsPropagating(handle)) co_await completion_.Wait();
}

void LinkPropagator::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  for (const wire::LinkNotice& notice : message.link_notices()) {
    StoreNotice(notice);
    outbox_.GetMessage(sender).add_acknowledged_notice_ids(notice.notice_id());
  }
  for (const std::uint64_t id : message.acknowledged_notice_ids()) {
    HandleAcknowledgement(locking::EntryId{id});
  }
}

void LinkPropagator::StoreNotice(const wire::LinkNotice& notice) {
  if (FileClaims* file = claims_.Find(Decode(notice.key()))) {
    file->StoreLink(Decode(notice.state()));
  }
}

void LinkPropagator::HandleThaw() {
  propagations_.clear();
  completion_.NotifyAll();
}

void LinkPropagator::HandleAcknowledgement(locking::EntryId handle_id) {
  auto& [handle, version, unacknowledged_count] = propagations_.at(handle_id);
  if (--unacknowledged_count > 0) return;
  LinkClaim& link = *handle->file->FindLink(handle->open.link);
  if (link.state.version == version) link.is_propagated = true;
  propagations_.erase(handle_id);
  completion_.NotifyAll();
}

}  // namespace godwit::records
