#include "sessions/continuity/session_transfer.h"

#include <algorithm>

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/progress.h"
#include "records/codec.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_moves.h"
#include "sessions/continuity/durable_service.h"
#include "sessions/continuity/tree_options_codec.h"

namespace godwit::sessions {
namespace {

namespace wire = proto::handover;

constexpr int kMaxHandlesPerPart = 4096;
constexpr std::size_t kMaxRangeSize = 46;
constexpr std::size_t kMaxWaiterSize = 80;  // Without its range.

void EncodeOutcome(const Result<Version>& outcome, wire::LockOutcome& message) {
  if (outcome) {
    records::Encode(*outcome, *message.mutable_version());
  } else {
    message.set_status(ToInteger(outcome.error()));
  }
}

Result<Version> DecodeOutcome(const wire::LockOutcome& message) {
  if (!message.has_version()) return Fail(Status{message.status()});
  return records::Decode(message.version());
}

void EncodeUser(const User& user, wire::Session& state) {
  state.set_user_name(user.name);
  state.set_user_sid(user.sid);
  if (!user.domain_groups) return;
  wire::Session::DomainLogon& logon = *state.mutable_domain_logon();
  for (const access::Sid& sid : user.domain_groups->sids) logon.add_group_sids(FormatSid(sid));
  if (user.expiry_time) logon.set_expiry_time(user.expiry_time->time_since_epoch().count());
}

User DecodeUser(const wire::Session& state) {
  User user{state.user_name(), state.user_sid()};
  if (!state.has_domain_logon()) return user;
  const wire::Session::DomainLogon& logon = state.domain_logon();
  std::vector<access::Sid> sids;
  for (const std::string& sid : logon.group_sids()) sids.push_back(access::ParseSid(sid).value());
  user.domain_groups = std::make_shared<const identity::DomainGroups>(std::move(sids));
  if (logon.has_expiry_time()) user.expiry_time = WallTime(Duration(logon.expiry_time()));
  return user;
}

}  // namespace

RootKey GetRootKey(const files::TreeOptions& options) {
  return {options.root_path, options.file_system_id, options.volume.id};
}

RootKey GetRootKey(const wire::TreeOptions& message) {
  return {message.root_path(), message.file_system_id(), message.volume_id()};
}

bool IsWithinCapacity(const wire::Load& load, const wire::Load& capacity) {
  return load.connection_count() <= capacity.connection_count() &&
         load.session_count() <= capacity.session_count() &&
         load.handle_count() <= capacity.handle_count() &&
         load.lock_count() <= capacity.lock_count() &&
         load.memory_bytes() <= capacity.memory_bytes();
}

std::map<RootKey, wire::TreeOptions> SessionTransfer::ExportRoots(const Session& session) {
  boost::unordered_flat_set<const files::TreeOptions*> known_options;
  std::map<RootKey, wire::TreeOptions> roots;
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    const files::TreeOptions& options = files::HandleTransfer::GetTreeOptions(*entry.handle);
    if (known_options.insert(&options).second)
      EncodeTreeOptions(options, roots[GetRootKey(options)]);
  }
  return roots;
}

void SessionTransfer::AddLoad(const Session& session, wire::Load& load) {
  const ResourceCharge& charge = session.state_.charge;
  if (session.state_.attachment.is_transferable)
    load.set_connection_count(load.connection_count() + 1);
  load.set_session_count(load.session_count() + 1);
  load.set_handle_count(load.handle_count() + charge.GetAmount(Resource::kHandles));
  load.set_lock_count(load.lock_count() + charge.GetAmount(Resource::kLocks));
  load.set_memory_bytes(load.memory_bytes() + charge.GetAmount(Resource::kMemoryBytes));
}

bool SessionTransfer::StartSync(Session& session, HandleId handle_id) {
  HandleTable::Entry* const entry = session.handles_.FindEntry(handle_id);
  return entry != nullptr && !handles_.PrepareExport(*entry->handle) &&
         IsSyncing(session, handle_id);
}

bool SessionTransfer::IsSyncing(const Session& session, HandleId handle_id) {
  const files::Handle* handle = session.handles_.Find(handle_id);
  return handle != nullptr && handle->cached_descriptor && handle->cached_descriptor->is_syncing;
}

void SessionTransfer::SetQuiesced(Session& session, bool is_quiesced) {
  manager_.SetQuiesced(session, is_quiesced);
}

