#include "simulation/cluster/lock_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster/withdrawal_rule.h"

namespace godwit::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Acquisition::Type;

// Each test builds a valid history, then changes one fact so that it breaks one rule.
class LockHistoryTest : public testing::Test {
 public:
  // Adds a request of a new session, which is answered after one second.
  Acquisition& AddRequest(Acquisition::Type type, Duration time, Status status = Status::kSuccess) {
    return history.emplace_back(Acquisition{.type = type,
                                            .session = &sessions.emplace_back(),
                                            .file_id = 1,
                                            .access = kWriteAccess,
                                            .share = kAllAccess,
                                            .length = 1,
                                            .request_time = time,
                                            .answer_time = time + 1s,
                                            .status = status});
  }

  std::vector<std::string> ListViolations() const {
    return CheckLockHistory(history, [this](Duration start_time, Duration end_time) {
      return start_time <= fault_time && fault_time <= end_time;
    });
  }
  void ExpectValid() const { EXPECT_THAT(ListViolations(), IsEmpty()); }
  void ExpectViolation(const std::string& text) const {
    EXPECT_THAT(ListViolations(), ElementsAre(HasSubstr(text)));
  }

  std::deque<SessionHistory> sessions;
  std::deque<Acquisition> history;
  Duration fault_time = kNever;
};

TEST_F(LockHistoryTest, DetectsConflictingShareModes) {
  AddRequest(kOpen, 0s);
  Acquisition& second = AddRequest(kOpen, 2s);
  ExpectValid();
  second.share = kReadAccess;
  ExpectViolation("conflicts with a grant");
}

TEST_F(LockHistoryTest, DetectsGrantBeforeHolderIsDeclaredDead) {
  AddRequest(kExclusiveLock, 0s);
  AddRequest(kSharedLock, 5s);
  sessions[0].end_time = 6s;
  ExpectValid();
  sessions[0].end_time = 7s;
  ExpectViolation("conflicts with a grant");
}

TEST_F(LockHistoryTest, DetectsWriteUnderSharedLock) {
  AddRequest(kSharedLock, 0s);
  Acquisition& transfer = AddRequest(kRead, 2s);
  ExpectValid();
  transfer.type = kWrite;
  ExpectViolation("conflicts with a grant");
}

TEST_F(LockHistoryTest, DetectsRefusalCausedByDeadNode) {
  AddRequest(kExclusiveLock, 0s);
  sessions[0].death_generation = Generation{3};
  Acquisition& refusal = AddRequest(kExclusiveLock, 2s, Status::kLockNotGranted);
  ExpectValid();
  refusal.request_generation = Generation{3};
  ExpectViolation("refusal without a cause");
}

TEST_F(LockHistoryTest, DetectsImmediateRefusalCausedByRefusedRequest) {
  AddRequest(kExclusiveLock, 0s).offset = 1;
  Acquisition& restarted = AddRequest(kExclusiveLock, 2s, Status::kLockNotGranted);
  restarted.length = 2;
  restarted.answer_generation = Generation{1};
  Acquisition& refusal = AddRequest(kExclusiveLock, 2s, Status::kLockNotGranted);
  refusal.timeout = 1s;
  ExpectValid();
  refusal.timeout = 0s;
  ExpectViolation("refusal without a cause");
}

TEST_F(LockHistoryTest, DetectsEarlyTimeout) {
  AddRequest(kExclusiveLock, 0s);
  Acquisition& refusal = AddRequest(kExclusiveLock, 2s, Status::kLockNotGranted);
  refusal.timeout = 1s;
  ExpectValid();
  refusal.timeout = 2s;
  ExpectViolation("before the timeout");
}

TEST_F(LockHistoryTest, DetectsOvertakenWaiter) {
  Acquisition& waiter = AddRequest(kExclusiveLock, 0s);
  waiter.timeout = kNever;
  waiter.answer_time = 10s;
  AddRequest(kExclusiveLock, 2s).release_request_time = 4s;
  ExpectValid();
  waiter.queued_time = 1s;
  ExpectViolation("overtook a waiter");
  sessions[0].lease_end_time = 3500ms;
  ExpectViolation("overtook a waiter");
  sessions[0].lease_end_time = 1500ms;
  ExpectValid();
}

