#include "intent_log/intent_log.h"

#include <array>
#include <deque>
#include <random>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/peer_bus.h"

namespace godwit::intent_log {
namespace {

using simulation::FileCall;
using simulation::FileFault;
using simulation::FileOperation;
using simulation::Future;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr IntentKind kKind = IntentKind::kDeletion;

IntentId MakeId(std::string key, std::uint64_t version = 1) {
  return {kKind, std::move(key), {Generation{1}, SequenceNumber{version}}};
}

// The logs of three nodes. The test takes the role of membership.
class LogCluster {
 public:
  static constexpr int kNodeCount = 3;

  explicit LogCluster(std::uint64_t seed = 1) : simulation(seed) {
    volume.CreateDirectories("/cluster");
    for (int node = 0; node < kNodeCount; ++node) StartNode(node);
    PublishView();
    simulation.RunFor(10ms);
  }
  ~LogCluster() {
    for (Node& node : incarnations_) node.process.Crash();
  }

  IntentLog& GetLog(int node) { return nodes_[node]->log; }
  simulation::Process& GetProcess(int node) { return nodes_[node]->process; }
  void StartNode(int node) {
    nodes_[node] = &incarnations_.emplace_back(*this, static_cast<NodeId>(node));
  }

  void PublishView() {
    cluster_log::View view{.generation = Generation{++generation_}};
    for (Node* node : nodes_) {
      if (node->process.IsRunning()) view.members.push_back(node->process.GetMember());
    }
    view.recovery_master = view.members.front().id;
    for (const Member member : view.members) GetLog(ToInteger(member.id)).HandleView(view);
  }

  void KillNode(int node) {
    GetProcess(node).Crash();
    PublishView();
  }

  void LosePower() {
    for (Node* node : nodes_) node->process.Crash();
    volume.LoseUnsyncedState();
    for (int node = 0; node < kNodeCount; ++node) StartNode(node);
    PublishView();
  }

  SystemResult<> Append(int node, IntentId id, std::string payload = "payload") {
    return simulation.RunTask(GetLog(node).AppendIntent({std::move(id), std::move(payload)}));
  }
  SystemResult<> End(int node, IntentId id) {
    return simulation.RunTask(GetLog(node).EndIntent(std::move(id)));
  }
  bool IsOrphan(int node, const std::string& key, std::uint64_t version = 1) {
    return simulation.RunTask(GetLog(node).ConfirmIntent(MakeId(key, version))).value();
  }
  std::vector<std::string> ReadOrphanKeys(int node) {
    simulation.RunTask(GetLog(node).WaitForOrphans());
    std::vector<std::string> keys;
    for (const Intent& orphan : GetLog(node).ListOrphans(kKind)) keys.push_back(orphan.id.key);
    return keys;
  }

  simulation::Inode::Entries& GetFiles() {
    return volume.FindInode("/cluster/intent-logs")->entries;
  }
  simulation::Inode& GetFile(int node) {
    return *GetFiles().lower_bound(std::to_string(node))->second;
  }
  void FillVolume() {
    std::uint64_t size = 0;
    for (const auto& [name, file] : GetFiles()) size += file->data.size();
    volume.SetCapacity(size);
  }

  simulation::Simulation simulation;
  simulation::Volume& volume = simulation.GetVolume();

 private:
  struct Node {
    Node(LogCluster& cluster, NodeId id)
        : process(cluster.simulation, id),
          log(process.GetEnvironment(), process.GetStorage(), "/cluster",
              cluster.bus_.CreateSender(process)) {
      cluster.bus_.Attach(process, log);
    }

    simulation::Process process;
    IntentLog log;
  };