bool SessionTransfer::PrepareExport(Session& session) {
  std::size_t waiting_request_count = session.withdrawer_.GetWithdrawnRequests().size();
  for (const auto& [request_id, waiter] : session.locks_.GetWaiters()) {
    // A waiter without a queue position would be submitted again by the destination, behind the
    // requests that its data master has queued meanwhile.
    const bool can_move = waiter.is_queued && session.handles_.Contains(waiter.handle_id);
    if (!waiter.outcome && !can_move) return false;
    waiting_request_count += waiter.has_request ? 1 : 0;
  }
  if (session.state_.request_count > waiting_request_count) return false;
  bool is_prepared = true;
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    is_prepared &= handles_.PrepareExport(*entry.handle);
    if (!entry.durable) continue;
    entry.durable->is_moving = true;
    is_prepared &= !entry.durable->is_discarded;
  }
  session.is_export_prepared_ = is_prepared;
  return is_prepared;
}

std::size_t SessionTransfer::EstimateExportSize(const Session& session) const {
  std::size_t size = session.replay_log_.GetByteCount() + session.GetLockCount() * kMaxRangeSize +
                     session.locks_.GetWaiters().size() * kMaxWaiterSize;
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    size += handles_.EstimateExportSize(*entry.handle);
  }
  return size;
}

std::vector<wire::Session> SessionTransfer::ExportSession(const Session& session) const {
  wire::Session state;
  std::vector<files::TreeOptions> known_options;
  const auto get_options_index = [&](const files::TreeOptions& options) {
    const auto index = std::ranges::find(known_options, options) - known_options.begin();
    if (index == std::ssize(known_options)) {
      EncodeTreeOptions(known_options.emplace_back(options), *state.add_tree_options());
    }
    return static_cast<std::uint32_t>(index);
  };

  std::vector<wire::Session> parts;
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    CountBulkStep();
    if (state.handles_size() == kMaxHandlesPerPart) {
      parts.emplace_back().mutable_handles()->Swap(state.mutable_handles());
    }
    wire::HandleState& handle = *state.add_handles();
    handle.set_id(ToInteger(id));
    handle.set_tree_id(ToInteger(entry.tree_id));
    handle.set_options_index(
        get_options_index(files::HandleTransfer::GetTreeOptions(*entry.handle)));
    handles_.ExportHandle(*entry.handle, handle);
    if (entry.durable) *handle.mutable_durability() = entry.durable->durability;
  }
  for (const auto& [id, entry] : session.trees_.GetEntries()) {
    wire::Session::Tree& tree = *state.add_trees();
    tree.set_id(ToInteger(id));
    tree.set_share(entry.share);
    tree.set_home_share(entry.home_share);
    tree.set_home_path(entry.home_path);
  }
  if (session.state_.attachment.is_transferable) {
    for (const std::string& token : session.previous_resume_tokens_) state.add_resume_tokens(token);
    state.add_resume_tokens(session.resume_token_);
    const membership::ClientLeaseMarker* marker = manager_.context_.client_lease_marker;
    state.set_may_rely_on_lease(marker != nullptr && marker->IsPublished());
  } else {
    state.set_server_address(session.state_.attachment.server_address);
  }
  EncodeUser(session.state_.user, state);
  state.set_client_address(session.state_.attachment.client_address);
  state.set_forced_close_status(ToInteger(session.closer_.GetForcedCloseStatus()));
  state.set_probe_port(session.state_.attachment.probe_port);
  state.set_is_probe_port_reachable(session.state_.attachment.is_probe_port_reachable);
  state.set_resume_timeout(manager_.GetResumeTimeouts().GetTimeoutAfterMove(session).count());
  state.set_home_node_id(ToInteger(session.home_node_));
  state.set_last_handle_id(session.handles_.GetLastId());
  session.replay_log_.ExportState(*state.mutable_replay_log());
  for (const RequestId id : session.withdrawer_.GetWithdrawnRequests())
    state.mutable_replay_log()->add_withdrawn_request_ids(ToInteger(id));
  for (const auto& [id, count] : session.withdrawer_.GetCompletedStepCounts())
    (*state.mutable_completed_step_counts())[ToInteger(id)] = count;
  parts.push_back(std::move(state));
  for (wire::Session& part : parts) part.set_id(ToInteger(session.state_.id));
  return parts;
}

