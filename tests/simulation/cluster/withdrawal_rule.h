#pragma once

#include <algorithm>
#include <span>

#include "simulation/cluster/daemon.h"

namespace godwit::simulation {

struct UnansweredRequest {
  Duration age{};  // Of this request, or of an earlier one that the move has withdrawn.
  bool has_interim_answer = false;
  bool is_blocking_lock = false;
  bool is_source_stopping = false;
};

// Returns true if one of `nodes` has been evicted, and was not yet dead in `generation`.
inline bool HasUnfencedNodeSince(Generation generation,
                                 std::span<const DaemonHistory* const> nodes) {
  return std::ranges::any_of(nodes, [&](const DaemonHistory* node) {
    return node->eviction_time < node->death_time &&
           (!node->death_generation || node->death_generation > generation);
  });
}

// Returns true if a move may have withdrawn `request`, which then starts again at the destination.
// That requires a long wait. A request with an interim answer must keep its position instead, and
// only a stop may cost another blocking lock request its order of arrival.
inline bool MayBeWithdrawn(const UnansweredRequest& request) {
  return !request.has_interim_answer && request.age >= 100ms &&
         (!request.is_blocking_lock || request.is_source_stopping);
}

// Returns true if `source` may answer kUnexpectedIoError to a deletion that it began in
// `start_generation`, in order to move the session.
inline bool MayInterruptDeletion(const DaemonHistory& source, Generation start_generation,
                                 std::span<const DaemonHistory* const> nodes) {
  return source.is_stopping && HasUnfencedNodeSince(start_generation, nodes);
}

}  // namespace godwit::simulation