  simulation::PeerBus<IntentLog::Message> bus_{simulation};
  std::uint64_t generation_ = 0;
  std::deque<Node> incarnations_;
  std::array<Node*, kNodeCount> nodes_{};
};

class IntentLogTest : public testing::Test, public LogCluster {};

TEST_F(IntentLogTest, EveryNodeGetsTheUnendedIntentsOfADeadNodeOnce) {
  std::vector<Intent> orphans;
  GetLog(2).SetOrphanHandler(kKind, [&](const Intent& orphan) { orphans.push_back(orphan); });
  ASSERT_TRUE(Append(1, MakeId("kept"), "content"));
  ASSERT_TRUE(Append(1, MakeId("ended")));
  ASSERT_TRUE(simulation.RunTask(GetLog(1).EndOwnIntent(MakeId("ended"))));
  ASSERT_TRUE(Append(0, MakeId("live")));
  KillNode(1);
  EXPECT_THAT(ReadOrphanKeys(0), ElementsAre("kept"));
  EXPECT_THAT(ReadOrphanKeys(2), ElementsAre("kept"));
  KillNode(0);
  EXPECT_THAT(ReadOrphanKeys(2), ElementsAre("kept", "live"));
  EXPECT_THAT(orphans,
              ElementsAre(Intent{MakeId("kept"), "content"}, Intent{MakeId("live"), "payload"}));
}

TEST_F(IntentLogTest, ConcurrentAppendsShareACommit) {
  std::deque<Future<SystemResult<>>> appends;
  for (int index = 0; index < 100; ++index)
    appends.emplace_back(GetLog(0).AppendIntent({GetLog(0).AllocateId(kKind), "payload"}));
  simulation.RunFor(10ms);
  for (auto& append : appends) EXPECT_TRUE(append.GetResult());
  EXPECT_EQ(GetProcess(0).GetCounters().GetCount("intent_log.commits"), 2);
  LosePower();
  EXPECT_EQ(ReadOrphanKeys(1).size(), 100);
}

TEST_F(IntentLogTest, UnawaitedChangesBecomeDurableAfterADelay) {
  ASSERT_TRUE(Append(0, MakeId("discarded")));
  GetLog(0).DiscardOwnIntent(MakeId("discarded"));
  GetLog(0).StartAppend({MakeId("started")});
  simulation.RunFor(2 * LogWriter::kCommitDelay);
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), ElementsAre("started"));
}

TEST_F(IntentLogTest, IntentThatEndsBeforeItsCommitCostsNoWrite) {
  GetLog(0).StartAppend({MakeId("key")});
  EXPECT_TRUE(simulation.RunTask(GetLog(0).EndOwnIntent(MakeId("key"))));
  simulation.RunFor(1s);
  EXPECT_EQ(GetProcess(0).GetCounters().GetCount("intent_log.commits"), 0);
}

TEST_F(IntentLogTest, TombstoneEndsTheIntentOfASilentNode) {
  ASSERT_TRUE(Append(1, MakeId("key")));
  GetProcess(1).Pause();
  ASSERT_TRUE(End(2, MakeId("key")));
  simulation.RunFor(10s);
  KillNode(1);
  EXPECT_FALSE(IsOrphan(0, "key"));
  simulation.RunFor(10s);
  EXPECT_EQ(GetFiles().size(), 2);
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), IsEmpty());
}

TEST_F(IntentLogTest, IntentOfALiveWriterIsConfirmedUntilAnyNodeEndsIt) {
  const auto confirm_intent = [this] {
    return simulation.RunTask(GetLog(0).ConfirmIntent(MakeId("key"), NodeId{1}));
  };
  ASSERT_TRUE(Append(1, MakeId("key")));
  EXPECT_EQ(confirm_intent(), true);
  ASSERT_TRUE(End(2, MakeId("key")));
  for (int index = 0; index < 30; ++index) {
    EXPECT_EQ(confirm_intent(), false);
    simulation.RunFor(100ms);
  }
}

TEST_F(IntentLogTest, MemberThatCannotWriteFailsNoConfirmation) {
  ASSERT_TRUE(Append(1, MakeId("kept")));
  ASSERT_TRUE(Append(1, MakeId("ended")));
  volume.SetFaultInjector([](const FileCall& call) {
    return call.caller.id == NodeId{2} ? std::optional(FileFault()) : std::nullopt;
  });
  ASSERT_FALSE(End(2, MakeId("ended")));
  KillNode(1);
  EXPECT_TRUE(IsOrphan(0, "kept"));
  EXPECT_FALSE(IsOrphan(0, "ended"));
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), ElementsAre("kept"));
}

TEST_F(IntentLogTest, TombstoneEndsNoLaterVersion) {
  ASSERT_TRUE(Append(0, MakeId("key", 1)));
  ASSERT_TRUE(End(1, MakeId("key", 1)));
  ASSERT_TRUE(Append(2, MakeId("key", 2)));
  simulation.RunFor(10s);
  EXPECT_TRUE(GetLog(0).GetOwnIntents().IsEmpty());
  LosePower();
  EXPECT_TRUE(IsOrphan(0, "key", 2));
}

