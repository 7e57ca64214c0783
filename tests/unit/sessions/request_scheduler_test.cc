#include "sessions/requests/request_scheduler.h"

#include <deque>
#include <list>

#include <gmock/gmock.h>

#include "simulation/process.h"
#include "simulation/simulation.h"

namespace godwit::sessions {
namespace {

using testing::ElementsAre;

constexpr RequestLoad kOrdinary{};
constexpr RequestLoad kUrgent{.is_urgent = true};
constexpr RequestLoad kReconnection{.is_urgent = true, .is_reconnection = true};
constexpr RequestLoad kTransfer{.transfer_byte_count = std::size_t{1} << 20};
constexpr RequestLoad kLockFrame{.lock_step = LockStep::kLock};
constexpr RequestLoad kAccessFrame{.lock_step = LockStep::kAccess};
constexpr RequestLoad kUnlockFrame{.is_urgent = true, .lock_step = LockStep::kUnlock};

class RequestSchedulerTest : public testing::Test {
 protected:
  // Reads its frames in order, as a front end does. Each stays in progress for `service_time`.
  struct Connection {
    Connection(RequestSchedulerTest& owner, UserQueuePointer queue, char connection_label)
        : test(owner), user(std::move(queue)), label(connection_label) {}

    void SendFrames(std::size_t count, RequestLoad load = kOrdinary) {
      frames.insert(frames.end(), count, load);
      ReadFrames();
    }

    void ReadFrames() {
      while (!frames.empty() && !gate.IsHolding()) {
        const RequestLoad load = frames.front();
        frames.pop_front();
        if (gate.TryStart(user, load)) {
          StartFrame(load);
          continue;
        }
        gate.Hold(user, load, [this, load] {
          StartFrame(load);
          test.environment.scheduler.Post([this] { ReadFrames(); });
        });
      }
    }

    void StartFrame(RequestLoad load) {
      ++start_count;
      test.start_order += label;
      if (service_time == 0s) return;
      slots.emplace_back(user, load.is_reconnection);
      max_slot_count = std::max(max_slot_count, slots.size());
      test.simulation.Schedule(service_time, [this] { slots.pop_front(); });
    }

    RequestSchedulerTest& test;
    UserQueuePointer user;
    char label;
    const std::string address = "192.0.2.1:50000";
    RequestGate gate{test.scheduler, address};
    Duration service_time{};
    std::deque<RequestLoad> frames;
    std::deque<RequestSlot> slots;
    std::size_t start_count = 0;
    std::size_t max_slot_count = 0;
  };

  UserQueuePointer AddUser(const std::string& name) {
    return std::make_shared<UserQueue>(scheduler, identity::User{name, name});
  }

  Connection& Connect(UserQueuePointer user, char label = '.') {
    return connections.emplace_back(*this, std::move(user), label);
  }

  // Fills the turn, and leaves `count` more frames of `user` waiting, each on its own connection.
  void AddBacklog(const UserQueuePointer& user, std::size_t count, char label) {
    for (std::size_t held_count = 0; held_count < count;) {
      Connection& connection = Connect(user, label);
      connection.SendFrames(1);
      held_count += connection.gate.IsHolding();
    }
    start_order.clear();
  }

  void SetLimit(UserLimit limit) {
    scheduler.SetLimitFinder(
        [limit](const identity::User& user) { return user.name == "alice" ? limit : UserLimit(); });
    scheduler.HandleLimitChange();
  }

