#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace godwit::cluster_log {

// The cluster's membership, as one log entry states it.
struct View {
  Generation generation{};
  std::vector<Member> members;  // Sorted by node ID.
  NodeId recovery_master{};
  std::vector<Member> evicted;  // Not yet declared dead: their locks are still in force.

  bool HasMember(Member member) const { return std::ranges::binary_search(members, member); }

  // A settled view starts a recovery; until then the members serve in the previous generation.
  bool IsSettled() const { return evicted.empty(); }

  friend bool operator==(const View&, const View&) = default;
};

}  // namespace godwit::cluster_log
