#include <fmt/format.h>

#include "unit/records/directories/name_cluster.h"

namespace godwit::names {
namespace {

using CacheTest = NameClusterTest;

TEST_F(CacheTest, ServesOneNodesReadToEveryNode) {
  EXPECT_EQ(GetState(1, "a"), "unknown");
  CacheValue(1, "a", "old");
  for (int node = 0; node < kNodeCount; ++node) EXPECT_EQ(GetState(node, "a"), "old");
}

TEST_F(CacheTest, ScansOnlyAfterTheRequestedSpellingWasNotFound) {
  const Answer first = LookUp(1, "a");
  EXPECT_EQ(DescribeAnswer(first), "unknown");
  const Answer second = LookUp(1, "a", first.stamp);
  EXPECT_EQ(DescribeAnswer(second), "scan");
  StoreNames(1, second.stamp, {"b"});
  EXPECT_EQ(GetState(2, "a"), "absent");
  EXPECT_EQ(GetState(2, "b"), "unknown");
}

TEST_F(CacheTest, CachesNothingOfAClaimedName) {
  CacheValue(1, "a", "old");
  const Claim claim = ClaimEntry(2, "a");
  EXPECT_EQ(claim.GetPreviousValue().value_or(Value()).info, "old");
  EXPECT_EQ(GetState(1, "a"), "unknown");
  CacheValue(1, "a", "old");
  EXPECT_EQ(GetState(1, "a"), "unknown");
}

TEST_F(CacheTest, DiscardsAReadThatAClaimOverlapped) {
  const Stamp before = LookUp(1, "a").stamp;
  Claim claim = ClaimEntry(2, "a");
  const Stamp during = LookUp(1, "a").stamp;
  claim = {};
  RunUntilIdle();
  StoreValue(1, "a", before, "old");
  StoreValue(1, "a", during, "old");
  EXPECT_EQ(GetState(3, "a"), "unknown");
  EXPECT_FALSE(simulation.RunTask(nodes[1].names.VerifyEntry(directory, "a", during)));
  EXPECT_TRUE(simulation.RunTask(nodes[1].names.VerifyEntry(directory, "a", LookUp(1, "a").stamp)));
}

TEST_F(CacheTest, StoresTheOutcomeOfASoleClaimOnly) {
  CacheNames(1, {"a"});
  ClaimEntry(1, "a").SetValue(MakeValue(1, "new"));
  EXPECT_EQ(GetState(2, "a"), "new");

  Claim first = ClaimEntry(1, "a");
  ClaimEntry(2, "a").SetValue(MakeValue(2, "second"));
  RunUntilIdle();
  first.SetAbsent();
  first = {};
  EXPECT_EQ(GetState(3, "a"), "unknown");

  ClaimEntry(1, "a").SetAbsent();
  EXPECT_EQ(GetState(2, "a"), "absent");
}

TEST_F(CacheTest, KeepsNamesThatChangedDuringAScan) {
  const Claim earlier = ClaimEntry(2, "earlier");
  const Stamp stamp = simulation.RunTask(StartListing(1)).stamp;
  ClaimEntry(2, "created").SetValue(MakeValue(2, "new"));
  ClaimEntry(2, "deleted").SetAbsent();
  RunUntilIdle();
  StoreNames(1, stamp, {"deleted"});
  EXPECT_EQ(GetState(3, "earlier"), "unknown");
  EXPECT_EQ(GetState(3, "created"), "new");
  const Answer deleted = LookUp(3, "deleted");
  EXPECT_EQ(DescribeAnswer(deleted), "unknown");
  EXPECT_EQ(DescribeAnswer(LookUp(3, "deleted", deleted.stamp)), "absent");
}

TEST_F(CacheTest, RejectsAnAbsenceThatAChangeOfCaseCaused) {
  CacheNames(1, {"a"});
  const Stamp stamp = LookUp(1, "a").stamp;
  std::ignore = simulation.RunTask(nodes[2].names.ClaimEntry(directory, "a", "A", false));
  RunUntilIdle();
  EXPECT_THAT(LookUp(1, "a", stamp).entries.at(0).spellings, ElementsAre("a", "A"));
}

TEST_F(CacheTest, AsksOneNodeToScanUntilItsTimeout) {
  EXPECT_EQ(DescribeAnswer(simulation.RunTask(StartListing(1))), "scan");
  Future second(StartListing(2));
  Future third(StartListing(3));
  simulation.RunFor(50ms);
  EXPECT_FALSE(second.IsReady() || third.IsReady());
  simulation.RunFor(100ms);
  ASSERT_NE(second.IsReady(), third.IsReady());
  const int scanner = second.IsReady() ? 2 : 3;
  StoreNames(scanner, (scanner == 2 ? second : third).GetResult().stamp, {"a"});
  EXPECT_EQ(DescribeAnswer((scanner == 2 ? third : second).GetResult()), "unknown");
}

TEST_F(CacheTest, ExpiresNamesAndKeepsConfirmedValuesLonger) {
  CacheNames(1, {"a"});
  CacheValue(1, "a", "old");
  for (int round = 0; round < 5; ++round) {
    simulation.RunFor(kMaxAge);
    EXPECT_EQ(GetState(2, "a"), "unknown");
    CacheNames(2, {"a"});
    EXPECT_EQ(GetState(2, "a"), "old");
    EXPECT_EQ(GetState(2, "b"), "absent");
  }
  simulation.RunFor(kMaxAge);
  CacheNames(2, {"a"});
  EXPECT_EQ(GetState(2, "a"), "unknown");
}

TEST_F(CacheTest, HasOneNodeRefreshWhatStaysInUse) {
  const Query query{directory, "", kMaxAge};
  const auto get_work = [&](int node) {
    return simulation.RunTask(nodes[node].names.GetRefreshWork(query));
  };
  CacheNames(1, {"a", "directory"});
  CacheValue(1, "a", "file");
  CacheValue(1, "directory", "old");
  EXPECT_FALSE(LookUp(2, "b").is_refresher);
  EXPECT_FALSE(LookUp(2, "directory", {}, /*requests_hold=*/true).is_refresher);

  simulation.RunFor(6s);
  EXPECT_FALSE(LookUp(2, "a").is_refresher);
  EXPECT_TRUE(LookUp(2, "b").is_refresher);
  EXPECT_FALSE(LookUp(3, "directory", {}, /*requests_hold=*/true).is_refresher);
  EXPECT_FALSE(get_work(3).is_refresher);
  int round_count = 0;
  for (Answer work = get_work(2); work.is_refresher; work = get_work(2), ++round_count) {
    ASSERT_TRUE(work.needs_scan);
    ASSERT_EQ(work.entries.size(), 1);
    StoreNames(2, work.stamp, {"a", "directory"});
    StoreValue(2, work.entries.front().spellings.front(), work.stamp, "new");
    EXPECT_FALSE(get_work(2).needs_scan);
    simulation.RunFor(7s);
  }
  EXPECT_EQ(round_count, 18);  // For 120 s after the last use.
  EXPECT_EQ(GetState(3, "directory"), "new");
}

TEST_F(CacheTest, MergesALargeScanInParts) {
  std::vector<std::string> stored_names;
  stored_names.reserve(5000);
  for (int index = 0; index < 5000; ++index) stored_names.push_back(fmt::format("{:04}", index));
  CacheNames(1, stored_names);
  simulation.RunFor(kMaxAge);
  std::erase(stored_names, "2048");
  CacheNames(2, stored_names);
  EXPECT_EQ(GetState(3, "2047"), "unknown");
  EXPECT_EQ(GetState(3, "2048"), "absent");
  EXPECT_EQ(GetState(3, "2049"), "unknown");
  EXPECT_EQ(GetState(3, "4999"), "unknown");
}

TEST_F(CacheTest, DiscardsTheValuesOfAFullDirectoryAndKeepsItsNames) {
  std::vector<std::string> names = {"a", "b"};
  for (int index = 10; index < 60; ++index) names.push_back(fmt::format("large{}", index));
  CacheNames(1, names);
  CacheValue(1, "a", "old");
  CacheValue(1, "b", "old");
  for (const std::string& name : std::span(names).subspan(2))
    CacheValue(1, name, std::string(std::size_t{1} << 20, 'x'));
  EXPECT_EQ(GetState(2, "a"), "unknown");
  CacheValue(1, "a", "new");
  EXPECT_EQ(GetState(2, "a"), "new");
  ClaimEntry(2, "b").SetAbsent();
  EXPECT_EQ(GetState(2, "b"), "absent");
  EXPECT_EQ(GetState(2, "d"), "absent");
}

TEST_F(CacheTest, RecallsHoldsBeforeADirectoryChanges) {
  EXPECT_TRUE(LookUp(1, "a", {}, /*requests_hold=*/true).is_held);
  IsolateNode(1);
  std::ignore = ClaimEntry(2, "a");
  Future claim(StartClaim(2, "a", /*recalls_holds=*/true));
  RunUntilIdle();
  EXPECT_FALSE(claim.IsReady());
  EXPECT_FALSE(LookUp(3, "a", {}, /*requests_hold=*/true).is_held);
  ReconnectNode(1);
  EXPECT_TRUE(claim.IsReady());
  EXPECT_EQ(nodes[1].recall_count, 1);
  EXPECT_EQ(nodes[3].recall_count, 0);
}

TEST_F(CacheTest, SeparatesDirectoriesWithOneInodeNumber) {
  directory.birth_time = WallTime(1s);
  CacheValue(1, "a", "old");
  directory.birth_time = WallTime(2s);
  EXPECT_EQ(GetState(1, "a"), "unknown");
}

class MemoryLimitTest : public NameClusterTest {
 protected:
  static constexpr std::size_t kLimit = 16 << 10;

