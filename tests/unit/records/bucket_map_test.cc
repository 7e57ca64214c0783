#include "records/protocol/bucket_map.h"

#include <gmock/gmock.h>

namespace godwit::records {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class BucketMapTest : public testing::Test {
 protected:
  static constexpr std::uint16_t kNodeCount = 24;
  static constexpr NodeId kLastNode{kNodeCount - 1};
  static constexpr int kKeyCount = 240'000;

  BucketMapTest() {
    for (std::uint16_t node = 0; node < kNodeCount; ++node) view.members.push_back({NodeId{node}});
    ApplyView();
  }

  std::vector<NodeId> ApplyView() {
    view.generation = Generation{ToInteger(view.generation) + 1};
    return map.ApplyView(view).dead_nodes;
  }

  std::vector<NodeId> EvictLastNode() {
    view.evicted = {view.members.back()};
    view.members.pop_back();
    return ApplyView();
  }

  static RecordKey MakeKey(std::uint64_t index) { return {.inode = index}; }

  int CountMovedKeys() const {
    int moved_count = 0;
    for (int index = 0; index < kKeyCount; ++index) moved_count += map.HasJustMoved(MakeKey(index));
    return moved_count;
  }

  cluster_log::View view;
  BucketMap map{NodeId{0}};
};

TEST_F(BucketMapTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfAnEvictedNode) {
  const BucketMap before = map;
  EvictLastNode();
  std::vector<int> key_counts(kNodeCount);
  for (int index = 0; index < kKeyCount; ++index) {
    const RecordKey key = MakeKey(index);
    const NodeId master = before.GetMaster(key);
    ++key_counts[ToInteger(master)];
    ASSERT_EQ(map.GetMaster(key) == master, master != kLastNode);
    ASSERT_EQ(map.IsCurrent(key, before.GetEpoch()), master != kLastNode);
  }
  for (const int key_count : key_counts) EXPECT_NEAR(key_count, 10'000, 2'000);
}

TEST_F(BucketMapTest, DeathOfAnEvictedNodeMovesNothing) {
  EXPECT_THAT(EvictLastNode(), IsEmpty());
  view.evicted.clear();
  EXPECT_THAT(ApplyView(), ElementsAre(kLastNode));
  EXPECT_EQ(CountMovedKeys(), 0);
}

TEST_F(BucketMapTest, NewIncarnationRebuildsTheBucketsOfItsPredecessor) {
  view.members.back().incarnation = Incarnation{2};
  EXPECT_THAT(ApplyView(), ElementsAre(kLastNode));
  EXPECT_NEAR(CountMovedKeys(), 10'000, 2'000);
  EXPECT_FALSE(map.IsFromParticipant(kLastNode, Generation{1}));
}

TEST_F(BucketMapTest, JoinerGetsBucketsWhileANodeIsUnfenced) {
  EvictLastNode();
  constexpr NodeId kJoiner{kNodeCount};
  view.members.push_back({kJoiner});
  ApplyView();
  EXPECT_TRUE(map.IsPresent(kJoiner));
  EXPECT_NEAR(CountMovedKeys(), 10'000, 2'000);
}

TEST_F(BucketMapTest, EvictionOfASuspectMovesNothing) {
  ASSERT_TRUE(map.ApplySuspicion(view.members.back()));
  EXPECT_NEAR(CountMovedKeys(), 10'000, 2'000);
  EvictLastNode();
  EXPECT_EQ(CountMovedKeys(), 0);
}

TEST_F(BucketMapTest, ConcurrentSuspicionsConvergeAndTheSuspectReturns) {
  constexpr NodeId kPeer{1};
  BucketMap peer(kPeer);
  peer.ApplyView(view);
  ASSERT_TRUE(map.ApplySuspicion(view.members.back()));
  ASSERT_TRUE(peer.ApplySuspicion(view.members.front()));
  const Epoch peer_epoch = peer.GetEpoch();
  ASSERT_TRUE(map.ApplyAnnouncement(kPeer, peer_epoch, peer.GetPresence()));
  ASSERT_TRUE(peer.ApplyAnnouncement(NodeId{0}, map.GetEpoch(), map.GetPresence()));
  EXPECT_TRUE(peer.IsPresent(NodeId{0}));
  EXPECT_FALSE(peer.IsPresent(kLastNode));
  EXPECT_EQ(peer.GetEpoch(), map.GetEpoch());

  // A message is stale exactly if its sender will repeat it.
  for (int index = 0; index < kKeyCount; ++index) {
    const RecordKey key = MakeKey(index);
    ASSERT_EQ(map.GetMaster(key), peer.GetMaster(key));
    ASSERT_EQ(map.IsCurrent(key, kPeer, peer_epoch), peer.IsCurrent(key, peer_epoch));
  }
}

TEST_F(BucketMapTest, SuspicionRaisesTheVersions) {
  const Version version = map.MakeVersion(SequenceNumber{1'000'000'000});
  ASSERT_TRUE(map.ApplySuspicion(view.members.back()));
  EXPECT_GT(map.MakeVersion(SequenceNumber{}), version);
}

TEST_F(BucketMapTest, TwoMastersSuspectNobody) {
  view.members.resize(2);
  ApplyView();
  EXPECT_FALSE(map.ApplySuspicion(view.members.back()));
}

TEST_F(BucketMapTest, OnlyARepeatedViewRebuildsAllBuckets) {
  view.modes[kLastNode] = cluster_log::NodeMode::kDrained;
  ApplyView();
  EXPECT_EQ(CountMovedKeys(), 0);
  ApplyView();
  EXPECT_EQ(CountMovedKeys(), kKeyCount);
}

}  // namespace
}  // namespace godwit::records
