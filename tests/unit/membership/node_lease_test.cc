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
  EXPECT_TRUE(lease_.IsValid());
  EXPECT_EQ(lease_.GetRemainingTime(), kLeaseDuration - 1s);
  StepWallClock(kLeaseDuration - 1s);
  EXPECT_FALSE(lease_.IsValid());
  EXPECT_FALSE(lease_.HasExpired());
  RenewLease();
  EXPECT_EQ(lease_.GetRemainingTime(), kLeaseDuration);
}

TEST_F(NodeLeaseTest, BackwardStepNeitherEndsNorExtendsTheLease) {
  StepWallClock(-3600s);
  EXPECT_TRUE(lease_.IsValid());
  simulation_.RunFor(kLeaseDuration);
  EXPECT_FALSE(lease_.IsValid());
}

TEST_F(NodeLeaseTest, EarlierBackwardStepDoesNotHideAForwardStep) {
  StepWallClock(-3600s);
  RenewLease();
  StepWallClock(kLeaseDuration);
  EXPECT_FALSE(lease_.IsValid());
}

}  // namespace
}  // namespace godwit::membership
