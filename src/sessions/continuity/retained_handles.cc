#include "sessions/continuity/retained_handles.h"

#include <algorithm>
#include <map>

#include "files/handles/handle.h"
#include "sessions/continuity/cache_tag.h"
#include "sessions/continuity/durable_table.h"
#include "sessions/session_manager.h"

namespace godwit::sessions {
namespace {

constexpr Duration kRequestPollInterval = 1ms;

// The handles of one lease are kept together. One that kept its caching could not reconnect beside
// the others' locks, and the break that follows another's reconnection would close it.
bool IsLeaseLocked(const records::HandleClaim& claim) {
  const auto has_locks = [](const records::HandleClaim* member) {
    return member->ranges && member->ranges->HasLocks();
  };
  return has_locks(&claim) || std::ranges::any_of(records::LeaseTable::GetHandles(claim), has_locks,
                                                  &records::LeaseHandle::claim);
}

bool ShouldRetain(const DurableHandle& durable) {
  const records::HandleClaim& claim = *durable.claim;
  return durable.WillReconnect() && !MayHaveCachedWrites(claim) && IsLeaseLocked(claim);
}

// During a break, its client may still be sending cached writes.
bool ShouldAwait(const DurableHandle& durable) {
  return durable.WillReconnect() && MayHaveCachedWrites(*durable.claim) &&
         (IsLeaseLocked(*durable.claim) || durable.GetLease()->is_breaking);
}

// Its reconnection tells the client that its caching has ended.
void RecordEndedLease(DurableHandle& durable) {
  const std::optional<records::LeaseState> lease = durable.GetLease();
  if (!lease) return;
  proto::durable::Lease& ended = *durable.state.mutable_ended_lease();
  EncodeLease(durable, ended);
  ended.clear_caching();
  // After a break's timeout, the client can still have the caching that the lease has lost.
  const bool has_expired = durable.claim->lease->lease.HasExpired();
  if (lease->epoch && (lease->caching != records::Caching::kNone || has_expired)) {
    ended.set_epoch(static_cast<std::uint16_t>(*lease->epoch + 1));
  }
}

// A session moves only once the storage has completed its requests and synced its writes. So a file
// that needs either gets a session of its own, which delays no other file.
std::vector<std::vector<HandleId>> PartitionHandles(const Session& session,
                                                    std::span<const HandleId> ids) {
  constexpr std::size_t kMaxGroupCount = 16;
  std::map<records::RecordKey, std::size_t> group_indexes;
  for (const HandleId id : ids) {
    const files::Handle& handle = *session.FindHandle(id);
    if (handle.call_count > 0 || handle.claim->pending_request_count > 0 ||
        (handle.cached_descriptor && handle.cached_descriptor->IsDirty())) {
      group_indexes.try_emplace(GetFileKey(handle),
                                1 + group_indexes.size() % (kMaxGroupCount - 1));
    }
  }
  std::vector<std::vector<HandleId>> groups(kMaxGroupCount);
  for (const HandleId id : ids)
    groups[group_indexes[GetFileKey(*session.FindHandle(id))]].push_back(id);
  std::erase(groups, std::vector<HandleId>());
  return groups;
}

}  // namespace

void RetainedHandles::RetainHandles(std::span<const SessionPointer> sessions) {
  // A lease can have handles in several sessions, so all are selected before any leaves it.
  std::vector<std::vector<HandleId>> selections;
  std::vector<std::pair<Session*, DurableHandle*>> awaited_handles;
  for (const SessionPointer& session : sessions) {
    std::vector<HandleId> ids = session->ListHandleIds();
    std::ranges::sort(ids);
    std::vector<HandleId>& selection = selections.emplace_back();
    for (const HandleId id : ids) {
      const Session::HandleEntry& entry = session->handles_.at(id);
      if (!entry.durable || !session->trees_.contains(entry.tree_id)) continue;
      if (ShouldRetain(*entry.durable)) {
        selection.push_back(id);
      } else if (ShouldAwait(*entry.durable)) {
        awaited_handles.emplace_back(session.get(), entry.durable.get());
      }
    }
  }
  for (const auto& [session, handle] : awaited_handles) {
    session->GetLeases().WithdrawBreak(*handle->claim);
    session->GetDurableTable().AwaitReconnection(*handle);
  }
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    for (const auto& ids : PartitionHandles(*sessions[index], selections[index]))
      MoveHandles(*sessions[index], ids);
  }
}

