#include <list>

#include "persistent/validation.h"
#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

using enum Status;
using testing::HasSubstr;

class TransactionTest : public DatabaseCluster {
 protected:
  TransactionTest() : DatabaseCluster({.max_data_size = 100'000}) {}
};

TEST_F(TransactionTest, EveryNodeHasACommitWhenItIsAcknowledged) {
  ASSERT_EQ(CommitOn(1, BuildPut("key", "value")), kSuccess);
  for (const int id : {0, 1, 2}) EXPECT_EQ(StartRead(id, "key").GetResult(), "value");
}

TEST_F(TransactionTest, AppliesAllChangesOrNone) {
  PutValue("old", "1");
  for (const auto& [expected, status] :
       {std::pair("2", kCompareFailed), std::pair("1", kSuccess)}) {
    auto commit = BuildPut("new", "1");
    commit.add_deletes("old");
    *commit.add_comparisons() = BuildSwap("old", expected, "").comparisons(0);
    EXPECT_EQ(CommitOn(1, commit), status);
    EXPECT_EQ(ReadValue(2, "new").has_value(), status == kSuccess);
    EXPECT_EQ(ReadValue(2, "old").has_value(), status != kSuccess);
  }
}

TEST_F(TransactionTest, DistinguishesAnEmptyValueFromAnAbsentKey) {
  EXPECT_EQ(CommitOn(1, BuildSwap("", "", "x")), kCompareFailed);
  EXPECT_EQ(CommitOn(1, BuildSwap("", std::nullopt, "")), kSuccess);
  EXPECT_EQ(ReadValue(2, ""), "");
  EXPECT_EQ(CommitOn(1, BuildSwap("", std::nullopt, "x")), kCompareFailed);
}

TEST_F(TransactionTest, ConcurrentTransactionsShareLogEntriesAndSeeEachOther) {
  std::list<CommitFuture> commits;
  for (int index = 0; index < 256; ++index) {
    commits.emplace_back(GetNode(index % 3).service.CommitTransaction(
        BuildSwap("key", std::nullopt, std::to_string(index))));
  }
  int success_count = 0;
  for (CommitFuture& commit : commits) success_count += WaitForResult(commit).has_value();
  EXPECT_EQ(success_count, 1);
  EXPECT_LE(GetNode(0).GetCount("persistent.group_appended"), 3);
}

TEST_F(TransactionTest, ARepeatedIdGetsItsFirstOutcomeOnAnyNodeAndAfterARestart) {
  const auto failing = BuildSwap("key", "2", "wrong");
  const auto succeeding = BuildPut("key", "1");
  EXPECT_EQ(CommitOn(1, failing), kCompareFailed);
  EXPECT_EQ(CommitOn(1, succeeding), kSuccess);
  PutValue("key", "2");
  RestartCluster();
  EXPECT_EQ(CommitOn(2, failing), kCompareFailed);
  EXPECT_EQ(CommitOn(2, succeeding), kSuccess);
  EXPECT_EQ(ReadValue(0, "key"), "2");
}

TEST_F(TransactionTest, ConcurrentCopiesOfATransactionApplyOnce) {
  const auto commit = BuildSwap("key", std::nullopt, "1");
  CommitFuture earlier = StartCommit(0, BuildPut("other", ""));  // The copies queue behind it.
  CommitFuture copies[] = {StartCommit(1, commit), StartCommit(1, commit), StartCommit(2, commit)};
  for (CommitFuture& copy : copies) EXPECT_TRUE(WaitForResult(copy));
}

TEST_F(TransactionTest, FullDatabasesAcceptDeletesAndReservedChanges) {
  const std::string value(60'000, 'x');
  PutValue("first", value);
  EXPECT_EQ(CommitOn(1, BuildPut("second", value)), kInsufficientResources);
  auto reserved = BuildPut("second", value);
  reserved.clear_database();
  EXPECT_EQ(CommitOn(1, reserved), kSuccess);
  auto move = BuildPut("second", value);
  move.add_deletes("first");
  EXPECT_EQ(CommitOn(1, move), kSuccess);
}

TEST_F(TransactionTest, RefusesInvalidTransactionsAtOnce) {
  const auto get_error = [&](proto::DatabaseCommitRequest commit) {
    const auto result = StartCommit(1, std::move(commit)).GetResult();
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(get_error(BuildPut(std::string(kMaxKeySize + 1, 'k'), "")),
              HasSubstr("key_size=4097"));
  EXPECT_THAT(get_error(BuildPut("k", std::string(kMaxTransactionSize, 'v'))),
              HasSubstr("transaction_size=1048577"));
  auto commit = BuildPut("key", "");
  commit.add_deletes("key");
  EXPECT_THAT(get_error(commit), HasSubstr(R"(changes key="key" twice)"));
  while (commit.deletes_size() < int{kMaxOperationCount}) commit.add_deletes("");
  EXPECT_THAT(get_error(commit), HasSubstr("operation_count=10001"));
  commit.set_transaction_id("short");
  EXPECT_THAT(get_error(commit), HasSubstr("size=5"));
}

TEST_F(TransactionTest, ARecentIdIsRecognizedAfterAnyNumberOfTransactions) {
  const auto first = BuildPut("key", "first");
  Batch batch;
  batch.set_format_version(kBatchFormatVersion);
  *batch.add_outcomes() = BuildOutcome(DecodeTransactionId(first.transaction_id()), kSuccess);
  for (std::uint64_t index = 1; index < kRetainedOutcomeCount; ++index)
    *batch.add_outcomes() = BuildOutcome({0, index}, kSuccess);
  const Generation generation = AppendView({0, 1, 2}).generation;
  batch.mutable_position()->set_index(ToInteger(generation) + 1);
  ASSERT_TRUE(
      GetLog().AppendBatch(batch.position().index(), generation, batch.SerializeAsString()));
  PublishView({0, 1, 2});
  PutValue("key", "second");
  RestartCluster();
  PutValue("key", "third");
  EXPECT_EQ(CommitOn(1, first), kSuccess);
  EXPECT_EQ(ReadValue(0, "key"), "third");

  simulation.RunFor(kOutcomeRetention + 2s);
  PutValue("key", "fourth");
  EXPECT_EQ(GetNode(1).service.GetStore().GetTransactionIds().size(), kRetainedOutcomeCount);
}

class TransactionRateTest : public DatabaseCluster {
 protected:
  TransactionRateTest() : DatabaseCluster({.max_recent_outcome_count = 2}) {}
};

TEST_F(TransactionRateTest, CommitsWaitWhileTooManyOutcomesAreRecent) {
  PutValue("key", "1");
  PutValue("key", "2");
  CommitFuture commit = StartCommit(1, BuildPut("key", "3"));
  simulation.RunFor(kOutcomeRetention - 2s);
  EXPECT_FALSE(commit.IsReady());
  EXPECT_TRUE(WaitForResult(commit));
  EXPECT_THAT(GetNode(0).eviction_requests, testing::IsEmpty());
}

TEST(StoreTest, ForgetsOnlyTheOldestOutcomes) {
  Batch batch;
  for (std::uint64_t index = 0; index <= kRetainedOutcomeCount; ++index) {
    *batch.add_outcomes() = BuildOutcome({0, index}, kSuccess);
  }
  Store store;
  store.ApplyBatch(batch);
  EXPECT_EQ(store.FindOutcome({0, 0}), std::nullopt);
  EXPECT_EQ(store.FindOutcome({0, 1}), kSuccess);
  Store copy;
  copy.ApplyBatch(store.ExportSnapshot());
  EXPECT_EQ(copy.GetChecksum(), store.GetChecksum());
}

}  // namespace
}  // namespace godwit::persistent
