#pragma once

// Detects and repairs a cluster directory that has returned to an earlier state, for example
// through a snapshot of the storage. A node's replica is the evidence. These functions block.

#include <cstdint>
#include <string>

#include "cluster_log/log_error.h"
#include "effects/file_system.h"
#include "persistent/replica.h"
#include "persistent/store.h"

namespace godwit::persistent {

enum class ReplicaRelation : std::uint8_t {
  kInLog,         // The log continues from the replica's position.
  kCompacted,     // The snapshot covers that position.
  kOtherCluster,  // The replica proves nothing about this log.
  kLostView,      // The log lacks the node's last view, but none of its batches.
  kLostBatch,     // The log lacks the replica's last batch.
};

struct ReplicaComparison {
  bool IsRollback() const { return relation >= ReplicaRelation::kLostView; }

  ReplicaRelation relation = ReplicaRelation::kInLog;
  std::uint64_t cluster_id = 0;  // That of the log.
};

// The contents of a replica whose checksum is right.
struct VerifiedReplica {
  Store store;
  LastView last_view;
};

Result<VerifiedReplica, std::string> LoadVerifiedReplica(Replica& replica);

cluster_log::LogResult<ReplicaComparison> CompareReplicaWithLog(
    FileSystem& file_system, const std::string& cluster_directory, const Batch::Position& position,
    LastView last_view);

// Returns the reason for which a node with this replica does not serve, and what to do.
std::string DescribeRollback(const std::string& cluster_directory, const VerifiedReplica& replica);

// Continues the log far beyond every index that the replica has seen, so that no generation and no
// fencing token repeats. The data is the replica's if the log has lost any of it, and otherwise the
// log's. Returns a report for the administrator. Fails unless the replica proves a rollback.
Result<std::string, std::string> RecoverFromRollback(FileSystem& file_system,
                                                     const std::string& cluster_directory,
                                                     Replica& replica);

}  // namespace godwit::persistent
