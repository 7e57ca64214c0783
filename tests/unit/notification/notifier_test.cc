#include "notification/notifier.h"

#include <deque>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/peer_bus.h"

namespace godwit::notification {

void PrintTo(const Event& event, std::ostream* stream) {
  *stream << int{ToInteger(event.action)} << " " << event.path;
}

namespace {

using enum Action;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::SizeIs;

constexpr auto kOverflow = std::nullopt;

access::AccessMask GrantAllAccess(const access::DescriptorPointer& /*descriptor*/,
                                  std::span<const access::DescriptorPointer> /*ancestors*/) {
  return access::AccessMask::kFileAll;
}

// The notifiers of three nodes. The test takes the role of membership.
class NotifierTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 3;

  struct Node {
    Node(NotifierTest& test, NodeId id)
        : process(test.simulation, id),
          notifier(process.GetEnvironment(), test.bus.CreateSender(process)) {
      test.bus.Attach(process, notifier);
    }

    simulation::Process process;
    Notifier notifier;
  };

  NotifierTest() {
    bus.SetObserver([this](NodeId, NodeId, const proto::NotificationMessage& message) {
      ++message_count;
      sent_byte_count += message.ByteSizeLong();
    });
    for (int node = 0; node < kNodeCount; ++node) StartNode(node);
    PublishView();
    RunUntilIdle();
  }

  void StartNode(int node) {
    nodes[node] = &incarnations.emplace_back(*this, static_cast<NodeId>(node));
  }

  void PublishView(std::optional<int> evicted_node = std::nullopt) {
    cluster_log::View view;
    for (int node = 0; node < kNodeCount; ++node) {
      if (node == evicted_node) {
        view.evicted.push_back(nodes[node]->process.GetMember());
      } else if (nodes[node]->process.IsRunning()) {
        view.members.push_back(nodes[node]->process.GetMember());
      }
    }
    for (const Member member : view.members) nodes[ToInteger(member.id)]->notifier.HandleView(view);
  }

  void RunUntilIdle() { simulation.RunFor(50ms); }

  std::unique_ptr<Watch> StartWatch(int node, std::string path, bool is_recursive = false,
                                    Filter filter = Filter::kAll) {
    auto watch = nodes[node]->notifier.StartWatch({std::move(path), filter, is_recursive});
    RunUntilIdle();
    return watch;
  }

  // Takes no time, and fails if the report would wait.
  void Report(int node, Change change) {
    const auto read_ancestors = [this](std::size_t count) -> Task<Descriptors> {
      co_return Descriptors(std::min(count, readable_ancestor_count), descriptor);
    };
    const simulation::Future report(
        nodes[node]->notifier.ReportChange(std::move(change), read_ancestors));
    ASSERT_TRUE(report.IsReady());
  }
  void AddFile(int node, std::string path) {
    Report(node, {kAdded, Filter::kFileName, std::move(path)});
  }

  Events TakeEvents(Watch& watch, std::size_t max_count = 100'000) {
    RunUntilIdle();
    return watch.TakeEvents(max_count, GrantAllAccess);
  }

  simulation::Simulation simulation;
  simulation::PeerBus<proto::NotificationMessage> bus{simulation};
  std::deque<Node> incarnations;
  std::array<Node*, kNodeCount> nodes{};
  access::DescriptorPointer descriptor = std::make_shared<access::SecurityDescriptor>();
  std::size_t readable_ancestor_count = 100;
  std::size_t message_count = 0;
  std::size_t sent_byte_count = 0;
};

TEST_F(NotifierTest, DelayedChangeForAnEndedWatchOverflowsTheNextOne) {
  auto watch = StartWatch(0, "/a");
  simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{0});
  AddFile(1, "/a/x");
  RunUntilIdle();
  watch.reset();
  RunUntilIdle();
  Report(1, {kRemoved, Filter::kFileName, "/a/x"});
  watch = StartWatch(0, "/a");
  const auto unrelated = StartWatch(0, "/b");
  simulation.GetNetwork().ReleaseLink(NodeId{1}, NodeId{0});
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
  EXPECT_THAT(TakeEvents(*unrelated), Optional(IsEmpty()));
}

TEST_F(NotifierTest, DeliversMatchingChangesOfEveryNode) {
  const auto direct = StartWatch(0, "/a");
  const auto recursive = StartWatch(1, "/a", /*is_recursive=*/true);
  const auto sizes = StartWatch(1, "/a", /*is_recursive=*/true, Filter::kSize);
  for (const auto& [node, path] : {std::pair(0, "/a/x"), {1, "/a/b/y"}, {2, "/a/z"}, {2, "/ab"}}) {
    AddFile(node, path);
    RunUntilIdle();
  }
  Report(2, {kRenamedFrom, Filter::kFileName, "/a/b/y", "w"});

  EXPECT_THAT(TakeEvents(*direct), Optional(ElementsAre(Event{kAdded, "x"}, Event{kAdded, "z"})));
  EXPECT_THAT(TakeEvents(*recursive),
              Optional(ElementsAre(Event{kAdded, "x"}, Event{kAdded, "b/y"}, Event{kAdded, "z"},
                                   Event{kRenamedFrom, "b/y"}, Event{kRenamedTo, "b/w"})));
  EXPECT_THAT(TakeEvents(*sizes), Optional(IsEmpty()));
  EXPECT_THAT(TakeEvents(*direct), Optional(IsEmpty()));
}

