#pragma once

// Detects and repairs a cluster directory that has returned to an earlier state, for example
// through a snapshot of the storage. A node's replica is the evidence. These functions block.

#include <cstdint>
#include <string>

#include "base/function.h"
#include "cluster_log/entry.h"
#include "cluster_log/log_error.h"
#include "effects/file_system.h"
#include "persistent/replica.h"
#include "persistent/store.h"

namespace godwit::persistent {

enum class ReplicaRelation : std::uint8_t {
  kInLog,         // The log continues from the replica's position.
  kCompacted,     // The snapshot has all of the replica's transactions.
  kSuperseded,    // It may lack some, but a recovery has decided that, or they are too old to tell.
  kOtherCluster,  // The replica proves nothing about this log.
  kLostView,      // The log lacks the node's last view, but none of its batches.
  kLostBatch,     // The log lacks a batch of the replica.
};

struct ReplicaComparison {
  bool IsRollback() const { return relation >= ReplicaRelation::kLostView; }

  ReplicaRelation relation = ReplicaRelation::kInLog;
  cluster_log::ClusterState state;  // The log's latest.
};

// The contents of a replica whose checksum is right.
struct VerifiedReplica {
  Store store;
  LastView last_view;
};

Result<VerifiedReplica, std::string> LoadVerifiedReplica(Replica& replica);

cluster_log::LogResult<ReplicaComparison> CompareReplicaWithLog(
    FileSystem& file_system, const std::string& cluster_directory, const VerifiedReplica& replica);

// Keeps other nodes from starting and committing. Returns the reason for which a node with this
// replica does not serve, and what to do.
std::string ReportRollback(FileSystem& file_system, const std::string& cluster_directory,
                           const VerifiedReplica& replica);

// Fails with kDamaged if a node has reported a rollback of the log that has the entry `log_index`.
cluster_log::LogResult<> CheckRollbackReports(FileSystem& file_system,
                                              const std::string& cluster_directory,
                                              cluster_log::LogIndex log_index);

// Writes a backup file of data that the log does not continue, and returns its path.
cluster_log::LogResult<std::string> BackUpDiscardedStore(FileSystem& file_system,
                                                         const std::string& cluster_directory,
                                                         const Store& store);

// Returns the modes that an administrator has set, which outlast the node's incarnation.
cluster_log::NodeModes SelectLastingModes(cluster_log::NodeModes modes);

// Returns a sentence for the administrator with a line feed before it; nothing without modes.
std::string DescribeRetainedModes(const cluster_log::NodeModes& modes);

// Returns true if `state` is that of an unused log, and `replica` has seen another cluster's.
bool ReplacesLogOf(const cluster_log::ClusterState& state, const Replica::Image& replica);

// Continues such a log far beyond every index that `replica` has seen, so that no fencing token
// repeats.
cluster_log::LogResult<> ContinueReplacedLog(FileSystem& file_system,
                                             const std::string& cluster_directory,
                                             const cluster_log::ClusterState& state,
                                             const Replica::Image& replica);

// Continues the log far beyond every index that the replica has seen, so that no generation and no
// fencing token repeats. The data is the replica's if the log has lost any of it, and otherwise the
// log's. Returns a report for the administrator. Fails unless the replica proves a rollback, and no
// node has reported a later replica. `prepare_recovery` runs before any node can start again.
Result<std::string, std::string> RecoverFromRollback(
    FileSystem& file_system, const std::string& cluster_directory, Replica& replica, NodeId self,
    Function<Result<void, std::string>()> prepare_recovery);

}  // namespace godwit::persistent
