#pragma once

#include <algorithm>
#include <span>

#include "simulation/cluster/daemon.h"

namespace godwit::simulation {

struct UnansweredRequest {
  Generation start_generation{};  // In which its node had last thawed when it began.
  bool has_interim_answer = false;
  bool awaits_barrier = false;  // It is a directory's rename, or follows a withdrawn one.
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
// That requires a rename barrier, or an evicted node that was not dead when the request began. A
// request with an interim answer must keep its position instead.
inline bool MayBeWithdrawn(const UnansweredRequest& request,
                           std::span<const DaemonHistory* const> nodes) {
  return !request.has_interim_answer &&
         (request.awaits_barrier || HasUnfencedNodeSince(request.start_generation, nodes));
}

// Returns true if `source` may answer kUnexpectedIoError to a deletion that it began in
// `start_generation`, in order to move the session.
inline bool MayInterruptDeletion(const DaemonHistory& source, Generation start_generation,
                                 std::span<const DaemonHistory* const> nodes) {
  return source.is_stopping && HasUnfencedNodeSince(start_generation, nodes);
}

}  // namespace godwit::simulation
