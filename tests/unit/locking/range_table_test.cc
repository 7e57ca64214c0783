#include "locking/range_table.h"

#include <bit>

#include <gmock/gmock.h>

namespace godwit::locking {
namespace {

using enum RangeMode;
using enum RangeOutcome;
using testing::ElementsAre;
using testing::IsEmpty;

// The handles 10 to 19 belong to one session, 20 to 29 to another, and so on. Each of the handles
// 1 to 9 has a session of its own.
class RangeTableTest : public testing::Test {
 protected:
  Version GetVersion() const { return {Generation{1}, SequenceNumber{last_id}}; }

  RangeEntry Acquire(std::uint64_t owner, RangeLock lock, bool is_blocking, RangeOutcome expected) {
    const RangeEntry entry{EntryId{++last_id}, EntryId{owner}, lock};
    const SessionId session{IsReservation(lock.mode) ? 0 : owner < 10 ? owner : owner / 10 * 10};
    EXPECT_EQ(table.Acquire({entry.id, entry.owner, {lock}, is_blocking, session, GetVersion()}),
              expected)
        << "request " << last_id;
    return entry;
  }
  RangeEntry Try(std::uint64_t owner, RangeMode mode, RangeOutcome expected,
                 ByteRange range = {0, 10}) {
    return Acquire(owner, {range, mode}, /*is_blocking=*/false, expected);
  }
  RangeEntry Enqueue(std::uint64_t owner, RangeMode mode, ByteRange range = {0, 10}) {
    return Acquire(owner, {range, mode}, /*is_blocking=*/true, kWaiting);
  }

  std::vector<Resolution> FinishWork() {
    std::vector<Resolution> resolutions;
    for (; table.HasWork(); ++step_count) table.ContinueWork(1, GetVersion(), resolutions);
    return resolutions;
  }

  std::vector<Resolution> Release(const RangeEntry& entry) {
    table.Release(entry);
    return FinishWork();
  }

  // A pass over the queue for each change would take thousands of steps per waiter.
  void ExpectLogarithmicStepCount(std::size_t waiter_count) const {
    EXPECT_LT(step_count, 2 * std::bit_width(waiter_count) * waiter_count);
  }

