#include "platform/storage/transfer_window.h"

#include <algorithm>
#include <utility>

namespace godwit::platform {

void TransferWindow::HandleRenewal(Duration duration) {
  const std::lock_guard lock(mutex_);
  // The first renewal after an outage is no measure of the storage's round trip.
  constexpr Duration kMaxBaseRenewalDuration = 500ms;
  // The first renewal at kMinSize can still wait for transfers that a larger window has admitted.
  min_size_renewal_count_ = size_ == kMinSize ? min_size_renewal_count_ + 1 : 0;
  if (peak_size_ == 0 || min_size_renewal_count_ > 1)
    base_renewal_duration_ = std::min(duration, kMaxBaseRenewalDuration);
  size_ = peak_size_ == 0 || duration <= base_renewal_duration_ + kMaxDelay
              ? std::max(2 * peak_size_, std::min(2 * size_, kInitialSize))
              : std::max(std::min(size_, peak_size_) / 2, kMinSize);
  ++renewal_count_;
  peak_size_ = used_size_ = std::exchange(recent_size_, 0);
  AdmitWaiters();
}

std::size_t TransferWindow::GetWaiterCount() {
  const std::lock_guard lock(mutex_);
  return waiting_usages_.size();
}

void TransferWindow::BeginTransfer(Usage& usage) {
  std::unique_lock lock(mutex_);
  if (used_size_ < size_) return AddUsage(usage);
  waiting_usages_.push_back(&usage);
  waiters_.Wait(lock);
}

void TransferWindow::EndTransfer(const Usage& usage) {
  const std::lock_guard lock(mutex_);
  if (usage.renewal_count == renewal_count_) recent_size_ -= usage.size;
  if (usage.renewal_count + 1 >= renewal_count_) used_size_ -= usage.size;
  AdmitWaiters();
}

void TransferWindow::AddUsage(Usage& usage) {
  usage.renewal_count = renewal_count_;
  recent_size_ += usage.size;
  used_size_ += usage.size;
  peak_size_ = std::max(peak_size_, used_size_);
}

void TransferWindow::AdmitWaiters() {
  for (; !waiting_usages_.empty() && used_size_ < size_; waiting_usages_.pop_front()) {
    AddUsage(*waiting_usages_.front());
    waiters_.NotifyOne();
  }
}

}  // namespace godwit::platform
