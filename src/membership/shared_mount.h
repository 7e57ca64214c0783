#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "cluster_log/view.h"

namespace godwit::membership {

// Returns a node in `mounts`, other than `id`, that a fence of `own_mounts` would hit too.
inline std::optional<NodeId> FindNodeWithSharedMount(
    const std::map<Member, cluster_log::MountNames>& mounts, NodeId id,
    const cluster_log::MountNames& own_mounts) {
  for (const auto& [member, names] : mounts) {
    if (member.id != id && std::ranges::find_first_of(names, own_mounts) != names.end()) {
      return member.id;
    }
  }
  return std::nullopt;
}

}  // namespace godwit::membership
