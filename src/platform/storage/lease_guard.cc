#include "platform/storage/lease_guard.h"

#include <algorithm>

#include "membership/timing.h"
#include "platform/runtime/clock.h"

namespace godwit::platform {

void LeaseGuard::ExtendTo(Time expiry) {
  transfer_window_.HandleRenewal(ReadBootClock() - (expiry - membership::kLeaseDuration));
  const std::lock_guard lock(mutex_);
  expiry_ = std::max(expiry_.load(), expiry);
  renewal_.notify_all();
}

void LeaseGuard::BeginWrite() {
  // A write is counted before its check, so HasWriteInFlight misses none that passed it.
  for (++write_count_; !IsValid(); ++write_count_) {
    --write_count_;
    std::unique_lock lock(mutex_);
    renewal_.wait(lock, [this] { return IsValid(); });
  }
}

bool LeaseGuard::IsValid() const { return !is_revoked_ && ReadBootClock() < expiry_.load(); }

}  // namespace godwit::platform
