#include "membership/node_lease.h"

#include <gtest/gtest.h>

#include "membership/timing.h"
#include "simulation/process.h"

namespace godwit::membership {
namespace {

class NodeLeaseTest : public testing::Test {
 protected:
  NodeLeaseTest() { RenewLease(); }

  void RenewLease() {
    const Scheduler& scheduler = process_.GetEventLoop();
    lease_.ExtendTo(scheduler.GetTime() + kLeaseDuration, scheduler.GetWallTime() + kLeaseDuration);
  }
  void StepWallClock(Duration step) { simulation_.GetHostClock(NodeId{0}).wall_offset += step; }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, NodeId{0}};
  NodeLease lease_{process_.GetEventLoop()};
};

TEST_F(NodeLeaseTest, ForwardStepShortensTheLeaseUntilTheNextRenewal) {
  StepWallClock(1s);
  EXPECT_TRUE(lease_.CanAnswerAtOnce());
  EXPECT_EQ(lease_.GetRemainingTime(), kLeaseDuration - 1s);
  StepWallClock(kLeaseDuration - 1s);
  EXPECT_FALSE(lease_.CanAnswerAtOnce());
  EXPECT_FALSE(lease_.HasExpired());
  RenewLease();
  EXPECT_EQ(lease_.GetRemainingTime(), kLeaseDuration);
}

TEST_F(NodeLeaseTest, BackwardStepNeitherEndsNorExtendsTheLease) {
  StepWallClock(-3600s);
  EXPECT_TRUE(lease_.CanAnswerAtOnce());
  simulation_.RunFor(kLeaseDuration);
  EXPECT_FALSE(lease_.CanAnswerAtOnce());
}

TEST_F(NodeLeaseTest, EarlierBackwardStepDoesNotHideAForwardStep) {
  StepWallClock(-3600s);
  RenewLease();
  StepWallClock(kLeaseDuration);
  EXPECT_FALSE(lease_.CanAnswerAtOnce());
}

TEST_F(NodeLeaseTest, CheckAwaitsAConfirmationThatBeginsAfterIt) {
  std::vector<Callback> confirmations;
  lease_.RequireConfirmations([&](Callback done) { confirmations.push_back(std::move(done)); });
  EXPECT_FALSE(lease_.CanAnswerAtOnce());
  int answer_count = 0;
  const auto answer = [&]() -> Task<> {
    co_await lease_.WaitUntilValid();
    ++answer_count;
  };
  TaskScope tasks;
  for (int index = 0; index < 3; ++index) tasks.Spawn(answer());
  for (const int expected_count : {0, 1}) {
    simulation_.RunFor(1ms);
    EXPECT_EQ(answer_count, expected_count);
    ASSERT_EQ(confirmations.size(), expected_count + 1);
    confirmations.back()();
  }
  simulation_.RunFor(1ms);
  EXPECT_EQ(answer_count, 3);
  EXPECT_EQ(confirmations.size(), 2);
}

}  // namespace
}  // namespace godwit::membership