  MemoryLimitTest() : NameClusterTest({.max_cache_byte_count = kLimit}) {}
};

TEST_F(MemoryLimitTest, ScanEvictsNoDirectoryInRepeatedUse) {
  const DirectoryId first = directory;
  CacheValue(1, "a", "old");
  simulation.RunFor(2s);
  const std::string state = GetState(2, "a");
  ASSERT_NE(state, "unknown");
  for (directory.key.inode = 1000; directory.key.inode < 1400; ++directory.key.inode)
    CacheValue(1, "a", "other");
  directory = first;
  EXPECT_EQ(GetState(2, "a"), state);
}

TEST_F(MemoryLimitTest, EvictsValuesButNoClaim) {
  const DirectoryId first = directory;
  CacheValue(1, "a", "old");
  const Claim claim = ClaimEntry(1, "b");
  for (directory.key.inode = 1000; directory.key.inode < 1400; ++directory.key.inode) {
    CacheValue(1, "a", "other");
    EXPECT_LE(nodes[0].names.GetCachedByteCount(), kLimit);
  }
  directory = first;
  EXPECT_EQ(GetState(2, "a"), "unknown");
  CacheNames(2, {});
  CacheValue(2, "b", "old");
  EXPECT_EQ(GetState(2, "b"), "unknown");
}

}  // namespace
}  // namespace godwit::names