TEST_F(LockHistoryTest, MovedWaiterMayFailOnlyAfterTheEndOfItsSourcesLease) {
  Acquisition& waiter = AddRequest(kExclusiveLock, 0s);
  waiter.timeout = kNever;
  waiter.queued_time = 1s;
  waiter.answer_time = 10s;
  AddRequest(kExclusiveLock, 2s).release_request_time = 4s;
  waiter.source_lease_end_time = 1500ms;
  ExpectViolation("overtook a waiter");
  waiter.status = Status::kRetry;
  ExpectValid();
  waiter.source_lease_end_time = 3500ms;
  ExpectViolation("overtook a waiter");
}

TEST_F(LockHistoryTest, DetectsUnansweredWaiterOvertakenUnlessItsNodeWasAbsent) {
  Acquisition& waiter = AddRequest(kExclusiveLock, 1s);
  waiter.answer_time = 10s;
  Acquisition& request = AddRequest(kExclusiveLock, 3s);
  request.release_request_time = 5s;
  waiter.timeout = request.timeout = kNever;
  waiter.answer_generation = request.answer_generation = Generation{1};
  waiter.node_return_time = 9s;
  ExpectViolation("overtook a waiter");  // Both are on one node.
  sessions[1].member.id = NodeId{1};
  ExpectValid();
  waiter.node_return_time = 0s;
  ExpectViolation("overtook a waiter");
  waiter.node_return_time = 9s;
  waiter.queued_time = 2s;
  ExpectViolation("overtook a waiter");
}

TEST_F(LockHistoryTest, DetectsUnansweredWaiterOvertakenUnlessItsLinkWasBlocked) {
  Acquisition& waiter = AddRequest(kExclusiveLock, 1s);
  waiter.answer_time = 10s;
  Acquisition& request = AddRequest(kExclusiveLock, 3s);
  request.release_request_time = 5s;
  waiter.timeout = request.timeout = kNever;
  request.answer_generation = Generation{1};
  waiter.answer_generation = Generation{2};
  waiter.had_blocked_link = true;
  sessions[1].member.id = NodeId{1};
  ExpectViolation("overtook a waiter");  // Neither had an interim answer.
  request.queued_time = 3s;
  ExpectValid();
  waiter.had_blocked_link = false;
  ExpectViolation("overtook a waiter");
  waiter.had_blocked_link = true;
  sessions[1].member.id = NodeId{0};
  ExpectViolation("overtook a waiter");  // One node's requests share a link.
  sessions[1].member.id = NodeId{1};
  waiter.queued_time = 3s + 10ms;
  ExpectViolation("overtook a waiter");
  waiter.queued_time = kNever;
  waiter.answer_generation = Generation{1};
  ExpectViolation("overtook a waiter");
  request.has_awaited_takeover = false;  // That view was a drain's.
  ExpectValid();
  waiter.had_blocked_link = false;
  ExpectViolation("overtook a waiter");
}

TEST_F(LockHistoryTest, OrdersRequestsThatWaitForARecoveryToWithin50Ms) {
  Acquisition& waiter = AddRequest(kExclusiveLock, 1s);
  waiter.answer_time = 10s;
  Acquisition& request = AddRequest(kExclusiveLock, 1s + 50ms);
  request.release_request_time = 5s;
  waiter.timeout = request.timeout = kNever;
  waiter.answer_generation = request.answer_generation = Generation{1};
  ExpectValid();
  request.request_time += 1ms;
  ExpectViolation("overtook a waiter");
}

