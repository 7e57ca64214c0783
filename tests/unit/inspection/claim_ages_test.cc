#include "inspection/claim_ages.h"

#include <gtest/gtest.h>

namespace godwit::inspection {
namespace {

// Supports one timer.
class ManualScheduler final : public Scheduler {
 public:
  Time GetTime() const override { return now_; }
  WallTime GetWallTime() const override { return {}; }
  void Post(Callback /*callback*/) override { FAIL(); }
  TimerId StartTimer(Time deadline, Callback callback) override {
    deadline_ = deadline;
    callback_ = std::move(callback);
    return {};
  }
  void CancelTimer(TimerId /*id*/) override {}

  void RunTimer() {
    now_ = deadline_;
    std::exchange(callback_, nullptr)();
  }

 private:
  Time now_;
  Time deadline_;
  Callback callback_;
};

TEST(ClaimAgesTest, KeepsTheErrorBoundAfterMergingSamples) {
  ManualScheduler scheduler;
  records::ClaimTable claims(Member{NodeId{3}});
  ClaimAges ages(scheduler, claims);
  std::vector<std::pair<locking::EntryId, Time>> allocations;
  for (int second = 0; second < 500'000; ++second) {
    const bool is_idle = second / 20'000 % 2 == 1;
    if (!is_idle) allocations.emplace_back(claims.AllocateIds(1), scheduler.GetTime());
    scheduler.RunTimer();
  }
  for (const auto& [id, time] : allocations) {
    const std::uint64_t expected = (scheduler.GetTime() - time) / 1s;
    ASSERT_LE(ages.GetAgeSeconds(id), expected);
    ASSERT_GE(ages.GetAgeSeconds(id) + std::max<std::uint64_t>(2, expected / 64), expected);
  }
}

}  // namespace
}  // namespace godwit::inspection
