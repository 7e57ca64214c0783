#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <boost/intrusive/list.hpp>

#include "effects/environment.h"
#include "identity/user.h"

namespace godwit::sessions {

// What a frame does in a sequence of lock, reads, writes and unlock.
enum class LockStep : std::uint8_t { kNone, kLock, kAccess, kUnlock };

// One frame of a client: a request, or an SMB compound.
struct RequestLoad {
  // It releases or reclaims something, tests the connection, or is an administrator's.
  bool is_urgent = false;
  bool is_reconnection = false;  // Of one durable handle. Implies `is_urgent`.
  // False for a tree connect, which precedes the reconnections, and if a lease break waits.
  bool can_be_deferred = true;
  bool has_listing = false;
  LockStep lock_step = LockStep::kNone;
  std::size_t transfer_byte_count = 0;  // Of the file data that it reads or writes.
};

// See UserLimit in admin.proto.
struct UserLimit {
  std::uint64_t bytes_per_second = 0;
  std::uint32_t requests_per_second = 0;
  std::uint32_t concurrent_request_count = 0;

  friend bool operator==(const UserLimit&, const UserLimit&) = default;
};

struct ClientTraffic {
  std::uint64_t request_count = 0;
  std::uint64_t transfer_byte_count = 0;
  Duration queue_time{};  // The sum over the requests.
};

// By the user's name and the client's host.
using TrafficProfile = std::map<std::pair<std::string, std::string>, ClientTraffic>;

class RequestScheduler;
class UserQueue;
using UserQueuePointer = std::shared_ptr<UserQueue>;

using SchedulerHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Item>
using SchedulerList = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>>;

// The entrance of one connection. It holds at most one frame, and its owner reads no other
// meanwhile, so a backlog stays in the clients' socket buffers and each client's order is kept.
class RequestGate : public SchedulerHook {
 public:
  // `client_address` outlives the gate.
  RequestGate(RequestScheduler& scheduler, const std::string& client_address);

  // Returns true if the caller must start the frame now, and otherwise it must call Hold. `user` is
  // null for a frame that belongs to no session. Requires: !IsHolding().
  [[nodiscard]] bool TryStart(const UserQueuePointer& user, RequestLoad load);
  // `start` runs in the frame's turn, from a timer. It may destroy the gate.
  void Hold(UserQueuePointer user, RequestLoad load, Callback start);
  bool IsHolding() const { return is_linked(); }
  // For a frame behind which the acknowledgement of a lease break can be queued, and thus another
  // user's request. Returns `load`, which is not deferred, and is urgent if `user` has a rate limit
  // and exemptions left.
  RequestLoad ExemptFromRateLimit(const UserQueuePointer& user, RequestLoad load);
  // Does the same for the held frame, if any.
  void ExemptHeldFrame();
  // Ends the wait, and returns the callback of Hold, or null.
  Callback TakeHeldFrame();

 private:
  friend class RequestScheduler;

  // Returns true if the frame has priority. A lock that has waited for its own turn gives that to
  // the next few small frames, until its unlock, so no client can starve others with them.
  bool TrackLocks(RequestLoad load);

  RequestScheduler& scheduler_;
  const std::string& client_address_;
  const Time creation_time_;
  UserQueuePointer user_;
  RequestLoad load_;
  std::uint8_t lock_count_ = 0;            // Since the latest lock without priority.
  std::uint8_t priority_frame_count_ = 0;  // Those that remain.
  bool has_priority_ = false;              // Of the latest frame.
  bool is_deferred_ = false;               // Of the held frame.
  Time hold_time_;
  Callback start_;
};

// Counts a request as one of its user's concurrent ones, or as one of its node's reconnections,
// until Release or its destruction.
class RequestSlot {
 public:
  // `user` may be null.
  explicit RequestSlot(UserQueuePointer user, bool is_reconnection = false);
  RequestSlot(const RequestSlot&) = delete;
  RequestSlot& operator=(const RequestSlot&) = delete;
  ~RequestSlot() { Release(); }

