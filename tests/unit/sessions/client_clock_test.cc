#include "sessions/client_clock.h"

#include <gtest/gtest.h>

namespace godwit::sessions {
namespace {

using membership::kLeaseDuration;

class ClientClockTest : public testing::Test {
 protected:
  // Advances both clocks by `duration`, and returns the result for a request at that time.
  Duration SendRequestAfter(Duration duration) {
    node_time_ += duration;
    client_time_ += duration;
    clock_.AddSample(client_time_, node_time_, expiry_);
    return clock_.GetRemainingTime(client_time_, node_time_, expiry_);
  }
  void RenewLeaseAfter(Duration delay) { expiry_ = node_time_ + delay + kLeaseDuration; }

  ClientClock clock_;
  Time node_time_{100s};
  Duration client_time_ = 5000s;
  Time expiry_ = node_time_ + 2s;
};

TEST_F(ClientClockTest, ConfirmsOnlyARenewalThatFollowsARequest) {
  EXPECT_EQ(SendRequestAfter(0s), 0s);
  EXPECT_EQ(SendRequestAfter(100ms), 0s);
  RenewLeaseAfter(50ms);
  EXPECT_EQ(SendRequestAfter(1050ms), kLeaseDuration - 1s);
  EXPECT_EQ(SendRequestAfter(2s), 0s);
}

TEST_F(ClientClockTest, SubtractsAPauseThatTheNodesClockOmits) {
  SendRequestAfter(0s);
  RenewLeaseAfter(50ms);
  client_time_ += 2s;
  EXPECT_EQ(SendRequestAfter(550ms), kLeaseDuration - 2500ms);
  client_time_ += 60s;
  EXPECT_EQ(SendRequestAfter(100ms), 0s);
}

TEST_F(ClientClockTest, IgnoresAnOldRequest) {
  SendRequestAfter(0s);
  RenewLeaseAfter(60s);
  EXPECT_EQ(SendRequestAfter(61s), 0s);
}

}  // namespace
}  // namespace godwit::sessions
