#include <gtest/gtest.h>

#include "unit/membership/test_cluster.h"

namespace godwit::membership {
namespace {

constexpr int kNodeCount = 5;

// Starts a fault, and returns the function that ends it.
Callback StartRandomFault(TestCluster& cluster) {
  simulation::Random& random = cluster.GetRandom();
  const auto draw_index = [&] { return static_cast<int>(random.DrawBelow(kNodeCount)); };
  const int index = draw_index();
  simulation::Process& process = cluster.GetDaemon(index).process;
  switch (random.DrawBelow(4)) {
    case 0:
      cluster.CrashNode(index);
      return [&cluster, index] { cluster.nodes[index].is_supervised = true; };
    case 1:
      process.Pause();
      return [&process] { process.Resume(); };
    case 2:
      cluster.CutLinks({index, draw_index()}, {draw_index(), draw_index(), draw_index()});
      return [&cluster] { cluster.RestoreLinks(); };
    default:
      const auto stall = random.DrawBool(0.3) ? cluster.StallStorage()
                                              : cluster.StallStorage(process.GetMember().id);
      return [&cluster, stall] { cluster.EndStall(stall); };
  }
}

// TestCluster checks the leases throughout.
TEST(RandomFaultTest, AllNodesRejoinAfterOverlappingFaults) {
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(kNodeCount, static_cast<FencingMethod>(seed % 3), seed);
    simulation::Random& random = cluster.GetRandom();
    cluster.has_kill_timer = seed % 2 == 0;
    cluster.fence_agent = [](Member, Host::FenceCompletion completion) { completion({}); };
    cluster.StartAllNodes();
    cluster.GetVolume().SetFaultInjector([&](const auto&) -> std::optional<simulation::FileFault> {
      if (!random.DrawBool(0.005)) return std::nullopt;
      return simulation::FileFault{.is_applied = random.DrawBool(0.5)};
    });
    for (int fault_count = 0; fault_count < 20; ++fault_count) {
      Callback end_fault = StartRandomFault(cluster);
      cluster.Schedule(random.DrawDuration(0s, 9s), std::move(end_fault));
      cluster.RunFor(random.DrawDuration(0s, 5s));
    }
    cluster.GetVolume().SetFaultInjector(nullptr);
    cluster.RunFor(12s);
    ASSERT_TRUE(cluster.WaitForMembers(MakeRange(0, kNodeCount), 12s));
    const cluster_log::View view = cluster.latest_view;
    cluster.RunFor(10s);
    ASSERT_EQ(cluster.latest_view, view);
  }
}

}  // namespace
}  // namespace godwit::membership
