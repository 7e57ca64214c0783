#include "sessions/continuity/handover/handover_service.h"

#include <algorithm>

namespace godwit::handover {
namespace {

using cluster_log::NodeMode;
using sessions::Session;

constexpr Duration kBusyPollInterval = 20ms;
constexpr Duration kHandoverPollInterval = 1s;
constexpr Duration kRetryDelay = 500ms;  // The sessions are served meanwhile.
// After a join, a serving node keeps its sessions for this multiple of the recovery's duration, so
// that the failback finds no backlog.
constexpr int kFailbackDelayFactor = 10;
constexpr Duration kMaxFailbackDelay = 500ms;
constexpr int kMaxShortRoundFailureCount = 2;  // Such a round takes up to 2 s.

}  // namespace

HandoverService::HandoverService(Dependencies dependencies, ClientAddresses client_addresses)
    : dependencies_(std::move(dependencies)),
      messenger_(std::ref(dependencies_.send), std::move(client_addresses)),
      placement_(environment_, messenger_.GetView(), dependencies_.addresses),
      source_(environment_, messenger_, sessions::SessionTransfer(dependencies_.sessions),
              dependencies_.records),
      destination_(messenger_, dependencies_.sessions,
                   dependencies_.records.GetLockService().GetLeases(),
                   dependencies_.addresses.GetHolder(), std::ref(dependencies_.renew_lease)),
      root_checker_(environment_.scheduler, messenger_,
                    sessions::SessionTransfer(dependencies_.sessions)),
      locator_(messenger_, buckets_, dependencies_.sessions, source_, destination_),
      address_mover_(dependencies_.sessions, dependencies_.records.GetLockService().GetLeases(),
                     dependencies_.addresses.GetHolder(), placement_, source_, destination_),
      drainer_(dependencies_.sessions, dependencies_.addresses, buckets_, messenger_.GetView(),
               placement_, source_, address_mover_),
      session_mover_(dependencies_.sessions, placement_, source_, drainer_),
      poll_timer_(environment_.scheduler) {}

void HandoverService::HandleView(const cluster_log::View& view) {
  if (!std::ranges::includes(messenger_.GetView().members, view.members)) {
    join_start_time_ = environment_.scheduler.GetTime();
  }
  const cluster_log::View previous_view = messenger_.ReplaceView(view);
  drainer_.HandleView();
  placement_.HandleView();
  destination_.HandleView();
  source_.HandleView();
  locator_.HandleView(previous_view);
  // The SMB clients of a node that has restarted return to it.
  for (const Member member : view.members) {
    if (member != environment_.self && !previous_view.HasMember(member))
      source_.SendRemovedNames(member.id);
  }
  poll_timer_.Expire();
}

void HandoverService::ScheduleFailback() {
  if (const auto start_time = std::exchange(join_start_time_, std::nullopt)) {
    const Time now = environment_.scheduler.GetTime();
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
    root_checker_.HandleProbe(sender, message, destination_.DescribeCapacity());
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
  const bool has_joined = messenger_.GetView().HasMember(environment_.self);
  if (!has_joined) return completion();
  destination_.RefuseImports();
  drainer_.StartStop(std::move(completion));
  poll_timer_.Expire();
}

bool HandoverService::IsPinned(const std::string& address) const {
  const bool is_leaving = placement_.IsLeaving(address);
  const bool can_move = address_mover_.CanMove(address);
  bool is_pinned =
      address_mover_.IsMoving(address) ||
      (!can_move && !drainer_.IsForced() && dependencies_.sessions.HasPendingLogoff(address)) ||
      dependencies_.sessions.GetDrainer().HasClosingConnection(address);
  dependencies_.sessions.VisitSessions([&](const Session& session) {
    const sessions::Attachment& attachment = session.GetAttachment();
    is_pinned = is_pinned || ((is_leaving || (!attachment.is_transferable && !can_move)) &&
                              sessions::GetHost(attachment.server_address) == address &&
                              !drainer_.MustYieldAddress(session));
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

std::map<std::string, std::int64_t> HandoverService::CountClients() const {
  std::map<std::string, std::int64_t> counts;
  dependencies_.sessions.VisitSessions([&](const Session& session) {
    const sessions::Attachment& attachment = session.GetAttachment();
    if (!attachment.is_transferable) ++counts[sessions::GetHost(attachment.server_address)];
  });
  return counts;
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
  const std::uint64_t hash = environment_.scheduler.GetTime().time_since_epoch() / 1us;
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
  return messenger_.GetClientAddress(node);
}

Task<> HandoverService::RunMoves() {
  bool is_idle = false;
  bool was_serving = false;
  while (true) {
    co_await poll_timer_.WaitFor(is_idle ? kHandoverPollInterval : kBusyPollInterval);
    is_idle = false;
    if (!buckets_.IsActivated()) continue;           // An adoption could wait for a takeover.
    if (buckets_.IsFenceLate()) ScheduleFailback();  // No thaw precedes the fence.
    RequestOwnMode();
    // The failures of a refused failback would put its session behind every busy one.
    if (std::exchange(was_serving, placement_.IsServing()) != placement_.IsServing()) {
      source_.ClearFailures();
      address_mover_.ClearFailures();
    }
    const bool needs_short_rounds = drainer_.AdvanceDrain();
    auto [moves, has_busy_session] = session_mover_.PlanRound();
    is_idle = ReportProgress(!moves.empty() || has_busy_session);
    const bool is_early = placement_.IsServing() &&
                          (join_start_time_ || environment_.scheduler.GetTime() < failback_time_);
    if (const auto address = is_early ? std::nullopt : FindDueAddress()) {
      co_await address_mover_.MoveAddress(*address, placement_.IsServing(),
                                          drainer_.IsForced() && !drainer_.IsRestart());
      is_idle = false;
      poll_timer_.Expire();
      continue;
    }
    if (moves.empty() && has_busy_session) continue;
    if (moves.empty() || is_early) {
      session_mover_.ForgetRounds();
      continue;
    }
    // The round of a busy session can take so long that the disconnections would miss a stop.
    if (needs_short_rounds &&
        source_.GetFailureCount(*moves.begin()->second.front()) > kMaxShortRoundFailureCount) {
      continue;
    }
    if (!co_await session_mover_.ExecuteRound(std::move(moves),
                                              GetClientAddress(environment_.self.id)))
      co_await SleepFor(environment_.scheduler, kRetryDelay);
  }
}

// The native sessions of an address move first, because their clients leave it.
std::optional<std::string> HandoverService::FindDueAddress() {
  for (const std::string& address : address_mover_.ListDueAddresses()) {
    bool has_native_session = false;
    dependencies_.sessions.VisitSessions([&](const Session& session) {
      const sessions::Attachment& attachment = session.GetAttachment();
      has_native_session |= attachment.is_transferable &&
                            sessions::GetHost(attachment.server_address) == address &&
                            !drainer_.MustYieldAddress(session);
    });
    if (!has_native_session) return address;
  }
  return std::nullopt;
}

// A mode that an administrator has set takes precedence.
void HandoverService::RequestOwnMode() {
  const NodeMode mode = messenger_.GetView().GetMode(environment_.self.id);
  // Clients cannot reach a node without a link, so no member may hand sessions over to it.
  bool has_link = dependencies_.addresses.HasLink();
  NodeMode own_mode = is_healthy_ && has_link ? NodeMode::kEnabled : NodeMode::kUnhealthy;
  if (drainer_.IsStopping()) own_mode = NodeMode::kStopping;
  if (mode >= NodeMode::kDrained) own_mode = mode;
  // A drained node keeps its mode through a stop. If it serves, another drained one must instead.
  const bool is_unlinked = messenger_.GetView().unlinked_ids.contains(environment_.self.id);
  if (drainer_.IsStopping() && own_mode < NodeMode::kStopping &&
      (placement_.IsServing() || is_unlinked))
    has_link = false;
  if (own_mode == mode && has_link != is_unlinked) return;
  dependencies_.request_new_view(messenger_.GetView().generation,
                                 {{environment_.self.id, own_mode, has_link}});
}

bool HandoverService::ReportProgress(bool has_sessions_to_move) {
  std::set<std::string> staying_addresses;
  const bool is_idle =
      (!has_sessions_to_move ||
       session_mover_.CanSessionsStay(buckets_.IsFenceLate(), staying_addresses)) &&
      !placement_.HasLeavingAddress(staying_addresses) && dependencies_.addresses.IsIdle();
  const bool is_complete = drainer_.CheckCompletion();
  dependencies_.set_move_progress({is_idle ? messenger_.GetView().generation : Generation{},
                                   drainer_.IsVacant(), drainer_.GetDisconnectionCount()});
  return is_complete && is_idle;
}

}  // namespace godwit::handover