TEST_F(IntentLogTest, DeadLogsThatEndEachOthersIntentsAreDeleted) {
  ASSERT_TRUE(Append(0, MakeId("first")));
  ASSERT_TRUE(Append(1, MakeId("second")));
  ASSERT_TRUE(End(0, MakeId("second")));
  ASSERT_TRUE(End(1, MakeId("first")));
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), IsEmpty());
  simulation.RunFor(10s);
  EXPECT_EQ(GetFiles().size(), kNodeCount);
}

TEST_F(IntentLogTest, DeadLogIsKeptForTheRetentionOfItsIntent) {
  ASSERT_TRUE(simulation.RunTask(GetLog(1).AppendIntent({MakeId("key"), "", 15s})));
  KillNode(1);
  EXPECT_THAT(ReadOrphanKeys(0), ElementsAre("key"));
  simulation.RunFor(14s);
  EXPECT_TRUE(IsOrphan(2, "key"));
  simulation.RunFor(4s);
  EXPECT_FALSE(IsOrphan(2, "key"));
  EXPECT_EQ(GetFiles().size(), 2);
}

TEST_F(IntentLogTest, ReadOfADeadLogAwaitsNoSilentNodeAndTouchesNoLiveLog) {
  ASSERT_TRUE(Append(1, MakeId("key")));
  GetProcess(2).Pause();
  simulation.StallStorage(
      [](const FileCall& call) { return call.path.starts_with("/cluster/intent-logs/2."); });
  KillNode(1);
  EXPECT_THAT(ReadOrphanKeys(0), ElementsAre("key"));
}

TEST_F(IntentLogTest, NodeThatCannotReadAsksAnother) {
  ASSERT_TRUE(Append(1, MakeId("key")));
  volume.SetFaultInjector([](const FileCall& call) {
    return call.caller.id == NodeId{2} ? std::optional(FileFault()) : std::nullopt;
  });
  KillNode(1);
  EXPECT_THAT(ReadOrphanKeys(2), ElementsAre("key"));
}

TEST_F(IntentLogTest, CompactionKeepsTheFileSmall) {
  ASSERT_TRUE(Append(0, MakeId("kept")));
  for (int version = 1; version <= 1000; ++version) {
    ASSERT_TRUE(Append(0, MakeId("ended", version), std::string(1000, 'x')));
    ASSERT_TRUE(End(0, MakeId("ended", version)));
  }
  EXPECT_EQ(GetFile(0).data.size(), 2 * kMinSegmentSize);
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(1), ElementsAre("kept"));
}

TEST_F(IntentLogTest, FullVolumeRefusesAppendsButNoEnds) {
  FillVolume();
  int count = 0;
  SystemResult<> result;
  while ((result = Append(0, MakeId(std::to_string(count)), std::string(1000, 'x')))) ++count;
  EXPECT_EQ(result, Fail(std::errc::no_space_on_device));
  EXPECT_GE(count, 30);
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(End(0, MakeId(fmt::format("x{}", index))));
  for (int index = 1; index < count; ++index) EXPECT_TRUE(End(0, MakeId(std::to_string(index))));
  EXPECT_TRUE(Append(0, MakeId("last"), std::string(1000, 'x')));
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(1), ElementsAre("0", "last"));
}

TEST_F(IntentLogTest, EndIsWrittenAgainAfterAFailedSync) {
  ASSERT_TRUE(Append(0, MakeId("key")));
  volume.SetFaultInjector([](const FileCall& call) {
    return call.operation == FileOperation::kSync ? std::optional(FileFault{.is_data_lost = true})
                                                  : std::nullopt;
  });
  EXPECT_FALSE(simulation.RunTask(GetLog(0).EndOwnIntent(MakeId("key"))));
  volume.SetFaultInjector(nullptr);
  EXPECT_TRUE(simulation.RunTask(GetLog(0).EndOwnIntent(MakeId("key"))));
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), IsEmpty());
}

