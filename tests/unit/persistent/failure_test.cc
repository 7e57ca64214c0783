#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

using enum Status;
using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;

class CommitFailureTest : public DatabaseCluster {
 protected:
  void FailCalls(FileOperation operation, const std::string& path_prefix, FileFault fault = {}) {
    simulation.GetVolume().SetFaultInjector([=](const FileCall& call) {
      const bool is_match = call.operation == operation && call.path.starts_with(path_prefix);
      return is_match ? std::optional(fault) : std::nullopt;
    });
  }

  void RepairStorage() { simulation.GetVolume().SetFaultInjector(nullptr); }
};

TEST_F(CommitFailureTest, NothingIsAppendedWhileAnEvictedNodeCanServeReads) {
  PutValue("key", "old");
  PublishView({0, 1}, {2});
  CommitFuture commit = StartCommit(1, BuildPut("key", "new"));
  simulation.RunFor(10s);
  EXPECT_FALSE(commit.IsReady());
  EXPECT_EQ(GetNode(0).GetCount("persistent.group_appended"), 1);
  for (const int id : {0, 1, 2}) EXPECT_EQ(ReadValue(id, "key"), "old");
  PublishView({0, 1});
  EXPECT_TRUE(WaitForResult(commit));
}

TEST_F(CommitFailureTest, NothingIsAcknowledgedWhileAnEvictedNodeHasNotAppliedIt) {
  CommitFuture commit = StartCommit(1, BuildPut("key", "new"));
  ASSERT_TRUE(
      simulation.RunUntil([&] { return GetNode(0).GetCount("persistent.group_prepared") > 0; }));
  simulation.GetNetwork().CutLink(NodeId{0}, NodeId{2});
  simulation.RunFor(1s);
  PublishView({0, 1}, {2});
  ReadFuture evicted_read = StartRead(2, "key");
  simulation.RunFor(10s);
  EXPECT_FALSE(commit.IsReady());
  EXPECT_EQ(ReadValue(1, "key"), "new");
  EXPECT_FALSE(evicted_read.IsReady());
  PublishView({0, 1});
  EXPECT_TRUE(WaitForResult(commit));
}

TEST_F(CommitFailureTest, APrepareDelaysOnlyItsKeysAndIsVoidOnceAViewHasItsIndex) {
  PutValue("key", "old");
  simulation.GetNetwork().HoldLink(NodeId{2}, NodeId{0});
  CommitFuture commit = StartCommit(0, BuildPut("key", "new"));
  simulation.RunFor(1s);
  ReadFuture read = StartRead(1, "key");
  simulation::Future<> listing(GetNode(1).service.WaitUntilReadable("test", "k"));
  EXPECT_TRUE(StartRead(1, "ke").IsReady());
  simulation.RunFor(1s);
  EXPECT_FALSE(read.IsReady());
  EXPECT_FALSE(listing.IsReady());

  PublishView({1, 2}, {0});
  EXPECT_EQ(WaitForResult(read), "old");
  // The deposed master now gets its last answer, and cannot append.
  simulation.GetNetwork().ReleaseLink(NodeId{2}, NodeId{0});
  simulation.RunFor(5s);
  EXPECT_EQ(GetNode(0).GetCount("persistent.append_conflict"), 1);
  EXPECT_FALSE(commit.IsReady());
  RestartCluster();
  EXPECT_EQ(ReadValue(0, "key"), "old");
}

TEST_F(CommitFailureTest, APrepareIsVoidOnceAnAddressAssignmentHasItsIndex) {
  ASSERT_TRUE(GetLog().AppendAddresses(GetLog().ReadState().value(), {}));
  EXPECT_EQ(CommitOn(1, BuildSwap("key", std::nullopt, "value")), kSuccess);
  EXPECT_EQ(GetNode(0).GetCount("persistent.append_conflict"), 1);
  EXPECT_EQ(GetNode(2).GetCount("persistent.batch_applied"), 1);
}