void SessionTransfer::ExportUpdate(const Session& session, wire::SessionUpdate& update) const {
  update.set_id(ToInteger(session.state_.id));
  boost::unordered_flat_set<HandleId> waiting_handle_ids;
  for (const auto& [request_id, waiter] : session.locks_.GetWaiters()) {
    wire::Waiter& state = *update.add_waiters();
    state.set_request_id(ToInteger(request_id));
    state.set_handle_id(ToInteger(waiter.handle_id));
    waiting_handle_ids.insert(waiter.handle_id);
    if (waiter.lock) records::Encode({.lock = *waiter.lock}, *state.mutable_range());
    if (const auto outcome = waiter.outcome ? waiter.outcome : waiter.wait->GetOutcome()) {
      EncodeOutcome(*outcome, *state.mutable_outcome());
    } else {
      handles_.ExportWaiter(*waiter.wait, *state.mutable_queued());
    }
  }
  std::sort(
      update.mutable_waiters()->begin(), update.mutable_waiters()->end(),
      [](const auto& left, const auto& right) { return left.request_id() < right.request_id(); });
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    if (!waiting_handle_ids.contains(id) && !handles_.HasLinkState(*entry.handle)) continue;
    wire::SessionUpdate::HandleClaim& claim = *update.add_claims();
    claim.set_handle_id(ToInteger(id));
    handles_.ExportClaims(*entry.handle, claim);
  }
}

void SessionTransfer::YieldSession(Session& session, NodeId destination) {
  session.state_.is_yielded = true;
  ++manager_.departure_count_;
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    if (entry.durable) GetDurableTable().CountDeparture(*entry.durable);
    files::HandleTransfer::YieldHandle(*entry.handle, destination);
  }
}

void SessionTransfer::DiscardSession(Session& session, const std::string& new_server_address) {
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    if (entry.durable) GetDurableTable().Remove(*entry.durable, std::nullopt);
    records::LeaseTable::SetProvisional(*entry.handle->claim, false);
    records::RemoveMovedHandle(GetLeases(), GetDataClaim(*entry.handle));
  }
  for (const HandleId id : session.GetHandles().ListIds()) {
    CountBulkStep();
    handles_.DiscardHandle(session.handles_.Remove(id));
  }
  session.trees_.Clear();
  session.state_.has_ended = true;
  session.state_.has_moved = true;
  // Without a link, the waiters that the discard ends send no response.
  ClientLink* const link = std::exchange(session.state_.attachment.link, nullptr);
  SetQuiesced(session, false);
  manager_.sessions_.erase(session.state_.id);
  if (link != nullptr) link->HandleMoved(new_server_address);
}

wire::Load SessionTransfer::GetCapacity(std::size_t reserved_connection_count) const {
  manager_.VisitSessions([&](const Session& session) {
    const Attachment& attachment = session.GetAttachment();
    if (attachment.is_transferable && attachment.link == nullptr) ++reserved_connection_count;
  });
  const std::size_t free_count = manager_.count_free_connections_();
  const NodeBudget& budget = *manager_.GetBudget();
  wire::Load capacity;
  capacity.set_connection_count(free_count - std::min(free_count, reserved_connection_count));
  capacity.set_session_count(budget.GetFreeAmount(Resource::kSessions));
  capacity.set_handle_count(budget.GetFreeAmount(Resource::kHandles));
  capacity.set_lock_count(budget.GetFreeAmount(Resource::kLocks));
  capacity.set_memory_bytes(budget.GetFreeAmount(Resource::kMemoryBytes));
  return capacity;
}

Task<files::TreePointer> SessionTransfer::OpenRoot(const wire::TreeOptions& root) {
  const files::TreeOptions options =
      DecodeTreeOptions(root, manager_.context_.policy.GetIdentityMap());
  co_return (co_await ConnectMovedTree(manager_.context_.files, options)).value_or(nullptr);
}

Task<std::optional<SessionCopy>> SessionTransfer::PrepareImport(
    wire::Session state, const std::map<RootKey, files::TreePointer>& roots) {
  SessionCopy copy{.state = std::move(state)};
  // A node that has just joined can lack the user. The listing waits for the latest records.
  if (const User user = DecodeUser(copy.state); !manager_.context_.policy.IsUserActive(user)) {
    std::ignore = co_await manager_.context_.policy.ListShares(user);
  }
  if (copy.state.may_rely_on_lease()) {
    if (!co_await manager_.context_.client_lease_marker->Publish()) co_return std::nullopt;
  }
  for (const wire::TreeOptions& options : copy.state.tree_options()) {
    const files::TreePointer& root = roots.at(GetRootKey(options));
    if (!root) co_return std::nullopt;
    const boost::intrusive_ptr<files::Tree> tree(new files::Tree());
    tree->options = DecodeTreeOptions(options, manager_.context_.policy.GetIdentityMap());
    tree->root = root->root;
    tree->token = tree->options.token ? tree->options.token : root->token;
    copy.trees.push_back(tree);
  }
  co_return copy;
}

