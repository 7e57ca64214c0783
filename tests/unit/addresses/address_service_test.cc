#include "addresses/address_service.h"

#include <deque>

#include <gtest/gtest.h>

#include "simulation/peer_bus.h"

namespace godwit::addresses {
namespace {

using cluster_log::ClusterLog;
using cluster_log::View;

constexpr char kDirectory[] = "/shared/cluster";
constexpr int kNodeCount = 3;

// One incarnation, with a backend that records what it holds.
struct TestNode final : Backend, Clients {
  TestNode(simulation::Simulation& simulation, simulation::PeerBus<proto::AddressesMessage>& bus,
           const std::deque<TestNode>& all_nodes, NodeId id, Options options)
      : nodes(all_nodes),
        process(simulation, id),
        lease(process.GetEventLoop()),
        service(process.GetEnvironment(), std::move(options), process.GetStorage(), lease, this,
                *this, bus.CreateSender(process)) {
    bus.Attach(process, service);
    RenewLease();
  }

  void RenewLease() {
    const Time now = process.GetEventLoop().GetTime();
    process.GetEventLoop().StartTimer(now + 250ms, [this] { RenewLease(); });
    if (is_suspended) return;
    lease.ExtendTo(now + 3s);
    service.HandleLeaseRenewal();
  }

  Task<Result<void, std::string>> HoldAddress(const std::string& address, Time expiry) override {
    EXPECT_GT(expiry, process.GetEventLoop().GetTime());
    if (has_failed_interface) co_return Fail(std::string("no such device"));
    for (const TestNode& node : nodes) {
      EXPECT_FALSE(&node != this && node.process.IsRunning() && node.held.contains(address))
          << "two nodes hold " << address;
    }
    held.insert(address);
    co_await SleepFor(process.GetEventLoop(), 1ms);
    co_return {};
  }
  Task<> ReleaseAddress(const std::string& address) override {
    EXPECT_FALSE(IsPinned(address));
    is_releasing = true;
    co_await SleepFor(process.GetEventLoop(), release_time);
    is_releasing = false;
    held.erase(address);
  }
  Task<> AnnounceAddress(const std::string& address, const TcpConnections& old) override {
    tickled[address] = old;
    co_return;
  }
  bool IsPinned(const std::string& address) const override {
    const auto move = move_end_times.find(address);
    return connections.contains(address) ||
           (move != move_end_times.end() && process.GetEventLoop().GetTime() < move->second);
  }
  bool IsLinkUp(const std::string& /*address*/) const override { return is_link_up; }
  bool IsMoving(const std::string& /*address*/) const override { return false; }
  std::map<std::string, std::int64_t> CountClients() const override { return client_counts; }
  bool DrainAddress(const std::string& address, NodeId /*destination*/) override {
    if (move_time > Duration())
      move_end_times.emplace(address, process.GetEventLoop().GetTime() + move_time);
    return !IsPinned(address);
  }
  TcpConnections ListConnections(const std::string& address) const override {
    if (logon_connections.contains(address)) return logon_connections.at(address);
    return IsPinned(address) ? connections.at(address) : TcpConnections{};
  }

  const std::deque<TestNode>& nodes;
  std::set<std::string> held;
  std::map<std::string, std::int64_t> client_counts;
  std::map<std::string, TcpConnections> connections;
  std::map<std::string, TcpConnections> logon_connections;  // These pin no address.
  std::map<std::string, TcpConnections> tickled;
  Duration release_time = 20ms;
  Duration move_time{};  // For so long, the first request for an address pins it.
  std::map<std::string, Time> move_end_times;
  bool is_link_up = true;
  bool is_suspended = false;
  bool is_releasing = false;
  bool has_failed_interface = false;
  mutable simulation::Process process;
  membership::NodeLease lease;
  AddressService service;
};

// Node 0 is the home of "a" and "b", node 1 of "c" and "d", and node 2 of "e" and "f".
class AddressServiceTest : public testing::Test {
 protected:
  AddressServiceTest() {
    simulation_.GetVolume().CreateDirectories(kDirectory);
    EXPECT_TRUE(log_.CreateCluster(/*cluster_id=*/7));
    for (int index = 0; index < 2 * kNodeCount; ++index) {
      options_.home_nodes[{static_cast<char>('a' + index)}] = static_cast<NodeId>(index / 2);
    }
    JoinNode(0);
  }
  ~AddressServiceTest() override {
    for (TestNode& node : nodes_) node.process.Crash();
  }

