#include "persistent/rollback.h"

#include "cluster_log/directory.h"
#include "cluster_log/encoding.h"
#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

using testing::HasSubstr;

class RollbackTest : public DatabaseCluster {
 protected:
  RollbackTest() {
    PutValue("key", "old");
    simulation.RunFor(1s);
    restored_tail_index = GetLog().FindTailIndex(0).value();
  }

  // Stops the nodes, and removes the entries since the constructor.
  void RollBackLog() {
    simulation.RunFor(1s);
    for (const int id : {0, 1, 2}) GetNode(id).process.Crash();
    const auto entries =
        cluster_log::Directory::Open(administrator.GetFileSystem(), kClusterDirectory, "log");
    ASSERT_TRUE(entries->DeleteIndexes([&](auto index) { return index > restored_tail_index; }));
    ASSERT_TRUE(entries->SyncNames());
  }

  void ExpectRefusal(int id) {
    ReadFuture read = StartRead(id, "key");
    simulation.RunFor(5s);
    EXPECT_FALSE(read.IsReady());
    EXPECT_THAT(GetNode(id).refusal_reason, HasSubstr("was rolled back"));
    GetNode(id).process.Crash();
  }

  Result<std::string, std::string> RecoverOn(int id) {
    return RecoverFromRollback(administrator.GetFileSystem(), kClusterDirectory, replicas[id],
                               static_cast<NodeId>(id), [] { return Result<void, std::string>(); });
  }

  simulation::Process administrator{simulation, NodeId{100}};
  cluster_log::LogIndex restored_tail_index = 0;
};

TEST_F(RollbackTest, ALostCommitIsRefusedAtEveryStartAndRecoveredFromAReplica) {
  PutValue("key", "new");
  RollBackLog();
  for (int start_count = 0; start_count < 2; ++start_count) {
    RestartCluster();
    for (const int id : {0, 1, 2}) ExpectRefusal(id);
  }
  EXPECT_THAT(RecoverOn(1).value(), HasSubstr("this node's replica"));
  RestartCluster();
  for (const int id : {0, 1, 2}) EXPECT_EQ(ReadValue(id, "key"), "new");
  EXPECT_EQ(CommitOn(2, BuildSwap("key", "new", "newest")), Status::kSuccess);
}

TEST_F(RollbackTest, ACommitIsInEveryReplicaWhenItIsAcknowledged) {
  PutValue("key", "new");
  for (const int id : {0, 1, 2})
    EXPECT_EQ(*replicas[id].store.FindValue(BuildStoredKey("test", "key")), "new") << id;
}

TEST_F(RollbackTest, IsDetectedByAReplicaThatLoadsSlowly) {
  PutValue("key", "new");
  RollBackLog();
  blocks_replica_loads = true;
  RestartCluster();
  ReadFuture read = StartRead(0, "key");
  simulation.RunFor(600s);
  EXPECT_FALSE(read.IsReady());
  GetNode(0).storage.release_job();
  ExpectRefusal(0);
}

TEST_F(RollbackTest, ALostViewIsRefusedAndItsGenerationIsNotIssuedAgain) {
  for (int count = 0; count < 3; ++count) PublishView({0, 1, 2});
  const Generation lost_generation = GetLog().ReadState().value().view.generation;
  RollBackLog();
  replicas[0].store = {};  // So only the log has the data.
  RejoinNode(0);
  ExpectRefusal(0);
  EXPECT_THAT(RecoverOn(0).value(), HasSubstr("of the log"));
  EXPECT_GT(GetLog().ReadState().value().view.generation, lost_generation);
  RestartCluster();
  for (const int id : {0, 1, 2}) EXPECT_EQ(ReadValue(id, "key"), "old");
}

TEST_F(RollbackTest, AReplicaThatHasNotStoredTheBatchesCannotRecover) {
  PutValue("key", "new");
  replicas[2] = {};
  replicas[2].rejects_batches = true;
  RejoinNode(2);
  RollBackLog();
  StartNode(0);
  ExpectRefusal(0);
  ASSERT_FALSE(RecoverOn(2));
  EXPECT_THAT(RecoverOn(0).value(), HasSubstr("this node's replica"));
}

TEST_F(RollbackTest, AReplicaThatHasNotReadTheBatchesCannotRecover) {
  PublishView({0, 1});
  PutValue("key", "new");
  const auto stall = simulation.StallStorage(
      [reader = GetNode(2).process.GetMember()](const simulation::FileCall& call) {
        return call.caller == reader;
      });
  PublishView({0, 1, 2});
  RollBackLog();
  simulation.EndStall(stall);
  StartNode(0);
  ExpectRefusal(0);
  ASSERT_FALSE(RecoverOn(2));
  EXPECT_THAT(RecoverOn(0).value(), HasSubstr("this node's replica"));
}

TEST_F(RollbackTest, IsDetectedAfterANodeWithAnEmptyDiskHasExtendedTheLog) {
  PutValue("key", "new");
  RollBackLog();
  replicas[0] = {};
  StartNode(0);
  PublishView({0});
  PutValue("key", "diverged");
  StartNode(1);
  ExpectRefusal(1);
}

TEST_F(RollbackTest, AReadErrorDoesNotDiscardTheProof) {
  PutValue("key", "new");
  RollBackLog();
  simulation.GetVolume().SetFaultInjector(
      [](const simulation::FileCall&) { return simulation::FileFault{}; });
  StartNode(1);
  simulation.RunFor(60s);
  simulation.GetVolume().SetFaultInjector(nullptr);
  ExpectRefusal(1);
}

TEST_F(RollbackTest, AViewInPlaceOfAnAppliedBatchStopsTheMembers) {
  PutValue("key", "new");
  ASSERT_TRUE(cluster_log::Directory::Open(administrator.GetFileSystem(), kClusterDirectory, "log")
                  ->DeleteIndexes([&](auto index) { return index > restored_tail_index; }));
  PublishView({0, 1, 2});
  simulation.RunFor(1s);
  for (const int id : {0, 1, 2}) {
    EXPECT_THAT(GetNode(id).refusal_reason, HasSubstr("a view has taken its index"));
  }
}

TEST_F(RollbackTest, ABatchThatFollowsAReplacedOneIsRefused) {
  PutValue("key", "lost");
  const std::string lost_path = GetLatestBatchPath();
  PutValue("other", "later");
  const cluster_log::ClusterState state = GetLog().ReadState().value();
  simulation.GetVolume().WriteFile(
      lost_path, cluster_log::EncodeState({state.index, state.view.generation}, state));
  replicas[2] = {};
  DatabaseNode& joiner = StartNode(2);
  simulation.RunFor(5s);
  EXPECT_THAT(joiner.refusal_reason, HasSubstr("which was lost or replaced"));
}

TEST_F(RollbackTest, RecoveryChangesNothingWithoutProof) {
  EXPECT_THAT(RecoverOn(0).error(), HasSubstr("proves no rollback"));
  EXPECT_EQ(GetLog().FindTailIndex(0).value(), restored_tail_index);
}

}  // namespace
}  // namespace godwit::persistent
