#include "platform/storage/transfer_window.h"

#include <algorithm>

namespace godwit::platform {

void TransferWindow::HandleRenewal(Duration duration) {
  const std::lock_guard lock(mutex_);
  // The first renewal after an outage is no measure of the storage's round trip.
  constexpr Duration kMaxIdleRenewalDuration = 500ms;
  if (peak_size_ == 0) idle_renewal_duration_ = std::min(duration, kMaxIdleRenewalDuration);
  size_ = peak_size_ == 0 || duration <= idle_renewal_duration_ + kMaxDelay
              ? std::max(2 * peak_size_, std::min(2 * size_, kInitialSize))
              : std::max(std::min(size_, peak_size_) / 2, kMinSize);
  peak_size_ = used_size_;
  AdmitWaiters();
}

std::size_t TransferWindow::GetWaiterCount() {
  const std::lock_guard lock(mutex_);
  return waiter_sizes_.size();
}

void TransferWindow::BeginTransfer(std::size_t size) {
  std::unique_lock lock(mutex_);
  if (used_size_ < size_) return AddUsage(size);
  waiter_sizes_.push_back(size);
  waiters_.Wait(lock);
}

void TransferWindow::EndTransfer(std::size_t size) {
  const std::lock_guard lock(mutex_);
  used_size_ -= size;
  AdmitWaiters();
}

void TransferWindow::AddUsage(std::size_t size) {
  used_size_ += size;
  peak_size_ = std::max(peak_size_, used_size_);
}

void TransferWindow::AdmitWaiters() {
  for (; !waiter_sizes_.empty() && used_size_ < size_; waiter_sizes_.pop_front()) {
    AddUsage(waiter_sizes_.front());
    waiters_.NotifyOne();
  }
}

}  // namespace godwit::platform
