#include "simulation/cluster/run.h"

#include <future>
#include <set>

#include <gtest/gtest.h>

namespace godwit::simulation {
namespace {

// The second run has another thread's heap, which exposes a dependence on pointer values.
TEST(RunTest, SeedDeterminesTheWholeTrace) {
  std::set<std::uint64_t> hashes;
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    auto repetition = std::async(std::launch::async, [seed] { return RunSeed(seed); });
    const RunResult expected = RunSeed(seed);
    const RunResult actual = repetition.get();
    EXPECT_EQ(actual.trace_hash, expected.trace_hash);
    EXPECT_EQ(actual.counts, expected.counts);
    EXPECT_TRUE(hashes.insert(expected.trace_hash).second);
  }
}

}  // namespace
}  // namespace godwit::simulation