void SessionTransfer::ApplyUpdate(SessionCopy& copy, const wire::SessionUpdate& update) {
  boost::unordered_flat_map<std::uint64_t, const wire::SessionUpdate::HandleClaim*> claims;
  for (const auto& entry : update.claims()) claims.emplace(entry.handle_id(), &entry);
  for (wire::HandleState& handle : *copy.state.mutable_handles()) {
    if (const auto claim = claims.find(handle.id()); claim != claims.end()) {
      *handle.mutable_claim() = claim->second->claim();
      if (handle.has_stream())
        *handle.mutable_stream()->mutable_claim() = claim->second->stream_claim();
    }
  }
}

bool SessionTransfer::HasHandleCopy(const SessionCopy& copy) const {
  return std::ranges::any_of(copy.state.handles(), [this](const wire::HandleState& handle) {
    return handle.has_durability() && GetDurableTable().Find(HandleId{handle.id()});
  });
}

SessionPointer SessionTransfer::ImportSession(const SessionCopy& copy,
                                              const wire::SessionUpdate& update) {
  const wire::Session& state = copy.state;
  SessionPointer session = manager_.AddSession(SessionId{state.id()}, DecodeUser(state));
  session->state_.is_quiesced = session->state_.is_arriving = true;
  session->remaining_timeout_ = Duration(state.resume_timeout());
  if (state.may_rely_on_lease()) session->GetLeaseConfirmer().RecordUse();
  session->previous_resume_tokens_ = {state.resume_tokens().begin(), state.resume_tokens().end()};
  session->state_.attachment.client_address = state.client_address();
  session->state_.attachment.server_address = state.server_address();
  session->state_.attachment.is_transferable = state.server_address().empty();
  session->closer_.SetForcedCloseStatus(Status{state.forced_close_status()});
  session->state_.attachment.probe_port = static_cast<std::uint16_t>(state.probe_port());
  session->state_.attachment.is_probe_port_reachable = state.is_probe_port_reachable();
  session->home_node_ = static_cast<NodeId>(state.home_node_id());
  session->handles_.SetLastId(state.last_handle_id());
  session->replay_log_.ImportState(state.replay_log());
  for (const auto& [id, count] : state.completed_step_counts())
    session->withdrawer_.SetCompletedStepCount(RequestId{id}, count);
  for (const wire::Session::Tree& tree : state.trees()) {
    session->trees_.Import(
        TreeId{tree.id()},
        {.share = tree.share(), .home_share = tree.home_share(), .home_path = tree.home_path()});
  }
  for (const wire::HandleState& handle : state.handles()) {
    CountBulkStep();
    const HandleId id{handle.id()};
    session->handles_.Add(id, handles_.ImportHandle(*copy.trees.at(handle.options_index()), handle),
                          TreeId{handle.tree_id()}, handle.opened_path().size());
    session->handles_.AdjustLockCount(
        id, handle.claim().ranges_size() + handle.stream().claim().ranges_size());
    if (!handle.has_durability()) continue;
    HandleTable::Entry& entry = session->handles_.GetEntry(id);
    entry.durable = GetDurableTable().ImportLiveHandle(id, handle.durability(), *entry.handle);
  }
  for (const wire::Waiter& waiter : update.waiters()) {
    manager_.tasks_.Spawn(ContinueWaiter(session, waiter));
  }
  // This node can have applied the user's removal before the source.
  if (!manager_.context_.policy.IsUserActive(session->GetUser()))
    manager_.tasks_.Spawn(manager_.RevokeSession(session));
  return session;
}

Task<bool> SessionTransfer::AdoptSession(SessionPointer session) {
  struct Progress {
    WaitQueue completion;
    std::size_t pending_count = 0;
    bool has_failed = false;
  } progress{WaitQueue(manager_.context_.environment.scheduler)};
  const auto adopt_handle = [](Task<Status> adoption, DurableHandlePointer durable,
                               Progress& state) -> Task<> {
    ++state.pending_count;
    if (co_await std::move(adoption) != Status::kSuccess) {
      state.has_failed = true;
      if (durable) durable->is_discarded = true;
    }
    if (--state.pending_count == 0) state.completion.NotifyAll();
  };
  TaskScope adoptions;
  for (const HandleId id : session->GetHandles().ListIds()) {
    CountBulkStep();
    const HandleTable::Entry& entry = session->handles_.GetEntry(id);
    adoptions.Spawn(adopt_handle(handles_.AdoptHandle(*entry.handle), entry.durable, progress));
  }
  while (progress.pending_count > 0) co_await progress.completion.Wait();
  co_return !progress.has_failed;
}