TEST_F(CommitFailureTest, AReadWaitsForTheLease) {
  PutValue("key", "value");
  DatabaseNode& node = StartNode(2, /*lease_duration=*/1s);
  PublishView({0, 1, 2});
  simulation.RunFor(2s);
  ReadFuture read = StartRead(2, "key");
  simulation.RunFor(2s);
  EXPECT_FALSE(read.IsReady());
  node.lease.ExtendTo(Time::max());
  EXPECT_EQ(WaitForResult(read), "value");
}

TEST_F(CommitFailureTest, AFullDiskFailsTheCommitWithoutEffect) {
  PutValue("key", "old");
  simulation.GetVolume().SetCapacity(0);
  const auto commit = BuildPut("key", "new");
  EXPECT_EQ(CommitOn(1, commit), kDiskFull);
  for (const int id : {0, 1, 2}) EXPECT_EQ(ReadValue(id, "key"), "old");
  simulation.GetVolume().SetCapacity(1 << 30);
  EXPECT_EQ(CommitOn(1, commit), kSuccess);
}

TEST_F(CommitFailureTest, AFailedFileSyncFailsTheCommitWithoutEffect) {
  FailCalls(FileOperation::kSync, kClusterDirectory);
  EXPECT_EQ(CommitOn(1, BuildPut("key", "new")), kUnexpectedIoError);
  RepairStorage();
  RestartCluster();
  EXPECT_EQ(ReadValue(1, "key"), std::nullopt);
}

TEST_F(CommitFailureTest, AnEntryWithAnUnsyncedNameIsNeitherAcknowledgedNorRead) {
  PutValue("key", "old");
  const std::string path = GetLatestBatchPath();
  FailCalls(FileOperation::kSync, path.substr(0, path.rfind('/')));
  CommitFuture commit = StartCommit(1, BuildSwap("key", "old", "new"));
  simulation.RunFor(1s);
  ReadFuture read = StartRead(2, "key");
  simulation.RunFor(30s);
  EXPECT_FALSE(commit.IsReady());
  EXPECT_FALSE(read.IsReady());
  RepairStorage();
  EXPECT_TRUE(WaitForResult(commit));
  RestartCluster();
  EXPECT_EQ(ReadValue(1, "key"), "new");
}

TEST_F(CommitFailureTest, ALinkWithAnUnknownOutcomeIsNeverReportedAsFailed) {
  FailCalls(FileOperation::kLink, kClusterDirectory);
  CommitFuture commit = StartCommit(1, BuildSwap("key", std::nullopt, "new"));
  simulation.RunFor(1s);
  FailCalls(FileOperation::kWrite, kClusterDirectory, {std::errc::no_space_on_device});
  simulation.RunFor(30s);
  EXPECT_FALSE(commit.IsReady());
  FailCalls(FileOperation::kLink, kClusterDirectory, {.is_applied = true});
  EXPECT_TRUE(WaitForResult(commit));
}

