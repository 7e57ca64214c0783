#include "unit/persistent/database_cluster.h"

namespace godwit::persistent {
namespace {

constexpr std::uint64_t kGuardId = 7;

class GuardTest : public DatabaseCluster {
 protected:
  GuardTest() {
    for (const int id : {0, 1, 2}) {
      GetNode(id).service.SetGuardCheck(
          [this, id](std::uint64_t guard_id) { return guard_id == kGuardId && id != vetoing_id; });
    }
  }

  CommitFuture StartGuardedPut(const std::string& value) {
    return CommitFuture(GetNode(1).service.CommitTransaction(BuildPut("key", value), kGuardId));
  }

  int vetoing_id = -1;
};

TEST_F(GuardTest, TransactionCommitsOnlyIfItsGuardHoldsAtEveryMember) {
  for (vetoing_id = 0; vetoing_id <= 3; ++vetoing_id) {
    CommitFuture commit = StartGuardedPut("value");
    EXPECT_EQ(GetStatus(WaitForResult(commit)), vetoing_id < 3 ? Status::kRetry : Status::kSuccess);
    EXPECT_EQ(ReadValue(2, "key").has_value(), vetoing_id == 3);
  }
}

TEST_F(GuardTest, VetoFailsNoOtherTransactionOfItsGroup) {
  vetoing_id = 2;
  CommitFuture guarded = StartGuardedPut("value");
  CommitFuture other = StartCommit(1, BuildSwap("key", std::nullopt, "other"));
  EXPECT_EQ(GetStatus(WaitForResult(guarded)), Status::kRetry);
  EXPECT_EQ(GetStatus(WaitForResult(other)), Status::kSuccess);
  EXPECT_EQ(ReadValue(0, "key"), "other");
}

TEST_F(GuardTest, RepetitionOfACommittedTransactionSucceedsDespiteAVeto) {
  const proto::DatabaseCommitRequest request = BuildPut("key", "value");
  for (const int id : {-1, 2}) {
    vetoing_id = id;
    CommitFuture commit(GetNode(1).service.CommitTransaction(request, kGuardId));
    CommitFuture other = StartCommit(1, BuildPut("other", "value"));
    EXPECT_EQ(GetStatus(WaitForResult(commit)), Status::kSuccess);
    EXPECT_EQ(GetStatus(WaitForResult(other)), Status::kSuccess);
  }
}

}  // namespace
}  // namespace godwit::persistent
