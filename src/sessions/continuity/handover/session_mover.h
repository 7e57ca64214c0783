#pragma once

#include <map>
#include <set>
#include <string>

#include "sessions/continuity/handover/node_drainer.h"

namespace godwit::handover {

// Moves the native sessions that the placement sends away, in rounds.
class SessionMover {
 public:
  struct Round {
    Moves moves;
    bool has_busy_session = false;  // Its move is postponed.
  };

  SessionMover(const sessions::SessionManager& sessions, const Placement& placement, Source& source,
               NodeDrainer& drainer)
      : sessions_(sessions), placement_(placement), source_(source), drainer_(drainer) {}

  Round PlanRound();
  // Returns true if every session has moved. `own_address` is this node's for native clients.
  Task<bool> ExecuteRound(Moves moves, std::string own_address);
  // For a node that has no session to move.
  void ForgetRounds();

  // Returns false if a session's move is still pending. Otherwise it has added to `addresses` those
  // of the sessions that can stay on this serving node for any time.
  bool CanSessionsStay(bool is_fence_late, std::set<std::string>& addresses);

 private:
  bool IsMovePostponed(sessions::Session& session) const;
  // Returns `preferred`, or another node if that has refused a session that must leave this one.
  NodeId AvoidRefusingNodes(const sessions::Session& session, NodeId preferred);

  const sessions::SessionManager& sessions_;
  const Placement& placement_;
  Source& source_;
  NodeDrainer& drainer_;
  std::map<NodeId, std::size_t> planned_counts_;  // Of sessions, since this node was last idle.
};

}  // namespace godwit::handover