  void JoinNode(int index) {
    live_[index] =
        &nodes_.emplace_back(simulation_, bus_, nodes_, static_cast<NodeId>(index), options_);
    PublishView();
  }

  void JoinRemainingNodes() {
    for (int index = 0; index < kNodeCount; ++index) {
      if (!live_.contains(index)) JoinNode(index);
    }
  }

  void CrashNode(int index) {
    live_.extract(index).mapped()->process.Crash();
    PublishView();
  }

  // The oldest member is the master.
  void PublishView(std::vector<Member> evicted = {}, bool have_evicted_leases_ended = false) {
    View view{.evicted = std::move(evicted),
              .unlinked_ids = unlinked_ids_,
              .have_evicted_leases_ended = have_evicted_leases_ended};
    for (const auto& [index, node] : live_) view.members.push_back(node->process.GetMember());
    const auto is_member = [&](const TestNode& node) {
      return view.HasMember(node.process.GetMember());
    };
    view.recovery_master = std::ranges::find_if(nodes_, is_member)->process.GetMember().id;
    view = log_.AppendView(log_.ReadState().value(), view).value().view;
    for (const auto& [index, node] : live_) node->service.HandleView(view);
  }

  // Returns the addresses of each node after `delay`, such as "ab|cd|ef".
  std::string GetHoldersAfter(Duration delay) {
    simulation_.RunFor(delay);
    std::vector<std::string> lists(kNodeCount);
    for (const auto& [index, node] : live_)
      lists[index] = fmt::to_string(fmt::join(node->held, ""));
    return fmt::to_string(fmt::join(lists, "|"));
  }

