#include "records/leases/file_lease.h"

#include <gtest/gtest.h>

#include "records/leases/break_history.h"

namespace godwit::records {
namespace {

using enum Caching;

FileLease MakeLease(Caching caching) { return {{LeaseKey{}, caching, /*epoch=*/10}, kAll}; }

TEST(FileLeaseTest, GrantsOnlyValidStates) {
  struct TestCase {
    const char* name;
    bool is_oplock;
    Caching requested, allowed, expected;
  };
  constexpr TestCase kTestCases[] = {
      {"lease beside another open", false, kAll, kRead | kHandle, kRead | kHandle},
      {"lease without read caching", false, kHandle | kWrite, kAll, kNone},
      {"batch oplock beside another open", true, kAll, kRead | kHandle, kRead},
      {"exclusive oplock", true, kRead | kWrite, kAll, kRead | kWrite},
  };
  for (const auto& [name, is_oplock, requested, allowed, expected] : kTestCases) {
    SCOPED_TRACE(name);
    const auto key = is_oplock ? std::nullopt : std::optional(LeaseKey{});
    EXPECT_EQ(FileLease({key, requested}, allowed).GetState().caching, expected);
  }
}

TEST(FileLeaseTest, UpgradeIsCompleteOrAbsent) {
  FileLease lease = MakeLease(kRead);
  lease.Upgrade(kAll, kRead | kHandle);
  EXPECT_EQ(lease.GetState().caching, kRead);
  lease.Upgrade(kRead | kHandle, kRead | kHandle);
  lease.Upgrade(kRead | kWrite, kAll);
  EXPECT_EQ(lease.GetState().caching, kRead | kHandle);
  EXPECT_EQ(lease.GetState().epoch, 12);
}

TEST(FileLeaseTest, SecondRevocationFollowsTheAcknowledgementInSteps) {
  FileLease lease = MakeLease(kAll);
  EXPECT_EQ(lease.Revoke(kWrite)->retained, kRead | kHandle);
  EXPECT_FALSE(lease.Revoke(kAll));
  EXPECT_EQ(lease.GetEnforcedCaching(), kAll);
  EXPECT_EQ(lease.Acknowledge(kAll).error(), Status::kRequestNotAccepted);
  EXPECT_EQ(lease.Acknowledge(kRead | kHandle).value()->retained, kRead);
  const LeaseBreak last = *lease.Acknowledge(kRead).value();
  EXPECT_EQ(last.retained, kNone);
  EXPECT_FALSE(last.previous.is_breaking);
  EXPECT_EQ(last.previous.epoch, 12);
  EXPECT_EQ(lease.Acknowledge(kNone).error(), Status::kNoBreakInProgress);
}

TEST(FileLeaseTest, ChangeAfterAnExpiredBreakOutdatesTheCachedWrites) {
  FileLease lease = MakeLease(kAll);
  lease.Revoke(kWrite);
  lease.Expire();
  EXPECT_EQ(lease.GetState().caching, kNone);
  EXPECT_FALSE(lease.HasOutdatedWrites());
  EXPECT_EQ(lease.GetEnforcedCaching(), kRead);
  EXPECT_EQ(lease.Revoke(kAll)->retained, kNone);
  EXPECT_TRUE(lease.HasOutdatedWrites());
  EXPECT_EQ(lease.GetEnforcedCaching(), kNone);
  EXPECT_FALSE(lease.AcknowledgeExpiry(kRead | kHandle));
  EXPECT_FALSE(lease.HasOutdatedWrites());
}

TEST(FileLeaseTest, AcknowledgementWithWriteCachingKeepsTheWritesOutdated) {
  FileLease lease = MakeLease(kAll);
  lease.Revoke(kHandle);
  lease.Expire();
  EXPECT_TRUE(lease.Revoke(kAll).value().previous.is_breaking);
  EXPECT_FALSE(lease.AcknowledgeExpiry(kRead | kWrite));
  EXPECT_TRUE(lease.HasOutdatedWrites());
  EXPECT_FALSE(lease.AcknowledgeExpiry(kNone));
  EXPECT_FALSE(lease.HasOutdatedWrites());
}

TEST(FileLeaseTest, ChangeAfterALateAcknowledgementWithWriteCachingOutdatesTheWrites) {
  FileLease lease = MakeLease(kAll);
  lease.Revoke(kHandle);
  lease.Expire();
  EXPECT_TRUE(lease.AcknowledgeExpiry(kRead | kWrite).value().previous.is_breaking);
  EXPECT_FALSE(lease.HasOutdatedWrites());
  EXPECT_FALSE(lease.Revoke(kAll));
  EXPECT_TRUE(lease.HasOutdatedWrites());
}

TEST(FileLeaseTest, LateAcknowledgementEndsTheRetainedCaching) {
  FileLease lease = MakeLease(kAll);
  lease.Revoke(kWrite);
  lease.Expire();
  const LeaseBreak notification = lease.AcknowledgeExpiry(kRead | kHandle).value();
  EXPECT_EQ(notification.previous.caching, kRead | kHandle);
  EXPECT_EQ(notification.retained, kNone);
  EXPECT_EQ(lease.GetEnforcedCaching(), kNone);
}

TEST(FileLeaseTest, SupersededBreakAcceptsBothAcknowledgements) {
  FileLease lease = MakeLease(kRead | kHandle);
  const LeaseBreak first = lease.Revoke(kHandle).value();
  ASSERT_TRUE(lease.CanSupersedeBreak());
  const LeaseBreak second = lease.SupersedeBreak();
  EXPECT_EQ(second.retained, kNone);
  EXPECT_TRUE(second.previous.is_breaking);
  EXPECT_EQ(second.previous.epoch, first.previous.epoch.value() + 1);
  EXPECT_EQ(lease.GetEnforcedCaching(), kHandle);
  EXPECT_FALSE(lease.Acknowledge(kRead).value());
  lease.Upgrade(kAll, kAll);
  EXPECT_EQ(lease.GetState().caching, kNone);
  EXPECT_FALSE(lease.Acknowledge(kNone).value());
  lease.Upgrade(kAll, kAll);
  EXPECT_EQ(lease.GetState().caching, kAll);
}

TEST(BreakHistoryTest, SuspendsOnlyAFileWithFrequentBreaks) {
  BreakHistory history;
  const RecordKey rare = MakeFileKey(1, 1);
  const RecordKey frequent = MakeFileKey(1, 2);
  Time now{3600s};
  for (int index = 0; index < 100; ++index, now += 1s) {
    if (index % 2 == 0) history.CountBreak(rare, now);
    if (!history.IsContended(frequent, now)) history.CountBreak(frequent, now);
    EXPECT_FALSE(history.IsContended(rare, now));
    if (index == 40) EXPECT_TRUE(history.IsContended(frequent, now));
  }
  EXPECT_FALSE(history.IsContended(frequent, now + 30s));
}

}  // namespace
}  // namespace godwit::records
