#pragma once

#include <map>
#include <set>
#include <vector>

#include "effects/poll_timer.h"
#include "handover/context.h"

namespace godwit::handover {

using SessionList = std::vector<sessions::SessionPointer>;
using Moves = std::map<NodeId, SessionList>;  // By destination.

// The sending side of transfers.
//
// It quiesces sessions and copies them, and the destination imports them. Up to that answer, any
// failure leaves them here. Then this node *yields* them, and the destination adopts their claims.
// Once it has, or is dead, this node discards them. The destination serves them only after that, so
// it releases nothing that this node could still report to a takeover.
class Source {
 public:
  explicit Source(Context& context) : context_(context), poll_timer_(context.scheduler) {}

  // Returns the sessions that their destinations refused. They stay and continue, as do those whose
  // transfer failed or timed out. Requires: no other call is in progress.
  Task<SessionList> MoveSessions(Moves moves);

  // Ends the transfers to dead nodes.
  void HandleView();
  void HandleMessage(NodeId sender, const Message& message);

  std::set<sessions::SessionId> ListYieldedSessions() const;

  // Returns how often `session` has stayed because it was busy or refused.
  int GetFailureCount(const sessions::Session& session) const;
  void ClearFailureCounts() { failure_counts_.clear(); }

 private:
  enum class State : std::uint8_t { kCopied, kCommitted, kYielded };

  struct Transfer {
    State state = State::kCopied;
    SessionList sessions;
  };

  // Returns true if every destination answers.
  Task<bool> ProbeDestinations(const Moves& moves);
  // Removes the sessions that do not become idle in time from `moves`.
  Task<> QuiesceSessions(Moves& moves);
  void LimitTransferSize(SessionList& sessions);
  void CopySessions(NodeId destination, SessionList sessions);
  Task<> WaitForDecisions();
  void HandlePrepared(NodeId destination, const Message::SessionIds& accepted);
  void CommitTransfer(NodeId destination, Transfer& transfer);
  void YieldSessions(NodeId destination);
  void CompleteTransfer(NodeId destination);
  void AbortTransfer(NodeId destination);
  void ContinueSessions(const SessionList& sessions);
  std::vector<NodeId> ListDestinations() const;

  Context& context_;
  std::uint64_t transfer_id_ = 0;  // Of all transfers of the latest MoveSessions call.
  std::map<NodeId, Transfer> transfers_;
  std::set<NodeId> probed_nodes_;  // Those that have not answered.
  SessionList refused_sessions_;
  std::map<sessions::SessionId, int> failure_counts_;
  PollTimer poll_timer_;
};

}  // namespace godwit::handover
