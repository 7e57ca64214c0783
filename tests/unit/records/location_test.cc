#include <gtest/gtest.h>

#include "records/location_cache.h"
#include "records/location_directory.h"
#include "records/location_map.h"

namespace godwit::records {
namespace {

constexpr RecordKey kKey = MakeFileKey(1, 7);

TEST(LocationMapTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfARemovedNode) {
  std::vector<Member> members(24);
  for (std::uint16_t node = 0; node < 24; ++node) members[node].id = NodeId{node};
  const LocationMap before(members);
  const LocationMap after(std::span(members).first(23));
  std::vector<int> key_counts(24);
  for (std::uint64_t inode = 0; inode < 240'000; ++inode) {
    const RecordKey key = MakeFileKey(1, inode);
    const NodeId master = before.GetLocationMaster(key);
    ++key_counts[ToInteger(master)];
    ASSERT_EQ(after.GetLocationMaster(key) == master, master != NodeId{23});
  }
  for (const int key_count : key_counts) EXPECT_NEAR(key_count, 10'000, 2'000);
}

TEST(LocationCacheTest, KeepsClaimedKeysAndOnlyTheLatestOthers) {
  ClaimTable claims(NodeId{0});
  claims.AddHandle(kKey);
  LocationCache cache(claims, /*capacity=*/10);
  for (std::uint64_t inode = 0; inode < 1000; ++inode)
    cache.Store(MakeFileKey(1, inode), NodeId{1});
  for (std::uint64_t inode = 0; inode < 1000; ++inode) {
    EXPECT_EQ(cache.Find(MakeFileKey(1, inode)).has_value(), inode == kKey.inode || inode > 990)
        << "inode=" << inode;
  }
}

TEST(LocationDirectoryTest, IgnoresReorderedMigrationNotice) {
  LocationDirectory directory;
  directory.FindOrCreate(kKey, NodeId{1}, 1);
  directory.HandleMigration(kKey, {SequenceNumber{9}, 1, NodeId{3}});
  directory.HandleMigration(kKey, {SequenceNumber{5}, 1, NodeId{2}});
  EXPECT_EQ(directory.FindOrCreate(kKey, NodeId{4}, 1).first.data_master, NodeId{3});
}

TEST(LocationDirectoryTest, IgnoresMigrationNoticeOfVacuumedRecord) {
  LocationDirectory directory;
  directory.FindOrCreate(kKey, NodeId{1}, 1);
  directory.HandleVacuum(kKey, SequenceNumber{9});
  directory.HandleMigration(kKey, {SequenceNumber{3}, 1, NodeId{2}});
  EXPECT_TRUE(directory.FindOrCreate(kKey, NodeId{4}, 1).second);
  directory.HandleMigration(kKey, {SequenceNumber{5}, 1, NodeId{3}});
  EXPECT_EQ(directory.FindOrCreate(kKey, NodeId{5}, 1).first.data_master, NodeId{4});
}

}  // namespace
}  // namespace godwit::records
