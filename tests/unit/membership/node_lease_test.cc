#include "membership/node_lease.h"

#include <gtest/gtest.h>

#include "simulation/process.h"

namespace godwit::membership {
namespace {

class NodeLeaseTest : public testing::Test {
 protected:
  NodeLeaseTest() { RenewLease(); }

  Time GetNextExpiry() { return process_.GetEventLoop().GetTime() + kLeaseDuration; }
  void RenewLease() {
    simulation_.RunFor(kRenewalInterval);
    lease_.ExtendTo(GetNextExpiry());
  }
  void StepWallClock(Duration step) { simulation_.GetHostClock(NodeId{0}).wall_offset += step; }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, NodeId{0}};
  NodeLease lease_{process_.GetEventLoop()};
};

TEST_F(NodeLeaseTest, ForwardStepInvalidatesTheLeaseUntilALaterRenewal) {
  const Time expiry_of_earlier_renewal = GetNextExpiry();
  StepWallClock(1s);
  EXPECT_FALSE(lease_.IsValid());
  EXPECT_FALSE(lease_.HasExpired());
  lease_.ExtendTo(expiry_of_earlier_renewal);
  EXPECT_FALSE(lease_.IsValid());
  RenewLease();
  EXPECT_TRUE(lease_.IsValid());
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
  StepWallClock(1s);
  EXPECT_FALSE(lease_.IsValid());
}

}  // namespace
}  // namespace godwit::membership
