#include "sessions/continuity/handover/handover_service.h"

#include <algorithm>

#include "cluster_log/stop_mode.h"
#include "files/handles/handle.h"

namespace godwit::handover {
namespace {

using cluster_log::NodeMode;
using sessions::Session;
using sessions::SessionPointer;

constexpr Duration kBusyPollInterval = 20ms;
constexpr Duration kIdlePollInterval = 1s;
constexpr Duration kRetryDelay = 500ms;  // The sessions are served meanwhile.
// Further sessions for one destination go to all serving nodes: twice its load could saturate it.
constexpr std::size_t kSpreadThreshold = 64;
// One round moves sessions until it has so many handles, which occupy each node for a few ms.
constexpr std::size_t kRoundHandleCount = 1024;
// After a join, a serving node keeps its sessions for this multiple of the recovery's duration, so
// that the failback finds no backlog.
constexpr int kFailbackDelayFactor = 10;
constexpr Duration kMaxFailbackDelay = 500ms;
// A forced drain closes handles only after this time, in which a volume can return, and only after
// so many nodes, or all, have refused their session. It is half of a stop's timeout.
constexpr Duration kForcedCloseDelay = 15s;
constexpr Duration kStopTimeout = 30s;
constexpr std::size_t kMinRefusalCount = 3;
// From then on, a close in progress no longer delays the other sessions' durable handles.
constexpr Duration kCloseTimeout = 10s;
// A stop waits that long for the closes of ended sessions, or this long while a fence is late.
constexpr Duration kLateFenceCloseTimeout = 2s;
// For at most this time, the last node's stop postpones its timeout until it holds the addresses.
constexpr Duration kLastStopAddressTimeout = 10s;
// After so many failures, a refused session of a serving node no longer counts as a pending move.
constexpr int kMaxPendingFailureCount = 3;
constexpr int kMaxShortRoundFailureCount = 2;  // Such a round takes up to 2 s.
// After more failures, which take about 2 s, a forced drain no longer keeps a session's address.
constexpr int kMaxPinningFailureCount = 1;
constexpr int kMaxBusyFailureCount = 1;  // The second round withdraws the requests that it can.

// Returns the ID of the transfer in which the latest of `refusals` occurred, or zero.
std::uint64_t GetLatestTransferId(const Refusals* refusals) {
  std::uint64_t id = 0;
  if (refusals == nullptr) return id;
  for (const auto& [node, refusal] : *refusals) id = std::max(id, refusal.transfer_id);
  return id;
}

// Returns true while a slow request, a silent node or a sync keeps `session` from becoming idle.
bool IsBusy(Session& session) {
  return session.GetRequestWindow().HasSlowRequests() || session.GetLocks().HasUndecidedRequest() ||
         std::ranges::any_of(session.GetHandles().ListIds(), [&](sessions::HandleId id) {
           return sessions::SessionTransfer::IsSyncing(session, id);
         });
}

std::optional<NodeId> FindDestination(const Placement& placement, const Session& session) {
  const sessions::Attachment& attachment = session.GetAttachment();
  // A quiesced session is on its way here.
  if (!attachment.is_transferable || session.IsQuiesced()) return std::nullopt;
  return placement.FindDestination(session.GetHomeNode(), attachment.server_address,
                                   ToInteger(session.GetId()));
}

// Returns true if serving nodes have all public addresses, and this node has taken its own.
bool AreAddressesServed(const addresses::AddressService& addresses, const cluster_log::View& view) {
  std::size_t served_count = 0;
  for (const NodeId node : view.GetServingNodes())
    served_count += addresses.ListAddresses(node).size();
  return served_count >= addresses.GetHomeNodes().size() && addresses.IsIdle();
}

}  // namespace

HandoverService::HandoverService(Dependencies dependencies, ClientAddresses client_addresses)
    : dependencies_(std::move(dependencies)),
      context_{dependencies_.environment,
               std::ref(dependencies_.send),
               sessions::SessionTransfer(dependencies_.sessions),
               std::move(client_addresses),
               dependencies_.records,
               dependencies_.records.GetBuckets(),
               std::ref(dependencies_.renew_lease)},
      placement_(context_, dependencies_.addresses),
      source_(context_),
      destination_(context_, dependencies_.sessions, dependencies_.addresses.GetHolder()),
      root_checker_(context_),
      locator_(context_, dependencies_.sessions, source_, destination_),
      address_mover_(dependencies_.sessions, dependencies_.records.GetLockService().GetLeases(),
                     dependencies_.addresses.GetHolder(), placement_, source_, destination_),
      poll_timer_(context_.scheduler) {}

void HandoverService::HandleView(const cluster_log::View& view) {
  if (!std::ranges::includes(context_.view.members, view.members)) {
    join_start_time_ = context_.scheduler.GetTime();
  }
  const cluster_log::View previous_view = std::exchange(context_.view, view);
  is_cluster_stop_ |= is_stopping_ && std::ranges::all_of(view.members, [&view](Member member) {
                        return cluster_log::IsStopMode(view.GetMode(member.id),
                                                       view.unlinked_ids.contains(member.id));
                      });
  placement_.HandleView();
  destination_.HandleView();
  source_.HandleView();
  locator_.HandleView(previous_view);
  // The SMB clients of a node that has restarted return to it.
  for (const Member member : view.members) {
    if (member != context_.self && !previous_view.HasMember(member))
      source_.SendRemovedNames(member.id);
  }
  poll_timer_.Expire();
}

void HandoverService::ScheduleFailback() {
  if (const auto start_time = std::exchange(join_start_time_, std::nullopt)) {
    const Time now = context_.scheduler.GetTime();
    failback_time_ = now + std::min(kFailbackDelayFactor * (now - *start_time), kMaxFailbackDelay);
  }
}

void HandoverService::HandleThaw() {
  ScheduleFailback();
  if (tasks_.IsEmpty()) tasks_.Spawn(RunMoves());
  poll_timer_.Expire();
}

void HandoverService::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_moved_sessions() || message.has_yielded_sessions() ||
      message.has_client_address()) {
    locator_.HandleMessage(sender, message);
  } else if (message.has_probe()) {
    root_checker_.HandleProbe(sender, message, destination_.AcceptsConnections());
  } else if (message.has_probe_answer() || message.has_prepared() || message.has_is_imported() ||
             message.has_adopted() || message.has_connected()) {
    source_.HandleMessage(sender, message);
  } else {
    destination_.HandleMessage(sender, message);
  }
}

