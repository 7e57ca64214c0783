#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <variant>

#include "base/ids.h"
#include "cluster_log/view.h"

namespace godwit::cluster_log {

// Entries are numbered without gaps. Entry 0 is created with the cluster and has an empty view.
using LogIndex = std::uint64_t;

// The recovery from a rollback skips this many indexes, because other nodes may have seen later
// entries than the one that recovers. This many take over a year at 100 commits per second.
inline constexpr LogIndex kRecoveryIndexGap = LogIndex{1} << 32;

// The only incarnation that may hold each public address.
using AddressAssignment = std::map<std::string, Member>;

// Everything in the log except persistent data. An entry that changes the view or the address
// assignment restates all of it.
struct ClusterState {
  LogIndex index = 0;            // Equals view.generation if this entry introduced the view.
  std::uint64_t cluster_id = 0;  // Random; chosen when the cluster is created.
  View view;
  AddressAssignment addresses;

  friend bool operator==(const ClusterState&, const ClusterState&) = default;
};

// Persistent transactions, which the log does not interpret.
struct Batch {
  std::string payload;

  friend bool operator==(const Batch&, const Batch&) = default;
};

struct Entry {
  LogIndex index = 0;
  std::variant<ClusterState, Batch> content;
};

// The persistent data after every batch up to and including `index`.
struct Snapshot {
  LogIndex index = 0;
  std::string data;
};

}  // namespace godwit::cluster_log