  simulation::Simulation simulation;
  simulation::Process process{simulation, NodeId{0}};
  Environment environment = process.GetEnvironment();
  RequestScheduler scheduler{environment};
  const UserQueuePointer alice = AddUser("alice");
  const UserQueuePointer bob = AddUser("bob");
  std::list<Connection> connections;
  std::string start_order;
};

TEST_F(RequestSchedulerTest, HoldsNothingWithoutABacklog) {
  for (int index = 0; index < 100; ++index) Connect(AddUser(std::to_string(index)));
  for (int round = 0; round < 20; ++round) {
    for (Connection& connection : connections) {
      connection.SendFrames(1);
      simulation.RunFor(100us);
    }
  }
  EXPECT_EQ(start_order.size(), 2000);
  EXPECT_EQ(environment.counters.GetCount("sessions.held_requests"), 0);
}

TEST_F(RequestSchedulerTest, UrgentFramePassesTheBacklog) {
  AddBacklog(alice, 1000, 'a');
  Connect(alice, 'u').SendFrames(1, kUrgent);
  EXPECT_EQ(start_order, "u");
}

TEST_F(RequestSchedulerTest, OnlyALockHoldersAccessesPassTheBacklog) {
  Connection& holder = Connect(alice);
  holder.SendFrames(1, kLockFrame);
  AddBacklog(alice, 1000, 'a');
  holder.SendFrames(2, kAccessFrame);
  holder.SendFrames(1, kUnlockFrame);
  EXPECT_EQ(holder.start_count, 4);
  holder.SendFrames(1, kAccessFrame);
  EXPECT_EQ(holder.start_count, 4);
}

TEST_F(RequestSchedulerTest, OneLockLetsFewSmallFramesPass) {
  Connection& holder = Connect(alice);
  Connection& bulk_writer = Connect(alice);
  for (Connection* connection : {&holder, &bulk_writer}) connection->SendFrames(1, kLockFrame);
  AddBacklog(alice, 1000, 'a');
  holder.SendFrames(1000, kLockFrame);
  EXPECT_EQ(holder.start_count, 1 + RequestScheduler::kPriorityFramesPerLock);
  bulk_writer.SendFrames(1, {.lock_step = LockStep::kAccess, .transfer_byte_count = 1 << 20});
  EXPECT_EQ(bulk_writer.start_count, 1);
}

TEST_F(RequestSchedulerTest, LockHolderKeepsItsUsersRateLimit) {
  SetLimit({.requests_per_second = 100});
  Connect(alice, 'l').SendFrames(1000, kLockFrame);
  simulation.RunFor(1s);
  EXPECT_NEAR(static_cast<double>(start_order.size()), 110, 1);
}

TEST_F(RequestSchedulerTest, TurnsShrinkWhileTheyTakeLong) {
  AddBacklog(alice, 5000, 'a');
  // Returns the frames of the next turn, which begins after `delay`.
  const auto run_turn = [this](Duration delay) {
    process.Pause();
    simulation.RunFor(delay);
    process.Resume();
    start_order.clear();
    EXPECT_TRUE(simulation.RunUntil([this] { return !start_order.empty(); }));
    return start_order.size();
  };
  EXPECT_EQ(run_turn(5ms), RequestScheduler::kTurnCost);
  for (int index = 0; index < 20; ++index) run_turn(5ms);
  EXPECT_EQ(run_turn(5ms), RequestScheduler::kMinTurnCost);
  for (int index = 0; index < 30; ++index) run_turn(0ms);
  EXPECT_EQ(run_turn(0ms), RequestScheduler::kTurnCost);
  // They shrink beside a logon, but not beside a congestion of logons.
  for (int index = 0; index < 20; ++index) run_turn(5ms);
  AddBacklog(nullptr, 100, 'l');
  EXPECT_EQ(run_turn(5ms), RequestScheduler::kMinTurnCost);
  EXPECT_EQ(run_turn(50ms), RequestScheduler::kTurnCost);
}

TEST_F(RequestSchedulerTest, UsersTakeTurnsWhateverTheirConnectionCounts) {
  AddBacklog(alice, 1000, 'a');
  AddBacklog(bob, 3, 'b');
  simulation.RunFor(1s);
  EXPECT_THAT(start_order, testing::StartsWith("abababa"));
  EXPECT_EQ(start_order.size(), 1003);
}

TEST_F(RequestSchedulerTest, LogonsGetAFixedPartOfAFullTurnAndAllOfAnEmptyOne) {
  AddBacklog(alice, 112, 'a');
  AddBacklog(nullptr, 80, 'l');
  simulation.RunFor(1s);
  const std::string full_turn = std::string(8, 'l') + std::string(56, 'a');
  EXPECT_EQ(start_order, full_turn + full_turn + std::string(64, 'l'));
}

TEST_F(RequestSchedulerTest, ReconnectionsOfManyUsersPassTheBacklog) {
  AddBacklog(alice, 1000, 'a');
  for (int index = 0; index < 40; ++index)
    Connect(AddUser(std::to_string(index)), 'r').SendFrames(1, kReconnection);
  EXPECT_EQ(start_order, std::string(40, 'r'));
}

TEST_F(RequestSchedulerTest, HeldReconnectionsGetTheFirstPartOfAFullTurnAndAllOfAnEmptyOne) {
  AddBacklog(alice, 96, 'a');
  for (int index = 0; index < 112; ++index) Connect(bob, 'r').SendFrames(1, kReconnection);
  EXPECT_EQ(std::exchange(start_order, ""), std::string(16, 'r'));
  simulation.RunFor(1s);
  const std::string full_turn = std::string(16, 'r') + std::string(48, 'a');
  EXPECT_EQ(start_order, full_turn + full_turn + std::string(64, 'r'));
}

TEST_F(RequestSchedulerTest, NewConnectionsFollowTheLogonsAndTheEarlierClients) {
  Connection& earlier_client = Connect(alice, 'e');
  simulation.RunFor(RequestScheduler::kNewConnectionDuration);
  AddBacklog(nullptr, 117, 'l');
  for (int index = 0; index < 20; ++index) Connect(alice, 'n').SendFrames(1);
  earlier_client.SendFrames(1);
  Connect(alice, 't').SendFrames(1, {.can_be_deferred = false});
  simulation.RunFor(1s);
  EXPECT_THAT(start_order, testing::MatchesRegex("l{8}etn{4}l{58}n{4}l{51}n{12}"));
}

TEST_F(RequestSchedulerTest, AwaitedBreakEndsTheDeferralOfItsConnection) {
  AddBacklog(nullptr, 1000, 'l');
  for (int index = 0; index < 100; ++index) Connect(alice, 'n').SendFrames(1);
  Connection& lease_holder = Connect(bob, 'b');
  lease_holder.SendFrames(1);
  lease_holder.gate.ExemptHeldFrame();
  simulation.RunFor(1s);
  EXPECT_LT(start_order.find('b'), RequestScheduler::kTurnCost);
}

TEST_F(RequestSchedulerTest, AwaitedBreakLetsAReconnectionPassTheOthers) {
  AddBacklog(alice, 1, 'a');
  for (int index = 0; index < 100; ++index) Connect(bob, 'r').SendFrames(1, kReconnection);
  start_order.clear();
  Connection& lease_holder = Connect(alice, 'b');
  lease_holder.SendFrames(1, kReconnection);
  ASSERT_TRUE(lease_holder.gate.IsHolding());
  lease_holder.gate.ExemptHeldFrame();
  simulation.RunFor(1s);
  EXPECT_THAT(start_order, testing::StartsWith("b"));
}

TEST_F(RequestSchedulerTest, NewConnectionIsNotDeferredUnderItsLock) {
  Connection& lock_holder = Connect(bob, 'b');
  lock_holder.SendFrames(1, {.lock_step = LockStep::kLock});
  AddBacklog(nullptr, 1000, 'l');
  for (int index = 0; index < 100; ++index) Connect(alice, 'n').SendFrames(1);
  lock_holder.SendFrames(1, {.lock_step = LockStep::kAccess});
  EXPECT_EQ(start_order, "b");
}

TEST_F(RequestSchedulerTest, DeferredFramesKeepTheirUsersRateLimit) {
  SetLimit({.requests_per_second = 100});
  AddBacklog(nullptr, 1000, 'l');
  for (int index = 0; index < 500; ++index) Connect(alice, 'n').SendFrames(1);
  simulation.RunFor(1s);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(start_order, 'n')), 110, 1);
}

