#include "sessions/requests/request_window.h"

#include <list>

#include "unit/sessions/session_fixture.h"

namespace godwit::sessions {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr RequestCost kBlockedTransfer{kMebibyte, HandleId{1}};
constexpr RequestCost kOtherTransfer{kMebibyte, HandleId{2}};

class RequestWindowTest : public SessionFixture {
 protected:
  // Starts requests as a front end would, and returns their count.
  std::size_t StartUntilStopped(RequestCost cost) {
    std::size_t count = 0;
    for (; !window.IsFull() && window.CheckAdmission(cost); ++count) {
      requests.emplace_back(window, cost, [this] { ++slow_count; });
    }
    return count;
  }

  // Fills the backlog of kBlockedTransfer's handle, and then the window.
  void FillBacklog() {
    ASSERT_EQ(StartUntilStopped(kBlockedTransfer), 3);
    simulation.RunFor(kSlowRequestAge + 1ms);
    ASSERT_GE(StartUntilStopped(kBlockedTransfer), 125);
    ASSERT_TRUE(window.IsFull());
  }

  void LimitMemory(std::size_t byte_count) {
    window.SetUser(
        std::make_shared<NodeBudget>(environment, Limits{.max_node_memory_bytes = byte_count}), {});
  }

  RequestWindow window{manager.GetSlowRequestMonitor(), 8, 3 * kMebibyte};
  std::list<RequestWindow::Request> requests;
  int slow_count = 0;
};

TEST_F(RequestWindowTest, CapacityDoublesWhileRequestsAreSlow) {
  for (const std::size_t expected_count : {8, 16, 32}) {
    EXPECT_EQ(StartUntilStopped({}), expected_count);
    simulation.RunFor(kSlowRequestAge + 1ms);
  }
  EXPECT_EQ(slow_count, 8 + 16 + 32);
  requests.clear();
  EXPECT_EQ(StartUntilStopped({}), 8);
}

TEST_F(RequestWindowTest, WaitingRequestIsNeitherCountedNorSlow) {
  ASSERT_EQ(StartUntilStopped({}), 8);
  for (RequestWindow::Request& request : requests) request.MarkWaiting();
  simulation.RunFor(2 * kSlowRequestAge);
  EXPECT_EQ(slow_count, 0);
  EXPECT_EQ(StartUntilStopped({}), 8);
}

TEST_F(RequestWindowTest, RefusesOnlyTheTransfersOfAStalledHandle) {
  FillBacklog();
  simulation.RunFor(3s);
  EXPECT_FALSE(window.IsFull());
  EXPECT_FALSE(window.CheckAdmission(kBlockedTransfer));
  EXPECT_TRUE(window.CheckAdmission(kOtherTransfer));
}

TEST_F(RequestWindowTest, SlowStorageGivesBackpressureInsteadOfRefusals) {
  FillBacklog();
  const std::size_t initial_count = requests.size();
  for (int index = 0; index < 100; ++index) {
    requests.pop_front();
    simulation.RunFor(1s);
    ASSERT_TRUE(window.CheckAdmission(kBlockedTransfer));
    StartUntilStopped(kBlockedTransfer);
    ASSERT_LE(requests.size(), initial_count + 2);
  }
}

TEST_F(RequestWindowTest, UserAtTheMemoryLimitCanSendOnlySmallRequests) {
  LimitMemory(64 * kMebibyte);
  ASSERT_TRUE(window.SetBufferedBytes(25 * kMebibyte));
  EXPECT_EQ(StartUntilStopped(kOtherTransfer), 1);
  requests.clear();
  ASSERT_TRUE(window.SetBufferedBytes(35 * kMebibyte));
  EXPECT_FALSE(window.CheckAdmission(kOtherTransfer));
  EXPECT_TRUE(window.CheckAdmission({.byte_count = 4096}));
  EXPECT_FALSE(window.SetBufferedBytes(45 * kMebibyte));
  EXPECT_TRUE(window.SetBufferedBytes(44 * kMebibyte));
}

TEST_F(RequestWindowTest, MemoryOfOtherUsersEndsNoSession) {
  const auto budget =
      std::make_shared<NodeBudget>(environment, Limits{.max_node_memory_bytes = 64 * kMebibyte});
  window.SetUser(budget, {.sid = "first"});
  ResourceCharge others(budget, {.sid = "second"});
  others.Adjust(Resource::kMemoryBytes, 64 * kMebibyte);
  EXPECT_TRUE(window.SetBufferedBytes(kMebibyte));
}

}  // namespace
}  // namespace godwit::sessions