void HandoverService::SetHealthy(bool is_healthy) {
  is_healthy_ = is_healthy;
  poll_timer_.Expire();
}

void HandoverService::PrepareToStop(Callback completion) {
  const bool has_joined = context_.view.HasMember(context_.self);
  if (!has_joined) return completion();
  is_stopping_ = true;
  destination_.RefuseImports();
  stop_completion_ = std::move(completion);
  stop_tasks_.Spawn(EnforceStopTimeout());
  poll_timer_.Expire();
}

Task<> HandoverService::EnforceStopTimeout() {
  co_await SleepFor(context_.scheduler, kStopTimeout);
  for (Time warning_time; stop_completion_; co_await SleepFor(context_.scheduler, kRetryDelay)) {
    const std::vector<SessionPointer> sessions = dependencies_.sessions.ListSessions();
    const auto holder = std::ranges::find_if(
        sessions, [this](const SessionPointer& session) { return !CanClose(*session); });
    if (holder == sessions.end()) {
      context_.logger.warn("the handover is incomplete, so the remaining sessions are lost");
      std::exchange(stop_completion_, nullptr)();
    } else if (context_.scheduler.GetTime() >= warning_time) {
      warning_time = context_.scheduler.GetTime() + kStopTimeout;
      context_.logger.warn(
          "the stop waits for locks that cannot move, until `godwit node drain {} --force` or "
          "SIGINT: user={:?} client={} lock_count={}",
          context_.self.id, (*holder)->GetUser().name, (*holder)->GetAttachment().client_address,
          (*holder)->GetLockCount());
    }
  }
}