TEST_F(NotifierTest, UnwatchedChangeSendsNoMessage) {
  const auto watch = StartWatch(0, "/a", /*is_recursive=*/false, Filter::kFileName);
  StartWatch(2, "/closed").reset();
  RunUntilIdle();
  message_count = 0;
  AddFile(1, "/other/x");
  AddFile(1, "/a/subdirectory/x");
  AddFile(1, "/closed/x");
  Report(1, {kModified, Filter::kSize, "/a/x"});
  AddFile(0, "/a/local");
  RunUntilIdle();
  EXPECT_EQ(message_count, 0);
}

TEST_F(NotifierTest, ManyWatchesShareOneLogAndOneMessage) {
  constexpr std::size_t kWatchCount = 30'000;
  std::vector<std::unique_ptr<Watch>> watches;
  std::size_t call_count = 0;
  watches.push_back(StartWatch(0, "/a"));
  message_count = 0;
  while (watches.size() < kWatchCount) {
    watches.push_back(nodes[0]->notifier.StartWatch({"/a", Filter::kAll}));
  }
  for (const auto& watch : watches) watch->SetListener([&] { ++call_count; });
  AddFile(1, "/a/x");

  ASSERT_TRUE(simulation.RunUntil([&] { return call_count > 0; }));
  EXPECT_LT(call_count, 1000);  // In one turn of the event loop.
  RunUntilIdle();
  EXPECT_EQ(call_count, kWatchCount);
  EXPECT_EQ(message_count, 2);  // With the acknowledgement.
  EXPECT_LT(nodes[0]->notifier.GetLogByteCount(), 512);
  for (const auto& watch : watches) {
    ASSERT_THAT(watch->TakeEvents(1, GrantAllAccess), Optional(SizeIs(1)));
  }
  EXPECT_EQ(nodes[0]->notifier.GetLogByteCount(), 0);
}

TEST_F(NotifierTest, OnlyTheWatchThatDoesNotReadOverflows) {
  const auto idle = StartWatch(0, "/a");
  const auto busy = StartWatch(0, "/a");
  for (int batch = 0; batch < 20; ++batch) {
    for (int index = 0; index < 1000; ++index) AddFile(1, fmt::format("/a/{}.{}", batch, index));
    ASSERT_THAT(TakeEvents(*busy), Optional(SizeIs(1000)));
    ASSERT_LE(nodes[0]->notifier.GetLogByteCount(), kMaxLogBytes);
  }
  EXPECT_EQ(TakeEvents(*idle), kOverflow);
  AddFile(1, "/a/x");
  AddFile(1, "/a/y");
  EXPECT_THAT(TakeEvents(*idle), Optional(SizeIs(2)));
  EXPECT_EQ(TakeEvents(*busy, /*max_count=*/1), kOverflow);
}

TEST_F(NotifierTest, IdleWatchesNeitherExceedTheBudgetNorStarveOthers) {
  constexpr std::size_t kDirectoryCount = 100;
  const std::string name(4000, 'x');
  std::vector<std::unique_ptr<Watch>> watches;
  for (std::size_t directory = 0; directory < kDirectoryCount; ++directory) {
    watches.push_back(StartWatch(0, fmt::format("/{}", directory)));
    for (int index = 0; index < 240; ++index) AddFile(0, fmt::format("/{}/{}", directory, name));
  }
  EXPECT_LE(nodes[0]->notifier.GetLogByteCount(),
            kMaxTotalLogBytes + kDirectoryCount * kReservedLogBytes);
  EXPECT_EQ(TakeEvents(*watches.back()), kOverflow);
  AddFile(0, "/99/x");
  EXPECT_THAT(TakeEvents(*watches.back()), Optional(SizeIs(1)));
}