TEST_F(RequestSchedulerTest, ReconnectionsInProgressAreLimitedOnlyBesideAnActiveUser) {
  const auto measure_concurrency = [this](bool is_other_active) {
    simulation.RunFor(2s);
    Connect(bob).SendFrames(1, is_other_active ? kOrdinary : kUrgent);
    Connection& storm = Connect(alice);
    storm.service_time = 100ms;
    storm.SendFrames(1000, kReconnection);
    simulation.RunFor(900ms);
    EXPECT_EQ(storm.start_count, 1000);
    return storm.max_slot_count;
  };
  EXPECT_EQ(measure_concurrency(false), 1000);
  EXPECT_EQ(measure_concurrency(true), RequestScheduler::kReconnectionSlotCount);
}

TEST_F(RequestSchedulerTest, BlockedReconnectionsDelayNoRequestAndStopCounting) {
  Connect(bob).SendFrames(1);
  Connection& blocked = Connect(alice);
  blocked.service_time = 10s;
  blocked.SendFrames(RequestScheduler::kReconnectionSlotCount + 1, kReconnection);
  simulation.RunFor(100ms);
  EXPECT_EQ(blocked.start_count, RequestScheduler::kReconnectionSlotCount);
  Connection& other = Connect(alice);
  other.SendFrames(1);
  simulation.RunFor(1ms);
  EXPECT_EQ(other.start_count, 1);
  simulation.RunFor(RequestScheduler::kReconnectionStallTimeout);
  EXPECT_EQ(blocked.start_count, RequestScheduler::kReconnectionSlotCount + 1);
}

TEST_F(RequestSchedulerTest, FloodHasASmallPartOfATurnOnlyBesideAnotherUser) {
  Connection& victim = Connect(bob);
  for (const auto& [load, expected_count] :
       {std::pair{kOrdinary, 4}, {kUrgent, 16}, {kTransfer, 1}, {{.has_listing = true}, 1}}) {
    victim.SendFrames(1);
    Connection& flood = Connect(AddUser("flood"));
    flood.SendFrames(1000, load);
    EXPECT_EQ(flood.start_count, expected_count);
    victim.SendFrames(1);
    EXPECT_FALSE(victim.gate.IsHolding());
    simulation.RunFor(2s);
    EXPECT_EQ(flood.start_count, 1000);
  }
  Connection& sole_user = Connect(alice);
  sole_user.SendFrames(1000);
  EXPECT_GT(sole_user.start_count, RequestScheduler::kTurnCost / 2);
}