  void Release();

 private:
  UserQueuePointer user_;
  std::uint64_t stall_count_ = 0;
};

// Counts the frames that start while it exists.
struct TrafficRecording : SchedulerHook {
  explicit TrafficRecording(RequestScheduler& scheduler);

  TrafficProfile profile;
};

// One user's state in the scheduler of one node.
class UserQueue : public SchedulerHook {
 public:
  UserQueue(RequestScheduler& scheduler, const identity::User& user);

  void SetSessionCount(std::size_t count) { session_count_ = count; }

 private:
  friend class RequestGate;
  friend class RequestScheduler;
  friend class RequestSlot;

  RequestScheduler& scheduler_;
  const identity::User user_;
  std::size_t session_count_ = 0;
  SchedulerList<RequestGate> gates_;  // Those with a frame that is not urgent.
  Timer timer_;                       // Pending while a limit blocks `gates_`.

  std::uint64_t turn_ = 0;
  std::size_t turn_cost_ = 0;
  std::size_t slot_count_ = 0;  // Of those that began after the last stall.
  std::uint64_t stall_count_ = 0;
  bool has_progress_ = false;  // A slot was released while `timer_` was pending.

  std::uint64_t limit_version_ = 0;
  UserLimit limit_;
  Time next_start_time_ = Time::min();  // By the rates of `limit_`.
  Time exemption_time_ = Time::min();   // When it has regained all exemptions.
};

// Decides when the frames of a node's clients start; see journal/request-scheduling.md.
//
// A *turn* starts a bounded amount of work, and ends with an iteration of the event loop, in which
// the peers and the requests in progress are served. Frames beyond that bound wait: the urgent ones
// and reconnections pass, the users take turns, and logons get a fixed part and the rest. While
// other users are active, one user also has a small part of each turn, and few requests in
// progress. The reconnections in progress are limited too, because a failed node's clients
// arrive together. While those or logons wait, the other frames of new connections are *deferred*:
// they must delay neither the rest of the arrivals nor the node's earlier clients. Without a
// backlog, every frame starts at once.
class RequestScheduler {
 public:
  using LimitFinder = Function<UserLimit(const identity::User& user)>;

  // A frame costs 1, or kListingCost, and 1 more for each kBytesPerCost that it transfers.
  static constexpr std::size_t kListingCost = 4;
  static constexpr std::size_t kBytesPerCost = std::size_t{64} << 10;
  static constexpr std::size_t kTurnCost = 64;
  // During a backlog, turns shrink until one takes this long. A request in progress needs several,
  // and a lock is held for about ten. The minimum costs below shrink in proportion.
  static constexpr Duration kTurnDuration = 1ms;
  static constexpr std::size_t kMinTurnCost = 8;
  static constexpr std::uint8_t kPriorityFramesPerLock = 12;
  static constexpr std::size_t kMinLogonTurnCost = 8;
  static constexpr std::size_t kMinDeferredTurnCost = 4;
  static constexpr std::size_t kUserTurnCost = 4;
  static constexpr std::size_t kUrgentTurnCost = 16;
  // The default of UserLimit::concurrent_request_count, and what a user's sessions add to it.
  static constexpr std::size_t kUserSlotCount = 8;
  static constexpr std::size_t kSessionsPerSlot = 16;
  // If none of a user's requests ends for this long, they wait for something else than capacity,
  // and stop counting.
  static constexpr Duration kStallTimeout = 10ms;
  // The same two for the reconnections, each of which takes several round trips.
  static constexpr std::size_t kReconnectionSlotCount = 256;
  static constexpr Duration kReconnectionStallTimeout = 200ms;
  // This many reconnections in progress defer other frames. It shrinks with the turn.
  static constexpr std::size_t kDeferringReconnectionCount = 8;
  static constexpr Duration kNewConnectionDuration = 5s;
  // A user is active for this long after a frame that is not urgent.
  static constexpr Duration kActivityDuration = 1s;
  // A user with a rate limit can save up this much unused time.
  static constexpr Duration kBurstDuration = 100ms;