bool HandoverService::IsPinned(const std::string& address) const {
  const bool is_leaving = placement_.IsLeaving(address);
  const bool can_move = address_mover_.CanMove(address);
  bool is_pinned = address_mover_.IsMoving(address) ||
                   (!can_move && !IsForced() && dependencies_.sessions.HasPendingLogoff(address)) ||
                   dependencies_.sessions.GetDrainer().HasClosingConnection(address);
  dependencies_.sessions.VisitSessions([&](const Session& session) {
    const sessions::Attachment& attachment = session.GetAttachment();
    is_pinned = is_pinned || ((is_leaving || (!attachment.is_transferable && !can_move)) &&
                              sessions::GetHost(attachment.server_address) == address &&
                              !MustYieldAddress(session));
  });
  return is_pinned;
}

bool HandoverService::IsPinnedBySmb(const std::string& host) const {
  if (!dependencies_.addresses.GetHomeNodes().contains(host)) return false;
  if (address_mover_.CanMove(host)) return true;
  bool is_pinned = false;
  dependencies_.sessions.VisitSessions([&](const Session& session) {
    const sessions::Attachment& attachment = session.GetAttachment();
    is_pinned = is_pinned || (!attachment.is_transferable &&
                              sessions::GetHost(attachment.server_address) == host);
  });
  return is_pinned;
}

// The disconnected SMB clients need their address within their handles' grace period.
bool HandoverService::MustYieldAddress(const Session& session) const {
  const sessions::Attachment& attachment = session.GetAttachment();
  return IsForced() && (attachment.is_transferable || attachment.link == nullptr) &&
         disconnected_addresses_.contains(sessions::GetHost(attachment.server_address)) &&
         (attachment.link == nullptr || source_.HasEvictedDestination(session) ||
          source_.GetFailureCount(session) > kMaxPinningFailureCount);
}

bool HandoverService::DrainAddress(const std::string& address, NodeId destination) {
  if (IsPinned(address)) return false;
  placement_.MarkLeaving(address);
  address_mover_.SetDestination(address, destination);
  poll_timer_.Expire();
  if (IsPinned(address)) return false;
  placement_.ClearLeaving(address);
  return true;
}

NodeId HandoverService::GetHomeNode(std::string_view server_address) const {
  return placement_.GetHomeNode(server_address);
}

std::optional<NodeId> HandoverService::FindRedirectTarget(std::string_view server_address,
                                                          bool is_transferable) const {
  const std::uint64_t hash = context_.scheduler.GetTime().time_since_epoch() / 1us;
  // An SMB client cannot follow a redirect, so its logon cancels the failback of its address. A
  // drained node serves an address for as long as other SMB sessions keep that there.
  std::optional<NodeId> target;
  if (is_transferable ||
      (!placement_.IsServing() && !IsPinnedBySmb(sessions::GetHost(server_address))))
    target = placement_.FindDestination(GetHomeNode(server_address), server_address, hash);
  // A connection without a session has not kept its address from being released.
  if (target || !dependencies_.addresses.IsElsewhere(sessions::GetHost(server_address)))
    return target;
  return placement_.SelectServingPeer(hash);
}

std::string HandoverService::GetClientAddress(NodeId node) const {
  return context_.GetClientAddress(node);
}

