#include "cluster_log/directory.h"
#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

using testing::HasSubstr;

class CatchUpTest : public DatabaseCluster {
 protected:
  CatchUpTest() : DatabaseCluster({.max_compaction_interval = 100'000}) {
    PutValue("key", "old");
    simulation.RunFor(1s);
    old_replica = replicas[2];
    old_entry_path = GetLatestBatchPath();
    EXPECT_EQ(CommitOn(0, latest_commit), Status::kSuccess);
    simulation.RunFor(1s);
  }

  void CompactLog() {
    PutValue("large", std::string(100'000, 'x'));
    simulation.RunFor(1s);
    ASSERT_EQ(simulation.GetVolume().ReadFile(old_entry_path), std::nullopt);
  }

  // Returns why node 2, with an empty replica, does not serve.
  std::string GetRefusalOfJoiner() {
    replicas[2] = {};
    DatabaseNode& node = RejoinNode(2);
    const ReadFuture read = StartRead(2, "key");
    simulation.RunFor(5s);
    EXPECT_FALSE(read.IsReady());
    return node.refusal_reason;
  }

  simulation::MemoryReplica old_replica;
  std::string old_entry_path;
  const proto::DatabaseCommitRequest latest_commit = BuildSwap("key", "old", "new");
};

TEST_F(CatchUpTest, ACurrentReplicaNeedsNoBatchFromTheLog) {
  DatabaseNode& node = RejoinNode(2);
  EXPECT_EQ(ReadValue(2, "key"), "new");
  EXPECT_EQ(node.GetCount("persistent.batch_read"), 0);
}

TEST_F(CatchUpTest, AnOldReplicaServesOnlyAfterApplyingTheLogThroughItsView) {
  replicas[2] = old_replica;
  DatabaseNode& node = StartNode(2);
  ReadFuture read = StartRead(2, "key");
  const auto stall =
      simulation.StallStorage([path = GetLatestBatchPath()](const simulation::FileCall& call) {
        return call.path == path;
      });
  PublishView({0, 1, 2});
  simulation.RunFor(5s);
  EXPECT_FALSE(read.IsReady());
  simulation.EndStall(stall);
  EXPECT_EQ(WaitForResult(read), "new");
  EXPECT_EQ(node.GetCount("persistent.batch_read"), 1);
}

TEST_F(CatchUpTest, AJoinerLoadsTheLogBeforeItsAdmissionAndServesOnlyAfterIt) {
  replicas[2] = {};
  PublishView({0, 1});
  DatabaseNode& node = StartNode(2);
  ReadFuture read = StartRead(2, "key");
  simulation.RunTask(node.service.WaitUntilLoaded());
  EXPECT_EQ(node.GetCount("persistent.batch_read"), 2);
  PutValue("key", "newest");
  EXPECT_FALSE(read.IsReady());
  PublishView({0, 1, 2});
  EXPECT_EQ(WaitForResult(read), "newest");
  EXPECT_EQ(node.GetCount("persistent.batch_read"), 3);
}

TEST_F(CatchUpTest, AJoinerThatHasLoadedItsOwnViewServesOnceItReceivesIt) {
  DatabaseNode& node = StartNode(2);
  const cluster_log::View view = AppendView({0, 1, 2});
  ReadFuture read = StartRead(2, "key");
  simulation.RunFor(1s);
  node.HandleView(view);
  EXPECT_EQ(WaitForResult(read), "new");
}

TEST_F(CatchUpTest, AnOldReplicaDoesNotDeleteARecreatedKey) {
  proto::DatabaseCommitRequest deletion = BuildPut("key", "");
  deletion.clear_puts();
  deletion.add_deletes("key");
  ASSERT_EQ(CommitOn(0, deletion), Status::kSuccess);
  ASSERT_EQ(ReadValue(2, "key"), std::nullopt);
  simulation.RunFor(1s);
  old_replica = replicas[2];
  PutValue("key", "recreated");
  simulation.RunFor(1s);
  replicas[2] = old_replica;
  StartNode(2);
  PublishView({2, 0, 1});
  for (const int id : {0, 1, 2}) EXPECT_EQ(ReadValue(id, "key"), "recreated");
}

TEST_F(CatchUpTest, AJoinerReadsEntriesConcurrently) {
  replicas[2] = {};
  bool has_read_latest_batch = false;
  const auto stall = simulation.StallStorage(
      [&, latest_path = GetLatestBatchPath()](const simulation::FileCall& call) {
        has_read_latest_batch |= call.path == latest_path;
        return call.path == old_entry_path;
      });
  RejoinNode(2);
  has_read_latest_batch = false;  // Appending the view has read it.
  simulation.RunFor(1s);
  EXPECT_TRUE(has_read_latest_batch);
  simulation.EndStall(stall);
  EXPECT_EQ(ReadValue(2, "key"), "new");
}

TEST_F(DatabaseCluster, AJoinerReadsFewEntriesOfASmallDatabase) {
  for (int count = 1; count <= 600; ++count) PutValue("key", std::to_string(count));
  simulation.RunFor(10s);
  replicas[2] = {};
  DatabaseNode& node = RejoinNode(2);
  EXPECT_EQ(ReadValue(2, "key"), "600");
  EXPECT_LE(node.GetCount("persistent.batch_read"), 256);
}

TEST_F(CatchUpTest, AMasterWithAnEmptyReplicaDecidesAgainstTheWholeLog) {
  replicas[0] = {};
  RejoinNode(0);
  EXPECT_EQ(CommitOn(1, BuildSwap("key", std::nullopt, "wrong")), Status::kCompareFailed);
}

TEST_F(CatchUpTest, ACorruptReplicaIsRebuilt) {
  Batch damage = replicas[2].store.ExportSnapshot();
  damage.mutable_mutations(0)->set_value("nex");
  replicas[2].store.ApplyBatch(damage);
  for (const int expected_rejection_count : {1, 0}) {
    DatabaseNode& node = RejoinNode(2);
    EXPECT_EQ(ReadValue(2, "key"), "new");
    EXPECT_EQ(node.GetCount("persistent.replica_rejected"), expected_rejection_count);
    simulation.RunFor(1s);
  }
}

TEST_F(CatchUpTest, AnIntactReplicaOfAnotherLogIsRebuilt) {
  for (const int index_offset : {0, 1000}) {
    Batch foreign = GetNode(0).service.GetStore().ExportSnapshot();
    foreign.mutable_mutations(0)->set_value("foreign");
    foreign.mutable_position()->set_writer(7);
    foreign.mutable_position()->set_index(foreign.position().index() + index_offset);
    replicas[2].store.ApplyBatch(foreign);
    replicas[2].stored_checksum = replicas[2].store.GetChecksum();
    replicas[2].stored_view.cluster_id = 2;
    RejoinNode(2);
    EXPECT_EQ(ReadValue(2, "key"), "new");
  }
}

TEST_F(CatchUpTest, AFullLocalDiskDelaysNoCommit) {
  replicas[2].is_full = true;
  for (const char* value : {"first", "second"}) {
    PutValue("key", value);
    simulation.RunFor(1s);
  }
  EXPECT_EQ(GetNode(2).GetCount("persistent.replica_disabled"), 1);
  RejoinNode(2);
  EXPECT_EQ(ReadValue(2, "key"), "second");
}

TEST_F(CatchUpTest, TheSnapshotReplacesCompactedEntriesWithTheirTransactionIds) {
  CompactLog();
  for (const simulation::MemoryReplica& replica : {old_replica, simulation::MemoryReplica()}) {
    replicas[0] = replica;
    DatabaseNode& master = RejoinNode(0);
    EXPECT_EQ(ReadValue(0, "key"), "new");
    EXPECT_EQ(master.GetCount("persistent.snapshot_loaded"), 1);
    EXPECT_EQ(CommitOn(1, latest_commit), Status::kSuccess);
  }
}

TEST_F(CatchUpTest, RefusesADamagedEntry) {
  simulation.GetVolume().FindInode(old_entry_path)->data.back() ^= 1;
  EXPECT_THAT(GetRefusalOfJoiner(),
              testing::AllOf(HasSubstr(old_entry_path), HasSubstr("checksum")));
}

TEST_F(CatchUpTest, RefusesAnEmptyEntryThatNoSnapshotCovers) {
  simulation.GetVolume().WriteFile(old_entry_path, "");
  EXPECT_THAT(GetRefusalOfJoiner(), HasSubstr(old_entry_path + " is damaged"));
}

TEST_F(CatchUpTest, RefusesADamagedSnapshot) {
  CompactLog();
  const std::string path =
      fmt::format("{}/{}/{}", kClusterDirectory, cluster_log::kSnapshotDirectory,
                  GetNode(0).service.GetStore().GetPosition().index());
  simulation.GetVolume().FindInode(path)->data.back() ^= 1;
  EXPECT_THAT(GetRefusalOfJoiner(), HasSubstr(path));
}

TEST_F(CatchUpTest, RefusesAnUnknownFormatVersion) {
  const Generation generation = AppendView({0, 1, 2}).generation;
  Batch batch;
  batch.set_format_version(2);
  ASSERT_TRUE(
      GetLog().AppendBatch(ToInteger(generation) + 1, generation, batch.SerializeAsString()));
  EXPECT_THAT(GetRefusalOfJoiner(), HasSubstr("format_version=2; expected format_version=1"));
}

}  // namespace
}  // namespace godwit::persistent