TEST_F(RequestSchedulerTest, UserHasFewRequestsInProgressOnlyBesideAnotherUser) {
  const auto measure_concurrency = [this](bool is_other_active) {
    simulation.RunFor(2s);
    Connect(bob).SendFrames(1, is_other_active ? kOrdinary : kUrgent);
    Connection& flood = Connect(alice);
    flood.service_time = 2ms;
    flood.SendFrames(500);
    simulation.RunFor(500ms);
    EXPECT_EQ(flood.start_count, 500);
    return flood.max_slot_count;
  };
  EXPECT_EQ(measure_concurrency(false), 500);
  EXPECT_EQ(measure_concurrency(true), 8);
  alice->SetSessionCount(160);
  EXPECT_EQ(measure_concurrency(true), 18);
  SetLimit({.concurrent_request_count = 100});
  EXPECT_EQ(measure_concurrency(true), 100);
}

TEST_F(RequestSchedulerTest, BlockedRequestsStopCounting) {
  Connect(bob).SendFrames(1);
  Connection& blocked = Connect(alice);
  blocked.service_time = 100ms;
  blocked.SendFrames(8);
  simulation.RunFor(1ms);
  Connection& other = Connect(alice);
  other.service_time = 1ms;
  other.SendFrames(2000);
  EXPECT_EQ(other.start_count, 0);
  simulation.RunFor(RequestScheduler::kStallTimeout + 500us);
  EXPECT_EQ(other.start_count, 8);
  simulation.RunFor(500ms);
  EXPECT_EQ(other.start_count, 2000);
  EXPECT_EQ(other.max_slot_count, 8);
}

TEST_F(RequestSchedulerTest, RateLimitsApplyToAllConnectionsButNoUrgentFrame) {
  SetLimit({.bytes_per_second = 10 << 20, .requests_per_second = 100});
  for (const auto& [load, expected_count] : {std::pair{kOrdinary, 1010}, {kTransfer, 101}}) {
    start_order.clear();
    const std::array floods = {&Connect(alice), &Connect(alice)};
    for (Connection* flood : floods) flood->SendFrames(1000, load);
    simulation.RunFor(10s);
    EXPECT_NEAR(static_cast<double>(start_order.size()), expected_count, 1);
    EXPECT_EQ(scheduler.GetBacklogAge(), 0s);
    Connection& closer = Connect(alice);
    closer.SendFrames(1, kUrgent);
    EXPECT_EQ(closer.start_count, 1);
    for (Connection* flood : floods) flood->frames.clear();
    simulation.RunFor(1s);
  }
}

TEST_F(RequestSchedulerTest, RemovedLimitReleasesAWaitingFrame) {
  SetLimit({.bytes_per_second = 1});
  Connection& connection = Connect(alice);
  connection.SendFrames(3, kTransfer);
  simulation.RunFor(10s);
  ASSERT_EQ(connection.start_count, 1);
  SetLimit({});
  simulation.RunFor(1s);
  EXPECT_EQ(connection.start_count, 3);
}

TEST_F(RequestSchedulerTest, ClosedConnectionsAndTheirUsersLeaveTheQueues) {
  AddBacklog(AddUser("carol"), 10, 'c');
  connections.clear();
  AddBacklog(bob, 1, 'b');
  simulation.RunFor(1s);
  EXPECT_EQ(start_order, "b");
}

TEST_F(RequestSchedulerTest, ReportsTheBacklogsAgeAndEachClientsTraffic) {
  const TrafficRecording recording(scheduler);
  process.Pause();
  Connect(alice).SendFrames(5, kTransfer);
  simulation.RunFor(3s);
  EXPECT_EQ(scheduler.GetBacklogAge(), 3s);
  process.Resume();
  simulation.RunFor(1s);
  EXPECT_EQ(scheduler.GetBacklogAge(), 0s);
  ASSERT_THAT(recording.profile, ElementsAre(testing::Key(testing::Pair("alice", "192.0.2.1"))));
  const ClientTraffic& traffic = recording.profile.begin()->second;
  EXPECT_EQ(traffic.request_count, 5);
  EXPECT_EQ(traffic.transfer_byte_count, 5 << 20);
  EXPECT_EQ(traffic.queue_time / 1s, 3);
}

TEST_F(RequestSchedulerTest, LogonProbeFollowsTheWaitingLogons) {
  AddBacklog(nullptr, 200, 'l');
  simulation.RunTask(scheduler.AwaitLogonTurn());
  EXPECT_EQ(start_order.size(), 200);
}

}  // namespace
}  // namespace godwit::sessions
