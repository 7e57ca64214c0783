#include "sessions/requests/request_scheduler.h"

#include <algorithm>

#include "effects/wait_queue.h"
#include "sessions/attachment.h"

namespace godwit::sessions {
namespace {

// A user who waits for a rate limit notices its change within this time.
constexpr Duration kLimitCheckInterval = 500ms;
// Logons and reconnections wait for this long only if many have arrived together.
constexpr Duration kArrivalCongestionDelay = 50ms;

// Returns the time that `count` items take at `rate` per second, which is unlimited if zero.
Duration GetServiceTime(std::uint64_t count, std::uint64_t rate) {
  return rate == 0 ? Duration{} : Duration(count * Duration(1s).count() / rate);
}

Duration GetServiceTime(RequestLoad load, const UserLimit& limit) {
  return std::max(GetServiceTime(1, limit.requests_per_second),
                  GetServiceTime(load.transfer_byte_count, limit.bytes_per_second));
}

std::size_t GetCost(RequestLoad load) {
  return (load.has_listing ? RequestScheduler::kListingCost : 1) +
         load.transfer_byte_count / RequestScheduler::kBytesPerCost;
}

}  // namespace

RequestGate::RequestGate(RequestScheduler& scheduler, const std::string& client_address)
    : scheduler_(scheduler),
      client_address_(client_address),
      creation_time_(scheduler.environment_.scheduler.GetTime()) {}

bool RequestGate::TrackLocks(RequestLoad load) {
  if (load.lock_step == LockStep::kUnlock && lock_count_ > 0) {
    --lock_count_;
    if (lock_count_ == 0) priority_frame_count_ = 0;
  }
  const bool is_lock = load.lock_step == LockStep::kLock;
  if (!is_lock && (load.lock_step != LockStep::kAccess || GetCost(load) > 2)) return false;
  if (priority_frame_count_ > 0) {
    --priority_frame_count_;
    lock_count_ += is_lock ? 1 : 0;
    return true;
  }
  if (is_lock) {
    lock_count_ = 1;
    priority_frame_count_ = RequestScheduler::kPriorityFramesPerLock;
  }
  return false;
}

bool RequestGate::TryStart(const UserQueuePointer& user, RequestLoad load) {
  has_priority_ = TrackLocks(load);
  const Time now = scheduler_.environment_.scheduler.GetTime();
  if (scheduler_.MustDefer(*this, user.get(), load, now) ||
      !scheduler_.CanStart(*this, user.get(), load, now))
    return false;
  scheduler_.ChargeFrame(*this, user.get(), load, now, now);
  return true;
}

void RequestGate::Hold(UserQueuePointer user, RequestLoad load, Callback start) {
  user_ = std::move(user);
  load_ = load;
  hold_time_ = scheduler_.environment_.scheduler.GetTime();
  start_ = std::move(start);
  scheduler_.environment_.counters.Increment("sessions.held_requests");
  scheduler_.EnqueueGate(*this);
}

RequestLoad RequestGate::ExemptFromRateLimit(const UserQueuePointer& user, RequestLoad load) {
  constexpr int kDivisor = RequestScheduler::kExemptionDivisor;
  const Time now = scheduler_.environment_.scheduler.GetTime();
  load.can_be_deferred = load.is_reconnection = false;
  if (!user || load.is_urgent || scheduler_.GetRateDelay(*user, now) <= 0s ||
      user->exemption_time_ >= now + kDivisor * RequestScheduler::kMaxExemption) {
    return load;
  }
  user->exemption_time_ =
      std::max(user->exemption_time_, now) + kDivisor * GetServiceTime(load, user->limit_);
  load.is_urgent = true;
  return load;
}

void RequestGate::ExemptHeldFrame() {
  if (!IsHolding() || (load_.is_urgent && !load_.is_reconnection)) return;
  load_ = ExemptFromRateLimit(user_, load_);
  if (!load_.is_urgent && !is_deferred_) return;
  unlink();
  scheduler_.EnqueueGate(*this);
}

Callback RequestGate::TakeHeldFrame() {
  unlink();
  user_ = nullptr;
  return std::exchange(start_, nullptr);
}

RequestSlot::RequestSlot(UserQueuePointer user, bool is_reconnection) : user_(std::move(user)) {
  if (!user_) return;
  if (is_reconnection) user_ = user_->scheduler_.reconnections_;
  ++user_->slot_count_;
  stall_count_ = user_->stall_count_;
}

void RequestSlot::Release() {
  const UserQueuePointer user = std::move(user_);
  if (!user) return;
  user->has_progress_ = true;
  if (stall_count_ != user->stall_count_) return;
  --user->slot_count_;
  if (!user->gates_.empty()) user->scheduler_.MarkReady(*user);
}

TrafficRecording::TrafficRecording(RequestScheduler& scheduler) {
  scheduler.recordings_.push_back(*this);
}

UserQueue::UserQueue(RequestScheduler& scheduler, const identity::User& user)
    : scheduler_(scheduler), user_(user), timer_(scheduler.environment_.scheduler) {}

Duration RequestScheduler::GetBacklogAge() const {
  const Time now = environment_.scheduler.GetTime();
  Time oldest_time = now;
  const auto visit_gates = [&](const SchedulerList<RequestGate>& gates) {
    if (!gates.empty()) oldest_time = std::min(oldest_time, gates.front().hold_time_);
  };
  visit_gates(urgent_gates_);
  visit_gates(reconnections_->gates_);
  visit_gates(logon_gates_);
  visit_gates(deferred_gates_);
  for (const UserQueue& user : ready_users_) {
    if (user.next_start_time_ == Time::min()) visit_gates(user.gates_);
  }
  return now - oldest_time;
}

Task<> RequestScheduler::AwaitLogonTurn() {
  if (logon_gates_.empty()) co_return;
  const std::string no_address;
  RequestGate gate(*this, no_address);
  WaitQueue turn(environment_.scheduler);
  gate.Hold(nullptr, {}, [&turn] { turn.NotifyAll(); });
  co_await turn.Wait();
}

// A turn begins by starting every waiting frame that it can, so a frame that finds a part of it
// unused passes none that could have started.
bool RequestScheduler::CanStart(const RequestGate& gate, UserQueue* user, RequestLoad load,
                                Time now) {
  if (user == nullptr) return turn_cost_ < max_turn_cost_;
  if (load.is_reconnection && (!reconnections_->gates_.empty() || !HasFreeReconnectionSlot(now)))
    return false;
  if (load.is_urgent) return HasTurnQuota(*user, kUrgentTurnCost, now);
  if (gate.has_priority_) {
    return GetRateDelay(*user, now) <= 0s && HasTurnQuota(*user, kUrgentTurnCost, now) &&
           HasFreeSlot(*user, now);
  }
  return turn_cost_ < max_turn_cost_ && user->gates_.empty() && GetRateDelay(*user, now) <= 0s &&
         HasTurnQuota(*user, kUserTurnCost, now) && HasFreeSlot(*user, now);
}

bool RequestScheduler::HasArrivals() const {
  return !logon_gates_.empty() || !reconnections_->gates_.empty() ||
         reconnections_->slot_count_ >= ScaleCost(kDeferringReconnectionCount);
}

bool RequestScheduler::MustDefer(const RequestGate& gate, const UserQueue* user, RequestLoad load,
                                 Time now) const {
  return now < gate.creation_time_ + kNewConnectionDuration && user != nullptr && !load.is_urgent &&
         load.can_be_deferred && !gate.has_priority_ && (HasArrivals() || !deferred_gates_.empty());
}

bool RequestScheduler::AreOthersActive(const UserQueue& user, Time now) const {
  return (&user == last_user_ ? other_user_time_ : last_user_time_) > now - kActivityDuration;
}

std::size_t& RequestScheduler::GetTurnCost(UserQueue& user) const {
  if (std::exchange(user.turn_, turn_) != turn_) user.turn_cost_ = 0;
  return user.turn_cost_;
}

bool RequestScheduler::HasTurnQuota(UserQueue& user, std::size_t quota, Time now) const {
  return GetTurnCost(user) < quota || !AreOthersActive(user, now);
}

bool RequestScheduler::HasFreeSlot(const UserQueue& user, Time now) const {
  const std::size_t count = user.limit_.concurrent_request_count != 0
                                ? user.limit_.concurrent_request_count
                                : kUserSlotCount + user.session_count_ / kSessionsPerSlot;
  return user.slot_count_ < count || !AreOthersActive(user, now);
}

bool RequestScheduler::HasFreeReconnectionSlot(Time now) const {
  return reconnections_->slot_count_ < kReconnectionSlotCount ||
         !AreOthersActive(*reconnections_, now);
}

void RequestScheduler::AwaitSlot(UserQueue& user, Duration stall_timeout) {
  user.has_progress_ = false;
  user.timer_.Start(stall_timeout, [this, &user] {
    if (!user.has_progress_) {
      ++user.stall_count_;
      user.slot_count_ = 0;
    }
    MarkReady(user);
  });
}

Duration RequestScheduler::GetRateDelay(UserQueue& user, Time now) {
  if (std::exchange(user.limit_version_, limit_version_) != limit_version_) {
    const UserLimit limit = find_limit_(user.user_);
    if (std::exchange(user.limit_, limit) != limit) user.next_start_time_ = Time::min();
  }
  return std::max(user.next_start_time_, now) - now;
}

void RequestScheduler::ChargeFrame(const RequestGate& gate, UserQueue* user, RequestLoad load,
                                   Time arrival_time, Time now) {
  const std::size_t cost = GetCost(load);
  turn_cost_ += cost;
  // At a low load a turn spans many iterations, which saves a timer in each.
  if (turn_cost_ >= max_turn_cost_ / 2) ScheduleTurn();
  if (user == nullptr) return;
  GetTurnCost(*user) += cost;
  for (TrafficRecording& recording : recordings_) {
    ClientTraffic& traffic = recording.profile[{user->user_.name, GetHost(gate.client_address_)}];
    ++traffic.request_count;
    traffic.transfer_byte_count += load.transfer_byte_count;
    traffic.queue_time += now - arrival_time;
  }
  if (load.is_urgent) return;
  if (std::exchange(last_user_, user) != user) other_user_time_ = last_user_time_;
  last_user_time_ = now;
  const UserLimit& limit = user->limit_;
  if (limit.requests_per_second == 0 && limit.bytes_per_second == 0) return;
  user->next_start_time_ =
      std::max(user->next_start_time_, now - kBurstDuration) + GetServiceTime(load, limit);
}

void RequestScheduler::EnqueueGate(RequestGate& gate) {
  gate.is_deferred_ = MustDefer(gate, gate.user_.get(), gate.load_, gate.hold_time_);
  if (!gate.user_ || (gate.load_.is_urgent && !gate.load_.is_reconnection)) {
    (gate.user_ ? urgent_gates_ : logon_gates_).push_back(gate);
    return ScheduleTurn();
  }
  if (gate.is_deferred_) {
    deferred_gates_.push_back(gate);
    return ScheduleTurn();
  }
  EnqueueForUser(gate, gate.load_.is_reconnection ? *reconnections_ : *gate.user_);
}

void RequestScheduler::EnqueueForUser(RequestGate& gate, UserQueue& user) {
  gate.has_priority_ ? user.gates_.push_front(gate) : user.gates_.push_back(gate);
  if (!user.timer_.IsPending()) MarkReady(user);
}

void RequestScheduler::MarkReady(UserQueue& user) {
  user.timer_.Cancel();
  if (!user.is_linked() && &user != reconnections_.get()) ready_users_.push_back(user);
  ScheduleTurn();
}

void RequestScheduler::ScheduleTurn() {
  if (!turn_timer_.IsPending()) turn_timer_.Start(0s, [this] { RunTurn(); });
}

void RequestScheduler::RunTurn() {
  const Time now = environment_.scheduler.GetTime();
  if (const std::optional<Time> start_time = std::exchange(backlog_turn_time_, std::nullopt)) {
    max_turn_cost_ =
        std::clamp(now - *start_time > kTurnDuration ? max_turn_cost_ * 7 / 8 : max_turn_cost_ + 2,
                   kMinTurnCost, kTurnCost);
  }
  // A failed node's clients need throughput, and short turns would cost the earlier clients most.
  const auto is_congested = [now](const SchedulerList<RequestGate>& gates) {
    return !gates.empty() && now >= gates.front().hold_time_ + kArrivalCongestionDelay;
  };
  if (is_congested(logon_gates_) || is_congested(reconnections_->gates_))
    max_turn_cost_ = kTurnCost;
  ++turn_;
  turn_cost_ = 0;
  StartFrames(urgent_gates_, ScaleCost(kUrgentTurnCost), now);
  StartReconnections(turn_cost_ + ScaleCost(kUrgentTurnCost), now);
  StartFrames(logon_gates_, turn_cost_ + ScaleCost(kMinLogonTurnCost), now);
  ReleaseDeferredFrames(ScaleCost(kMinDeferredTurnCost), now);
  StartUserFrames(now);
  StartReconnections(max_turn_cost_, now);
  StartFrames(logon_gates_, max_turn_cost_, now);
  // Short turns let the reconnections in progress take their next steps sooner.
  if (!HasArrivals())
    ReleaseDeferredFrames(max_turn_cost_ - std::min(turn_cost_, max_turn_cost_), now);
  const bool has_ready_reconnection =
      !reconnections_->gates_.empty() && !reconnections_->timer_.IsPending();
  if (!urgent_gates_.empty() || has_ready_reconnection || !ready_users_.empty() ||
      !logon_gates_.empty() || !deferred_gates_.empty()) {
    backlog_turn_time_ = now;
    ScheduleTurn();
  }
}

std::size_t RequestScheduler::ScaleCost(std::size_t cost) const {
  return (cost * max_turn_cost_ + kTurnCost - 1) / kTurnCost;
}

void RequestScheduler::StartFrames(SchedulerList<RequestGate>& gates, std::size_t end_cost,
                                   Time now) {
  while (!gates.empty() && turn_cost_ < end_cost) StartFrame(gates.front(), now);
}

void RequestScheduler::StartReconnections(std::size_t end_cost, Time now) {
  UserQueue& queue = *reconnections_;
  while (!queue.gates_.empty() && !queue.timer_.IsPending() && turn_cost_ < end_cost) {
    HasFreeReconnectionSlot(now) ? StartFrame(queue.gates_.front(), now)
                                 : AwaitSlot(queue, kReconnectionStallTimeout);
  }
}

void RequestScheduler::ReleaseDeferredFrames(std::size_t max_cost, Time now) {
  for (std::size_t cost = 0; cost < max_cost && !deferred_gates_.empty();) {
    RequestGate& gate = deferred_gates_.front();
    cost += GetCost(gate.load_);
    if (CanStart(gate, gate.user_.get(), gate.load_, now)) {
      StartFrame(gate, now);
    } else {
      gate.unlink();
      gate.is_deferred_ = false;
      EnqueueForUser(gate, *gate.user_);
    }
  }
}

void RequestScheduler::StartUserFrames(Time now) {
  SchedulerList<UserQueue> served_users;
  while (!ready_users_.empty() && turn_cost_ < max_turn_cost_) {
    UserQueue& user = ready_users_.front();
    ready_users_.pop_front();
    if (user.gates_.empty()) continue;
    if (const Duration delay = GetRateDelay(user, now); delay > 0s) {
      user.timer_.Start(std::min(delay, kLimitCheckInterval), [this, &user] { MarkReady(user); });
    } else if (!HasFreeSlot(user, now)) {
      AwaitSlot(user, kStallTimeout);
    } else if (!HasTurnQuota(user, kUserTurnCost, now)) {
      served_users.push_back(user);
    } else {
      ready_users_.push_back(user);
      StartFrame(user.gates_.front(), now);
    }
  }
  ready_users_.splice(ready_users_.end(), served_users);
}

void RequestScheduler::StartFrame(RequestGate& gate, Time now) {
  ChargeFrame(gate, gate.user_.get(), gate.load_, gate.hold_time_, now);
  gate.TakeHeldFrame()();
}

}  // namespace godwit::sessions
