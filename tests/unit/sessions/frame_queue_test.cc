#include "sessions/requests/frame_queue.h"

#include <map>

#include <gmock/gmock.h>

#include "sessions/requests/node_budget.h"
#include "unit/sessions/session_fixture.h"

namespace godwit::sessions {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kCapacity = 1200;
constexpr std::size_t kFrameSize = 100;

class FrameQueueTest : public SessionFixture {
 protected:
  void ReserveFrame(const std::string& user, int index) {
    reservations[index] =
        budget->GetFrameQueue().ReserveFrame(ResourceCharge(budget, {.sid = user}), kFrameSize,
                                             [this, index] { admitted_indexes.push_back(index); });
  }

  std::shared_ptr<NodeBudget> budget =
      std::make_shared<NodeBudget>(environment, Limits{.max_node_memory_bytes = kCapacity});
  ResourceCharge others{budget, {.sid = "others"}};
  std::vector<int> admitted_indexes;
  std::map<int, std::shared_ptr<void>> reservations;
};

TEST_F(FrameQueueTest, FramesWaitInOrderForTheMemoryAboveAQuarter) {
  others.Adjust(Resource::kMemoryBytes, kCapacity * 3 / 4 - kFrameSize);
  for (int index = 0; index < 3; ++index) ReserveFrame(std::to_string(index), index);
  EXPECT_THAT(admitted_indexes, ElementsAre(0));
  EXPECT_EQ(budget->GetFreeAmount(Resource::kMemoryBytes), kCapacity / 4);
  simulation.RunFor(FrameQueue::kProgressTimeout / 2);
  EXPECT_THAT(admitted_indexes, ElementsAre(0));
  others.Adjust(Resource::kMemoryBytes, -4 * static_cast<std::ptrdiff_t>(kFrameSize));
  ReserveFrame("3", 3);
  reservations.erase(1);
  simulation.RunFor(FrameQueue::kCheckInterval * 3 / 2);
  EXPECT_THAT(admitted_indexes, ElementsAre(0, 2, 3));
}

TEST_F(FrameQueueTest, IncompleteFramesOfOneUserDelayNoOther) {
  for (int index = 0; index < 20; ++index) ReserveFrame("first", index);
  EXPECT_EQ(admitted_indexes.size(), 4);
  simulation.RunFor(10s);
  EXPECT_EQ(admitted_indexes.size(), 5);
  ReserveFrame("second", 20);
  EXPECT_EQ(admitted_indexes.back(), 20);
}

TEST_F(FrameQueueTest, OverdraftsAdmitOneFrameAtATimeWhileTheMemoryStaysFull) {
  others.Adjust(Resource::kMemoryBytes, kCapacity);
  ReserveFrame("first", 0);
  ReserveFrame("first", 1);
  ReserveFrame("second", 2);
  EXPECT_THAT(admitted_indexes, IsEmpty());
  simulation.RunFor(FrameQueue::kCheckInterval * 3 / 2);
  EXPECT_THAT(admitted_indexes, ElementsAre(0));
  simulation.RunFor(1s);
  EXPECT_THAT(admitted_indexes, ElementsAre(0, 2));
  reservations.erase(0);
  simulation.RunFor(1s);
  EXPECT_THAT(admitted_indexes, ElementsAre(0, 2, 1));
}

TEST_F(FrameQueueTest, IncompleteOverdraftsOfOneUserTakeASixteenthOfTheBudget) {
  budget = std::make_shared<NodeBudget>(environment,
                                        Limits{.max_node_memory_bytes = 16 * (3 * kFrameSize)});
  ResourceCharge downloads(budget, {.sid = "others"});
  downloads.Adjust(Resource::kMemoryBytes, 16 * (3 * kFrameSize));
  for (int index = 0; index < 5; ++index) ReserveFrame("first", index);
  simulation.RunFor(10s);
  EXPECT_THAT(admitted_indexes, ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace godwit::sessions