  simulation::Simulation simulation_;
  simulation::PeerBus<proto::AddressesMessage> bus_{simulation_};
  simulation::Process view_writer_{simulation_, NodeId{99}};
  ClusterLog log_{view_writer_.GetFileSystem(), kDirectory};
  Options options_{.cluster_directory = kDirectory};
  std::deque<TestNode> nodes_;
  std::map<int, TestNode*> live_;
  std::set<NodeId> unlinked_ids_;
};

class RunningAddressServiceTest : public AddressServiceTest {
 protected:
  RunningAddressServiceTest() {
    JoinRemainingNodes();
    EXPECT_EQ(GetHoldersAfter(50ms), "ab|cd|ef");
  }
};

TEST_F(AddressServiceTest, ColdStartWaitsBrieflyForHomeNodes) {
  EXPECT_EQ(GetHoldersAfter(1s), "ab||");
  JoinNode(1);
  EXPECT_EQ(GetHoldersAfter(1s), "ab|cd|");
  EXPECT_EQ(GetHoldersAfter(2s), "abe|cdf|");
  EXPECT_EQ(live_[1]->service.ListAddresses(NodeId{0}), (std::vector<std::string>{"a", "b", "e"}));
}

TEST_F(RunningAddressServiceTest, SpreadsDeadMastersAddressesAndTicklesItsClients) {
  live_[0]->connections["b"] = {{445, "client:1"}, {445, "client:2"}};
  simulation_.RunFor(2s);
  const TcpConnections expected{{445, "client:2"}, {445, "client:3"}};
  live_[0]->connections["b"] = expected;
  simulation_.RunFor(2s);
  CrashNode(0);
  EXPECT_EQ(GetHoldersAfter(50ms), "|acd|bef");
  EXPECT_EQ(live_[2]->tickled["b"], expected);
}

TEST_F(RunningAddressServiceTest, NodeThatHasJustJoinedTicklesTheClientsOfADeadHolder) {
  CrashNode(2);
  const TcpConnections expected{{445, "client:1"}};
  for (const char* address : {"c", "d"}) live_[1]->connections[address] = expected;
  simulation_.RunFor(3s);
  JoinNode(2);
  CrashNode(1);
  simulation_.RunFor(5s);
  const char* address = live_[2]->held.contains("c") ? "c" : "d";
  EXPECT_EQ(live_[2]->tickled[address], expected);
}

TEST_F(RunningAddressServiceTest, FirstLinkThatReturnsForcesNoOtherNodeToReleaseAtOnce) {
  live_[1]->connections["c"] = {{445, "client:1"}};
  for (const auto& [index, node] : live_) node->is_link_up = false;
  simulation_.RunFor(3s);
  unlinked_ids_ = {NodeId{0}, NodeId{1}, NodeId{2}};
  PublishView();
  simulation_.RunFor(10s);
  live_[0]->is_link_up = true;
  unlinked_ids_.erase(NodeId{0});
  PublishView();
  simulation_.RunFor(3s);
  EXPECT_TRUE(live_[1]->held.contains("c"));
}

TEST_F(RunningAddressServiceTest, AddressesThatAreMovingMakeNoOtherMove) {
  CrashNode(0);
  CrashNode(1);
  ASSERT_EQ(GetHoldersAfter(1s), "||abcdef");
  live_[2]->move_time = 500ms;
  JoinNode(1);
  EXPECT_EQ(GetHoldersAfter(5s), "|acd|bef");
  EXPECT_EQ(live_[2]->move_end_times.size(), 3);
}

TEST_F(RunningAddressServiceTest, EvictedNodeKeepsAddressesUntilDeclaredDead) {
  TestNode& evicted = *live_.extract(2).mapped();
  PublishView({evicted.process.GetMember()});
  EXPECT_EQ(GetHoldersAfter(20s), "ab|cd|");
  evicted.process.Crash();
  PublishView();
  EXPECT_EQ(GetHoldersAfter(50ms), "abe|cdf|");
}

TEST_F(RunningAddressServiceTest, AddressesOfAnUnfencedNodeMoveOnceItsLeaseHasEnded) {
  TestNode& evicted = *live_.extract(2).mapped();
  evicted.process.Crash();
  PublishView({evicted.process.GetMember()}, /*have_evicted_leases_ended=*/true);
  EXPECT_EQ(GetHoldersAfter(50ms), "abe|cdf|");
}

TEST_F(RunningAddressServiceTest, AddressReturnsHomeOnlyWhenUnused) {
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(1s), "abe|cdf|");
  live_[1]->connections["f"] = {};
  JoinNode(2);
  EXPECT_EQ(GetHoldersAfter(1s), "ab|cdf|e");
  const cluster_log::ClusterState state = log_.ReadState().value();
  EXPECT_EQ(GetHoldersAfter(60s), "ab|cdf|e");
  EXPECT_EQ(log_.ReadState().value(), state);
  live_[1]->connections.clear();
  EXPECT_EQ(GetHoldersAfter(500ms), "ab|cd|ef");
}

// If "c" returned first, it would have to leave again after "d".
TEST_F(RunningAddressServiceTest, ReturnAwaitsTheReportOfEachHolderOfAForeignAddress) {
  CrashNode(1);
  ASSERT_EQ(GetHoldersAfter(1s), "abc||def");
  const std::map<std::string, std::int64_t> counts{{"a", 5},  {"b", 5},  {"c", 10},
                                                   {"d", 30}, {"e", 20}, {"f", 20}};
  for (const auto& [index, node] : live_) node->client_counts = counts;
  simulation_.RunFor(1500ms);
  ASSERT_EQ(GetHoldersAfter(0s), "abc||def");
  live_[2]->process.Pause();
  JoinNode(1);
  live_[1]->client_counts = counts;
  EXPECT_EQ(GetHoldersAfter(200ms), "abc||def");
  live_[2]->process.Resume();
  EXPECT_EQ(GetHoldersAfter(200ms), "abc|d|ef");
}

TEST_F(RunningAddressServiceTest, ClientThatArrivesBeforeReleaseRequestKeepsAddress) {
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(1s), "abe|cdf|");
  bus_.SetObserver([&](NodeId, NodeId, const proto::AddressesMessage& message) {
    if (std::ranges::count(message.release_request().addresses(), "f") > 0) {
      live_[1]->connections["f"] = {};
    }
  });
  JoinNode(2);
  EXPECT_EQ(GetHoldersAfter(5s), "ab|cdf|e");
  EXPECT_EQ(live_[1]->process.GetCounters().GetCount("addresses.release_refused"), 1);
}

TEST_F(RunningAddressServiceTest, SlowReleaseDelaysTheNextHolder) {
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(1s), "abe|cdf|");
  live_[1]->release_time = 60s;
  JoinNode(2);
  simulation_.RunFor(59s);
  EXPECT_FALSE(live_[2]->held.contains("f"));
  EXPECT_EQ(GetHoldersAfter(2s), "ab|cd|ef");
}

