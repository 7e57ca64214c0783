#include "fault/checker/checker.h"

#include <fstream>

#include <gmock/gmock.h>

namespace godwit::fault {
namespace {

using enum OperationKind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Object kFile{ObjectType::kCounterFile};
constexpr Object kKey{ObjectType::kDatabaseKey};
constexpr Object kName{ObjectType::kRenamedFile};
constexpr Object kReplaced{ObjectType::kReplacedFile};
constexpr int kSessionCount = 3;

Time ToTime(int milliseconds) { return Time(milliseconds * 1ms); }

// Session N is on node N, and has kFile open. Times are in milliseconds. Most tests check a valid
// history, and then the same history with one invalid change.
class CheckerTest : public testing::Test {
 protected:
  CheckerTest() {
    history_.process_names[0] = "client";
    history_.operations.reserve(100);  // Tests keep references.
    for (int session = 0; session < kSessionCount; ++session)
      AddOperation(session, 0, 1, {.kind = kConnect});
    for (int session = 0; session < kSessionCount; ++session) {
      AddOperation(session, 2, 3, {.kind = kOpen, .object = kFile});
    }
  }

  Operation& AddOperation(int session, int send_time, int receive_time, Operation operation,
                          Status status = Status::kSuccess) {
    if (operation.kind > kOpen && operation.object == Object{}) operation.object = kFile;
    if (operation.kind > kOpen && operation.open_index == kNoOperation) {
      operation.open_index = kSessionCount + session;
    }
    operation.connect_index = session;
    operation.node = static_cast<NodeId>(session);
    operation.first_send_time = operation.send_time = ToTime(send_time);
    operation.receive_time = ToTime(receive_time);
    operation.status = status;
    if (status == Status::kSessionLost) lost_sessions_.insert(session);
    return history_.operations.emplace_back(operation);
  }

  Operation& AddLock(int session, int send_time, int receive_time,
                     Status status = Status::kSuccess) {
    return AddOperation(session, send_time, receive_time, {.kind = kLock, .is_exclusive = true},
                        status);
  }

  Operation& AddWaiter(int session, int send_time, int receive_time) {
    Operation& lock = AddLock(session, send_time, receive_time);
    lock.timeout_ms = 100'000;
    lock.queue_time = ToTime(send_time + 1);
    return lock;
  }

  Operation& AddUnlock(const Operation& lock, int send_time) {
    return AddOperation(lock.connect_index, send_time, send_time + 1,
                        {.kind = kUnlock, .lock_index = GetIndex(lock)});
  }

  // Returns the kReplace, which is sent at `time`. Its handle is closed 2 ms later.
  Operation& AddReplacement(int session, int time, Value content) {
    const Operation& open = AddOperation(session, time - 2, time - 1,
                                         {.kind = kOpen, .object = {ObjectType::kTemporaryFile}});
    Operation& replacement = AddOperation(session, time, time + 1,
                                          {.kind = kReplace,
                                           .access = kAllAccess,
                                           .object = kReplaced,
                                           .value = content,
                                           .open_index = GetIndex(open)});
    AddRequest(open, time + 2, {.kind = kClose});
    return replacement;
  }

  // Opens kReplaced at `time`, and reads `content` 2 ms later.
  Operation& AddReader(int session, int time, Value content) {
    Operation& open = AddOperation(
        session, time, time + 1,
        {.kind = kOpen, .access = kAllAccess, .share_access = kAllAccess, .object = kReplaced});
    AddRequest(open, time + 2, {.kind = kRead, .value = content});
    return open;
  }

  Operation& AddRequest(const Operation& open, int time, Operation request) {
    request.object = open.object;
    request.open_index = GetIndex(open);
    return AddOperation(open.connect_index, time, time + 1, request);
  }

  OperationIndex GetIndex(const Operation& operation) const {
    return static_cast<OperationIndex>(&operation - history_.operations.data());
  }

  Operation& GetConnection(int session) { return history_.operations[session]; }
  Operation& GetOpen(int session) { return history_.operations[kSessionCount + session]; }