TEST_F(NotifierTest, BacklogForPausedPeerOverflowsOnlyTheAffectedWatches) {
  const auto busy = StartWatch(0, "/busy");
  const auto quiet = StartWatch(0, "/quiet");
  nodes[0]->process.Pause();
  sent_byte_count = 0;
  AddFile(1, "/quiet/x");
  const std::string name(200, 'x');
  for (int index = 0; index < 50'000; ++index) {
    AddFile(1, "/busy/" + name);
    if (index % 100 == 0) simulation.RunFor(1ms);
  }
  nodes[0]->process.Resume();
  EXPECT_EQ(TakeEvents(*busy), kOverflow);
  EXPECT_THAT(TakeEvents(*quiet), Optional(ElementsAre(Event{kAdded, "x"})));
  EXPECT_LT(sent_byte_count, 2 * Outbox::kMaxQueuedBytes);
  AddFile(1, "/busy/y");
  EXPECT_THAT(TakeEvents(*busy), Optional(ElementsAre(Event{kAdded, "y"})));
}

TEST_F(NotifierTest, OverflowsAtEvictionAndAgainAtDeath) {
  const auto watch = StartWatch(0, "/a");
  AddFile(2, "/a/lost");
  nodes[2]->process.Crash();
  EXPECT_THAT(TakeEvents(*watch), Optional(IsEmpty()));
  PublishView(/*evicted_node=*/2);
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
  PublishView(/*evicted_node=*/2);
  EXPECT_THAT(TakeEvents(*watch), Optional(IsEmpty()));
  PublishView();
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
}

TEST_F(NotifierTest, JoinerReportsChangesBeforeItKnowsTheWatches) {
  nodes[2]->process.Crash();
  PublishView();
  const auto watch = StartWatch(0, "/a");
  StartNode(2);
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{2});
  PublishView();
  AddFile(2, "/a/early");
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kAdded, "early"})));

  simulation.GetNetwork().ReleaseLink(NodeId{0}, NodeId{2});
  RunUntilIdle();
  message_count = 0;
  AddFile(2, "/other/x");
  AddFile(2, "/a/late");
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kAdded, "late"})));
  EXPECT_EQ(message_count, 2);
}

TEST_F(NotifierTest, LateActivationOverflows) {
  simulation.GetNetwork().HoldLink(NodeId{0}, NodeId{2});
  const auto watch = StartWatch(0, "/a");
  AddFile(1, "/a/seen");
  AddFile(2, "/a/missed");
  simulation.RunFor(kMaxActivationDelay);
  EXPECT_FALSE(watch->IsActive());
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kAdded, "seen"})));
  simulation.GetNetwork().ReleaseLink(NodeId{0}, NodeId{2});
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
  EXPECT_TRUE(watch->IsActive());
}

TEST_F(NotifierTest, MovedWatchOverflowsOnceItIsActive) {
  const auto watch = StartWatch(0, "/a");
  watch->SetPath("/b");
  EXPECT_THAT(watch->TakeEvents(1, GrantAllAccess), Optional(IsEmpty()));
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
  AddFile(1, "/a/x");
  AddFile(1, "/b/y");
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kAdded, "y"})));
}

TEST_F(NotifierTest, ReportsTheFirstAndLastOfRepeatedModifications) {
  const auto watch = StartWatch(0, "/a");
  const auto modify = [this] { Report(1, {kModified, Filter::kSize, "/a/x"}); };
  modify();
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kModified, "x"})));
  for (int index = 0; index < 100; ++index) modify();
  EXPECT_THAT(TakeEvents(*watch), Optional(IsEmpty()));
  simulation.RunFor(kModificationInterval);
  EXPECT_THAT(TakeEvents(*watch), Optional(ElementsAre(Event{kModified, "x"})));

  modify();
  EXPECT_THAT(TakeEvents(*watch), Optional(SizeIs(1)));
  modify();
  Report(1, {kRemoved, Filter::kFileName, "/a/x"});
  EXPECT_THAT(TakeEvents(*watch),
              Optional(ElementsAre(Event{kModified, "x"}, Event{kRemoved, "x"})));
}

TEST_F(NotifierTest, OvertakenChangeOfOneNameOverflows) {
  const auto watch = StartWatch(0, "/a");
  simulation.GetNetwork().HoldLink(NodeId{1}, NodeId{0});
  AddFile(1, "/a/x");
  const auto get_time = [this](int node) {
    return nodes[node]->process.GetEnvironment().scheduler.GetWallTime();
  };
  simulation.RunFor(std::chrono::abs(get_time(1) - get_time(2)) + 1ms);
  Report(2, {kRemoved, Filter::kFileName, "/a/x"});
  RunUntilIdle();
  simulation.GetNetwork().ReleaseLink(NodeId{1}, NodeId{0});
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
}

TEST_F(NotifierTest, UnknownPermissionsOrOutcomeOverflow) {
  const auto watch = StartWatch(0, "/a", /*is_recursive=*/true);
  readable_ancestor_count = 1;
  AddFile(1, "/a/b/c/x");
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
  nodes[1]->notifier.ReportUncertainChange({kAdded, Filter::kFileName, "/a/b/x"});
  EXPECT_EQ(TakeEvents(*watch), kOverflow);
}

}  // namespace
}  // namespace godwit::notification
