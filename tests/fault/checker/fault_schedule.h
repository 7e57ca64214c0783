#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "fault/history/operation.h"

namespace godwit::fault {

// P3's limit, from the start of a fault to the release of the locks that it orphans.
inline constexpr Duration kReleaseTimeout = 15s;

// One line of the fault file; docs/fault-tests.md describes the fields.
struct Fault {
  // Whether the fault, or the cluster's reaction to it, overlaps the interval.
  bool AffectsInterval(Time start, Time end) const;
  // Whether it affects the storage of `node`, which has answered the session of `connection`.
  bool AffectsStorage(const Operation& connection, NodeId node) const;
  // Whether one of its nodes may have had the public address of `connection`, which is over SMB.
  bool AffectsAddress(const Operation& connection) const;
  bool IsInjected() const { return !is_recovery && !is_move; }

  Time start_time;
  Time end_time;
  std::set<NodeId> nodes;
  std::set<std::string> clients;
  bool extends_deadlines = false;
  bool causes_storage_errors = false;
  bool unmounts_share = false;
  std::set<std::string> delayed_clients;
  std::set<NodeId> smb_nodes;
  std::set<NodeId> storage_nodes;
  Time stop_time = kNever;
  bool is_recovery = false;
  bool is_move = false;
  std::optional<NodeId> destination;
  std::set<NodeId> evicted_nodes;
  std::optional<std::set<std::size_t>> addresses;
};

// Sorted by start time.
using FaultSchedule = std::vector<Fault>;

Result<FaultSchedule, std::string> ReadFaultSchedule(const std::filesystem::path& path);

// Whether a fault that may end a node's sessions affects the interval.
bool MayHaveNodeFailure(const FaultSchedule& faults, Time start, Time end);

// `connection` and `node` are as in Fault::AffectsStorage.
bool MayHaveStorageError(const FaultSchedule& faults, const Operation& connection, NodeId node,
                         Time start, Time end);

// Returns the time by which a node has repeated an unlink that failed at `failure_time`.
Time GetUnlinkDeadline(const FaultSchedule& faults, Time failure_time);

// Returns start_time + kReleaseTimeout. The timeout restarts at the end of each fault that
// interrupts it, and has `extends_deadlines` or has `process_name` in `delayed_clients`.
Time GetDeadline(const FaultSchedule& faults, Time start_time, const std::string& process_name);

}  // namespace godwit::fault
