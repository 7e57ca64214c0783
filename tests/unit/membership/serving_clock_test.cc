#include "effects/serving_clock.h"

#include <gtest/gtest.h>

#include "simulation/process.h"

namespace godwit {
namespace {

class ServingClockTest : public testing::Test {
 protected:
  ServingClockTest() {
    timer_.Start(10s, [this] { has_expired_ = true; });
  }

  void ExpectExpiryAfter(Duration delay) {
    simulation_.RunFor(delay - 300ms);
    EXPECT_FALSE(has_expired_);
    simulation_.RunFor(600ms);
    EXPECT_TRUE(has_expired_);
  }

  simulation::Simulation simulation_{1};
  simulation::Process process_{simulation_, NodeId{0}};
  bool can_serve_ = true;
  bool has_expired_ = false;
  ServingClock clock_{process_.GetEventLoop(), [this] { return can_serve_; }};
  Timer timer_{clock_};
};

TEST_F(ServingClockTest, ExcludesAnOutage) {
  simulation_.RunFor(4s);
  can_serve_ = false;
  simulation_.RunFor(60s);
  can_serve_ = true;
  ExpectExpiryAfter(6s);
}

TEST_F(ServingClockTest, ExcludesAPauseOfTheProcess) {
  simulation_.RunFor(4s);
  process_.Pause();
  simulation_.RunFor(60s);
  process_.Resume();
  ExpectExpiryAfter(6s);
}

TEST_F(ServingClockTest, CancelledTimerDoesNotExpire) {
  timer_.Cancel();
  simulation_.RunFor(20s);
  EXPECT_FALSE(has_expired_);
}

}  // namespace
}  // namespace godwit
