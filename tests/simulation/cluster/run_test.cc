#include "simulation/cluster/run.h"

#include <future>
#include <set>

#include <gtest/gtest.h>

#include "simulation/cluster/clients.h"
#include "simulation/cluster/fault_history.h"
#include "simulation/cluster/workload.h"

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

Scenario CreateScenarioWithFencing(membership::FencingMethod fencing_method) {
  Scenario scenario;
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  options.membership.node_ids = {NodeId{0}, NodeId{1}, NodeId{2}};
  options.membership.fencing_method = fencing_method;
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  scenario.max_network_latency = scenario.max_storage_latency = 500us;
  return scenario;
}

TEST(PowerLossTest, DeletionSurvivesAFailedSyncAndAPowerLoss) {
  Simulation simulation;
  Cluster cluster(simulation, CreateScenarioWithFencing(membership::FencingMethod::kProcess));
  Clients clients(cluster);
  Volume& volume = simulation.GetVolume();
  const std::string path = GetStoragePath("directory/file");
  volume.WriteFile(path, "");
  volume.CreateHardLink("/storage/link", path);  // A reuse of its number would commit the removal.
  simulation.RunFor(10s);
  ClientSession& session = clients.CreateSession(*cluster.GetRunningDaemons().front());
  simulation.RunTask(session.Start());
  auto handle = simulation.RunTask(session.Open({.path = "directory/file", .access = kReadAccess}));
  ASSERT_TRUE(handle);
  ASSERT_EQ(simulation.RunTask(session.RemovePath("directory/file")), Status::kSuccess);
  std::deque failing_operations{FileOperation::kSync, FileOperation::kOpen};  // After the unlink.
  volume.SetFaultInjector([&](const FileCall& call) -> std::optional<FileFault> {
    if (failing_operations.empty() || call.operation != failing_operations.front() ||
        !call.path.starts_with(kShareDirectory) || volume.FindInode(path)) {
      return std::nullopt;
    }
    failing_operations.pop_front();
    return FileFault();
  });
  ASSERT_EQ(simulation.RunTask(session.Close(*handle)), Status::kUnexpectedIoError);
  ASSERT_FALSE(volume.FindInode(path));
  simulation.RunFor(3s);
  volume.SetFaultInjector({});
  cluster.PowerOffAll();
  simulation.RunFor(30s);
  ASSERT_EQ(cluster.GetRunningDaemons().size(), 3);
  EXPECT_FALSE(volume.FindInode(path));
}

// The tests record faults without injecting them.
class FaultHistoryTest : public testing::Test {
 protected:
  using enum Fault::Severity;

  // Halts node 0 at the time 10 s, and returns 16 s later. No fence succeeds.
  FaultHistoryTest() {
    simulation_.RunFor(10s);
    cluster_.FailFenceAgentFor(60s);
    cluster_.DelayRestart(NodeId{0}, 60s);
    cluster_.GetRunningDaemons().front()->Halt();
    simulation_.RunFor(16s);
  }

  bool HasViolation(void (*check_rule)(Cluster&)) {
    const std::size_t count = cluster_.GetViolations().size();
    check_rule(cluster_);
    return cluster_.GetViolations().size() > count;
  }

  Simulation simulation_;
  Cluster cluster_{simulation_, CreateScenarioWithFencing(membership::FencingMethod::kCommand)};
};

TEST_F(FaultHistoryTest, OnlyAViolatedAssumptionExcusesALateRelease) {
  cluster_.AddFault({"partition", kDisruptive, false, cluster_.GetNodeIds(), 9s, 30s});
  cluster_.AddFault({kShortPause, kTolerated, false, {NodeId{1}, NodeId{2}}, 20s, 21s});
  EXPECT_TRUE(HasViolation(CheckReleaseDeadlines));
  cluster_.AddFault({"stall", kDisruptive, true, {NodeId{1}}, 12s, 13s});
  EXPECT_FALSE(HasViolation(CheckReleaseDeadlines));
}

TEST_F(FaultHistoryTest, OnlyARecentFaultOfItsOwnNodeExcusesAnEviction) {
  cluster_.AddFault({"partition", kDisruptive, false, {NodeId{0}}, 3s, 5s});
  cluster_.AddFault({kShortPause, kTolerated, false, {NodeId{0}}, 8s, 10s});
  cluster_.AddFault({"kill", kFailure, false, {NodeId{1}}, 9s, 9s});
  EXPECT_TRUE(HasViolation(CheckEvictionCauses));
  cluster_.AddFault({kShortPause, kTolerated, false, {NodeId{0}}, 6s, 8s});
  EXPECT_FALSE(HasViolation(CheckEvictionCauses));
}

}  // namespace
}  // namespace godwit::simulation