  // Exempt frames can have this much service time at once, and in the long run one part in
  // kExemptionDivisor of all time.
  static constexpr Duration kMaxExemption = 60s;
  static constexpr int kExemptionDivisor = 10;

  explicit RequestScheduler(Environment environment)
      : environment_(environment), turn_timer_(environment.scheduler) {}

  void SetLimitFinder(LimitFinder finder) { find_limit_ = std::move(finder); }
  void HandleLimitChange() { ++limit_version_; }

  // Returns how long the oldest frame has waited, apart from those that a user's own limits block.
  Duration GetBacklogAge() const;
  // Completes once a logon that arrives now has had its turn.
  Task<> AwaitLogonTurn();

 private:
  friend class RequestGate;
  friend class RequestSlot;
  friend struct TrafficRecording;
  friend class UserQueue;

  bool CanStart(const RequestGate& gate, UserQueue* user, RequestLoad load, Time now);
  // Returns true while logons or reconnections wait, or several of the latter are in progress.
  bool HasArrivals() const;
  bool MustDefer(const RequestGate& gate, const UserQueue* user, RequestLoad load, Time now) const;
  bool AreOthersActive(const UserQueue& user, Time now) const;
  std::size_t& GetTurnCost(UserQueue& user) const;
  bool HasTurnQuota(UserQueue& user, std::size_t quota, Time now) const;
  bool HasFreeSlot(const UserQueue& user, Time now) const;
  bool HasFreeReconnectionSlot(Time now) const;
  // Marks `user` as ready when a slot is free, or after `stall_timeout` without progress.
  void AwaitSlot(UserQueue& user, Duration stall_timeout);
  Duration GetRateDelay(UserQueue& user, Time now);
  void ChargeFrame(const RequestGate& gate, UserQueue* user, RequestLoad load, Time arrival_time,
                   Time now);
  void EnqueueGate(RequestGate& gate);
  void EnqueueForUser(RequestGate& gate, UserQueue& user);
  void MarkReady(UserQueue& user);
  void ScheduleTurn();
  void RunTurn();
  // Returns the part of the present turn that `cost` is of kTurnCost.
  std::size_t ScaleCost(std::size_t cost) const;
  void StartFrames(SchedulerList<RequestGate>& gates, std::size_t end_cost, Time now);
  void StartReconnections(std::size_t end_cost, Time now);
  // Starts the frames, or passes them to their users' queues.
  void ReleaseDeferredFrames(std::size_t max_cost, Time now);
  void StartUserFrames(Time now);
  void StartFrame(RequestGate& gate, Time now);

  Environment environment_;
  Timer turn_timer_;
  std::uint64_t turn_ = 0;
  std::size_t turn_cost_ = 0;
  std::size_t max_turn_cost_ = kTurnCost;
  std::optional<Time> backlog_turn_time_;  // Of the latest turn, if that has left frames waiting.
  SchedulerList<RequestGate> urgent_gates_;
  SchedulerList<UserQueue> ready_users_;
  SchedulerList<RequestGate> logon_gates_;
  SchedulerList<RequestGate> deferred_gates_;
  // Has the reconnections' gates and slots. It is never in `ready_users_`.
  const UserQueuePointer reconnections_ = std::make_shared<UserQueue>(*this, identity::User());

  const UserQueue* last_user_ = nullptr;  // Only compared.
  Time last_user_time_ = Time::min();
  Time other_user_time_ = Time::min();  // The last frame of any other than `last_user_`.

  LimitFinder find_limit_ = [](const identity::User& /*user*/) { return UserLimit(); };
  std::uint64_t limit_version_ = 1;
  SchedulerList<TrafficRecording> recordings_;
};

}  // namespace godwit::sessions