TEST_F(IntentLogTest, EndThatAReaderHasSeenSurvivesAPowerLoss) {
  ASSERT_TRUE(Append(1, MakeId("key")));
  const auto stall = simulation.StallStorage(
      [](const FileCall& call) { return call.operation == FileOperation::kSync; });
  GetLog(1).DiscardOwnIntent(MakeId("key"));
  simulation.RunFor(2 * LogWriter::kCommitDelay);
  KillNode(1);
  simulation.EndStall(stall);
  ASSERT_THAT(ReadOrphanKeys(0), IsEmpty());
  LosePower();
  EXPECT_THAT(ReadOrphanKeys(0), IsEmpty());
}

// Each write is torn at every 97th byte, with either part missing. The writes include snapshots.
TEST_F(IntentLogTest, TornWriteLeavesThePreviousContent) {
  const auto encode = [](const std::string& data) {
    return ParseLogFile(data).value().EncodeSnapshot().SerializeAsString();
  };
  for (int version = 1; version <= 60; ++version) {
    const std::string old_data = GetFile(0).data;
    ASSERT_TRUE(Append(0, MakeId(std::to_string(version % 3), version), std::string(2000, 'x')));
    const std::string& new_data = GetFile(0).data;
    const std::set valid_contents{encode(old_data), encode(new_data)};
    ASSERT_EQ(valid_contents.size(), 2);
    for (std::size_t offset = 0; offset < new_data.size(); offset += 97) {
      if (old_data[offset] == new_data[offset]) continue;
      ASSERT_TRUE(
          valid_contents.contains(encode(new_data.substr(0, offset) + old_data.substr(offset))));
      ASSERT_TRUE(
          valid_contents.contains(encode(old_data.substr(0, offset) + new_data.substr(offset))));
    }
  }
}

// Appends and ends run on random nodes, between deaths, power losses and storage errors. A key
// whose latest change has succeeded must have that state after a final power loss, and a key that
// has ended must never be a confirmed orphan.
TEST(IntentLogRandomTest, KeepsEveryAcknowledgedChange) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    LogCluster cluster(seed);
    std::mt19937_64 random(seed);
    cluster.volume.SetFaultInjector([&](const FileCall& call) -> std::optional<FileFault> {
      if (random() % 50 != 0) return std::nullopt;
      const bool is_sync = call.operation == FileOperation::kSync;
      return FileFault{.is_applied = !is_sync && random() % 2 == 0, .is_data_lost = is_sync};
    });
    std::map<std::string, bool> is_live;
    std::map<std::string, std::uint64_t> appended_versions;
    for (std::uint64_t version = 1; version <= 200; ++version) {
      const int node = static_cast<int>(random() % LogCluster::kNodeCount);
      const IntentId id = MakeId(std::to_string(random() % 12), version);
      const std::uint64_t choice = random() % 100;
      if (choice < 70) {
        const bool is_append = choice < 40;
        const auto result = is_append ? cluster.Append(node, id, std::string(random() % 20000, 'x'))
                                      : cluster.End(node, id);
        is_live.erase(id.key);
        if (is_append) appended_versions[id.key] = version;
        if (result) is_live[id.key] = is_append;
      } else if (choice < 80) {
        cluster.simulation.RunFor(Duration(random() % Duration(2s).count()));
      } else if (choice < 92) {
        const auto is_orphan = cluster.simulation.RunTask(
            cluster.GetLog(node).ConfirmIntent(MakeId(id.key, appended_versions[id.key])));
        if (is_orphan == true && is_live.contains(id.key)) ASSERT_TRUE(is_live[id.key]) << id.key;
      } else if (choice < 98) {
        cluster.KillNode(node);
        cluster.StartNode(node);
        cluster.PublishView();
      } else {
        cluster.LosePower();
      }
    }
    cluster.volume.SetFaultInjector(nullptr);
    cluster.LosePower();
    for (const auto& [key, expected] : is_live)
      EXPECT_EQ(cluster.IsOrphan(1, key, appended_versions[key]), expected) << key;
    for (int key = 0; key < 12; ++key)
      ASSERT_TRUE(cluster.End(2, MakeId(std::to_string(key), 999)));
    cluster.simulation.RunFor(10s);
    EXPECT_EQ(cluster.GetFiles().size(), LogCluster::kNodeCount);
  }
}

}  // namespace
}  // namespace godwit::intent_log