Task<> HandoverService::RunMoves() {
  bool is_idle = false;
  bool was_serving = false;
  bool was_stopping = false;
  bool has_handed_over_handles = false;
  bool has_close_timed_out = false;
  Time address_deadline;
  const auto hand_over_handles = [](HandoverService& service) -> Task<> {
    ++service.close_count_;
    co_await service.dependencies_.sessions.HandOverDurableHandles(
        service.placement_.ListServingPeers(), service.is_stopping_);
    --service.close_count_;
  };
  while (true) {
    co_await poll_timer_.WaitFor(is_idle ? kIdlePollInterval : kBusyPollInterval);
    is_idle = false;
    if (!context_.buckets.IsActivated()) continue;  // An adoption could wait for a takeover.
    if (context_.buckets.IsFenceLate()) ScheduleFailback();  // No thaw precedes the fence.
    RequestOwnMode();
    // The failures of a refused failback would put its session behind every busy one.
    if (std::exchange(was_serving, placement_.IsServing()) != placement_.IsServing()) {
      source_.ClearFailures();
      address_mover_.ClearFailures();
    }
    sessions::SessionDrainer& drainer = dependencies_.sessions.GetDrainer();
    // A stopping node that serves has no successor, so its exit ends all of its handles.
    const bool is_last_stop = placement_.IsServing() && IsStopInView();
    const Time now = context_.scheduler.GetTime();
    if (!is_last_stop || !drainer.IsPreparing()) address_deadline = now + kLastStopAddressTimeout;
    // Other nodes' clients cannot reconnect without their addresses, so the timeout restarts.
    if (is_last_stop && now < address_deadline &&
        !AreAddressesServed(dependencies_.addresses, context_.view)) {
      drainer.CancelPreparation();
    }
    is_exit_prepared_ = is_last_stop && drainer.PrepareExit();
    if (std::exchange(was_stopping, is_stopping_) != is_stopping_ || !IsForced())
      has_handed_over_handles = has_close_timed_out = false;
    if (!IsForced()) {
      force_start_time_.reset();
      disconnected_addresses_.clear();
      if (!is_last_stop) drainer.CancelPreparation();
    } else {
      force_start_time_ = force_start_time_.value_or(context_.scheduler.GetTime());
    }
    // Only the sessions that cannot move with their connections are disconnected.
    const std::vector<std::string> awaited_addresses =
        IsForced() ? address_mover_.AwaitMoves() : std::vector<std::string>();
    disconnected_addresses_.insert(awaited_addresses.begin(), awaited_addresses.end());
    const bool is_preparing = IsForced() && (!awaited_addresses.empty() ||
                                             !drainer.PrepareDisconnections(CanReleaseLocks()));
    if (IsForced() && !is_preparing) {
      for (const SessionPointer& session : drainer.DisconnectSessions()) {
        disconnected_addresses_.insert(sessions::GetHost(session->GetAttachment().server_address));
        tasks_.Spawn(CloseSession(session));
      }
      // An SMB client can reconnect through any node.
      for (const NodeId peer : placement_.ListServingPeers()) source_.SendRemovedNames(peer);
      if (close_count_ == 0 && !std::exchange(has_handed_over_handles, true))
        tasks_.Spawn(hand_over_handles(*this));
      if (!has_handed_over_handles &&
          context_.scheduler.GetTime() >= *force_start_time_ + kCloseTimeout &&
          !std::exchange(has_close_timed_out, true)) {
        tasks_.Spawn(hand_over_handles(*this));
      }
    }
    auto [moves, has_busy_session] = PlanMoves();
    is_idle = ReportProgress(!moves.empty() || has_busy_session);
    const bool is_early = placement_.IsServing() &&
                          (join_start_time_ || context_.scheduler.GetTime() < failback_time_);
    if (const auto address = is_early ? std::nullopt : FindDueAddress()) {
      co_await address_mover_.MoveAddress(*address, placement_.IsServing());
      is_idle = false;
      poll_timer_.Expire();
      continue;
    }
    if (moves.empty() && has_busy_session) continue;
    if (moves.empty() || is_early) {
      planned_counts_.clear();
      source_.ClearFailures();
      continue;
    }
    // The round of a busy session can take so long that the disconnections would miss a stop.
    if (is_preparing && context_.scheduler.GetTime() < *force_start_time_ + kForcedCloseDelay &&
        source_.GetFailureCount(*moves.begin()->second.front()) > kMaxShortRoundFailureCount) {
      continue;
    }
    if (!co_await ExecuteMoves(std::move(moves))) {
      co_await SleepFor(context_.scheduler, kRetryDelay);
    }
  }
}