void RetainedHandles::MoveHandles(Session& session, std::span<const HandleId> ids) {
  const SessionPointer retention = manager_.AddSession(manager_.GenerateSessionId(), session.user_);
  retention->home_node_ = session.home_node_;
  retention->attachment_ = {.client_address = session.attachment_.client_address,
                            .server_address = session.attachment_.server_address};
  for (const HandleId id : ids) {
    const Session::HandleEntry& entry = session.handles_.at(id);
    const DurableHandlePointer durable = entry.durable;
    const TreeId tree_id = entry.tree_id;
    const std::uint32_t lock_count = entry.lock_count;
    durable->phase = DurableHandle::Phase::kBusy;
    durable->UpdateState(manager_.context_.files);
    files::Handle& handle = session.RemoveHandle(id);
    handle.claim->session = retention->id_;
    retention->trees_[tree_id] = session.trees_.at(tree_id);
    retention->AddHandle(id, handle, tree_id, durable->state.path().size());
    retention->handles_.at(id).durable = durable;
    retention->AdjustLockCount(id, lock_count);
    retention->retained_states_[id] = {durable, &durable->state};
    manager_.context_.environment.counters.Increment("durable.retained");
  }
  AddSession(retention->id_);
  manager_.StartResumeTimeout(*retention, kRetentionTimeout);
  manager_.tasks_.Spawn(CompleteRetention(retention, {ids.begin(), ids.end()}));
  manager_.tasks_.Spawn(AwaitChanges(retention, &session));
}

Task<> RetainedHandles::AwaitChanges(SessionPointer retention, SessionPointer origin) {
  const Session::RequestScope request(*retention);
  const OperationTracker::Scope change(retention->path_changes_);
  origin->Abandon();
  co_await origin->path_changes_.WaitForEarlierOperations();
  co_await origin->handle_changes_.WaitForEarlierOperations();
}

Task<> RetainedHandles::CompleteRetention(SessionPointer retention, std::vector<HandleId> ids) {
  const Session::RequestScope request(*retention);  // It keeps the session from moving.
  DurableTable& table = retention->GetDurableTable();
  for (const HandleId id : ids) {
    // The session's end closes the remaining handles.
    if (retention->has_ended_) co_return;
    const DurableHandlePointer durable = retention->handles_.at(id).durable;
    while (!retention->has_ended_ && durable->HasRequests())
      co_await SleepFor(manager_.context_.environment.scheduler, kRequestPollInterval);
    // A backup would restore the lease, which nothing breaks once it has ended here.
    co_await table.GetBackups().Withdraw(durable);
    if (retention->has_ended_) co_return;
    durable->state.clear_locks();
    RecordEndedLease(*durable);
    records::HandleClaim& claim = *durable->claim;
    table.Remove(*durable);
    retention->GetLeases().RemoveHandle(claim);
    retention->handles_.at(id).durable.reset();
  }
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
  if (FindState(HandleId{query.id()}) == nullptr) return Status::kPending;
  // A session returns to its home. The client's other handles move in the same round.
  for (const SessionId id : session_ids_) {
    const SessionPointer other = manager_.FindSession(id);
    if (!other || other->user_.sid != session->user_.sid ||
        other->attachment_.client_address != session->attachment_.client_address) {
      continue;
    }
    other->home_node_ = requester;
    other->attachment_.server_address.clear();
  }
  return requester == manager_.context_.environment.self.id ? kHandleRetained : Status::kPending;
}

const proto::durable::Handle* RetainedHandles::FindState(HandleId id) const {
  const SessionPointer session = FindSession(id);
  const bool is_available = session && !session->is_quiesced_ && session->request_count_ == 0;
  return is_available ? session->retained_states_.at(id).get() : nullptr;
}

files::Handle& RetainedHandles::GetHandle(HandleId id) const {
  return *FindSession(id)->handles_.at(id).handle;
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
