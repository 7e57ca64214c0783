#include "file_store/cache_owner_format.h"

#include <gtest/gtest.h>

namespace godwit::files {
namespace {

using enum records::LostCache;

constexpr records::Guid kKey{1};
constexpr records::Guid kOtherKey{2};

TEST(CacheOwnerListTest, OnlyAnotherLeasesChangeOutdatesAnOwner) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  owners.RecordChange(kKey);
  EXPECT_EQ(CacheOwnerList(owners.Encode()).GetLostCache(kKey, grant_id), kValid);
  owners.RecordChange(kOtherKey);
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kOutdated);
  EXPECT_EQ(owners.GetLostCache(kKey, kNoGrantId), kOutdated);
  EXPECT_EQ(owners.GetLostCache(kOtherKey, kNoGrantId), kNone);
}

TEST(CacheOwnerListTest, FlushOverridesAChangeThatHasOvertakenIt) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  owners.RecordChange(std::nullopt);
  owners.MarkFlushed(kKey);
  owners.RecordChange(std::nullopt);
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kNone);
}

TEST(CacheOwnerListTest, NewGrantContinuesOnlyAValidOne) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  EXPECT_EQ(owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/1), grant_id);
  owners.RecordChange(std::nullopt);
  const std::uint32_t new_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/2);
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kOutdated);
  EXPECT_EQ(owners.GetLostCache(kKey, new_id), kValid);
  EXPECT_EQ(owners.GetLostCache(kKey, kInvalidGrantId), kOutdated);
}

TEST(CacheOwnerListTest, ClosedOwnerDetectsADirectChangeUntilItsOwnChange) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  owners.MarkClosed(kKey, {.size = 1});
  owners.DetectDirectChange({.size = 1});
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kValid);
  CacheOwnerList resumed = owners;
  resumed.RecordChange(kKey);
  for (CacheOwnerList* list : {&owners, &resumed}) list->DetectDirectChange({.size = 2});
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kOutdated);
  EXPECT_EQ(resumed.GetLostCache(kKey, grant_id), kValid);
}

TEST(CacheOwnerListTest, ChangePeriodAdmitsOnlyItsOwnersTimes) {
  const WallTime start_time(1000s);
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  owners.StartChangePeriod(kKey, start_time, /*keeps_time=*/false);
  const auto get_cache = [&](Duration modification_offset, Duration change_offset) {
    CacheOwnerList copy = owners;
    copy.DetectDirectChange({.modification_time = start_time + modification_offset,
                             .change_time = start_time + change_offset});
    return copy.GetLostCache(kKey, grant_id);
  };
  EXPECT_EQ(get_cache(-60s, 0s), kValid);  // The announced write has not landed.
  EXPECT_EQ(get_cache(1s, 60s), kValid);   // A rename has followed it.
  EXPECT_EQ(get_cache(2s, 2s), kOutdated);
  EXPECT_EQ(get_cache(-60s, 2s), kOutdated);
  owners.RecordTime({.modification_time = start_time - 60s});
  EXPECT_EQ(get_cache(-60s, 2s), kValid);
}

TEST(CacheOwnerListTest, AnotherClientsLockOutlastsAFlushAndOutdatesNoWrite) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  owners.RecordLock(kKey);
  EXPECT_TRUE(owners.HasOnlyOwnLocks(kKey, grant_id));
  owners.RecordLock(kOtherKey);
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kValid);
  owners.MarkFlushed(kKey);
  EXPECT_EQ(owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/1), grant_id);
  EXPECT_FALSE(owners.HasOnlyOwnLocks(kKey, grant_id));
}

TEST(CacheOwnerListTest, DroppedOrDamagedEntryRefusesItsHandle) {
  CacheOwnerList owners("");
  const std::uint32_t grant_id = owners.AddOwner(kKey, /*is_caching=*/true, /*seed=*/0);
  std::string value = owners.Encode();
  EXPECT_EQ(CacheOwnerList(value.substr(1)).GetLostCache(kKey, grant_id), kOutdated);
  value[offsetof(CacheOwner, state)] = 99;
  EXPECT_EQ(CacheOwnerList(value).GetLostCache(kKey, grant_id), kOutdated);
  for (char index = 2; index < 100; ++index) owners.AddOwner({index}, /*is_caching=*/true, 0);
  EXPECT_EQ(owners.GetLostCache(kKey, grant_id), kOutdated);
  EXPECT_LT(owners.Encode().size(), 300U);
}

}  // namespace
}  // namespace godwit::files