  RangeTable table;
  std::uint64_t last_id = 0;
  std::size_t step_count = 0;
};

constexpr std::size_t kLargeCount = 30'000;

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

TEST_F(RangeTableTest, OnlyTheSessionThatBlocksAWaiterOvertakesIt) {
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

TEST_F(RangeTableTest, SecondHandleOfASessionPassesTheWriterThatWaitsForTheFirst) {
  const RangeEntry first = Try(10, kShared, kGranted);
  const RangeEntry writer = Enqueue(2, kExclusive);
  const RangeEntry second = Acquire(11, {{0, 10}, kShared}, /*is_blocking=*/true, kGranted);
  EXPECT_THAT(Release(first), IsEmpty());
  EXPECT_THAT(Release(second), ElementsAre(MakeGrant(writer)));
}

TEST_F(RangeTableTest, LockThatPassedAWriterLetsNoFurtherRequestPass) {
  const RangeEntry first = Try(10, kShared, kGranted, {0, 1});
  const RangeEntry writer = Enqueue(2, kExclusive);
  const RangeEntry second = Try(10, kShared, kGranted, {1, 1});
  EXPECT_THAT(Release(first), IsEmpty());
  Try(10, kShared, kRefused, {0, 1});
  Acquire(11, {{0, 1}, kShared}, /*is_blocking=*/true, kRefused);
  EXPECT_THAT(Release(second), ElementsAre(MakeGrant(writer)));
}

TEST_F(RangeTableTest, WaiterIsRefusedOnceOnlyItsOwnSessionKeepsItWaiting) {
  const RangeEntry first = Try(10, kShared, kGranted, {0, 1});
  Enqueue(2, kExclusive);
  Try(10, kShared, kGranted, {1, 1});
  Release(first);
  const RangeEntry foreign = Try(3, kExclusive, kGranted, {10, 1});
  const RangeEntry request = Enqueue(11, kShared, {5, 10});
  EXPECT_THAT(Release(foreign), ElementsAre(Resolution{request.id, false}));
}

TEST_F(RangeTableTest, GrantToASessionDoesNotRefuseItsOtherWaiters) {
  RangeEntry holder = Try(10, kExclusive, kGranted);
  for (const RangeEntry& waiter :
       {Enqueue(11, kShared), Enqueue(12, kExclusive), Enqueue(13, kShared)}) {
    EXPECT_THAT(Release(std::exchange(holder, waiter)), ElementsAre(MakeGrant(waiter)));
  }
}

TEST_F(RangeTableTest, DowngradePassesTheWaitersThatWereQueuedBeforeTheGrant) {
  const RangeEntry holder = Try(1, kExclusive, kGranted);
  const RangeEntry first = Enqueue(2, kExclusive);
  Enqueue(3, kExclusive);
  EXPECT_THAT(Release(holder), ElementsAre(MakeGrant(first)));
  Try(2, kShared, kRefused, {5, 10});
  Try(2, kShared, kGranted);
  EXPECT_THAT(Release(first), IsEmpty());
  Try(2, kShared, kRefused);
}

TEST_F(RangeTableTest, AdvancesAQueueWithoutVisitingItOrAnother) {
  RangeEntry holder = Try(1, kExclusive, kGranted, {0, 1});
  std::vector<RangeEntry> writers(kLargeCount);
  for (RangeEntry& writer : writers) writer = Enqueue(20, kExclusive, {0, 1});
  Try(1, kShared, kGranted, {1, 1});
  Enqueue(20, kExclusive, {1, 1});
  for (std::size_t count = 0; count < kLargeCount; ++count) Enqueue(30, kShared, {1, 1});

  for (const RangeEntry& writer : writers) {
    ASSERT_THAT(Release(std::exchange(holder, writer)), ElementsAre(MakeGrant(writer)));
  }
  ExpectLogarithmicStepCount(kLargeCount);
}

TEST_F(RangeTableTest, RemovesTheCausesOfManyWaitersInEitherOrder) {
  for (const bool is_reversed : {false, true}) {
    SCOPED_TRACE(is_reversed);
    table = {};
    step_count = 0;
    std::vector<RangeEntry> causes;
    causes.reserve(2 * kLargeCount);
    for (std::uint64_t offset = 0; offset < kLargeCount; ++offset) {
      causes.push_back(Try(1, kExclusive, kGranted, {offset, 1}));
    }
    for (std::size_t count = 0; count < kLargeCount; ++count) {
      causes.push_back(Enqueue(2, kExclusive, {0, kLargeCount}));
    }
    for (std::size_t count = 0; count < kLargeCount; ++count) Enqueue(3, kShared, {0, kLargeCount});
    if (is_reversed) std::ranges::reverse(causes);

    for (const RangeEntry& cause : causes) Release(cause);
    EXPECT_EQ(table.GetGranted().size(), kLargeCount);
    EXPECT_THAT(table.GetWaiters(), IsEmpty());
    ExpectLogarithmicStepCount(2 * kLargeCount);
  }
}

TEST_F(RangeTableTest, GrantsManyWaitersInPortionsAndInOrder) {
  const RangeEntry holder = Try(1, kExclusive, kGranted);
  std::vector<Resolution> expected(100);
  for (Resolution& grant : expected) grant = MakeGrant(Enqueue(2, kShared));
  table.Release(holder);
  std::vector<Resolution> actual;
  table.ContinueWork(10, GetVersion(), actual);
  EXPECT_EQ(actual.size(), 10);
  Try(3, kExclusive, kRefused);
  std::ranges::copy(FinishWork(), std::back_inserter(actual));
  EXPECT_EQ(actual, expected);
}

TEST_F(RangeTableTest, IndexesManyRestoredRangesInPortions) {
  std::vector<RangeEntry> entries;
  while (++last_id <= kLargeCount) {
    entries.push_back({EntryId{last_id}, EntryId{1}, {{last_id, 1}, kExclusive}});
  }
  table.Restore(entries);
  EXPECT_FALSE(table.IsComplete());
  EXPECT_EQ(table.GetGranted(), entries);
  FinishWork();
  EXPECT_EQ(step_count, kLargeCount);
  Try(2, kShared, kRefused, {kLargeCount, 1});
}

TEST(RangeIndexTest, SearchSkipsTheSubtreesThatTheSummaryExcludes) {
  struct Entry {
    bool GetSummary() const { return is_marked; }
    static bool MergeSummaries(bool left, bool right) { return left || right; }

    ByteRange range;
    EntryId id{};
    bool is_marked = false;
  };
  RangeIndex<Entry> index;
  for (std::uint64_t id = 1; id <= kLargeCount; ++id)
    index.Insert({{id, 1}, EntryId{id}, id == 77});
  std::size_t visit_count = 0;
  const Entry* marked = index.Find({{0, kLargeCount}}, std::identity(), [&](const Entry& entry) {
    ++visit_count;
    return entry.is_marked;
  });
  ASSERT_NE(marked, nullptr);
  EXPECT_EQ(marked->id, EntryId{77});
  EXPECT_LT(visit_count, 4 * std::bit_width(kLargeCount));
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
