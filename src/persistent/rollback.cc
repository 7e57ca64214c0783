#include "persistent/rollback.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster_log/cluster_log.h"
#include "persistent/log_reader.h"

namespace godwit::persistent {
namespace {

using cluster_log::ClusterLog;
using cluster_log::LogErrorCode;
using cluster_log::LogIndex;
using cluster_log::LogResult;

// Other nodes may have seen later entries than the one that recovers. This many take over a year at
// 100 commits per second.
constexpr LogIndex kRecoveryIndexGap = LogIndex{1} << 32;

LogIndex GetLastIndex(const VerifiedReplica& replica) {
  return std::max(replica.store.GetPosition().index(), ToInteger(replica.last_view.generation));
}

LogResult<ReplicaRelation> LocateBatch(FileSystem& file_system,
                                       const std::string& cluster_directory,
                                       const Batch::Position& position) {
  if (position.index() == 0) return ReplicaRelation::kInLog;
  const auto tail_index = ClusterLog(file_system, cluster_directory).FindTailIndex(0);
  if (!tail_index) return Fail(tail_index.error());
  if (*tail_index < position.index()) return ReplicaRelation::kLostBatch;
  const auto batch = ReadBatch(file_system, cluster_directory, position.index());
  if (batch) {
    const bool is_same = *batch && (*batch)->position().writer() == position.writer();
    return is_same ? ReplicaRelation::kInLog : ReplicaRelation::kLostBatch;
  }
  if (batch.error().code == LogErrorCode::kCompacted) return ReplicaRelation::kCompacted;
  return Fail(batch.error());
}

// After a rollback other nodes can append a new view at the same index. It lacks the incarnation.
LogResult<bool> IsViewLost(ClusterLog log, LastView last_view) {
  const auto entry = log.ReadEntry(ToInteger(last_view.generation));
  if (!entry && entry.error().code == LogErrorCode::kCompacted) return false;
  if (!entry) return Fail(entry.error());
  const auto* state = *entry ? std::get_if<cluster_log::ClusterState>(&(*entry)->content) : nullptr;
  return state == nullptr ||
         std::ranges::count(state->view.members, last_view.incarnation, &Member::incarnation) == 0;
}

std::string GetMessage(const cluster_log::LogError& error) { return error.message; }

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
                                                   const Batch::Position& position,
                                                   LastView last_view) {
  ClusterLog log(file_system, cluster_directory);
  const auto state = log.ReadState();
  if (!state) return Fail(state.error());
  if (last_view.cluster_id.value_or(state->cluster_id) != state->cluster_id) {
    return ReplicaComparison{ReplicaRelation::kOtherCluster, state->cluster_id};
  }
  auto relation = LocateBatch(file_system, cluster_directory, position);
  if (!relation) return Fail(relation.error());
  if (*relation != ReplicaRelation::kLostBatch &&
      ToInteger(last_view.generation) > position.index()) {
    const auto is_lost = IsViewLost(log, last_view);
    if (!is_lost) return Fail(is_lost.error());
    if (*is_lost) relation = ReplicaRelation::kLostView;
  }
  return ReplicaComparison{*relation, state->cluster_id};
}

std::string DescribeRollback(const std::string& cluster_directory, const VerifiedReplica& replica) {
  return fmt::format(
      "the cluster directory {:?} was rolled back: its log lacks entries that this node has "
      "applied, up to replica_index={}. Stop all nodes, and run `godwitd --config FILE "
      "--recover-from-rollback` on the one that reports the highest replica_index",
      cluster_directory, GetLastIndex(replica));
}

Result<std::string, std::string> RecoverFromRollback(FileSystem& file_system,
                                                     const std::string& cluster_directory,
                                                     Replica& replica) {
  auto loaded = LoadVerifiedReplica(replica);
  if (!loaded) {
    return Fail("cannot load the replica, which needs this node to be stopped: " + loaded.error());
  }
  const auto comparison = CompareReplicaWithLog(file_system, cluster_directory,
                                                loaded->store.GetPosition(), loaded->last_view);
  if (!comparison) return Fail(comparison.error().message);
  if (!comparison->IsRollback()) {
    return Fail(fmt::format("this node's replica proves no rollback of {:?}; nothing was changed",
                            cluster_directory));
  }
  ClusterLog log(file_system, cluster_directory);
  const auto tail_index = log.FindTailIndex(0);
  if (!tail_index) return Fail(tail_index.error().message);
  const LogIndex view_index = std::max(*tail_index, GetLastIndex(*loaded)) + kRecoveryIndexGap;

  const bool uses_replica = comparison->relation == ReplicaRelation::kLostBatch;
  const auto store = uses_replica ? std::move(loaded->store)
                                  : ReadStore(file_system, cluster_directory, *tail_index);
  if (!store) return Fail(store.error().message);
  Batch snapshot = store->ExportSnapshot();
  snapshot.mutable_position()->set_index(view_index + 1);
  return log.ContinueAt(view_index, snapshot.SerializeAsString()).map_error(GetMessage).map([&] {
    return fmt::format(
        "The log continues at index={}, with the persistent data of {} as of index={}.", view_index,
        uses_replica ? "this node's replica" : "the log", store->GetPosition().index());
  });
}

}  // namespace godwit::persistent
