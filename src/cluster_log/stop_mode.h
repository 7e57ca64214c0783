#pragma once

// How a view marks a member's stop. A drained member keeps its mode and is marked as unlinked, so
// the loss of its link has the same form, and its stop then needs no further view.

#include "cluster_log/view.h"

namespace godwit::cluster_log {

inline bool IsStopMode(NodeMode mode, bool is_unlinked) {
  const bool is_drained = mode == NodeMode::kDrained || mode == NodeMode::kDrainedByForce;
  return mode == NodeMode::kStopping || (is_drained && is_unlinked);
}

inline bool HasStopMode(const View& view, NodeId id) {
  return IsStopMode(view.GetMode(id), view.unlinked_ids.contains(id));
}

}  // namespace godwit::cluster_log
