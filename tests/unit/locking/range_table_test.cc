#include "locking/range_table.h"

#include <ctime>

#include <gmock/gmock.h>

namespace godwit::locking {
namespace {

using enum RangeMode;
using enum RangeOutcome;
using testing::ElementsAre;
using testing::IsEmpty;

class RangeTableTest : public testing::Test {
 protected:
  RangeEntry Acquire(std::uint64_t owner, RangeLock lock, bool is_blocking, RangeOutcome expected) {
    const RangeEntry entry{EntryId{++last_id}, EntryId{owner}, lock};
    EXPECT_EQ(table.Acquire({entry.id, entry.owner, {lock}, is_blocking}), expected)
        << "request " << last_id;
    return entry;
  }
  RangeEntry Try(std::uint64_t owner, RangeMode mode, RangeOutcome expected,
                 ByteRange range = {0, 10}) {
    return Acquire(owner, {range, mode}, /*is_blocking=*/false, expected);
  }
  RangeEntry Enqueue(std::uint64_t owner, RangeMode mode) {
    return Acquire(owner, {{0, 10}, mode}, /*is_blocking=*/true, kWaiting);
  }

  std::vector<Resolution> Release(const RangeEntry& entry) {
    std::vector<Resolution> resolutions;
    table.Release(entry, resolutions);
    return resolutions;
  }

  RangeTable table;
  std::uint64_t last_id = 0;
};

Resolution MakeGrant(const RangeEntry& entry) { return {entry.id, true}; }

TEST(ByteRangeTest, DetectsOverlapInEitherArgumentOrder) {
  struct TestCase {
    const char* name;
    ByteRange left, right;
    bool expected;
  };
  constexpr TestCase kTestCases[] = {
      {"adjacent", {0, 10}, {10, 10}, false},
      {"one common offset", {0, 11}, {10, 10}, true},
      {"maximum offset", {1, UINT64_MAX}, {UINT64_MAX, 1}, true},
      {"empty inside", {10, 0}, {9, 2}, true},
      {"empty at the start", {10, 0}, {10, 2}, false},
      {"both empty", {10, 0}, {10, 0}, false},
  };
  for (const auto& [name, left, right, expected] : kTestCases) {
    SCOPED_TRACE(name);
    EXPECT_EQ(HasOverlap(left, right), expected);
    EXPECT_EQ(HasOverlap(right, left), expected);
  }
}

TEST_F(RangeTableTest, GrantsWaitersInOrderAndSharedOnesTogether) {
  const RangeEntry holder = Try(1, kExclusive, kGranted);
  const RangeEntry first = Enqueue(2, kExclusive);
  const RangeEntry second = Enqueue(3, kShared);
  const RangeEntry third = Enqueue(4, kShared);
  const RangeEntry fourth = Enqueue(5, kExclusive);
  EXPECT_THAT(Release(holder), ElementsAre(MakeGrant(first)));
  EXPECT_THAT(Release(first), ElementsAre(MakeGrant(second), MakeGrant(third)));
  EXPECT_THAT(Release(second), IsEmpty());
  EXPECT_THAT(Release(third), ElementsAre(MakeGrant(fourth)));
}

TEST_F(RangeTableTest, OnlyTheHandleThatBlocksAWaiterOvertakesIt) {
  Try(1, kShared, kGranted);
  const RangeEntry writer = Enqueue(2, kExclusive);
  Try(3, kShared, kRefused);
  Try(3, kExclusive, kGranted, {20, 10});
  Try(3, kRead, kGranted);
  Try(1, kShared, kGranted);
  const RangeEntry reader = Enqueue(3, kShared);
  EXPECT_THAT(Release(writer), ElementsAre(MakeGrant(reader)));
}

TEST_F(RangeTableTest, ReservationDelaysLockAndLaterIoCannotStarveIt) {
  const RangeEntry write = Try(1, kWrite, kGranted);
  const RangeEntry lock = Try(2, kExclusive, kWaiting);
  const RangeEntry read = Try(3, kRead, kWaiting);
  EXPECT_THAT(Release(write), ElementsAre(MakeGrant(lock), Resolution{read.id, false}));
}

// With a pass over the queue for each removal, this takes about 30 s of processor time.
TEST_F(RangeTableTest, RemovesManyWaitersAndUnrelatedLocksInLinearTime) {
  const std::clock_t start_time = std::clock();
  Try(1, kExclusive, kGranted);
  std::vector<RangeEntry> locks(20'000);
  for (RangeEntry& lock : locks) lock = Try(2, kShared, kGranted, {10, 1});
  std::vector<RangeEntry> waiters(2 * locks.size());
  for (RangeEntry& waiter : waiters) waiter = Enqueue(3, kShared);

  std::vector<Resolution> resolutions;
  for (std::size_t index = 0; index < locks.size(); ++index) {
    table.Release(locks[index], resolutions);
    table.Expire(waiters[index].id, resolutions);
    ASSERT_TRUE(table.Cancel(waiters.rbegin()[index].id, resolutions));
    ASSERT_LT(std::clock() - start_time, 5 * CLOCKS_PER_SEC);
  }
  EXPECT_EQ(resolutions.size(), locks.size());
  EXPECT_EQ(table.GetSize(), 1);
}

TEST_F(RangeTableTest, RefusedMultipleRangeRequestRetainsNothing) {
  Try(1, kExclusive, kGranted);
  EXPECT_EQ(table.Acquire({EntryId{50}, EntryId{2}, {{{20, 1}, kExclusive}, {{5, 1}, kShared}}}),
            kRefused);
  EXPECT_EQ(table.GetSize(), 1U);
}

TEST_F(RangeTableTest, DelayedNonBlockingLockCausesNoRefusalUntilItIsGranted) {
  const RangeEntry write = Try(1, kWrite, kGranted);
  const RangeEntry withdrawn = Try(2, kExclusive, kWaiting);
  const RangeEntry second = Try(3, kExclusive, kWaiting);
  const RangeEntry third = Try(4, kExclusive, kWaiting);
  EXPECT_THAT(Release(withdrawn), IsEmpty());
  EXPECT_THAT(Release(write), ElementsAre(MakeGrant(second), Resolution{third.id, false}));
}

}  // namespace
}  // namespace godwit::locking
