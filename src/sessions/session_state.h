#pragma once

#include <cstdint>
#include <optional>

#include "effects/environment.h"
#include "effects/operation_tracker.h"
#include "effects/wait_queue.h"
#include "sessions/access_policy.h"
#include "sessions/attachment.h"
#include "sessions/ids.h"
#include "sessions/limits.h"
#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

// The user, connection and life cycle of a session, which all of its parts observe.
struct SessionState {
  Environment environment;
  const Limits& limits;
  std::shared_ptr<NodeBudget> budget;
  SessionId id{};
  User user;
  std::uint64_t logon_count = 0;  // After the first.
  Attachment attachment;
  ResourceCharge charge{budget, user};

  bool has_ended = false;  // Or has moved to another node.
  bool has_moved = false;
  bool is_yielded = false;    // To the destination of a move, which has a copy.
  bool is_arriving = false;   // From its import to its start.
  bool is_abandoned = false;  // Its client gets no further answer.
  bool is_force_closed = false;
  bool is_quiesced = false;
  bool has_closing_connection = false;  // See ClientLink::HandleDrained.
  std::optional<Time> drain_time;       // When a stop or a forced drain disconnected it.
  std::size_t request_count = 0;        // See Session::RequestScope.
  // Of a lock request, `is_quiesced` or `has_closing_connection`.
  WaitQueue change{environment.scheduler};
  WaitQueue tree_lookup_end{environment.scheduler};  // See HandleTable::HasTreeLookup.

  // The end of a tree or of the session waits for these. The groups are the IDs of trees.
  OperationTracker multi_step_requests{environment.scheduler};  // Before it closes any handle.
  OperationTracker path_changes{environment.scheduler};         // Also every open.
  OperationTracker handle_changes{environment.scheduler};
};

}  // namespace godwit::sessions
