#pragma once

#include <algorithm>
#include <cstdint>

#include "base/function.h"
#include "base/task.h"
#include "base/time.h"
#include "effects/scheduler.h"
#include "effects/wait_queue.h"

namespace godwit::membership {

enum class LeaseCheck : std::uint8_t {
  kFinal,
  kPreliminary,  // Reads only the clocks. The request makes a final check before its answer.
};

// The record loop's copy of the node's lease. While it is valid, the node has not been declared
// dead. An answer that depends on cluster state is sent only after a check made after the state
// was read:
//
//   if (!lease.CanAnswerAtOnce()) co_await lease.WaitUntilValid();
//
// The boot clock of a paused virtual machine can stop, so the lease also ends by the wall clock.
// Where both can stop, only the storage can tell: each check then awaits a *confirmation*, which
// begins after it and finds the lease not revoked. See journal/lease-confirmation.md.
class NodeLease {
 public:
  // Calls its argument once it has found the lease not revoked, or never.
  using Confirmer = Function<void(Callback)>;

  explicit NodeLease(Scheduler& scheduler) : scheduler_(scheduler), change_(scheduler) {}

  void RequireConfirmations(Confirmer confirmer) { confirmer_ = std::move(confirmer); }

  bool NeedsConfirmations() const { return confirmer_ != nullptr; }
  bool CanAnswerAtOnce(LeaseCheck check = LeaseCheck::kFinal) const {
    return !NeedsConfirmation(check) && HasTimeLeft();
  }
  Task<> WaitUntilValid(LeaseCheck check = LeaseCheck::kFinal) {
    // The checks that begin during one confirmation share the next.
    const std::uint64_t required_count = NeedsConfirmation(check) ? started_count_ + 1 : 0;
    while (completed_count_ < required_count || !HasTimeLeft()) {
      if (started_count_ == completed_count_ && started_count_ < required_count)
        StartConfirmation();
      co_await change_.Wait();
    }
  }

  // The others only read the clocks, so they must not permit an answer to a client.
  bool HasTimeLeft() const { return !HasExpired() && scheduler_.GetWallTime() < wall_expiry_; }
  Task<> WaitForTimeLeft() {
    while (!HasTimeLeft()) co_await change_.Wait();
  }
  Duration GetRemainingTime() const {
    const Time now = scheduler_.GetTime();
    const WallTime wall_time = scheduler_.GetWallTime();
    return std::min(std::max(expiry_, now) - now, std::max(wall_expiry_, wall_time) - wall_time);
  }
  // These two also ignore the wall clock.
  bool HasExpired() const { return scheduler_.GetTime() >= expiry_; }
  Time GetExpiry() const { return expiry_; }

  // `wall_expiry` replaces a later one too, because the wall clock can have stepped backward.
  void ExtendTo(Time expiry, WallTime wall_expiry = WallTime::max()) {
    expiry_ = std::max(expiry_, expiry);
    wall_expiry_ = wall_expiry;
    change_.NotifyAll();
  }

 private:
  bool NeedsConfirmation(LeaseCheck check) const {
    return check == LeaseCheck::kFinal && NeedsConfirmations();
  }

  void StartConfirmation() {
    ++started_count_;
    confirmer_([this] {
      ++completed_count_;
      change_.NotifyAll();
    });
  }

  Scheduler& scheduler_;
  Time expiry_ = Time::min();
  WallTime wall_expiry_;
  Confirmer confirmer_;
  std::uint64_t started_count_ = 0;
  std::uint64_t completed_count_ = 0;
  WaitQueue change_;
};

}  // namespace godwit::membership
