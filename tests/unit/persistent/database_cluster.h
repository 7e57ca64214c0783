#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "cluster_log/cluster_log.h"
#include "node/peer_dispatcher.h"
#include "persistent/administration.h"
#include "simulation/memory_replica.h"
#include "simulation/process.h"

namespace godwit::persistent {

inline const std::string kClusterDirectory = "/storage/cluster";

using CommitFuture = simulation::Future<RequestResult<>>;
using ReadFuture = simulation::Future<std::optional<std::string>>;

Status GetStatus(const auto& result) { return result ? Status::kSuccess : result.error().status; }

// Holds back one job on the replica, which makes no call that the simulation could stall. A node's
// first job loads it, and the only jobs of a member that is not the master write it.
struct LoadBlockingStorage final : Storage {
  LoadBlockingStorage(Storage& node_storage, bool blocks_load)
      : storage(node_storage), should_hold_job(blocks_load) {}

  void Submit(Job job, Callback completion) override {
    if (!std::exchange(should_hold_job, false))
      return storage.Submit(std::move(job), std::move(completion));
    release_job = [this, job = std::move(job), completion = std::move(completion)]() mutable {
      storage.Submit(std::move(job), std::move(completion));
    };
  }

  Storage& storage;
  bool should_hold_job;
  Callback release_job;
};

// One incarnation of a node.
struct DatabaseNode {
  DatabaseNode(simulation::Simulation& simulation, NodeId id, Replica& replica,
               const Options& options, bool blocks_load);

  void HandleView(const cluster_log::View& view);
  std::uint64_t GetCount(std::string_view name) { return process.GetCounters().GetCount(name); }

  simulation::Process process;
  LoadBlockingStorage storage;
  membership::NodeLease lease;
  node::PeerDispatcher dispatcher;
  std::string refusal_reason;
  std::vector<NodeId> eviction_requests;
  DatabaseService service;
  Administration administration;
};

// Nodes 0, 1 and 2 on a real cluster log. The test appends the views and grants the leases.
class DatabaseCluster : public testing::Test {
 protected:
  explicit DatabaseCluster(const Options& node_options = {});
  void TearDown() override;

  DatabaseNode& GetNode(int id) { return *current_nodes_.at(id); }
  // Replaces the node's incarnation with one that is not a member yet.
  DatabaseNode& StartNode(int id, Duration lease_duration = 3600s);
  // Starts a new incarnation of `id`, and admits it under master 0.
  DatabaseNode& RejoinNode(int id);
  // Crashes every node and the storage, and starts the nodes again.
  void RestartCluster();

  // The first member is the master. Only PublishView delivers the view to the members.
  cluster_log::View AppendView(const std::vector<int>& members,
                               const std::vector<int>& evicted = {});
  void PublishView(const std::vector<int>& members, const std::vector<int>& evicted = {});
  cluster_log::ClusterLog GetLog() { return {observer_.GetFileSystem(), kClusterDirectory}; }
  std::string GetLatestBatchPath();

  // These use the database "test". Each transaction has a new ID.
  proto::DatabaseCommitRequest BuildPut(const std::string& key, const std::string& value);
  proto::DatabaseCommitRequest BuildSwap(const std::string& key,
                                         const std::optional<std::string>& expected,
                                         const std::string& value);
  CommitFuture StartCommit(int id, proto::DatabaseCommitRequest commit);
  ReadFuture StartRead(int id, std::string_view key);
  Status CommitOn(int id, proto::DatabaseCommitRequest commit);
  void PutValue(const std::string& key, const std::string& value);
  std::optional<std::string> ReadValue(int id, std::string_view key);

  template <typename Value>
  Value WaitForResult(simulation::Future<Value>& future) {
    EXPECT_TRUE(simulation.RunUntil([&] { return future.IsReady(); }));
    return future.GetResult();
  }

  simulation::Simulation simulation;
  std::map<int, simulation::MemoryReplica> replicas;
  bool blocks_replica_loads = false;  // Of the nodes that start from now on.

 private:
  const Options options_;
  simulation::Process observer_{simulation, NodeId{kMaxNodeCount - 1}};
  std::deque<DatabaseNode> nodes_;
  std::map<int, DatabaseNode*> current_nodes_;
};

}  // namespace godwit::persistent
