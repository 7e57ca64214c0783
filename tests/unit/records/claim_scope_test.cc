#include <random>

#include <gtest/gtest.h>

#include "records/origin/claim_table.h"

namespace godwit::records {
namespace {

TEST(ClaimScopeTest, ScopeConflictsWithWhateverARangeConflictsWith) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_range = [&](std::size_t mode_count) {
      return locking::RangeLock{{random() % 1000, random() % 20},
                                locking::kRangeModes.at(random() % mode_count)};
    };
    ClaimTable claims({});
    HandleClaim& handle = claims.AddHandle({});
    // Many locks, and a few reservations.
    std::vector<locking::RangeLock> ranges(random() % 150);
    std::ranges::generate(ranges, [&] { return draw_range(2); });
    for (std::uint64_t count = 1 + random() % 3; count > 0; --count)
      ranges.push_back(draw_range(locking::kRangeModes.size()));
    for (const locking::RangeLock range : ranges)
      handle.AddRange({.id = claims.AllocateIds(1), .owner = handle.open.id, .lock = range});

    const locking::Scope scope = handle.file->GetScope();
    for (const locking::RangeLock held : ranges) {
      for (const locking::RangeMode mode : locking::kRangeModes) {
        if (!HasOverlap(held.range, held.range) || !HasModeConflict(mode, held.mode, false))
          continue;
        ASSERT_TRUE(scope.HasRangeConflict({held.range, mode}))
            << "seed=" << seed << " held=" << int{ToInteger(held.mode)}
            << " requested=" << int{ToInteger(mode)};
      }
    }
    claims.RemoveHandle(handle);
  }
}

}  // namespace
}  // namespace godwit::records
