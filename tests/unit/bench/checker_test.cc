#include "bench/checker/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/bench/history_builder.h"

namespace godwit::bench {
namespace {

using enum ViolationKind;
using ::testing::IsEmpty;

constexpr OpenMode kEditor{kReadWriteAccess, kReadAccess};
constexpr bool kShared = false;

// Both operations of a conflict may be reported.
auto IsOnly(ViolationKind kind) { return ::testing::AllOf(Not(IsEmpty()), ::testing::Each(kind)); }

class CheckerTest : public ::testing::Test, public HistoryBuilder {};

TEST_F(CheckerTest, DetectsConflictingShareModes) {
  Operation& first = Open(kEditor);
  Close(Open({kReadAccess, kReadWriteAccess}));
  Close(Open({0, 0}));
  Operation& second = Open(kEditor);
  Close(first);
  EXPECT_THAT(FindViolations(), IsOnly(kConflictingShareModes));
  second.status = Status::kSharingViolation;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsConflictBetweenConcurrentOpens) {
  Operation& first = Open(kEditor);
  Operation& second = Open(kEditor);
  DelayAnswer(first);
  Close(first);
  Close(second);
  EXPECT_THAT(FindViolations(), IsOnly(kConflictingShareModes));
}

TEST_F(CheckerTest, DetectsDeletionOrTruncationThatAShareModeDenies) {
  Operation& editor = Open(kEditor);
  Open({kReadAccess, kAllAccess, Disposition::kOverwriteIf});
  Delete(kFile);
  Close(editor);
  EXPECT_EQ(FindViolations(), std::vector(2, kConflictingShareModes));
}

TEST_F(CheckerTest, AcceptsGrantAndRefusalDuringARelease) {
  Operation& close = Close(Open(kEditor));
  Open(kEditor).status = Status::kSharingViolation;
  Close(Open(kEditor));
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
  DelayAnswer(close);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST(LockCheckerTest, AcceptsExactlyTheRightAnswerToASecondLock) {
  struct TestCase {
    const char* name;
    bool is_first_exclusive, is_second_exclusive, is_same_handle;
    Range second_range;
    bool is_conflict;
  };
  constexpr TestCase kTestCases[] = {
      {"exclusive after exclusive", true, true, false, {9, 1}, true},
      {"shared after exclusive", true, false, false, {0, UINT64_MAX}, true},
      {"exclusive after shared", false, true, false, {5, 10}, true},
      {"shared after shared", false, false, false, {0, 10}, false},
      {"adjacent", true, true, false, {10, 10}, false},
      {"empty range inside", true, true, false, {5, 0}, true},
      {"empty range at the start", true, true, false, {0, 0}, false},
      {"shared after own exclusive", true, false, true, {0, 10}, false},
      {"exclusive after own shared", false, true, true, {0, 10}, true},
  };
  for (const TestCase& test : kTestCases) {
    SCOPED_TRACE(test.name);
    HistoryBuilder history;
    Operation& first = history.Open();
    Operation& second = test.is_same_handle ? first : history.Open();
    history.Lock(first, test.is_first_exclusive);
    Operation& lock = history.Lock(second, test.is_second_exclusive, test.second_range);
    history.Close(first);
    const auto if_granted = history.FindViolations();
    lock.status = Status::kLockNotGranted;
    const auto if_refused = history.FindViolations();
    EXPECT_THAT(test.is_conflict ? if_refused : if_granted, IsEmpty());
    EXPECT_THAT(test.is_conflict ? if_granted : if_refused,
                IsOnly(test.is_conflict ? kConflictingLocks : kRefusalWithoutCause));
  }
}

TEST_F(CheckerTest, AcceptsEitherAnswerAfterTheHolderLostItsSession) {
  Operation& holder = Open();
  Operation& other = Open();
  Lock(holder);
  Lock(other).status = Status::kLockNotGranted;
  Lock(other);
  Close(other);
  Operation& unlock = Unlock(holder);
  EXPECT_THAT(FindViolations(), IsOnly(kConflictingLocks));
  unlock.status = Status::kSessionLost;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsARequestOfUnknownOutcomeAsACause) {
  Open(kEditor).status = Status::kSessionLost;
  Open(kEditor).status = Status::kSharingViolation;
  Close(Open(kEditor));
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsIoInALockedRange) {
  Operation& holder = Open();
  Operation& other = Open();
  Lock(holder, kShared);
  Read(other);
  Write(other, 1).status = Status::kFileLockConflict;
  Write(holder, 2);
  Unlock(holder);
  Lock(holder);
  Write(holder, 3);
  Read(other, 3);
  Close(holder);
  EXPECT_EQ(FindViolations(), std::vector(2, kIoInLockedRange));
}

TEST_F(CheckerTest, DetectsReadRefusedByASharedLock) {
  Lock(Open(), kShared);
  Read(Open()).status = Status::kFileLockConflict;
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
}

TEST(LockCheckerTest, AcceptsOnlyGrantsInRequestOrder) {
  const auto check_grant_order = [](std::initializer_list<int> order) {
    HistoryBuilder history;
    Operation& holder = history.Lock(history.Open());
    const std::vector waiters = {&history.QueueLock(history.Open()),
                                 &history.QueueLock(history.Open())};
    history.Unlock(holder);
    for (const int index : order) {
      history.DelayAnswer(*waiters[index]);
      history.Unlock(*waiters[index]);
    }
    return history.FindViolations();
  };
  EXPECT_THAT(check_grant_order({0, 1}), IsEmpty());
  EXPECT_THAT(check_grant_order({1, 0}), IsOnly(kWaiterOvertaken));
}

TEST_F(CheckerTest, GrantEndsTheWaitForAnEmptyRange) {
  Operation& holder = Lock(Open());
  Operation& waiter = QueueLock(Open());
  waiter.range = {5, 0};
  Unlock(holder);
  DelayAnswer(waiter);
  Lock(waiter, kShared);
  Close(waiter);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, LetsOnlyTheBlockingHolderOvertakeAWaiter) {
  Operation& holder = Open();
  Operation& other = Open();
  Lock(holder, kShared);
  Operation& waiter = QueueLock(Open());
  Lock(holder, kShared);
  Operation& overtaking_lock = Lock(other, kShared);
  Close(other);
  Close(holder);
  DelayAnswer(waiter);
  Unlock(waiter);
  EXPECT_EQ(FindViolations(), std::vector{kWaiterOvertaken});
  overtaking_lock.status = Status::kLockNotGranted;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsEarlyTimeout) {
  Lock(Open());
  Operation& waiter = QueueLock(Open());
  waiter.status = Status::kLockNotGranted;
  EXPECT_THAT(FindViolations(), IsOnly(kEarlyTimeout));
  AdvanceTime(1s);
  DelayAnswer(waiter);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsAnEarlyRefusalOnlyIfTheSessionBlocksAWaiter) {
  Operation& holder = Open();
  Lock(holder, kShared, {0, 1});
  Operation& waiter = QueueLock(Open());
  Operation& refused = Lock(holder, kShared, {5, 1});
  refused.timeout_ms = 1000;
  refused.status = Status::kLockNotGranted;
  Close(holder);
  DelayAnswer(waiter);
  EXPECT_THAT(FindViolations(), IsEmpty());
  refused.session = waiter.session;
  EXPECT_THAT(FindViolations(), IsOnly(kEarlyTimeout));
}

TEST_F(CheckerTest, AcceptsAWriteInProgressOnlyAsTheCauseOfACancelledWait) {
  Operation& write = Write(Open(), 1);
  Operation& waiter = QueueLock(Open());
  waiter.status = Status::kLockNotGranted;
  waiter.was_cancelled = true;
  AdvanceTime(1s);
  DelayAnswer(waiter);
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
  DelayAnswer(write);
  EXPECT_THAT(FindViolations(), IsEmpty());
  waiter.was_cancelled = false;
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
}

TEST_F(CheckerTest, DetectsWrongUnlockStatus) {
  Operation& holder = Open();
  Lock(holder);
  Unlock(holder, {0, 5});
  Unlock(holder).status = Status::kRangeNotLocked;
  EXPECT_EQ(FindViolations(), std::vector(2, kWrongUnlockStatus));
}

TEST_F(CheckerTest, DetectsWrongAccessCheck) {
  Operation& reader = Open({kReadAccess, kAllAccess});
  Read(reader).status = Status::kAccessDenied;
  Write(reader, 1).status = Status::kAccessDenied;
  Write(reader, 1);
  EXPECT_EQ(FindViolations(), std::vector(2, kWrongAccessCheck));
}

TEST_F(CheckerTest, AcceptsNotFoundOnlyOnceADeleteWasSent) {
  Operation& open = Open();
  open.status = Status::kObjectNameNotFound;
  Delete(kFile);
  EXPECT_THAT(FindViolations(), IsOnly(kExistingNameNotFound));
  DelayAnswer(open);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsStaleNames) {
  Rename(kFile, kAbsentPath);
  Delete(kOtherFile);
  Stat(kAbsentPath).status = Status::kObjectNameNotFound;
  Stat(kFile);
  Open(kEditor, kOtherFile);
  EXPECT_EQ(FindViolations(),
            (std::vector{kExistingNameNotFound, kAbsentNameFound, kAbsentNameFound}));
}

TEST_F(CheckerTest, DetectsTwoWinnersOfConcurrentCreates) {
  Operation& first = Create(kAbsentPath);
  Create(kAbsentPath);
  DelayAnswer(first);
  EXPECT_THAT(FindViolations(), IsOnly(kExistingNameNotFound));
}

TEST_F(CheckerTest, RequiresConsistentAnswersAboutAnUnknownPath) {
  Stat(kUnknownPath);
  EXPECT_THAT(FindViolations(), IsEmpty());
  Stat(kUnknownPath).status = Status::kObjectNameNotFound;
  EXPECT_THAT(FindViolations(), IsOnly(kExistingNameNotFound));
}

TEST_F(CheckerTest, AcceptsDeletePendingOnlyWhileTheFileIsOpen) {
  Operation& reader = Open();
  Delete(kFile);
  Open().status = Status::kDeletePending;
  Close(reader);
  EXPECT_THAT(FindViolations(), IsEmpty());
  Open().status = Status::kDeletePending;
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
}

TEST_F(CheckerTest, AcceptsDeniedReplacementOnlyWhileTheTargetIsOpen) {
  Operation& reader = Open();
  Rename(kOtherFile, kFile).status = Status::kAccessDenied;
  Close(reader);
  EXPECT_THAT(FindViolations(), IsEmpty());
  Rename(kOtherFile, kFile).status = Status::kAccessDenied;
  EXPECT_THAT(FindViolations(), IsOnly(kRefusalWithoutCause));
}

TEST_F(CheckerTest, FollowsAFileThroughARename) {
  Operation& holder = Open();
  Write(holder, 1, {20, 10});
  Lock(holder);
  Rename(kFile, kAbsentPath);
  Lock(Create(kFile));
  Operation& other = Open({kReadAccess, kAllAccess}, kAbsentPath);
  Read(other, 1, {20, 10});
  Operation& lock = Lock(other);
  Close(holder);
  EXPECT_THAT(FindViolations(), IsOnly(kConflictingLocks));
  lock.status = Status::kLockNotGranted;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, AcceptsARenameWhoseFileAnotherRenameMovedFirst) {
  Operation& rename = Rename(kFile, kFile);
  Rename(kFile, kAbsentPath);
  Stat(kFile);
  EXPECT_THAT(FindViolations(), IsOnly(kAbsentNameFound));
  DelayAnswer(rename);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsStaleReadUnlessConcurrentWithTheWrite) {
  Operation& reader = Open();
  Operation& write = Write(Open(), 1, {9, 10});
  Read(reader, 1, {9, 5});
  Read(reader, kInitialByte, {0, 9});
  Read(reader, kInitialByte, {0, 10});
  EXPECT_EQ(FindViolations(), std::vector{kWrongContent});
  DelayAnswer(write);
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsDataOfARefusedWriteButNotOfAnUnansweredOne) {
  Operation& holder = Open();
  Lock(holder);
  Operation& write = Write(Open(), 1);
  Read(holder, 1);
  write.status = Status::kFileLockConflict;
  EXPECT_THAT(FindViolations(), IsOnly(kWrongContent));
  write.status = Status::kSessionLost;
  EXPECT_THAT(FindViolations(), IsEmpty());
}

TEST_F(CheckerTest, DetectsDataThatSurvivesATruncation) {
  Read(Open({kReadWriteAccess, 0, Disposition::kOverwriteIf}));
  EXPECT_THAT(FindViolations(), IsOnly(kWrongContent));
}

TEST_F(CheckerTest, DetectsLostAppendAndWrongSize) {
  Operation& handle = Open();
  Write(handle, 1, {kFileSize, 10});
  Read(handle, 1, {kFileSize, 10}).byte_count = 5;
  Read(handle, 0, {kFileSize + 10, 1});
  EXPECT_EQ(FindViolations(), (std::vector{kWrongFileSize, kWrongContent}));
}

TEST_F(CheckerTest, ReportsContentThatTheWorkloadRejected) {
  Stat(kFile).has_wrong_content = true;
  EXPECT_THAT(FindViolations(), IsOnly(kWrongContent));
}

}  // namespace
}  // namespace godwit::bench