// A round delays its sessions' unlocks and grants, and a serving node need not move them now.
bool HandoverService::IsMovePostponed(Session& session) const {
  return placement_.IsServing() && source_.GetFailureCount(session) > kMaxBusyFailureCount &&
         IsBusy(session);
}

// A round has only sessions with the fewest failures, so one that cannot move keeps no other back.
HandoverService::Plan HandoverService::PlanMoves() {
  Plan plan;
  std::map<int, std::vector<std::pair<Session*, NodeId>>> candidates;  // By failure count.
  dependencies_.sessions.VisitSessions([&](Session& session) {
    const auto destination = FindDestination(placement_, session);
    if (!destination) return;
    if (IsMovePostponed(session)) {
      plan.has_busy_session = true;
    } else {
      candidates[source_.GetFailureCount(session)].emplace_back(&session, *destination);
    }
  });
  if (candidates.empty()) return plan;
  std::size_t handle_count = 0;
  for (const auto& [session, destination] : candidates.begin()->second) {
    if (handle_count >= kRoundHandleCount) break;
    const bool is_spread =
        destination != session->GetHomeNode() && planned_counts_[destination]++ >= kSpreadThreshold;
    handle_count += session->GetHandleCount();
    const NodeId preferred =
        is_spread ? *placement_.SelectServingPeer(ToInteger(session->GetId())) : destination;
    plan.moves[AvoidRefusingNodes(*session, preferred)].emplace_back(session);
  }
  return plan;
}

// The nodes that have not refused the session come first, and then each is tried again in turn.
NodeId HandoverService::AvoidRefusingNodes(const Session& session, NodeId preferred) {
  const Refusals* refusals = source_.FindRefusals(session);
  if (placement_.IsServing() || refusals == nullptr || !refusals->contains(preferred)) {
    return preferred;
  }
  std::vector<NodeId> peers = placement_.ListServingPeers();
  const auto offset = static_cast<std::ptrdiff_t>(ToInteger(session.GetId()) % peers.size());
  std::ranges::rotate(peers, peers.begin() + offset);
  return std::ranges::min(peers, {}, [refusals](NodeId peer) {
    return refusals->contains(peer) ? refusals->at(peer).transfer_id : 0;
  });
}

Task<bool> HandoverService::ExecuteMoves(Moves moves) {
  std::vector<std::pair<SessionPointer, std::uint64_t>> previous_refusal_ids;
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions) {
      previous_refusal_ids.emplace_back(session,
                                        GetLatestTransferId(source_.FindRefusals(*session)));
    }
  }
  for (const SessionPointer& session : co_await source_.MoveSessions(moves, IsForced())) {
    context_.logger.warn("cannot hand over the session of user={:?} client={}: it is too large",
                         session->GetUser().name, session->GetAttachment().client_address);
    if (IsForced() && CanClose(*session)) tasks_.Spawn(CloseSession(session));
  }
  const std::string own_address = context_.GetClientAddress(context_.self.id);
  for (const auto& [session, previous_id] : previous_refusal_ids) {
    const sessions::Attachment& attachment = session->GetAttachment();
    if (attachment.link != nullptr && MustYieldAddress(*session) &&
        sessions::GetHost(attachment.server_address) != sessions::GetHost(own_address)) {
      attachment.link->RedirectClient(own_address);
    }
  }
  if (IsForced() && force_start_time_ &&
      context_.scheduler.GetTime() >= *force_start_time_ + kForcedCloseDelay) {
    for (const auto& [session, previous_id] : previous_refusal_ids) {
      // The cause of an earlier refusal can have ended.
      if (GetLatestTransferId(source_.FindRefusals(*session)) > previous_id)
        CloseRefusedHandles(session);
    }
  }
  co_return std::ranges::all_of(moves, [](const auto& entry) {
    return std::ranges::all_of(entry.second, &Session::HasEnded);
  });
}