void SessionTransfer::StartSession(Session& session) {
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    files::HandleTransfer::CompleteAdoption(*entry.handle);
    if (entry.lock_count > 0)
      records::NoteLockRequest(GetLeases(), GetDataClaim(*entry.handle).file->key);
  }
  session.state_.is_arriving = session.state_.is_yielded = false;
  SetQuiesced(session, false);
}

void SessionTransfer::DisconnectSession(Session& session, bool is_drained) {
  // The end of an abandoned session has waited for the move, and decides about its handles.
  if (session.HasEnded() || session.IsAbandoned()) return;
  if (is_drained) session.state_.drain_time = manager_.GetEnvironment().scheduler.GetTime();
  manager_.AbandonSession(session);
}

std::vector<DurableHandlePointer> SessionTransfer::ListDurableHandles(
    std::span<const SessionPointer> sessions) {
  std::vector<DurableHandlePointer> handles;
  for (const SessionPointer& session : sessions) {
    for (const auto& [id, entry] : session->handles_.GetEntries()) {
      if (entry.durable) handles.push_back(entry.durable);
    }
  }
  return handles;
}

Task<> SessionTransfer::DisconnectInterruptedSessions(std::vector<SessionPointer> sessions,
                                                      bool is_source) {
  HandleMover& mover = manager_.GetDurableService().GetMover();
  std::vector<DurableHandlePointer> handles = ListDurableHandles(sessions);
  std::erase_if(handles,
                [](const DurableHandlePointer& handle) { return !handle->CanReconnect(); });
  for (const DurableHandlePointer& handle : handles) {
    const std::optional<records::LeaseState> lease = handle->GetLease();
    if (is_source || !lease) continue;
    // The source can have sent breaks that the destination does not know. None has ended write
    // caching, unless it had begun before the commit.
    if (HasAny(lease->caching, records::Caching::kWrite)) {
      if (lease->is_breaking) handle->MarkDiscarded(HandleEnd::kBreak);
    } else if (lease->caching != records::Caching::kNone) {
      GetLeases().EndCaching(*handle->claim);
    }
  }
  if (is_source) co_await mover.ReclaimClaims(handles);
  std::erase_if(handles, [](const DurableHandlePointer& handle) { return handle->is_discarded; });
  if (!is_source) co_await mover.RemoveOrphans(handles);
  for (const SessionPointer& session : sessions) {
    if (ClientLink* const link = std::exchange(session->state_.attachment.link, nullptr))
      link->HandleMoved(/*new_server_address=*/"");
    for (const HandleId id : session->GetHandles().ListIds()) {
      const HandleTable::Entry& entry = session->handles_.GetEntry(id);
      records::LeaseTable::SetProvisional(*entry.handle->claim, false);
      if (entry.durable && entry.durable->CanReconnect()) continue;
      if (DurableHandle* const durable = entry.durable.get()) {
        GetDurableTable().Remove(
            *durable, durable->is_discarded ? durable->end_cause : HandleEnd::kDisconnection);
      }
      records::RemoveMovedHandle(GetLeases(), GetDataClaim(*entry.handle));
      handles_.DiscardHandle(session->handles_.Remove(id));
    }
    DisconnectSession(*session, /*is_drained=*/true);
    StartSession(*session);
    StoreBackups(*session);
  }
}

void SessionTransfer::StoreBackups(Session& session) {
  for (const auto& [id, entry] : session.handles_.GetEntries()) {
    if (entry.durable) GetDurableTable().EndMove(*entry.durable);
  }
}

DurableTable& SessionTransfer::GetDurableTable() const {
  return manager_.GetDurableService().GetTable();
}

records::LeaseTable& SessionTransfer::GetLeases() const {
  return manager_.context_.files.GetLockService().GetLeases();
}

Task<> SessionTransfer::ContinueWaiter(SessionPointer session, const wire::Waiter& state) {
  const RequestId request_id{state.request_id()};
  const HandleId handle_id{state.handle_id()};
  Counters& counters = manager_.context_.environment.counters;
  LockRequests::Waiter waiter{.handle_id = handle_id, .has_request = false};
  if (state.has_range()) waiter.lock = records::Decode(state.range()).lock;
  if (state.has_outcome()) {
    counters.Increment("sessions.imported_lock_outcomes");
    waiter.outcome = DecodeOutcome(state.outcome());
    co_return session->GetLocks().ImportOutcome(request_id, waiter);
  }
  counters.Increment("sessions.imported_waiters");
  files::Handle& handle = *session->GetHandles().GetEntry(handle_id).handle;
  co_await session->GetLocks().ImportWaiter(request_id, waiter, [&](records::LockWait& wait) {
    return handles_.ImportWaiter(handle, state.queued(), wait);
  });
}

}  // namespace godwit::sessions
