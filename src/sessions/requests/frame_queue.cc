#include "sessions/requests/frame_queue.h"

#include <algorithm>
#include <utility>

#include "sessions/requests/node_budget.h"

namespace godwit::sessions {

struct FrameQueue::Reservation : Hook {
  Reservation(const ResourceCharge& user_charge, std::size_t size, Callback callback)
      : charge(ResourceCharge::kSameUser, user_charge),
        byte_count(size),
        admit(std::move(callback)) {}

  void Admit() {
    unlink();
    charge.Adjust(Resource::kMemoryBytes, static_cast<std::ptrdiff_t>(byte_count));
    admit();
  }

  ResourceCharge charge;
  std::size_t byte_count;
  Callback admit;
};

FrameQueue::FrameQueue(Environment environment)
    : environment_(environment), timer_(environment.scheduler) {}

std::shared_ptr<void> FrameQueue::ReserveFrame(const ResourceCharge& charge, std::size_t byte_count,
                                               Callback admit) {
  auto reservation = std::make_shared<Reservation>(charge, byte_count, std::move(admit));
  if (TryAdmit(*reservation)) return reservation;
  environment_.counters.Increment("sessions.deferred_frames");
  waiters_.push_back(*reservation);
  if (!timer_.IsPending()) timer_.Start(kCheckInterval, [this] { CheckWaiters(); });
  return reservation;
}

bool FrameQueue::TryAdmit(Reservation& reservation) {
  const NodeBudget& budget = reservation.charge.GetBudget();
  is_blocked_ |= budget.GetFreeAmount(Resource::kMemoryBytes) <
                 budget.GetCapacity(Resource::kMemoryBytes) / 4 + reservation.byte_count;
  if (is_blocked_ ||
      reservation.charge.GetMemoryPressure(reservation.byte_count) != MemoryPressure::kNone) {
    return false;
  }
  progress_deadline_ = environment_.serving_clock.GetTime() + kProgressTimeout;
  reservation.Admit();
  return true;
}

bool FrameQueue::ExceedsOverdraftLimit(const Reservation& reservation) const {
  const std::size_t limit_bytes =
      reservation.charge.GetBudget().GetCapacity(Resource::kMemoryBytes) / 16;
  std::size_t byte_count = reservation.byte_count;
  return std::ranges::any_of(overdrafts_, [&](const Hook& hook) {
    const auto& overdraft = static_cast<const Reservation&>(hook);
    if (!overdraft.charge.HasSameUser(reservation.charge)) return false;
    byte_count += overdraft.byte_count;
    return byte_count > limit_bytes;
  });
}

void FrameQueue::CheckWaiters() {
  is_blocked_ = false;
  const Time now = environment_.serving_clock.GetTime();
  for (auto entry = waiters_.begin(); entry != waiters_.end();) {
    auto& reservation = static_cast<Reservation&>(*entry++);
    if (TryAdmit(reservation) || (is_blocked_ && now < progress_deadline_)) continue;
    if (now < next_overdraft_time_ || ExceedsOverdraftLimit(reservation)) continue;
    next_overdraft_time_ = now + kCheckInterval;
    reservation.Admit();
    overdrafts_.push_back(reservation);
  }
  is_blocked_ &= !waiters_.empty();
  if (!waiters_.empty()) timer_.Start(kCheckInterval, [this] { CheckWaiters(); });
}

}  // namespace godwit::sessions