// The native sessions of an address move first, because their clients leave it.
std::optional<std::string> HandoverService::FindDueAddress() {
  for (const std::string& address : address_mover_.ListDueAddresses()) {
    bool has_native_session = false;
    dependencies_.sessions.VisitSessions([&](const Session& session) {
      const sessions::Attachment& attachment = session.GetAttachment();
      has_native_session |= attachment.is_transferable &&
                            sessions::GetHost(attachment.server_address) == address &&
                            !MustYieldAddress(session);
    });
    if (!has_native_session) return address;
  }
  return std::nullopt;
}

bool HandoverService::IsForced() const {
  return !placement_.IsServing() &&
         (is_stopping_ || context_.view.GetMode(context_.self.id) == NodeMode::kDrainedByForce);
}

bool HandoverService::CanReleaseLocks() const {
  return is_cluster_stop_ || context_.view.GetMode(context_.self.id) == NodeMode::kDrainedByForce;
}

bool HandoverService::CanClose(const Session& session) const {
  return CanReleaseLocks() || session.GetLockCount() == 0;
}

bool HandoverService::IsStopInView() const {
  const NodeMode mode = context_.view.GetMode(context_.self.id);
  return is_stopping_ && mode >= NodeMode::kDrained &&
         (mode >= NodeMode::kStopping || !placement_.IsServing() ||
          context_.view.unlinked_ids.contains(context_.self.id));
}

void HandoverService::CloseRefusedHandles(const SessionPointer& session) {
  Refusals* refusals = source_.FindRefusals(*session);
  if (refusals == nullptr || session->HasEnded()) return;
  const std::vector<NodeId> peers = placement_.ListServingPeers();
  std::erase_if(*refusals,
                [&](const auto& entry) { return std::ranges::count(peers, entry.first) == 0; });
  if (refusals->empty() || refusals->size() < std::min(peers.size(), kMinRefusalCount)) return;
  // Without its refusal, the node that lacks the fewest roots is a destination again.
  const auto entry = std::ranges::min_element(
      *refusals, {}, [](const auto& refusal) { return refusal.second.roots.size(); });
  const std::set<sessions::RootKey> roots = refusals->extract(entry).mapped().roots;
  std::vector<sessions::HandleId> handle_ids = session->GetHandles().ListIds();
  std::erase_if(handle_ids, [&](sessions::HandleId id) {
    const auto& options = files::HandleTransfer::GetTreeOptions(*session->GetHandles().Find(id));
    return !roots.contains(sessions::GetRootKey(options));
  });
  const auto has_locks = [&](sessions::HandleId id) {
    return session->GetHandles().Find(id)->claim->HasLocks();
  };
  if (handle_ids.empty() || (!CanReleaseLocks() && std::ranges::any_of(handle_ids, has_locks)))
    return;
  // A client learns of its session's end at once, but of a handle's only at its next use.
  if (handle_ids.size() == session->GetHandleCount()) {
    // The volume can still return before a stop's timeout, which ends the session anyway.
    if (!is_stopping_) tasks_.Spawn(CloseSession(session));
    return;
  }
  context_.logger.warn("closing handles that cannot be handed over: user={:?} client={} count={}",
                       session->GetUser().name, session->GetAttachment().client_address,
                       handle_ids.size());
  for (const sessions::HandleId id : handle_ids) tasks_.Spawn(CloseHandle(session, id));
}

Task<> HandoverService::CloseHandle(SessionPointer session, sessions::HandleId handle_id) {
  ++close_count_;
  std::ignore = co_await session->GetCloser().ForceClose(handle_id);
  --close_count_;
}

Task<> HandoverService::CloseSession(SessionPointer session) {
  context_.logger.warn("closing a session that cannot be handed over: user={:?} client={}",
                       session->GetUser().name, session->GetAttachment().client_address);
  context_.counters.Increment("handover.closed_sessions");
  ++close_count_;
  std::ignore = co_await dependencies_.sessions.ForceCloseSession(session->GetId(),
                                                                  sessions::DurableHandles::kKeep);
  --close_count_;
}