// Each iteration lets the commit run for one more event, until it is acknowledged before the fault.
class CrashAtEachStepTest : public DatabaseCluster {
 protected:
  CrashAtEachStepTest() : DatabaseCluster({.max_compaction_interval = 20'000}) {
    PutValue("counter", "0");
  }

  proto::DatabaseCommitRequest BuildIncrement(int value) {
    return BuildSwap("counter", std::to_string(value), std::to_string(value + 1));
  }

  // Returns true if the commit was acknowledged.
  bool RunEvents(int event_count, const CommitFuture& commit) {
    EXPECT_TRUE(simulation.RunUntil([&] { return event_count-- <= 0 || commit.IsReady(); }));
    return commit.IsReady();
  }
};

TEST_F(CrashAtEachStepTest, TheTransactionAppliesOnceWhenTheMasterDies) {
  int step = 0;
  for (bool is_acknowledged = false; !is_acknowledged; ++step) {
    simulation.RunFor(1s);
    CommitFuture commit = StartCommit(2, BuildIncrement(step));
    is_acknowledged = RunEvents(step, commit);
    GetNode(0).process.Crash();
    PublishView({1, 2}, {0});
    simulation.RunFor(1s);
    PublishView({1, 2});
    ASSERT_TRUE(WaitForResult(commit)) << "step=" << step;
    RejoinNode(0);
    for (const int id : {0, 1, 2}) ASSERT_EQ(ReadValue(id, "counter"), std::to_string(step + 1));
  }
  EXPECT_GT(step, 30);
}

TEST_F(CrashAtEachStepTest, NothingThatWasVisibleIsLostInAPowerLoss) {
  int step = 0;
  for (bool is_acknowledged = false; !is_acknowledged; ++step) {
    simulation.RunFor(1s);
    const auto increment = BuildIncrement(step);
    CommitFuture commit = StartCommit(2, increment);
    is_acknowledged = RunEvents(step, commit);
    int visible_value = step;
    for (const int id : {0, 1, 2}) {
      ReadFuture read = StartRead(id, "counter");
      if (read.IsReady()) visible_value = std::max(visible_value, std::stoi(*read.GetResult()));
    }
    RestartCluster();
    ASSERT_GE(std::stoi(ReadValue(1, "counter").value()), visible_value);
    ASSERT_EQ(CommitOn(1, increment), kSuccess) << "step=" << step;
    ASSERT_EQ(ReadValue(0, "counter"), std::to_string(step + 1));
  }
  EXPECT_GT(step, 30);
}

TEST_F(CommitFailureTest, TheMasterEvictsAMemberThatDoesNotAnswer) {
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{2});
  CommitFuture commit = StartCommit(1, BuildPut("key", "value"));
  simulation.RunFor(29s);
  EXPECT_THAT(GetNode(0).eviction_requests, testing::IsEmpty());
  simulation.RunFor(2s);
  EXPECT_THAT(GetNode(0).eviction_requests, testing::ElementsAre(NodeId{2}));
  PublishView({0, 1});
  EXPECT_TRUE(WaitForResult(commit));
}

TEST_F(CommitFailureTest, AMasterThatCannotCatchUpEvictsItselfOnlyUnderALease) {
  DatabaseNode& master = StartNode(0, /*lease_duration=*/3s);
  simulation.StallStorage(NodeId{0});
  PublishView({0, 1, 2});
  const CommitFuture commit = StartCommit(1, BuildPut("key", "value"));
  simulation.RunFor(60s);
  EXPECT_THAT(master.eviction_requests, testing::IsEmpty());
  master.lease.ExtendTo(master.process.GetEventLoop().GetTime() + 60s);
  simulation.RunFor(31s);
  EXPECT_THAT(master.eviction_requests, testing::ElementsAre(NodeId{0}));
}

TEST_F(CommitFailureTest, AStalledReplicaDelaysOnlyOneCommitAndCatchesUp) {
  DatabaseNode& node = GetNode(2);
  node.storage.should_hold_job = true;
  CommitFuture delayed = StartCommit(0, BuildPut("key", "1"));
  simulation.RunFor(1s);
  EXPECT_FALSE(delayed.IsReady());
  simulation.RunFor(2s);
  EXPECT_TRUE(delayed.IsReady());
  CommitFuture next = StartCommit(0, BuildPut("key", "2"));
  simulation.RunFor(1s);
  EXPECT_TRUE(next.IsReady());

  node.storage.release_job();
  simulation.RunFor(1s);
  PutValue("key", "3");
  EXPECT_EQ(replicas[2].store.GetChecksum(), node.service.GetStore().GetChecksum());
}

TEST_F(CommitFailureTest, ASlowReplicaDelaysTheStopButCostsNoEviction) {
  DatabaseNode& node = GetNode(2);
  node.storage.should_hold_job = true;
  const auto make_progress = [&](int second_count) {
    for (int second = 0; second < second_count; ++second, ++replicas[2].progress_count)
      simulation.RunFor(1s);
  };
  CommitFuture commit = StartCommit(0, BuildPut("key", "1"));
  make_progress(10);
  EXPECT_FALSE(commit.IsReady());
  bool is_flushed = false;
  node.service.FlushReplica([&] { is_flushed = true; });
  make_progress(50);
  EXPECT_TRUE(commit.IsReady());
  EXPECT_THAT(GetNode(0).eviction_requests, testing::IsEmpty());
  EXPECT_FALSE(is_flushed);
  node.storage.release_job();
  simulation.RunFor(1s);
  EXPECT_TRUE(is_flushed);
}

}  // namespace
}  // namespace godwit::persistent
