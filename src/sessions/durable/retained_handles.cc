#include "sessions/durable/retained_handles.h"

#include <algorithm>

#include "files/handle.h"
#include "sessions/durable/durable_table.h"
#include "sessions/session_manager.h"

namespace godwit::sessions {
namespace {

// Also after a break's timeout. Other clients must not overtake such writes.
bool MayHaveCachedWrites(const records::HandleClaim& claim) {
  if (claim.lease == nullptr) return false;
  const records::FileLease& lease = claim.lease->lease;
  const records::Caching caching = lease.GetState().caching;
  const bool has_expired = !HasAll(caching, lease.GetEnforcedCaching());
  return HasAny(caching, records::Caching::kWrite) || has_expired || lease.HasOutdatedWrites();
}

bool CanRetain(const DurableHandle& durable) {
  const records::HandleClaim& claim = *durable.claim;
  // The outcome of a lock request in progress would reach no client.
  return (durable.state.timeout() != 0 || durable.state.is_always_reconnected()) &&
         !durable.is_discarded && !durable.handle->stream && !MayHaveCachedWrites(claim) &&
         claim.ranges && claim.ranges->HasLocks() && claim.pending_request_count == 0 &&
         durable.running_lock_request_count == 0;
}

// Its reconnection tells the client that its caching has ended.
void RecordEndedLease(DurableHandle& durable) {
  const std::optional<records::LeaseState> lease = durable.GetLease();
  if (!lease) return;
  proto::durable::Lease& ended = *durable.state.mutable_ended_lease();
  EncodeLease(durable, ended);
  ended.clear_caching();
  if (lease->epoch && lease->caching != records::Caching::kNone) {
    ended.set_epoch(static_cast<std::uint16_t>(*lease->epoch + 1));
  }
}

}  // namespace

void RetainedHandles::RetainHandles(Session& session) {
  std::vector<HandleId> ids = session.ListHandleIds();
  std::erase_if(ids, [&](HandleId id) {
    const Session::HandleEntry& entry = session.handles_.at(id);
    return !entry.durable || !CanRetain(*entry.durable) || !session.trees_.contains(entry.tree_id);
  });
  if (ids.empty()) return;
  std::ranges::sort(ids);
  const SessionPointer retention = manager_.AddSession(manager_.GenerateSessionId(), session.user_);
  retention->home_node_ = session.home_node_;
  retention->attachment_ = {.client_address = session.attachment_.client_address,
                            .server_address = session.attachment_.server_address};
  for (const HandleId id : ids) {
    const Session::HandleEntry& entry = session.handles_.at(id);
    const DurableHandlePointer durable = entry.durable;
    const TreeId tree_id = entry.tree_id;
    const std::uint32_t lock_count = entry.lock_count;
    durable->UpdateState(manager_.context_.files);
    durable->state.clear_locks();
    RecordEndedLease(*durable);
    session.GetDurableTable().Remove(*durable);
    files::Handle& handle = session.RemoveHandle(id);
    session.GetLeases().RemoveHandle(*handle.claim);
    handle.claim->session = retention->id_;
    retention->trees_[tree_id] = session.trees_.at(tree_id);
    retention->AddHandle(id, handle, tree_id, durable->state.path().size());
    retention->AdjustLockCount(id, lock_count);
    retention->retained_states_[id] = {durable, &durable->state};
    manager_.context_.environment.counters.Increment("durable.retained");
  }
  AddSession(retention->id_);
  manager_.StartResumeTimeout(*retention, kRetentionTimeout);
}

void RetainedHandles::AddSession(SessionId id) {
  std::erase_if(session_ids_, [this](SessionId other) { return !manager_.FindSession(other); });
  session_ids_.insert(id);
}

Status RetainedHandles::LocateHandle(NodeId requester,
                                     const proto::durable::Message::Locate& query) {
  const SessionPointer session = FindSession(HandleId{query.id()});
  if (!session) return Status::kSuccess;
  if (session->user_.sid != query.user_sid()) return Status::kAccessDenied;
  if (session->is_quiesced_) return Status::kPending;
  // A session returns to its home.
  session->home_node_ = requester;
  session->attachment_.server_address.clear();
  return requester == manager_.context_.environment.self.id ? kHandleRetained : Status::kPending;
}

const proto::durable::Handle* RetainedHandles::FindState(HandleId id) const {
  const SessionPointer session = FindSession(id);
  return session && !session->is_quiesced_ ? session->retained_states_.at(id).get() : nullptr;
}

files::Handle& RetainedHandles::TakeHandle(HandleId id) {
  const SessionPointer session = FindSession(id);
  files::Handle& handle = session->RemoveHandle(id);
  session->retained_states_.erase(id);
  if (session->handles_.empty()) manager_.AbandonSession(*session);
  return handle;
}

SessionPointer RetainedHandles::FindSession(HandleId id) const {
  for (const SessionId session_id : session_ids_) {
    SessionPointer session = manager_.FindSession(session_id);
    if (session && session->handles_.contains(id)) return session;
  }
  return nullptr;
}

}  // namespace godwit::sessions