  void FailFirstNode(int time) {
    faults.push_back({ToTime(time), ToTime(time), {NodeId{0}}});
    AddOperation(0, time, time + 1, {.kind = kFlush}, Status::kSessionLost);
  }

  std::vector<std::string_view> GetViolatedRules() {
    const std::size_t operation_count = history_.operations.size();
    for (int session = 0; session < kSessionCount; ++session) {
      if (!lost_sessions_.contains(session))
        AddOperation(session, 90'000, 90'001, {.kind = kLogOff});
    }
    std::vector<std::string_view> rules;
    for (const auto& [rule, entry] : CheckHistory(history_, faults).violations)
      rules.push_back(rule);
    history_.operations.resize(operation_count);
    return rules;
  }

  FaultSchedule faults;

 private:
  History history_;
  std::set<int> lost_sessions_;
};

TEST_F(CheckerTest, ReportsAnOldHandleThatReachesAFile) {
  Operation& read = AddOperation(0, 10, 11, {.kind = kUseOldHandle}, Status::kFileClosed);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  read.status = Status::kSuccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("old_handle_accepted"));
}

TEST_F(CheckerTest, LimitsTheWaitOfAnUnrelatedRequest) {
  FailFirstNode(100);
  Operation& flush = AddOperation(1, 200, 701, {.kind = kFlush});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  flush.is_unrelated = true;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unrelated_request_delayed"));
  flush.receive_time = ToTime(700);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, CountsTheReleaseFromTheHoldersOwnFault) {
  AddLock(0, 10, 11);
  Operation& waiter = AddWaiter(1, 20, 18'000);
  FailFirstNode(100);
  faults.push_back({ToTime(7000), ToTime(7000), {NodeId{2}}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_release"));
  waiter.receive_time = ToTime(15'100);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, LaterFaultExtendsNoDeadlineOfASessionAtAPublicAddress) {
  GetConnection(1).can_move = true;
  Operation& flush = AddOperation(1, 20, 18'000, {.kind = kFlush});
  faults.push_back({ToTime(7000), ToTime(7000), {NodeId{2}}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_release"));
  flush.receive_time = ToTime(15'020);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, PausedClientExtendsOnlyItsOwnDeadlines) {
  AddOperation(1, 20, 20'000, {.kind = kFlush});
  faults.push_back({.end_time = ToTime(20'000), .delayed_clients = {"other"}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_answer"));
  faults.back().delayed_clients = {"client"};
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, ComparesShareModesInBothDirections) {
  Operation& first =
      AddOperation(0, 10, 11, {.kind = kOpen, .access = 1, .share_access = 3, .object = kFile});
  Operation& second =
      AddOperation(1, 20, 21, {.kind = kOpen, .access = 2, .share_access = 1, .object = kFile});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  first.share_access = kReadAccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
  second.status = Status::kSharingViolation;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  first.access = 0;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
}

TEST_F(CheckerTest, LockIsHeldUntilItsReleaseIsSent) {
  Operation& unlock = AddUnlock(AddLock(0, 10, 11), 20);
  Operation& second = AddLock(1, 15, 21);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  unlock.send_time = unlock.receive_time = ToTime(22);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
  second.slot = 1;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, LogOffExplainsNoLoss) {
  AddOperation(0, 30, 5000, {.kind = kLogOff}, Status::kSessionLost);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
}

TEST_F(CheckerTest, WaiterKeepsItsPositionUntilItsTimeout) {
  faults.push_back({.is_recovery = true});
  AddLock(0, 10, 11);
  Operation& waiter = AddWaiter(1, 20, 1000);
  waiter.status = Status::kRetry;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  waiter.queue_time = kNever;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  waiter.timeout_ms = 900;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults.clear();
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
}

TEST_F(CheckerTest, RetryOfAFileRequestNeedsAFault) {
  faults.push_back({.is_recovery = true});
  AddOperation(0, 10, 11, {.kind = kFlush}, Status::kRetry);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  faults.push_back({ToTime(5), ToTime(5), {NodeId{1}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, RetriedLockExplainsARefusalOnlyIfItWasQueued) {
  faults.push_back({ToTime(5), ToTime(5)});
  AddLock(0, 10, 11).slot = 1;
  Operation& waiter = AddLock(1, 20, 1000, Status::kRetry);
  waiter.slot_count = 2;
  waiter.timeout_ms = 900;
  AddLock(2, 30, 31, Status::kLockNotGranted);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  waiter.queue_time = ToTime(21);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, LockOfFailedNodeIsHeldUntilItsLastAnsweredRequest) {
  AddLock(0, 10, 11);
  Operation& flush = AddOperation(0, 30, 31, {.kind = kFlush});
  FailFirstNode(60);
  faults[0].start_time = ToTime(20);
  AddLock(1, 40, 41);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  flush.send_time = flush.receive_time = ToTime(50);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
}

TEST_F(CheckerTest, SessionLossNeedsFaultOnItsNode) {
  FailFirstNode(10);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults[0].nodes = {NodeId{1}};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
}

TEST_F(CheckerTest, SessionAtAPublicAddressCanAlsoEndWithANodeThatHasReturned) {
  GetConnection(0).can_move = true;
  AddOperation(0, 20'000, 20'001, {.kind = kFlush});
  AddOperation(0, 30'000, 30'001, {.kind = kFlush}, Status::kSessionLost);
  faults.push_back({ToTime(30'000), ToTime(30'000), {NodeId{1}}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  faults.insert(faults.begin(), {ToTime(10), ToTime(10), {NodeId{1}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, FailureEndsNoSessionThatAnswersAfterTheNodeHasStopped) {
  AddOperation(0, 30, 31, {.kind = kFlush});
  FailFirstNode(40);
  faults[0].start_time = ToTime(10);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults[0].stop_time = ToTime(20);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
}

TEST_F(CheckerTest, NativeSessionEndsWithItsFirstNodeOnlyAfterAMoveToIt) {
  AddOperation(0, 10, 11, {.kind = kFlush}).node = NodeId{1};
  AddOperation(0, 20, 40, {.kind = kFlush}, Status::kSessionLost);
  faults.push_back({ToTime(30), ToTime(30), {NodeId{2}}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  faults.back().nodes = {NodeId{0}};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  faults.insert(faults.begin(),
                {.end_time = ToTime(25), .is_move = true, .destination = NodeId{0}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  // That move precedes the last answer, or is the failback after the node's restart.
  for (const int end_time : {5, 2000}) {
    faults.front().end_time = ToTime(end_time);
    EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  }
}

TEST_F(CheckerTest, PlannedStopEndsOnlySmbSessions) {
  FailFirstNode(10);
  faults[0].smb_nodes = std::exchange(faults[0].nodes, {});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  GetConnection(0).protocol = Protocol::kSmb;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, OnlyFaultsOfItsOwnNodeExtendARequestsDeadline) {
  AddOperation(0, 10, 20'000, {.kind = kOpen, .object = kFile});
  faults.push_back({ToTime(10), ToTime(1000), {NodeId{0}}});
  faults.push_back({ToTime(10'000), ToTime(10'000), {NodeId{1}}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_release"));
  faults.back().nodes = {NodeId{0}};
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, UnconfirmedLogOffReleasesNothingBeforeItIsSent) {
  AddLock(0, 10, 11);
  AddOperation(0, 30, 2030, {.kind = kLogOff}, Status::kSessionLost);
  faults.push_back({ToTime(40), ToTime(40), {NodeId{0}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddLock(1, 20, 21);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
}

TEST_F(CheckerTest, LockOfFailedNodeIsReleasedWithinFifteenSeconds) {
  AddLock(0, 10, 11);
  FailFirstNode(1000);
  AddLock(1, 15'900, 15'901, Status::kLockNotGranted);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddLock(1, 16'100, 16'101, Status::kLockNotGranted);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  faults.push_back({ToTime(2000), ToTime(3000), {}, {}, /*extends_deadlines=*/true});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, WaiterBehindFailedNodeIsGrantedWithinFifteenSeconds) {
  AddLock(0, 10, 11);
  Operation& waiter = AddWaiter(1, 20, 15'900);
  FailFirstNode(1000);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  waiter.receive_time = ToTime(16'400);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_grant"));
}

TEST_F(CheckerTest, WaiterBehindLiveHolderHasNoDeadline) {
  AddUnlock(AddLock(0, 10, 11), 50'000);
  Operation& waiter = AddWaiter(1, 20, 50'005);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  waiter.queue_time = kNever;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_answer"));
}

TEST_F(CheckerTest, RetryOfAConnectionOrForcedCloseNeedsAMoveOrAFault) {
  for (const OperationKind kind : {kConnect, kFindSession, kForceClose}) {
    Operation& request = AddOperation(kind == kConnect ? kSessionCount : 2, 10'000, 10'001,
                                      {.kind = kind, .target_index = 0}, Status::kRetry);
    faults = {{.end_time = ToTime(10), .is_move = true},
              {.end_time = ToTime(20'000), .is_recovery = true}};
    EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
    faults[0].end_time = request.send_time;
    EXPECT_THAT(GetViolatedRules(), IsEmpty());
  }
}

TEST_F(CheckerTest, MoveExcusesNoRetryOrDelayOfAFileRequest) {
  faults.push_back({.start_time = ToTime(10'000), .end_time = ToTime(20'000), .is_move = true});
  AddOperation(0, 10, 20'000, {.kind = kFlush}, Status::kRetry);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("late_answer", "unexpected_status"));
}

TEST_F(CheckerTest, EvictedNodeLeavesALockUndecidedOnlyIfItHasUsedTheFile) {
  faults.push_back({.start_time = ToTime(30'000),
                    .end_time = ToTime(50'000),
                    .is_recovery = true,
                    .evicted_nodes = {NodeId{2}}});
  AddLock(1, 40'000, 40'001, Status::kRetry);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  GetOpen(2).object.number = 1;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  GetOpen(2).object = kFile;
  AddRequest(GetOpen(2), 10'000, {.kind = kClose});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
}

TEST_F(CheckerTest, SmbSessionAtAPublicAddressEndsOnlyWithThatAddressesNode) {
  Operation& connection = GetConnection(0);
  connection.can_move = true;
  connection.protocol = Protocol::kSmb;
  connection.address_index = 2;
  FailFirstNode(10);
  faults[0].addresses = {0, 1};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  faults[0].addresses = {0, 2};
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, QueuedWaiterPrecedesLaterRequests) {
  AddUnlock(AddLock(0, 10, 11), 40);
  Operation& first = AddWaiter(1, 20, 60);
  AddUnlock(AddWaiter(2, 30, 41), 50);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("waiter_overtaken"));
  first.queue_time = ToTime(35);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, TimeoutNeedsItsFullDurationAndConflictAtItsEnd) {
  AddUnlock(AddLock(0, 10, 11), 500);
  Operation& waiter = AddLock(1, 100, 1000, Status::kLockNotGranted);
  waiter.timeout_ms = 300;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  waiter.timeout_ms = 800;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  waiter.timeout_ms = 2000;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("early_timeout"));
}

TEST_F(CheckerTest, LocksAreMandatory) {
  Operation& lock = AddOperation(0, 10, 11, {.kind = kLock});
  AddOperation(1, 20, 21, {.kind = kRead});
  AddOperation(1, 22, 23, {.kind = kWritePadding}, Status::kFileLockConflict);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  lock.is_exclusive = true;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("lock_not_enforced"));
}

TEST_F(CheckerTest, FencingTokensIncrease) {
  Operation& open = GetOpen(1);
  open.needs_fencing_tokens = true;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("invalid_fencing_token"));
  open.fencing_token = {Generation{1}};
  AddOperation(0, 10, 11, {.kind = kLock, .fencing_token = {Generation{2}, SequenceNumber{9}}});
  Operation& lock = AddOperation(1, 20, 21, {.kind = kLock, .fencing_token = {Generation{3}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  lock.fencing_token.generation = Generation{2};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("invalid_fencing_token"));
  lock.fencing_token.sequence_number = SequenceNumber{9};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("invalid_fencing_token"));
}

TEST_F(CheckerTest, OnlySavedDataMustSurvive) {
  AddOperation(0, 10, 11, {.kind = kWrite, .value = {1, 7}});
  Operation& read = AddOperation(1, 20, 21, {.kind = kRead});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddOperation(0, 12, 13, {.kind = kFlush});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("saved_data_lost"));
  read.value = {1, 8};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("value_never_written"));
  AddOperation(2, 5, 6, {.kind = kWrite, .value = {1, 8}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("stale_write_applied"));
}

TEST_F(CheckerTest, CommitsAreVisibleAndSerialized) {
  AddOperation(0, 10, 11, {.kind = kCommit, .object = kKey, .value = {1, 7}});
  Operation& second = AddOperation(1, 10, 11, {.kind = kCommit, .object = kKey, .value = {1, 8}},
                                   Status::kCompareFailed);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  second.status = Status::kSuccess;
  AddOperation(2, 12, 13, {.kind = kGet, .object = kKey});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("commit_not_visible", "lost_update"));
}

TEST_F(CheckerTest, TransactionSeenByOneNodeIsSeenByAll) {
  AddOperation(0, 10, 50, {.kind = kCommit, .object = kKey, .value = {1, 7}});
  AddOperation(2, 30, 31, {.kind = kGet, .object = kKey});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddOperation(1, 20, 21, {.kind = kGet, .object = kKey, .value = {1, 7}});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("commit_not_visible"));
}

TEST_F(CheckerTest, MissingNameNeedsRename) {
  AddOperation(0, 10, 20, {.kind = kOpen, .object = kName}, Status::kObjectNameNotFound);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  AddOperation(1, 15, 30, {.kind = kRename, .object = kName, .value = {1}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, StorageErrorNeedsStorageFault) {
  AddOperation(0, 10, 11, {.kind = kFlush}, Status::kDiskFull);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  faults.push_back({.end_time = ToTime(20), .causes_storage_errors = true});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults.back().storage_nodes = {NodeId{3}};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
}

TEST_F(CheckerTest, ShareIsRefusedOnlyWhileItIsUnmounted) {
  AddOperation(0, 10, 11, {.kind = kOpen, .object = kFile}, Status::kBadNetworkName);
  faults.push_back({.end_time = ToTime(20), .causes_storage_errors = true});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  faults.back().unmounts_share = true;
  faults.back().storage_nodes = {NodeId{0}};
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults.back().storage_nodes = {NodeId{1}};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
}

TEST_F(CheckerTest, LaterStorageErrorNeedsAWriteThatWasUnsyncedDuringTheFault) {
  faults.push_back(
      {.start_time = ToTime(10'000), .end_time = ToTime(11'000), .causes_storage_errors = true});
  AddOperation(0, 10, 11, {.kind = kWritePadding});
  Operation& flush = AddOperation(0, 20, 21, {.kind = kFlush});
  Operation& request =
      AddOperation(0, 20'000, 20'001, {.kind = kClose}, Status::kUnexpectedIoError);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  flush.kind = kWritePadding;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  request.kind = kRead;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
  request.kind = kClose;
  AddOperation(1, 20, 21, {.kind = kFlush});  // Its open may have created the file.
  AddOperation(1, 20'000, 20'001, {.kind = kClose}, Status::kUnexpectedIoError);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("unexpected_status"));
}

TEST_F(CheckerTest, ReplacementIsVisibleWithItsContent) {
  AddReplacement(0, 10, {1});
  Operation& second = AddReplacement(0, 20, {2});
  AddReader(1, 30, {1});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("replaced_file_used"));
  second.status = Status::kRetry;
  faults.push_back({ToTime(20), ToTime(20)});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddReader(2, 30, {2});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("value_never_written"));
}

TEST_F(CheckerTest, HandleThatSharesDeletionConflictsOnlyWithOpensOfItsOwnFile) {
  AddReplacement(0, 10, {1});
  AddReader(1, 20, {1});
  Operation& second = AddReplacement(0, 30, {2});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  second.status = Status::kAccessDenied;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  second.status = Status::kSuccess;
  AddReader(2, 40, {2}).share_access = kReadAccess;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddReader(0, 35, {2});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
}

TEST_F(CheckerTest, ReplacementIsRefusedExactlyWhileAHandleDeniesDeletion) {
  AddReplacement(0, 10, {1});
  Operation& reader = AddReader(1, 20, {1});
  reader.share_access = kReadAccess;
  Operation& second = AddReplacement(0, 30, {2});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants", "replaced_file_used"));
  second.status = Status::kAccessDenied;
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddRequest(reader, 25, {.kind = kClose});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
}

TEST_F(CheckerTest, NameIsAbsentOnlyFromTheLastCloseOfADeletedFileUntilAReplacement) {
  AddReplacement(0, 10, {1});
  const Operation& reader = AddReader(1, 20, {1});
  Operation& open =
      AddOperation(2, 50, 51, {.kind = kOpen, .object = kReplaced}, Status::kDeletePending);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  AddRequest(reader, 25, {.kind = kDelete});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  open.status = Status::kObjectNameNotFound;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("saved_data_lost"));
  AddRequest(reader, 30, {.kind = kClose});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  AddReplacement(0, 40, {2});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("saved_data_lost"));
}

TEST_F(CheckerTest, CleanupAfterAFailedReplacementMustNotDeleteTheName) {
  AddReplacement(0, 10, {1});
  const Operation& temporary =
      AddOperation(1, 20, 21, {.kind = kOpen, .object = {ObjectType::kTemporaryFile}});
  AddOperation(1, 22, 23,
               {.kind = kReplace,
                .access = kAllAccess,
                .object = kReplaced,
                .value = {2},
                .open_index = GetIndex(temporary)},
               Status::kUnexpectedIoError);
  AddOperation(2, 50, 51, {.kind = kOpen, .object = kReplaced}, Status::kObjectNameNotFound);
  AddRequest(temporary, 40, {.kind = kDelete});
  AddRequest(temporary, 45, {.kind = kClose});
  EXPECT_THAT(GetViolatedRules(), testing::Contains("saved_data_lost"));
}

TEST_F(CheckerTest, DeletedFileIsNotOpenedEvenIfTheNodeOfItsLastHandleDies) {
  AddReplacement(0, 10, {1});
  const Operation& survivor = AddReader(1, 20, {1});
  AddRequest(AddReader(0, 20, {1}), 25, {.kind = kDelete});
  AddRequest(survivor, 30, {.kind = kClose});
  AddReader(2, 30'000, {1});
  EXPECT_THAT(GetViolatedRules(), ElementsAre("deleted_file_opened"));
  FailFirstNode(40);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("deleted_file_opened"));
}

TEST_F(CheckerTest, ForcedCloseEndsAHandleWithItsLocks) {
  AddLock(0, 10, 11);
  Operation& close =
      AddOperation(2, 20, 21, {.kind = kForceClose, .target_index = GetIndex(GetOpen(0))});
  Operation& lock = AddLock(1, 30, 31);
  Operation& flush = AddOperation(0, 30, 31, {.kind = kFlush}, Status::kFileClosed);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  close.status = Status::kRetry;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants", "unexpected_status"));
  close.status = flush.status = Status::kSuccess;
  lock.status = Status::kLockNotGranted;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("closed_handle_used", "refusal_without_cause"));
}

TEST_F(CheckerTest, ForcedCloseNeverMissesASession) {
  AddOperation(2, 10, 11, {.kind = kForceClose, .target_index = 0}, Status::kObjectNameNotFound);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
}

TEST_F(CheckerTest, RefusedForcedCloseHasAnEffectOnlyIfANodeFailsBeforeItsAnswer) {
  Operation& close =
      AddOperation(2, 20, 50, {.kind = kForceClose, .target_index = GetIndex(GetOpen(0))},
                   Status::kObjectNameNotFound);
  AddOperation(0, 30, 31, {.kind = kFlush}, Status::kFileClosed);
  FailFirstNode(40);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  close.receive_time = ToTime(39);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause", "unexpected_status"));
}

TEST_F(CheckerTest, FailureOfAnotherNodeExcusesNoRefusedForcedClose) {
  AddOperation(2, 20, 50, {.kind = kForceClose, .target_index = GetIndex(GetOpen(0))},
               Status::kObjectNameNotFound);
  AddOperation(0, 30, 31, {.kind = kFlush}, Status::kFileClosed);
  faults.push_back({ToTime(40), ToTime(40), {NodeId{0}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  faults[0].nodes = {NodeId{1}};
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause", "unexpected_status"));
}

TEST_F(CheckerTest, SessionThatOutlivesAnUnansweredForcedCloseKeepsItsLocks) {
  AddLock(0, 10, 11);
  AddOperation(2, 20, 21, {.kind = kForceClose, .target_index = 0}, Status::kSessionLost);
  faults.push_back({ToTime(20), ToTime(20), {NodeId{2}}});
  Operation& lock = AddLock(1, 20'000, 20'001, Status::kLockNotGranted);
  AddOperation(0, 30'000, 30'001, {.kind = kFlush});
  AddOperation(0, 30'020, 30'021, {.kind = kFlush}, Status::kSessionLost);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
  AddOperation(1, 30'010, 30'011, {.kind = kForceClose, .target_index = 0});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  lock.status = Status::kSuccess;
  EXPECT_THAT(GetViolatedRules(), ElementsAre("conflicting_grants"));
}

TEST_F(CheckerTest, UnconfirmedForcedCloseReleasesALostSessionWithinFifteenSeconds) {
  AddLock(0, 10, 11);
  AddOperation(2, 20'000, 20'001, {.kind = kForceClose, .target_index = 0}, Status::kSessionLost);
  faults.push_back({ToTime(20'000), ToTime(20'000), {NodeId{2}}});
  AddOperation(0, 20'010, 20'011, {.kind = kFlush}, Status::kSessionLost);
  Operation& lock = AddLock(1, 36'000, 36'001, Status::kLockNotGranted);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("refusal_without_cause"));
  lock.first_send_time = lock.send_time = ToTime(34'000);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  // The session may have survived an earlier fault.
  faults.insert(faults.begin(), {ToTime(20), ToTime(20), {NodeId{0}}});
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
}

TEST_F(CheckerTest, ForcedCloseExplainsOnlyALaterLossOfItsSession) {
  Operation& close = AddOperation(2, 20, 40, {.kind = kForceClose, .target_index = 0});
  AddOperation(0, 30, 31, {.kind = kFlush}, Status::kSessionLost);
  EXPECT_THAT(GetViolatedRules(), IsEmpty());
  close.send_time = ToTime(35);
  EXPECT_THAT(GetViolatedRules(), ElementsAre("session_lost_without_fault"));
}

TEST(FaultScheduleTest, AcceptsCrLfAndRejectsUnknownKeys) {
  const std::filesystem::path path = testing::TempDir() + std::to_string(getpid()) + ".jsonl";
  std::ofstream(path) << R"({"start_ns": 1, "end_ns": 2, "nodes": [3]})"
                      << "\r\n\r\n";
  EXPECT_THAT(ReadFaultSchedule(path)->at(0).nodes, ElementsAre(NodeId{3}));
  std::ofstream(path, std::ios::app) << R"({"start_ns": 1, "end_ns": 2, "node": 3})";
  EXPECT_THAT(ReadFaultSchedule(path).error(), HasSubstr(R"(line 3: unknown key "node")"));
  remove(path);
}

}  // namespace
}  // namespace godwit::fault
