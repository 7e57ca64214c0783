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

TEST(RunTest, ConnectionsMoveWithTheirLeasesAndLocksUnderFaults) {
  std::map<std::string_view, std::uint64_t> counts;
  for (std::uint64_t seed = kFirstMoveSeed; seed < kFirstMoveSeed + 60; ++seed) {
    const RunResult result = RunSeed(seed);
    EXPECT_EQ(result.violations, std::vector<std::string>()) << "seed=" << seed;
    for (const auto& [name, count] : result.counts) counts[name] += count;
  }
  for (const char* name :
       {"client.moved_connection", "handover.aborted", "handover.destination_lost"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace godwit::simulation