TEST_F(LockHistoryTest, DetectsClosedWaiterOvertakenUnlessItCouldDeadlock) {
  Acquisition& own_lock = AddRequest(kExclusiveLock, 0s);
  own_lock.offset = 2;
  Acquisition& blocked = AddRequest(kExclusiveLock, 1s, Status::kPending);
  blocked.offset = 1;
  blocked.length = 2;
  blocked.timeout = blocked.answer_time = kNever;
  Acquisition& closed = AddRequest(kSharedLock, 2s, Status::kRangeNotLocked);
  closed.length = 2;
  closed.timeout = kNever;
  closed.queued_time = 2s;
  closed.release_request_time = closed.answer_time = 5s + 50ms;
  AddRequest(kExclusiveLock, 4s);
  ExpectViolation("overtook a waiter");
  closed.session = own_lock.session;
  ExpectValid();

  closed.release_request_time = closed.answer_time = 10s;
  ExpectViolation("overtook a waiter");  // A refusal would have preceded that close.
  fault_time = 3s;
  ExpectViolation("overtook a waiter");
  fault_time = 5s;
  ExpectValid();

  // The deadlock must precede the grant, whatever ends the waiter.
  for (const Status status : {Status::kRangeNotLocked, Status::kRetry, Status::kPending}) {
    closed.status = status;
    ExpectValid();
    blocked.request_time = 6s;
    ExpectViolation("overtook a waiter");
    blocked.request_time = 1s;
    own_lock.request_time = 6s;
    own_lock.answer_time = 7s;
    ExpectViolation("overtook a waiter");
    own_lock.request_time = 0s;
    own_lock.answer_time = 1s;
  }
}

TEST_F(LockHistoryTest, DetectsWaiterOvertakenThroughALaterLock) {
  Acquisition& first = AddRequest(kSharedLock, 0s);
  Acquisition& waiter = AddRequest(kExclusiveLock, 2s, Status::kPending);
  waiter.timeout = waiter.answer_time = kNever;
  waiter.queued_time = 3s;
  AddRequest(kSharedLock, 4s).session = first.session;
  AddRequest(kSharedLock, 8s).session = first.session;
  ExpectValid();
  first.release_request_time = first.release_answer_time = 6s;
  ExpectViolation("overtook a waiter");
}

TEST_F(LockHistoryTest, DetectsRepeatedFencingToken) {
  Acquisition& first = AddRequest(kExclusiveLock, 0s);
  first.release_request_time = 2s;
  first.fencing_token = {Generation{1}, SequenceNumber{9}};
  Acquisition& second = AddRequest(kExclusiveLock, 3s);
  second.fencing_token = {Generation{2}, SequenceNumber{1}};
  ExpectValid();
  second.fencing_token = first.fencing_token;
  ExpectViolation("fencing token");
}

TEST(WithdrawalRuleTest, NeedsALongWaitAndNoInterimAnswer) {
  EXPECT_TRUE(MayBeWithdrawn({.age = 100ms}));
  EXPECT_FALSE(MayBeWithdrawn({.age = 99ms}));
  EXPECT_FALSE(MayBeWithdrawn({.age = 1s, .is_blocking_lock = true}));
  EXPECT_TRUE(MayBeWithdrawn({.age = 1s, .is_blocking_lock = true, .is_source_stopping = true}));
  EXPECT_FALSE(MayBeWithdrawn({.age = 1s, .has_interim_answer = true}));
}

TEST(WithdrawalRuleTest, OnlyAStopBesideAnUnfencedNodeInterruptsADeletion) {
  DaemonHistory source;
  DaemonHistory node;
  const std::array nodes = {&node};
  source.is_stopping = true;
  EXPECT_FALSE(MayInterruptDeletion(source, Generation{5}, nodes));
  node.eviction_time = 1s;
  EXPECT_TRUE(MayInterruptDeletion(source, Generation{5}, nodes));
  node.death_time = 2s;
  node.death_generation = Generation{5};
  EXPECT_TRUE(MayInterruptDeletion(source, Generation{4}, nodes));
  EXPECT_FALSE(MayInterruptDeletion(source, Generation{5}, nodes));
  source.is_stopping = false;
  EXPECT_FALSE(MayInterruptDeletion(source, Generation{4}, nodes));
}

}  // namespace
}  // namespace godwit::simulation
