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
// It quiesces sessions and copies them while the cluster serves, and commits at the next view that
// rebuilds all buckets. It
// keeps the sessions until the destination confirms the import, and reports no claims meanwhile, so
// no bucket is served. The sessions therefore count on exactly one node: on this one if the
// destination is declared dead first, and otherwise on the destination.
class Source {
 public:
  // `request_recovery` asks for a new view.
  Source(Context& context, Callback request_recovery)
      : context_(context),
        request_recovery_(std::move(request_recovery)),
        poll_timer_(context.scheduler) {}

  // Returns the sessions that their destinations refused. They stay and continue, as do those whose
  // transfer failed or timed out. Requires: no other call is in progress.
  Task<SessionList> MoveSessions(Moves moves);

  // Ends the transfers to dead nodes.
  void HandleView();
  // Follows HandleView if the view rebuilds all buckets.
  void HandleFreeze();
  void HandleThaw() { poll_timer_.Expire(); }
  void HandleMessage(NodeId sender, const Message& message);

  // Returns true while a commit is unanswered.
  bool IsUndecided() const;

 private:
  enum class State : std::uint8_t { kCopied, kPrepared, kCommitted };

  struct Transfer {
    State state = State::kCopied;
    SessionList sessions;
  };

  // Returns true if every member answers.
  Task<bool> ProbeMembers();
  // Removes the sessions that do not become idle in time from `moves`.
  Task<> QuiesceSessions(Moves& moves);
  void LimitTransferSize(SessionList& sessions);
  void CopySessions(NodeId destination, SessionList sessions);
  Task<> WaitForDecisions();
  void HandlePrepared(NodeId destination, const Message::SessionIds& accepted);
  void CommitTransfer(NodeId destination, Transfer& transfer);
  void CompleteTransfer(NodeId destination);
  void AbortTransfer(NodeId destination);
  void ContinueSessions(const SessionList& sessions);
  std::vector<NodeId> ListDestinations() const;

  Context& context_;
  Callback request_recovery_;
  std::uint64_t transfer_id_ = 0;  // Of all transfers of the latest MoveSessions call.
  std::map<NodeId, Transfer> transfers_;
  std::set<NodeId> probed_members_;  // Those that have not answered.
  SessionList refused_sessions_;
  int quiesce_failure_count_ = 0;  // Consecutive.
  PollTimer poll_timer_;
};

}  // namespace godwit::handover
