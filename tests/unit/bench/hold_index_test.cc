#include "bench/checker/hold_index.h"

#include <algorithm>
#include <random>
#include <set>

#include <gtest/gtest.h>

namespace godwit::bench {
namespace {

TEST(HoldIndexTest, FindsTheSameHoldsAsAnExhaustiveSearch) {
  std::mt19937 random(1);
  std::vector<Hold> holds;
  for (OperationIndex index = 0; index < 1000; ++index) {
    const Timestamp start(random() % 1000 * 1ms);
    const Timestamp end = start - 10ms + static_cast<int>(random() % 100) * 1ms;
    const Range range{random() % 200, random() % 128 >> random() % 8};
    holds.push_back({{start, end}, range, index, static_cast<HoldKinds>(random() % 8)});
  }
  HoldIndex index(holds);

  std::ranges::sort(holds, {}, [](const Hold& hold) { return hold.interval.start; });
  for (const Hold& query : holds) {
    std::set<OperationIndex> expected;
    for (const Hold& hold : holds) {
      if (&hold != &query && (hold.kinds & query.kinds) != 0 &&
          hold.interval.start < query.interval.end && query.interval.start < hold.interval.end &&
          hold.range.offset < query.range.offset + query.range.length &&
          query.range.offset < hold.range.offset + hold.range.length) {
        expected.insert(hold.operation);
      }
    }
    std::set<OperationIndex> actual;
    index.Find(query, [&](const Hold& hold) { return !actual.insert(hold.operation).second; });
    ASSERT_EQ(actual, expected) << "query=" << query.operation;
  }
}

}  // namespace
}  // namespace godwit::bench