TEST_F(RunningAddressServiceTest, AddressThatIsReassignedDuringItsReleaseIsTakenAgain) {
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(1s), "abe|cdf|");
  live_[1]->release_time = 5s;
  JoinNode(2);
  simulation_.RunFor(1s);
  ASSERT_TRUE(live_[1]->is_releasing);
  CrashNode(2);
  EXPECT_EQ(GetHoldersAfter(10s), "abe|cdf|");
  EXPECT_EQ(live_[0]->service.ListAddresses(NodeId{1}), (std::vector<std::string>{"c", "d", "f"}));
}

TEST_F(RunningAddressServiceTest, NodeThatRetakesAnAddressTicklesItsOwnClients) {
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(5s), "abe|cdf|");
  const TcpConnections expected{{445, "client:1"}};
  live_[1]->logon_connections["f"] = expected;
  live_[1]->release_time = 2s;
  JoinNode(2);
  simulation_.RunFor(1s);
  ASSERT_TRUE(live_[1]->is_releasing);
  live_[1]->logon_connections.clear();
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(2s), "abe|cdf|");
  EXPECT_EQ(live_[1]->tickled["f"], expected);
}

TEST_F(RunningAddressServiceTest, SecondMoveTicklesTheClientsOfTheFirstHolder) {
  const TcpConnections expected{{445, "client:1"}};
  live_[2]->connections["f"] = expected;
  simulation_.RunFor(2s);
  CrashNode(2);
  ASSERT_EQ(GetHoldersAfter(1500ms), "abe|cdf|");
  CrashNode(1);
  ASSERT_EQ(GetHoldersAfter(50ms), "abcdef||");
  EXPECT_EQ(live_[0]->tickled["f"], expected);
}

TEST_F(RunningAddressServiceTest, NodeWithFailingBackendGivesUpItsAddresses) {
  live_[2]->has_failed_interface = true;
  EXPECT_EQ(GetHoldersAfter(2s), "abe|cdf|");
  live_[2]->has_failed_interface = false;
  EXPECT_EQ(GetHoldersAfter(10s), "ab|cd|ef");
}

TEST_F(RunningAddressServiceTest, SuspendedNodeTakesNoAddress) {
  live_[1]->is_suspended = true;
  simulation_.RunFor(4s);
  CrashNode(2);
  EXPECT_EQ(GetHoldersAfter(1s), "abe|cd|");
  live_[1]->is_suspended = false;
  EXPECT_EQ(GetHoldersAfter(500ms), "abe|cdf|");
}

TEST_F(RunningAddressServiceTest, AssignmentIsDurableBeforeAnyNodeActsOnIt) {
  CrashNode(2);
  simulation_.GetVolume().SetFaultInjector([](const simulation::FileCall& call) {
    const bool is_log_sync =
        call.operation == simulation::FileOperation::kSync && call.path.ends_with("/log");
    return is_log_sync ? std::optional(simulation::FileFault{}) : std::nullopt;
  });
  EXPECT_EQ(GetHoldersAfter(5s), "ab|cd|");
  simulation_.GetVolume().SetFaultInjector(nullptr);
  EXPECT_EQ(GetHoldersAfter(2s), "abe|cdf|");
}

// TestNode checks throughout that no address has two holders, and that none in use is released.
TEST_F(RunningAddressServiceTest, ConvergesAfterFailuresAtRandomStepsOfMoves) {
  simulation::Random& random = simulation_.GetRandom();
  for (int trial = 0; trial < 100; ++trial) {
    for (int step = 0; step < 10; ++step) {
      const int index = static_cast<int>(random.DrawBelow(kNodeCount));
      if (!live_.contains(index)) {
        JoinNode(index);
      } else if (live_.size() > 1 && random.DrawBool(0.6)) {
        CrashNode(index);
      } else if (TestNode& node = *live_[index]; !node.held.empty() && !node.is_releasing) {
        node.connections = {{random.DrawElement(node.held), {}}};
      }
      simulation_.RunFor(random.DrawDuration(0ms, 60ms));
    }
    ASSERT_EQ(GetHoldersAfter(1s).size(), 8) << "an address has no holder in trial=" << trial;
    JoinRemainingNodes();
    for (const auto& [index, node] : live_) node->connections.clear();
    ASSERT_EQ(GetHoldersAfter(1s), "ab|cd|ef") << "trial=" << trial;
  }
}

}  // namespace
}  // namespace godwit::addresses
