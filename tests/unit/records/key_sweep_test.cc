#include "records/master/key_sweep.h"

#include <gtest/gtest.h>

#include "simulation/process.h"
#include "simulation/simulation.h"

namespace godwit::records {
namespace {

TEST(KeySweepTest, VisitsEachKeyOnceInBatches) {
  simulation::Simulation simulation;
  simulation::Process process(simulation, NodeId{0});
  std::vector<RecordKey> keys;
  while (keys.size() <= 2 * KeySweep::kBatchSize) keys.push_back(MakeFileKey(1, keys.size()));
  std::vector<RecordKey> visited_keys;
  KeySweep sweep(process.GetEnvironment().scheduler,
                 [&](const RecordKey& key) { visited_keys.push_back(key); });

  sweep.Start(keys);
  sweep.Start({MakeFileKey(2, 0)});
  EXPECT_EQ(visited_keys.size(), KeySweep::kBatchSize);
  simulation.RunFor(1s);
  EXPECT_TRUE(visited_keys == keys);

  sweep.Start({MakeFileKey(2, 0)});
  EXPECT_TRUE(visited_keys.back() == MakeFileKey(2, 0));
}

}  // namespace
}  // namespace godwit::records
