#include "unit/membership/test_cluster.h"

#include <numeric>

#include <gtest/gtest.h>

#include "cluster_log/encoding.h"

namespace godwit::membership {

using cluster_log::View;
using simulation::Loop;

namespace {

MountNames GetDefaultMounts(Member member) { return {fmt::to_string(member.incarnation)}; }

}  // namespace

NodeIndexes MakeRange(int begin, int end) {
  NodeIndexes indexes(end - begin);
  std::iota(indexes.begin(), indexes.end(), begin);
  return indexes;
}

TestDaemon::TestDaemon(TestCluster& cluster, int index)
    : process(cluster, static_cast<NodeId>(index)), cluster_(cluster), index_(index) {
  const auto handle_lease = [this](Time expiry, WallTime /*wall_expiry*/) {
    lease_expiry_ = expiry;
    cluster_.CheckLeases();
  };
  membership.emplace(
      process.GetEnvironment(Loop::kControl), cluster.nodes[index].options,
      process.GetStorage(Loop::kControl), process.GetDatagramTransport(), *this,
      process.GetEventLoop(Loop::kRecord),
      Listener{[this](const View& new_view) { HandleView(new_view); }, handle_lease,
               [this](bool is_overloaded) { is_any_member_overloaded = is_overloaded; },
               [this](std::vector<Member> members) { suspects = std::move(members); },
               [this](bool has_lost_contact) { is_isolated = has_lost_contact; }});
  membership->Start();
}

ProcessIdentity TestDaemon::GetIdentity() const { return cluster_.nodes[index_].identity; }

void TestDaemon::ArmKillTimer(Time deadline) {
  kill_deadline_ = deadline;
  cluster_.Schedule(deadline - GetTime(), [this, deadline] {
    if (cluster_.has_kill_timer && deadline == kill_deadline_) process.Kill();
  });
}

void TestDaemon::IdentifyMounts(MountCompletion completion) {
  process.GetEventLoop(Loop::kControl)
      .Post(std::bind_front(std::move(completion), cluster_.nodes[index_].mounts.value_or(
                                                       GetDefaultMounts(process.GetMember()))));
}

void TestDaemon::RunFenceAgent(AgentAction action, Member target, const MountNames& mounts,
                               Duration timeout, FenceCompletion completion) {
  if (cluster_.nodes[index_].options.fencing_method == FencingMethod::kCephFs) {
    EXPECT_EQ(mounts, GetDefaultMounts(target));
  }
  auto post_result =
      [this, completion = std::move(completion)](const Result<void, std::string>& result) mutable {
        process.GetEventLoop(Loop::kControl).Post(std::bind_front(std::move(completion), result));
      };
  cluster_.agent_timeout = timeout;
  if (action == AgentAction::kFence) return cluster_.fence_agent(target, std::move(post_result));
  if (!cluster_.power_on_host) return post_result(Fail("unknown action"));
  if (action == AgentAction::kReboot) {
    if (cluster_.is_reboot_failing) return post_result(Fail("failed"));
    cluster_.PowerOffNode(ToInteger(target.id));
    cluster_.power_on_host(target.id);
    if (cluster_.is_reboot_timing_out) {
      cluster_.Schedule(timeout, [post_result = std::move(post_result)]() mutable {
        post_result(Fail("timed out"));
      });
      return;
    }
  }
  post_result({});
}

void TestDaemon::StopServing(Callback completion) {
  if (!can_exit_cleanly) return;
  lease_expiry_ = Time::min();
  process.GetEventLoop(Loop::kControl).Post(std::move(completion));
}

void TestDaemon::ExitProcess(const std::string& reason) {
  exit_reason = reason;
  cluster_.nodes[index_].is_supervised = false;
  process.Kill();
}

void TestDaemon::HandleView(const View& new_view) {
  EXPECT_TRUE(new_view.HasMember(process.GetMember()));
  if (view.generation != Generation{}) {
    // No view is skipped.
    const cluster_log::LogIndex index = ToInteger(new_view.generation);
    const auto content =
        cluster_.GetVolume().ReadFile(fmt::format("{}/log/{}", kClusterDirectory, index));
    EXPECT_EQ(cluster_log::DecodeEntry(index, *content)->previous_state.generation,
              view.generation);
  }
  view = new_view;
  if (view.generation > cluster_.latest_view.generation) {
    cluster_.latest_view = view;
    cluster_.CheckLeases();
  }
  if (!view.AreEvictedNodesFenced() || !cluster_.completes_recoveries) return;
  process.GetEventLoop(Loop::kControl).Post([this, generation = view.generation] {
    membership->HandleRecoveryCompletion(generation);
  });
}

TestCluster::TestCluster(int node_count, FencingMethod method, std::uint64_t seed)
    : Simulation(seed) {
  GetVolume().CreateDirectories(kClusterDirectory);
  if (method != FencingMethod::kProcess) GetVolume().SetMountInfo({.type = "network"});
  simulation::Process creator(*this, NodeId{0});
  EXPECT_TRUE(cluster_log::ClusterLog(creator.GetFileSystem(), kClusterDirectory).CreateCluster(7));
  Options options{.cluster_directory = kClusterDirectory, .fencing_method = method};
  for (const int index : MakeRange(0, node_count)) {
    options.node_ids.push_back(static_cast<NodeId>(index));
  }
  for (const NodeId id : options.node_ids) {
    const NodeId host = method == FencingMethod::kProcess ? NodeId{0} : id;
    nodes.push_back(
        {options,
         {fmt::format("host {}", host), fmt::format("boot {}", host), 1000U + ToInteger(id)}});
  }
  fence_agent = [this, method](Member target, Host::FenceCompletion completion) {
    const bool is_host_fenced = method == FencingMethod::kCommand;
    (is_host_fenced ? GetDaemon(ToInteger(target.id)) : FindDaemon(target)).process.Crash();
    completion({});
  };
  RestartExitedNodes();
}

TestCluster::~TestCluster() {
  for (const auto& daemon : daemons_) daemon->process.Crash();
}

TestDaemon& TestCluster::FindDaemon(Member member) {
  return **std::ranges::find(daemons_, member,
                             [](const auto& daemon) { return daemon->process.GetMember(); });
}

void TestCluster::StartNode(int index) {
  nodes[index].is_supervised = true;
  nodes[index].daemon = daemons_.emplace_back(std::make_unique<TestDaemon>(*this, index)).get();
}

void TestCluster::StartAllNodes() {
  const NodeIndexes indexes = MakeRange(0, static_cast<int>(nodes.size()));
  for (const int index : indexes) {
    StartNode(index);
    RunFor(GetRandom().DrawDuration(0ms, 10ms));
  }
  ASSERT_TRUE(WaitForMembers(indexes, 1s));
  RunFor(GetRandom().DrawDuration(1s, 1500ms));
}

void TestCluster::CrashNode(int index) {
  nodes[index].is_supervised = false;
  GetDaemon(index).process.Crash();
  for (const auto& daemon : daemons_) {
    daemon->process.GetEventLoop(Loop::kControl).Post([&membership = daemon->membership, index] {
      membership->HandleConnectionLoss(static_cast<NodeId>(index));
    });
  }
}

void TestCluster::PowerOffNode(int index) {
  nodes[index].is_supervised = false;
  nodes[index].identity.boot_id += "+";
  GetDaemon(index).process.Crash();
}

void TestCluster::CutLinks(const NodeIndexes& senders, const NodeIndexes& recipients) {
  for (const int sender : senders) {
    for (const int recipient : recipients) {
      cut_links_.emplace_back(static_cast<NodeId>(sender), static_cast<NodeId>(recipient));
      GetNetwork().CutLink(cut_links_.back().first, cut_links_.back().second);
    }
  }
}

void TestCluster::Partition(const NodeIndexes& left, const NodeIndexes& right) {
  CutLinks(left, right);
  CutLinks(right, left);
}

void TestCluster::RestoreLinks() {
  for (const auto& [sender, recipient] : cut_links_) GetNetwork().RestoreLink(sender, recipient);
  cut_links_.clear();
}

bool TestCluster::WaitForMembers(const NodeIndexes& indexes, Duration timeout) {
  const auto is_active = [this](int index) {
    TestDaemon& daemon = GetDaemon(index);
    return daemon.process.IsRunning() && daemon.view.generation == latest_view.generation &&
           daemon.HasLease();
  };
  return RunUntil(
      [&] {
        return latest_view.AreEvictedNodesFenced() &&
               latest_view.members.size() == indexes.size() &&
               std::ranges::all_of(indexes, is_active);
      },
      timeout);
}

std::uint64_t TestCluster::GetCount(std::string_view name) {
  std::uint64_t count = 0;
  for (const auto& daemon : daemons_) {
    count += daemon->process.GetCounters(Loop::kControl).GetCount(name);
  }
  return count;
}

void TestCluster::RestartExitedNodes() {
  for (const int index : MakeRange(0, static_cast<int>(nodes.size()))) {
    if (nodes[index].is_supervised && GetDaemon(index).process.HasExited()) StartNode(index);
  }
  Schedule(20ms, [this] { RestartExitedNodes(); });
}

void TestCluster::CheckLeases() {
  for (const auto& daemon : daemons_) {
    if (daemon->process.HasExited() || !daemon->HasLease()) continue;
    const Member member = daemon->process.GetMember();
    EXPECT_TRUE(latest_view.HasMember(member) ||
                std::ranges::count(latest_view.evicted, member) > 0)
        << "node " << ToInteger(member.id) << " has a lease after it was declared dead";
  }
}

}  // namespace godwit::membership
