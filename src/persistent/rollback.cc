#include "persistent/rollback.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster_log/cluster_log.h"
#include "cluster_log/rollback_files.h"
#include "persistent/backup.h"
#include "persistent/log_reader.h"

namespace godwit::persistent {
namespace {

using cluster_log::ClusterLog;
using cluster_log::LogErrorCode;
using cluster_log::LogIndex;
using cluster_log::LogResult;

constexpr std::string_view kRecoveryInstruction =
    "Stop all nodes, and run `godwitd --config FILE --recover-from-rollback` on the one that "
    "reports the highest replica_index";

LogIndex GetLastIndex(const VerifiedReplica& replica) {
  return std::max(replica.store.GetPosition().index(), ToInteger(replica.last_view.generation));
}

LogIndex GetLastIndex(const Replica::Image& replica) {
  return std::max(replica.contents.position().index(), ToInteger(replica.last_view.generation));
}

// Transaction IDs are random, and every batch has one, so they identify a history even after its
// entries are compacted.
bool LacksTransactionOf(const Store& store, const Store& other) {
  const auto& ids = other.GetTransactionIds();
  const auto is_known = [&](TransactionId id) { return store.FindOutcome(id).has_value(); };
  const bool has_forgotten_ids = store.GetTransactionIds().size() >= kRetainedOutcomeCount;
  return !std::all_of(has_forgotten_ids ? std::ranges::find_if(ids, is_known) : ids.begin(),
                      ids.end(), is_known);
}

bool HasCommonTransaction(const Store& store, const Store& other) {
  return std::ranges::any_of(other.GetTransactionIds(),
                             [&](TransactionId id) { return store.FindOutcome(id).has_value(); });
}

ReplicaRelation CompareWithSnapshot(const Store& replica, const Store& snapshot) {
  if (!LacksTransactionOf(snapshot, replica)) {
    return HasCommonTransaction(snapshot, replica) ? ReplicaRelation::kCompacted
                                                   : ReplicaRelation::kSuperseded;
  }
  return cluster_log::HasRecoveryBetween(replica.GetPosition().index(),
                                         snapshot.GetPosition().index())
             ? ReplicaRelation::kSuperseded
             : ReplicaRelation::kLostBatch;
}

LogResult<ReplicaRelation> LocateBatch(FileSystem& file_system,
                                       const std::string& cluster_directory, const Store& replica,
                                       LogIndex tail_index) {
  const Batch::Position& position = replica.GetPosition();
  if (position.index() == 0) return ReplicaRelation::kInLog;
  if (tail_index < position.index()) return ReplicaRelation::kLostBatch;
  const auto batch = ReadBatch(file_system, cluster_directory, position.index());
  if (batch) {
    const bool is_same = *batch && (*batch)->position().writer() == position.writer();
    return is_same ? ReplicaRelation::kInLog : ReplicaRelation::kLostBatch;
  }
  if (batch.error().code != LogErrorCode::kCompacted) return Fail(batch.error());
  return ReadStore(file_system, cluster_directory, position.index())
      .map([&](const Store& snapshot) { return CompareWithSnapshot(replica, snapshot); });
}

// After a rollback other nodes can append a new view at the same index. It lacks the incarnation.
LogResult<bool> IsViewLost(ClusterLog log, const LastView& last_view) {
  const auto entry = log.ReadEntry(ToInteger(last_view.generation));
  if (!entry && entry.error().code == LogErrorCode::kCompacted) return false;
  if (!entry) return Fail(entry.error());
  const auto* state = *entry ? std::get_if<cluster_log::ClusterState>(&(*entry)->content) : nullptr;
  return state == nullptr ||
         std::ranges::count(state->view.members, last_view.incarnation, &Member::incarnation) == 0;
}

// Returns a sentence for the administrator if the rolled-back log has got transactions of its own.
LogResult<std::string> BackUpDivergedLog(FileSystem& file_system,
                                         const std::string& cluster_directory,
                                         const Store& log_store, const Store& replica) {
  if (log_store.GetPosition().index() == 0 ||
      (HasCommonTransaction(replica, log_store) && !LacksTransactionOf(replica, log_store))) {
    return "";
  }
  return BackUpDiscardedStore(file_system, cluster_directory, log_store)
      .map([](const std::string& path) {
        return fmt::format(
            "\nThe log had transactions that the replica lacks. Its data is in the backup {:?}.",
            path);
      });
}

}  // namespace

Result<VerifiedReplica, std::string> LoadVerifiedReplica(Replica& replica) {
  const auto image = replica.LoadImage();
  if (!image) return Fail(image.error());
  Store store;
  const std::uint64_t empty_checksum = store.GetChecksum();
  store.ApplyBatch(image->contents);
  if (store.GetChecksum() != empty_checksum && store.GetChecksum() != image->checksum) {
    return Fail(fmt::format("its contents have checksum={:016x}; expected checksum={:016x}",
                            store.GetChecksum(), image->checksum));
  }
  return VerifiedReplica{std::move(store), image->last_view};
}

LogResult<ReplicaComparison> CompareReplicaWithLog(FileSystem& file_system,
                                                   const std::string& cluster_directory,
                                                   const VerifiedReplica& replica) {
  const auto& [store, last_view] = replica;
  ClusterLog log(file_system, cluster_directory);
  const auto state = log.ReadState();
  if (!state) return Fail(state.error());
  ReplicaComparison other_cluster{ReplicaRelation::kOtherCluster, *state};
  if (last_view.cluster_id.value_or(state->cluster_id) != state->cluster_id) return other_cluster;
  const auto tail_index = log.FindTailIndex(state->index);
  if (!tail_index) return Fail(tail_index.error());
  auto relation = LocateBatch(file_system, cluster_directory, store, *tail_index);
  if (!relation) return Fail(relation.error());
  if (*relation == ReplicaRelation::kLostBatch && !last_view.cluster_id) {
    const auto log_store = ReadStore(file_system, cluster_directory, *tail_index);
    if (!log_store) return Fail(log_store.error());
    if (!HasCommonTransaction(*log_store, store)) return other_cluster;
  }
  if (*relation != ReplicaRelation::kLostBatch &&
      ToInteger(last_view.generation) > store.GetPosition().index()) {
    const auto is_lost = IsViewLost(log, last_view);
    if (!is_lost) return Fail(is_lost.error());
    if (*is_lost) relation = ReplicaRelation::kLostView;
  }
  return ReplicaComparison{*relation, *state};
}

std::string ReportRollback(FileSystem& file_system, const std::string& cluster_directory,
                           const VerifiedReplica& replica) {
  const LogIndex replica_index = GetLastIndex(replica);
  const auto reported = cluster_log::ReportRollback(file_system, cluster_directory, replica_index);
  return fmt::format(
      "the cluster directory {:?} was rolled back: its log lacks entries that this node has "
      "applied, up to replica_index={}. {}{}",
      cluster_directory, replica_index, kRecoveryInstruction,
      reported ? "" : "; other nodes are not told: " + reported.error().message);
}

LogResult<> CheckRollbackReports(FileSystem& file_system, const std::string& cluster_directory,
                                 LogIndex log_index) {
  const auto report = cluster_log::FindRollbackReport(file_system, cluster_directory, log_index);
  if (!report) return Fail(report.error());
  if (!*report) return {};
  return Fail(cluster_log::LogError{
      LogErrorCode::kDamaged,
      fmt::format("the cluster directory was rolled back, as another node has reported in {:?}. {}",
                  (*report)->path, kRecoveryInstruction)});
}

LogResult<std::string> BackUpDiscardedStore(FileSystem& file_system,
                                            const std::string& cluster_directory,
                                            const Store& store) {
  const std::string name =
      fmt::format("{}.{:016x}.backup", store.GetPosition().index(), store.GetChecksum());
  return cluster_log::StoreDiscardedData(file_system, cluster_directory, name, EncodeBackup(store));
}

cluster_log::NodeModes SelectLastingModes(cluster_log::NodeModes modes) {
  std::erase_if(modes, [](const auto& entry) {
    return entry.second == cluster_log::NodeMode::kUnhealthy ||
           entry.second == cluster_log::NodeMode::kStopping;
  });
  return modes;
}

std::string DescribeRetainedModes(const cluster_log::NodeModes& modes) {
  std::vector<NodeId> ids;
  for (const auto& [id, mode] : SelectLastingModes(modes)) ids.push_back(id);
  if (ids.empty()) return "";
  return fmt::format("\nNodes [{}] stay drained, banned or removed until `godwit node enable`.",
                     fmt::join(ids, ","));
}

bool ReplacesLogOf(const cluster_log::ClusterState& state, const Replica::Image& replica) {
  return GetLastIndex(replica) > 0 && state.index == 0 &&
         replica.last_view.cluster_id != state.cluster_id;
}

LogResult<> ContinueReplacedLog(FileSystem& file_system, const std::string& cluster_directory,
                                const cluster_log::ClusterState& state,
                                const Replica::Image& replica) {
  // The rounding gives hosts with different replicas one index, so they can run this concurrently.
  constexpr LogIndex kAlignment = 2 * cluster_log::kRecoveryIndexGap;
  const LogIndex view_index = (GetLastIndex(replica) / kAlignment + 2) * kAlignment;
  Batch snapshot = Store().ExportSnapshot();
  snapshot.mutable_position()->set_index(view_index + 1);
  return ClusterLog(file_system, cluster_directory)
      .PublishContinuation(view_index, state, snapshot.SerializeAsString());
}

Result<std::string, std::string> RecoverFromRollback(
    FileSystem& file_system, const std::string& cluster_directory, Replica& replica, NodeId self,
    Function<Result<void, std::string>()> prepare_recovery) {
  const auto loaded = LoadVerifiedReplica(replica);
  if (!loaded) {
    return Fail("cannot load the replica, which needs this node to be stopped: " + loaded.error());
  }
  auto comparison = CompareReplicaWithLog(file_system, cluster_directory, *loaded);
  if (!comparison) return Fail(comparison.error().message);
  if (!comparison->IsRollback()) {
    return Fail(fmt::format("this node's replica proves no rollback of {:?}; nothing was changed",
                            cluster_directory));
  }
  ClusterLog log(file_system, cluster_directory);
  const auto tail_index = log.FindTailIndex(0);
  if (!tail_index) return Fail(tail_index.error().message);
  const auto report = cluster_log::FindRollbackReport(file_system, cluster_directory, *tail_index);
  if (!report) return Fail(report.error().message);
  if (*report && (*report)->replica_index > GetLastIndex(*loaded)) {
    return Fail(fmt::format(
        "this node has replica_index={}, and another has reported replica_index={}; nothing was "
        "changed. Run this command on that node, or delete {:?} if its disk is lost",
        GetLastIndex(*loaded), (*report)->replica_index, (*report)->path));
  }
  const LogIndex view_index =
      std::max(*tail_index, GetLastIndex(*loaded)) + cluster_log::kRecoveryIndexGap;

  const bool uses_replica = comparison->relation == ReplicaRelation::kLostBatch;
  const auto log_store = ReadStore(file_system, cluster_directory, *tail_index);
  LogResult<std::string> remark;
  if (log_store && uses_replica) {
    remark = BackUpDivergedLog(file_system, cluster_directory, *log_store, loaded->store);
  } else if (!log_store && uses_replica && log_store.error().code == LogErrorCode::kDamaged) {
    remark = "\nThe log's own data has no backup: " + log_store.error().message;
  } else if (!log_store) {
    remark = Fail(log_store.error());
  }
  if (!remark) return Fail(remark.error().message);
  if (const auto prepared = prepare_recovery(); !prepared) return Fail(prepared.error());

  // Either history can have a restriction that the other lacks. This node was a member in the
  // replica's, and some node must be able to start.
  cluster_log::NodeModes& modes = comparison->state.view.modes;
  modes = SelectLastingModes(std::move(modes));
  modes.erase(self);
  for (const auto& [id, mode] : loaded->last_view.modes) modes[id] = std::max(modes[id], mode);

  // The lost entries can have raised the version, and the shares then have its formats.
  cluster_log::ClusterVersion& version = comparison->state.view.cluster_version;
  version = std::max(version, cluster_log::GetSupportedVersions().max);

  const Store& store = uses_replica ? loaded->store : *log_store;
  Batch snapshot = store.ExportSnapshot();
  snapshot.mutable_position()->set_index(view_index + 1);
  const auto continued =
      log.ContinueAt(view_index, comparison->state, snapshot.SerializeAsString());
  if (!continued) return Fail(continued.error().message);
  return fmt::format(
      "The log continues at index={}, with the persistent data of {} as of index={}.{}{}",
      view_index, uses_replica ? "this node's replica" : "the log", store.GetPosition().index(),
      *remark, DescribeRetainedModes(modes));
}

}  // namespace godwit::persistent
