#include "unit/persistent/database_cluster.h"

#include "cluster_log/directory.h"

namespace godwit::persistent {

DatabaseNode::DatabaseNode(simulation::Simulation& simulation, NodeId id, Replica& replica,
                           const Options& options, bool blocks_load)
    : process(simulation, id),
      storage(process.GetStorage(), blocks_load),
      lease(process.GetEventLoop()),
      dispatcher(process.GetEnvironment(), process.GetReliableTransport()),
      service(
          {process.GetEnvironment(), storage, storage, storage, lease, replica, kClusterDirectory,
           dispatcher.ConnectModule<Message>(proto::PeerEnvelope::PERSISTENT, &service),
           [this](std::string reason) { refusal_reason = std::move(reason); },
           [this](Generation, NodeId member) { eviction_requests.push_back(member); }},
          options),
      administration(process.GetEventLoop(), service) {}

void DatabaseNode::HandleView(const cluster_log::View& view) {
  dispatcher.SetView(view);
  service.HandleView(view);
  dispatcher.DeliverHeldMessages();
}

DatabaseCluster::DatabaseCluster(const Options& node_options) : options_(node_options) {
  simulation.GetVolume().CreateDirectories(kClusterDirectory);
  EXPECT_TRUE(GetLog().CreateCluster(1));
  for (const int id : {0, 1, 2}) StartNode(id);
  PublishView({0, 1, 2});
  simulation.RunFor(1s);
}

void DatabaseCluster::TearDown() {
  for (DatabaseNode& node : nodes_) node.process.Crash();
}

DatabaseNode& DatabaseCluster::StartNode(int id, Duration lease_duration) {
  if (current_nodes_.contains(id)) GetNode(id).process.Crash();
  DatabaseNode& node = nodes_.emplace_back(simulation, static_cast<NodeId>(id), replicas[id],
                                           options_, blocks_replica_loads);
  node.lease.ExtendTo(node.process.GetEventLoop().GetTime() + lease_duration);
  current_nodes_[id] = &node;
  return node;
}

DatabaseNode& DatabaseCluster::RejoinNode(int id) {
  StartNode(id);
  PublishView({0, 1, 2});
  return GetNode(id);
}

void DatabaseCluster::RestartCluster() {
  for (const int id : {0, 1, 2}) StartNode(id);
  simulation.GetVolume().LoseUnsyncedState();
  PublishView({0, 1, 2});
}

cluster_log::View DatabaseCluster::AppendView(const std::vector<int>& members,
                                              const std::vector<int>& evicted) {
  cluster_log::View view{.recovery_master = static_cast<NodeId>(members.front())};
  for (const int id : members) view.members.push_back(GetNode(id).process.GetMember());
  for (const int id : evicted) view.evicted.push_back(GetNode(id).process.GetMember());
  std::ranges::sort(view.members);
  return GetLog().AppendView(GetLog().ReadState().value(), view).value().view;
}

void DatabaseCluster::PublishView(const std::vector<int>& members,
                                  const std::vector<int>& evicted) {
  const cluster_log::View view = AppendView(members, evicted);
  for (const int id : members) GetNode(id).HandleView(view);
}

std::string DatabaseCluster::GetLatestBatchPath() {
  return fmt::format("{}/{}/{}", kClusterDirectory, cluster_log::kEntryDirectory,
                     GetNode(0).service.GetStore().GetPosition().index());
}

proto::DatabaseCommitRequest DatabaseCluster::BuildPut(const std::string& key,
                                                       const std::string& value) {
  proto::DatabaseCommitRequest commit;
  commit.set_transaction_id(simulation.GetRandom().DrawBytes(kTransactionIdSize));
  commit.set_database("test");
  commit.add_puts()->set_key(key);
  commit.mutable_puts(0)->set_value(value);
  return commit;
}

proto::DatabaseCommitRequest DatabaseCluster::BuildSwap(const std::string& key,
                                                        const std::optional<std::string>& expected,
                                                        const std::string& value) {
  proto::DatabaseCommitRequest commit = BuildPut(key, value);
  commit.add_comparisons()->set_key(key);
  if (expected) commit.mutable_comparisons(0)->set_value(*expected);
  return commit;
}

CommitFuture DatabaseCluster::StartCommit(int id, proto::DatabaseCommitRequest commit) {
  return CommitFuture(GetNode(id).service.CommitTransaction(std::move(commit)));
}

ReadFuture DatabaseCluster::StartRead(int id, std::string_view key) {
  return ReadFuture(GetNode(id).service.ReadValue("test", key));
}

Status DatabaseCluster::CommitOn(int id, proto::DatabaseCommitRequest commit) {
  CommitFuture future = StartCommit(id, std::move(commit));
  return GetStatus(WaitForResult(future));
}

void DatabaseCluster::PutValue(const std::string& key, const std::string& value) {
  EXPECT_EQ(CommitOn(0, BuildPut(key, value)), Status::kSuccess);
}

std::optional<std::string> DatabaseCluster::ReadValue(int id, std::string_view key) {
  ReadFuture future = StartRead(id, key);
  return WaitForResult(future);
}

}  // namespace godwit::persistent
