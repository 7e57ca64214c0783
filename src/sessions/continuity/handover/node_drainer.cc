#include "sessions/continuity/handover/node_drainer.h"

#include <algorithm>

#include "cluster_log/stop_mode.h"
#include "files/handles/handle.h"
#include "sessions/continuity/durable_service.h"

namespace godwit::handover {
namespace {

using cluster_log::NodeMode;
using sessions::Session;
using sessions::SessionPointer;

constexpr Duration kClosePollInterval = 20ms;
constexpr Duration kLockPollInterval = 500ms;
// A forced drain closes handles only after this time, in which a volume can return, and only after
// so many nodes, or all, have refused their session. It is half of a stop's timeout.
constexpr Duration kForcedCloseDelay = 15s;
constexpr Duration kStopTimeout = 30s;
// A stop continues for so long after a session has left or a sync has ended.
constexpr Duration kStopProgressTimeout = 5s;
// From the end of a stop's wait for a lock, for the disconnections and the durable handles' move.
constexpr Duration kDisconnectionTimeout = 20s;
// An outage, during which no session can move, extends a stop by at most this time.
constexpr Duration kMaxStopExtension = 120s;
constexpr Duration kOfferInterval = 1s;
constexpr std::size_t kMinRefusalCount = 3;
// From then on, a close in progress no longer delays the other sessions' durable handles.
constexpr Duration kCloseTimeout = 10s;
// A stop waits that long for the closes of ended sessions, or this long while a fence is late.
constexpr Duration kLateFenceCloseTimeout = 2s;
// For at most this time, the last node's stop postpones its timeout until it holds the addresses.
constexpr Duration kLastStopAddressTimeout = 10s;
// `godwit node restart` learns of disconnections only from the heartbeats that precede the exit.
constexpr Duration kReportDuration = 2s;
// After more failures, which take about 2 s, a forced drain no longer keeps a session's address.
constexpr int kMaxPinningFailureCount = 1;

// Returns true if serving nodes have all public addresses, and this node has taken its own.
bool AreAddressesServed(const addresses::AddressService& addresses, const cluster_log::View& view) {
  std::size_t served_count = 0;
  for (const NodeId node : view.GetServingNodes())
    served_count += addresses.ListAddresses(node).size();
  return served_count >= addresses.GetHomeNodes().size() && addresses.IsIdle();
}

}  // namespace

void NodeDrainer::HandleView() {
  is_cluster_stop_ |= is_stopping_ && std::ranges::all_of(view_.members, [this](Member member) {
                        return cluster_log::IsStopMode(view_.GetMode(member.id),
                                                       view_.unlinked_ids.contains(member.id));
                      });
}

void NodeDrainer::StartStop(Callback completion) {
  if (!std::exchange(is_stopping_, true)) has_handed_over_handles_ = has_close_timed_out_ = false;
  stop_completion_ = std::move(completion);
  tasks_.Spawn(EnforceStopTimeout());
}

bool NodeDrainer::IsForced() const {
  return !placement_.IsServing() && (is_stopping_ || GetMode() == NodeMode::kDrainedByForce);
}

bool NodeDrainer::AdvanceDrain() {
  sessions::SessionDrainer& drainer = sessions_.GetDrainer();
  const bool is_last_stop = PrepareLastExit();
  if (!IsForced()) {
    has_handed_over_handles_ = has_close_timed_out_ = false;
    force_start_time_.reset();
    disconnected_addresses_.clear();
    if (!is_last_stop) drainer.CancelPreparation();
    if (!placement_.IsServing() && HasDisconnectedHandles() && close_count_ == 0 &&
        GetTime() >= next_offer_time_) {
      next_offer_time_ = GetTime() + kOfferInterval;
      tasks_.Spawn(HandOverHandles());
    }
    return false;
  }
  force_start_time_ = force_start_time_.value_or(GetTime());
  // Only the sessions that cannot move with their connections are disconnected.
  const std::vector<std::string> awaited_addresses = address_mover_.AwaitMoves();
  disconnected_addresses_.insert(awaited_addresses.begin(), awaited_addresses.end());
  // A client can lose its connection until its session has left.
  if (!awaited_addresses.empty()) has_handed_over_handles_ = false;
  using enum sessions::SessionDrainer::Awaited;
  const auto awaited = CanReleaseLocks() ? kNothing : kExclusions;
  const auto must_disconnect = std::bind_front(&NodeDrainer::MustDisconnect, this);
  if (!awaited_addresses.empty() || !drainer.PrepareDisconnections(awaited, must_disconnect))
    return GetTime() < *force_start_time_ + kForcedCloseDelay;
  DisconnectSessions();
  return false;
}

// A restart has no deadline, so it waits for whatever another attempt could move.
bool NodeDrainer::MustDisconnect(const Session& session) const {
  return address_mover_.IsUnmovable(session) ||
         (!IsRestart() && address_mover_.IsBlocking(session));
}

bool NodeDrainer::HasDisconnectedHandles() const {
  return sessions_.GetSessionCount() == 0 && !sessions_.GetDurableService().GetTable().IsEmpty();
}

bool NodeDrainer::PrepareLastExit() {
  sessions::SessionDrainer& drainer = sessions_.GetDrainer();
  const bool is_last_stop = placement_.IsServing() && IsStopInView();
  if (!is_last_stop || !drainer.IsPreparing())
    address_deadline_ = GetTime() + kLastStopAddressTimeout;
  // Other nodes' clients cannot reconnect without their addresses, so the timeout restarts.
  if (is_last_stop && GetTime() < address_deadline_ && !AreAddressesServed(addresses_, view_))
    drainer.CancelPreparation();
  is_exit_prepared_ = is_last_stop && drainer.PrepareExit();
  return is_last_stop;
}

void NodeDrainer::DisconnectSessions() {
  sessions::SessionDrainer& drainer = sessions_.GetDrainer();
  const auto must_disconnect = std::bind_front(&NodeDrainer::MustDisconnect, this);
  for (const SessionPointer& session : drainer.DisconnectSessions(must_disconnect)) {
    disconnected_addresses_.insert(sessions::GetHost(session->GetAttachment().server_address));
    has_handed_over_handles_ = false;
    tasks_.Spawn(CloseSession(session));
  }
  drainer.CancelPreparation();  // Further disconnections need their own.
  if (!IsRestart()) address_mover_.RepeatAttempts();
  // An SMB client can reconnect through any node.
  for (const NodeId peer : placement_.ListServingPeers()) source_.SendRemovedNames(peer);
  if (close_count_ == 0 && !std::exchange(has_handed_over_handles_, true))
    tasks_.Spawn(HandOverHandles());
  if (!has_handed_over_handles_ && GetTime() >= *force_start_time_ + kCloseTimeout &&
      !std::exchange(has_close_timed_out_, true)) {
    tasks_.Spawn(HandOverHandles());
  }
}

Task<> NodeDrainer::HandOverHandles() {
  ++close_count_;
  co_await sessions_.HandOverDurableHandles(placement_.ListServingPeers(), is_stopping_);
  --close_count_;
}

bool NodeDrainer::CheckCompletion() {
  const bool is_vacant = IsVacant();
  if (stop_completion_ && IsStopInView() &&
      (placement_.IsServing() ? is_exit_prepared_ : is_vacant))
    tasks_.Spawn(CompleteStop(std::exchange(stop_completion_, nullptr)));
  return !stop_completion_ && (is_vacant || placement_.IsServing());
}

bool NodeDrainer::IsVacant() const {
  return sessions_.GetSessionCount() + close_count_ == 0 &&
         (IsForced() || !HasDisconnectedHandles()) &&
         !sessions_.GetDrainer().HasClosingConnection() &&
         addresses_.ListAddresses(environment_.self.id).empty();
}

// The disconnected SMB clients need their address within their handles' grace period.
bool NodeDrainer::MustYieldAddress(const Session& session) const {
  const sessions::Attachment& attachment = session.GetAttachment();
  return IsForced() && (attachment.is_transferable || attachment.link == nullptr) &&
         disconnected_addresses_.contains(sessions::GetHost(attachment.server_address)) &&
         (attachment.link == nullptr || source_.HasEvictedDestination(session) ||
          source_.GetFailureCount(session) > kMaxPinningFailureCount);
}

void NodeDrainer::HandleOversizedSession(const SessionPointer& session) {
  environment_.logger.warn("cannot hand over the session of user={:?} client={}: it is too large",
                           session->GetUser().name, session->GetAttachment().client_address);
  if (IsForced() && CanClose(*session)) tasks_.Spawn(CloseSession(session));
}

void NodeDrainer::HandleRefusedSession(const SessionPointer& session) {
  if (!IsForced() || IsRestart() || !force_start_time_ ||
      GetTime() < *force_start_time_ + kForcedCloseDelay)
    return;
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
  environment_.logger.warn(
      "closing handles that cannot be handed over: user={:?} client={} count={}",
      session->GetUser().name, session->GetAttachment().client_address, handle_ids.size());
  CountDisconnection();
  for (const sessions::HandleId id : handle_ids) tasks_.Spawn(CloseHandle(session, id));
}

bool NodeDrainer::CanReleaseLocks() const {
  return is_cluster_stop_ || GetMode() == NodeMode::kDrainedByForce;
}

bool NodeDrainer::CanClose(const Session& session) const {
  if (CanReleaseLocks()) return true;
  if (IsRestart()) return session.GetHandleCount() == 0;
  sessions::Exclusions exclusions;
  for (const auto& [id, entry] : session.GetHandles().GetEntries())
    exclusions.AddHandle(*entry.handle);
  return session.GetLockCount() + exclusions.denying_count == 0;
}

bool NodeDrainer::IsStopInView() const {
  const NodeMode mode = GetMode();
  return is_stopping_ && mode >= NodeMode::kDrained &&
         (mode >= NodeMode::kStopping || !placement_.IsServing() ||
          view_.unlinked_ids.contains(environment_.self.id));
}

Task<> NodeDrainer::CloseHandle(SessionPointer session, sessions::HandleId handle_id) {
  ++close_count_;
  std::ignore = co_await session->GetCloser().ForceClose(handle_id);
  --close_count_;
}

Task<> NodeDrainer::CloseSession(SessionPointer session) {
  environment_.logger.warn("closing a session that cannot be handed over: user={:?} client={}",
                           session->GetUser().name, session->GetAttachment().client_address);
  environment_.counters.Increment("handover.closed_sessions");
  CountDisconnection();
  ++close_count_;
  std::ignore =
      co_await sessions_.ForceCloseSession(session->GetId(), sessions::DurableHandles::kKeep);
  --close_count_;
}

void NodeDrainer::CountDisconnection() {
  ++disconnection_count_;
  report_end_time_ = environment_.scheduler.GetTime() + kReportDuration;
}

std::size_t NodeDrainer::CountRemainingWork() const {
  std::size_t count = sessions_.GetSessionCount();
  sessions_.VisitSessions([&](const Session& session) {
    for (const auto& [id, entry] : session.GetHandles().GetEntries())
      count += sessions::SessionTransfer::IsSyncing(session, id) ? 1 : 0;
  });
  return count;
}

SessionPointer NodeDrainer::FindAwaitedSession() const {
  // No session can outlast the last node's stop, although an outage keeps that out of the view.
  const auto is_stopping = [this](Member member) {
    return member == environment_.self || cluster_log::HasStopMode(view_, member.id);
  };
  if (std::ranges::all_of(view_.members, is_stopping)) return nullptr;
  const std::vector<SessionPointer> sessions = sessions_.ListSessions();
  const auto holder = std::ranges::find_if(
      sessions, [this](const SessionPointer& session) { return !CanClose(*session); });
  return holder == sessions.end() ? nullptr : *holder;
}

void NodeDrainer::LogAwaitedSession(const Session& session) const {
  environment_.logger.warn(
      "the stop waits for {} that cannot move, until `godwit node drain {} --force` or "
      "SIGINT: user={:?} client={} lock_count={}",
      session.GetLockCount() > 0 ? "locks" : "handles", environment_.self.id,
      session.GetUser().name, session.GetAttachment().client_address, session.GetLockCount());
}

Task<> NodeDrainer::WaitForStopTimeout() {
  Scheduler& scheduler = environment_.scheduler;
  const Duration earlier_sync_duration = source_.GetSyncDuration();
  Duration elapsed_time{};  // It excludes `extension`.
  Duration extension{};
  Duration min_timeout{};
  Duration warning_time = kStopTimeout;
  std::size_t min_count = SIZE_MAX;
  while (stop_completion_ &&
         elapsed_time < std::max(kStopTimeout + source_.GetSyncDuration() - earlier_sync_duration,
                                 min_timeout)) {
    const Time start_time = scheduler.GetTime();
    const Time serving_start_time = GetTime();
    co_await SleepFor(scheduler, kLockPollInterval);
    const Duration step = scheduler.GetTime() - start_time;
    const Duration outage = step - (GetTime() - serving_start_time);
    const Duration excluded_time = std::min(outage, kMaxStopExtension - extension);
    extension += excluded_time;
    elapsed_time += step - excluded_time;
    if (const SessionPointer holder = FindAwaitedSession()) {
      min_timeout = elapsed_time + kDisconnectionTimeout;
      if (elapsed_time >= warning_time) {
        warning_time = elapsed_time + kStopTimeout;
        LogAwaitedSession(*holder);
      }
    }
    if (elapsed_time < kStopTimeout - kStopProgressTimeout) continue;
    if (const std::size_t count = CountRemainingWork(); count < min_count) {
      min_count = count;
      min_timeout = std::max(min_timeout, elapsed_time + kStopProgressTimeout);
    }
  }
}

Task<> NodeDrainer::EnforceStopTimeout() {
  const bool was_restart = IsRestart();
  co_await WaitForStopTimeout();
  // A signal or a forced drain has ended a restart's wait, and its disconnections follow.
  if (was_restart && !IsRestart()) co_await WaitForStopTimeout();
  if (!stop_completion_) co_return;
  environment_.logger.warn("the handover is incomplete, so the remaining sessions are lost");
  std::exchange(stop_completion_, nullptr)();
}

Task<> NodeDrainer::CompleteStop(Callback completion) {
  const auto& releasing_sessions = sessions_.GetMessenger().GetReleasingSessions();
  // The last enabled node keeps serving, so further sessions can end meanwhile.
  std::set<sessions::SessionId> awaited_ids;
  for (const auto& [id, session] : releasing_sessions) awaited_ids.insert(id);
  sessions_.VisitSessions([this](const Session& session) {
    if (!session.GetAttachment().is_transferable || session.GetHandleCount() > 0)
      CountDisconnection();
  });
  const Time start_time = environment_.scheduler.GetTime();
  while (!awaited_ids.empty()) {
    const bool is_fence_late = buckets_.IsFenceLate();
    const Duration timeout = is_fence_late ? kLateFenceCloseTimeout : kCloseTimeout;
    if (environment_.scheduler.GetTime() >= start_time + timeout) {
      environment_.logger.warn(
          "stopping while ended sessions close their handles, so files with delete-on-close can "
          "remain: session_count={} is_fence_late={}",
          awaited_ids.size(), is_fence_late);
      break;
    }
    co_await SleepFor(environment_.scheduler, kClosePollInterval);
    std::erase_if(awaited_ids,
                  [&](sessions::SessionId id) { return !releasing_sessions.contains(id); });
  }
  while (is_restart_ && environment_.scheduler.GetTime() < report_end_time_)
    co_await SleepFor(environment_.scheduler, kClosePollInterval);
  completion();
}

}  // namespace godwit::handover
