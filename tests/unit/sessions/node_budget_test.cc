#include "sessions/requests/node_budget.h"

#include <list>

#include "unit/sessions/session_fixture.h"

namespace godwit::sessions {
namespace {

class NodeBudgetTest : public SessionFixture {
 protected:
  // Acquires for a new charge of the user `sid` until it is refused, and returns the amount.
  std::size_t AcquireAll(const std::string& sid, Resource resource) {
    ResourceCharge& charge = charges.emplace_back(budget, User{.sid = sid});
    while (charge.CheckAvailable(resource, resource == Resource::kMemoryBytes ? 0 : 1)) {
      charge.Adjust(resource, 1);
    }
    return charge.GetAmount(resource);
  }

  std::shared_ptr<NodeBudget> budget = std::make_shared<NodeBudget>(
      environment, Limits{.max_node_handle_count = 64, .max_node_memory_bytes = 1000});
  std::list<ResourceCharge> charges;
};

TEST_F(NodeBudgetTest, EachUserLeavesHandlesForTheNext) {
  EXPECT_EQ(AcquireAll("first", Resource::kHandles), 48);
  EXPECT_EQ(AcquireAll("first", Resource::kHandles), 0);
  EXPECT_EQ(AcquireAll("second", Resource::kHandles), 12);
  EXPECT_EQ(AcquireAll("third", Resource::kHandles), 3);
  charges.clear();
  EXPECT_EQ(AcquireAll("third", Resource::kHandles), 48);
}

TEST_F(NodeBudgetTest, UserWithHalfOfTheMemoryGetsOnlySessions) {
  EXPECT_EQ(AcquireAll("first", Resource::kMemoryBytes), 501);
  ResourceCharge& charge = charges.front();
  EXPECT_FALSE(charge.CheckAvailable(Resource::kLocks, 1));
  EXPECT_TRUE(charge.CheckAvailable(Resource::kSessions, 1));
  EXPECT_EQ(ResourceCharge(budget, {.sid = "second"}).GetMemoryPressure(), MemoryPressure::kNone);
  charge.Adjust(Resource::kMemoryBytes, 166);
  EXPECT_FALSE(charge.CheckAvailable(Resource::kSessions, 1));
}

TEST_F(NodeBudgetTest, EndedSessionReturnsEverything) {
  const auto describe_amounts = [&] {
    return ResourceCharge(context.budget, {"user", "S-1-5-21-1"}).DescribeAmounts();
  };
  ASSERT_EQ(ChangeLocks(OpenHandle(), {kExclusiveLock}), Status::kSuccess);
  EXPECT_THAT(describe_amounts(), testing::HasSubstr("holds sessions=1 handles=1 locks=1 "));
  ASSERT_EQ(simulation.RunTask(manager.EndSession(std::move(session))), Status::kSuccess);
  EXPECT_THAT(describe_amounts(), testing::HasSubstr("holds sessions=0 handles=0 locks=0 "));
}

}  // namespace
}  // namespace godwit::sessions