Task<> HandoverService::CompleteStop(Callback completion) {
  const auto& releasing_sessions = dependencies_.sessions.GetMessenger().GetReleasingSessions();
  // The last enabled node keeps serving, so further sessions can end meanwhile.
  std::set<sessions::SessionId> awaited_ids;
  for (const auto& [id, session] : releasing_sessions) awaited_ids.insert(id);
  const Time start_time = context_.scheduler.GetTime();
  while (!awaited_ids.empty()) {
    const bool is_fence_late = context_.buckets.IsFenceLate();
    const Duration timeout = is_fence_late ? kLateFenceCloseTimeout : kCloseTimeout;
    if (context_.scheduler.GetTime() >= start_time + timeout) {
      context_.logger.warn(
          "stopping while ended sessions close their handles, so files with delete-on-close can "
          "remain: session_count={} is_fence_late={}",
          awaited_ids.size(), is_fence_late);
      break;
    }
    co_await SleepFor(context_.scheduler, kBusyPollInterval);
    std::erase_if(awaited_ids,
                  [&](sessions::SessionId id) { return !releasing_sessions.contains(id); });
  }
  completion();
}

// A mode that an administrator has set takes precedence.
void HandoverService::RequestOwnMode() {
  const NodeMode mode = context_.view.GetMode(context_.self.id);
  // Clients cannot reach a node without a link, so no member may hand sessions over to it.
  bool has_link = dependencies_.addresses.HasLink();
  NodeMode own_mode = is_healthy_ && has_link ? NodeMode::kEnabled : NodeMode::kUnhealthy;
  if (is_stopping_) own_mode = NodeMode::kStopping;
  if (mode >= NodeMode::kDrained) own_mode = mode;
  // A drained node keeps its mode through a stop. If it serves, another drained one must instead.
  const bool is_unlinked = context_.view.unlinked_ids.contains(context_.self.id);
  if (is_stopping_ && own_mode < NodeMode::kStopping && (placement_.IsServing() || is_unlinked))
    has_link = false;
  if (own_mode == mode && has_link != is_unlinked) return;
  dependencies_.request_new_view(context_.view.generation,
                                 {{context_.self.id, own_mode, has_link}});
}

bool HandoverService::ReportProgress(bool has_sessions_to_move) {
  // A session that its destination keeps refusing is safe on a serving node, as is its address.
  // So is one that can stay busy until a fence, which can fail for any time.
  std::set<std::string> refused_addresses;
  if (has_sessions_to_move && placement_.IsServing()) {
    has_sessions_to_move = false;
    dependencies_.sessions.VisitSessions([&](Session& session) {
      if (!FindDestination(placement_, session)) return;
      const bool is_refused = source_.FindRefusals(session) != nullptr &&
                              source_.GetFailureCount(session) > kMaxPendingFailureCount;
      if (is_refused || (context_.buckets.IsFenceLate() && IsMovePostponed(session))) {
        refused_addresses.insert(sessions::GetHost(session.GetAttachment().server_address));
      } else {
        has_sessions_to_move = true;
      }
    });
  }
  const bool is_idle = !has_sessions_to_move && !placement_.HasLeavingAddress(refused_addresses) &&
                       dependencies_.addresses.IsIdle();
  const bool is_vacant = dependencies_.sessions.GetSessionCount() + close_count_ == 0 &&
                         !dependencies_.sessions.GetDrainer().HasClosingConnection() &&
                         dependencies_.addresses.ListAddresses(context_.self.id).empty();
  dependencies_.set_move_progress({is_idle ? context_.view.generation : Generation{}, is_vacant});

  if (stop_completion_ && IsStopInView() &&
      (placement_.IsServing() ? is_exit_prepared_ : is_vacant)) {
    tasks_.Spawn(CompleteStop(std::exchange(stop_completion_, nullptr)));
  }
  return is_idle && !stop_completion_ && (is_vacant || placement_.IsServing());
}

}  // namespace godwit::handover
