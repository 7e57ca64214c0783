#include "sessions/continuity/handover/session_mover.h"

#include <algorithm>

namespace godwit::handover {
namespace {

using sessions::Session;
using sessions::SessionPointer;

// Further sessions for one destination go to all serving nodes: twice its load could saturate it.
constexpr std::size_t kSpreadThreshold = 64;
// One round moves sessions until it has so many handles, which occupy each node for a few ms.
constexpr std::size_t kRoundHandleCount = 1024;
// After so many failures, a refused session of a serving node no longer counts as a pending move.
constexpr int kMaxPendingFailureCount = 3;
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

}  // namespace

// A round has only sessions with the fewest failures, so one that cannot move keeps no other back.
SessionMover::Round SessionMover::PlanRound() {
  Round round;
  std::map<int, std::vector<std::pair<Session*, NodeId>>> candidates;  // By failure count.
  sessions_.VisitSessions([&](Session& session) {
    const auto destination = FindDestination(placement_, session);
    if (!destination) return;
    if (IsMovePostponed(session)) {
      round.has_busy_session = true;
    } else {
      candidates[source_.GetFailureCount(session)].emplace_back(&session, *destination);
    }
  });
  if (candidates.empty()) return round;
  std::size_t handle_count = 0;
  for (const auto& [session, destination] : candidates.begin()->second) {
    if (handle_count >= kRoundHandleCount) break;
    const bool is_spread =
        destination != session->GetHomeNode() && planned_counts_[destination]++ >= kSpreadThreshold;
    handle_count += session->GetHandleCount();
    const NodeId preferred =
        is_spread ? *placement_.SelectServingPeer(ToInteger(session->GetId())) : destination;
    round.moves[AvoidRefusingNodes(*session, preferred)].emplace_back(session);
  }
  return round;
}

Task<bool> SessionMover::ExecuteRound(Moves moves, std::string own_address) {
  std::vector<std::pair<SessionPointer, std::uint64_t>> previous_refusal_ids;
  for (const auto& [destination, sessions] : moves) {
    for (const SessionPointer& session : sessions) {
      previous_refusal_ids.emplace_back(session,
                                        GetLatestTransferId(source_.FindRefusals(*session)));
    }
  }
  for (const SessionPointer& session : co_await source_.MoveSessions(moves, drainer_.IsForced()))
    drainer_.HandleOversizedSession(session);
  for (const auto& [session, previous_id] : previous_refusal_ids) {
    const sessions::Attachment& attachment = session->GetAttachment();
    if (attachment.link != nullptr && drainer_.MustYieldAddress(*session) &&
        sessions::GetHost(attachment.server_address) != sessions::GetHost(own_address)) {
      attachment.link->RedirectClient(own_address);
    }
    // The cause of an earlier refusal can have ended.
    if (GetLatestTransferId(source_.FindRefusals(*session)) > previous_id)
      drainer_.HandleRefusedSession(session);
  }
  co_return std::ranges::all_of(moves, [](const auto& entry) {
    return std::ranges::all_of(entry.second, &Session::HasEnded);
  });
}

void SessionMover::ForgetRounds() {
  planned_counts_.clear();
  source_.ClearFailures();
}

// A session that its destination keeps refusing is safe on a serving node, as is its address. So is
// one that can stay busy until a fence, which can fail for any time.
bool SessionMover::CanSessionsStay(bool is_fence_late, std::set<std::string>& addresses) {
  if (!placement_.IsServing()) return false;
  bool can_stay = true;
  sessions_.VisitSessions([&](Session& session) {
    if (!FindDestination(placement_, session)) return;
    const bool is_refused = source_.FindRefusals(session) != nullptr &&
                            source_.GetFailureCount(session) > kMaxPendingFailureCount;
    can_stay &= is_refused || (is_fence_late && IsMovePostponed(session));
    addresses.insert(sessions::GetHost(session.GetAttachment().server_address));
  });
  return can_stay;
}

// A round delays its sessions' unlocks and grants, and a serving node need not move them now.
bool SessionMover::IsMovePostponed(Session& session) const {
  return placement_.IsServing() && source_.GetFailureCount(session) > kMaxBusyFailureCount &&
         IsBusy(session);
}

// The nodes that have not refused the session come first, and then each is tried again in turn.
NodeId SessionMover::AvoidRefusingNodes(const Session& session, NodeId preferred) {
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

}  // namespace godwit::handover
