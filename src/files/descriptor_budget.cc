#include "files/descriptor_budget.h"

namespace godwit::files {
namespace {

// Far above a round trip, so that an operation whose peers answer keeps its descriptors.
constexpr Duration kRevocationInterval = 2ms;

}  // namespace

void DescriptorBudget::Permit::AllowRevocation() {
  if (!is_held_ || is_linked()) return;
  is_overdue_ = false;
  budget_.revocable_permits_.push_back(*this);
}

bool DescriptorBudget::Permit::TryAcquire() {
  unlink();
  return is_held_ || (!budget_.HasWaiters() && budget_.TryGrant(*this));
}

void DescriptorBudget::Permit::Enqueue(std::coroutine_handle<> task) {
  task_ = task;
  budget_.waiting_permits_.push_back(*this);
  if (budget_.revocation_timer_.IsPending()) return;
  budget_.revocation_timer_.Start(kRevocationInterval,
                                  [&budget = budget_] { budget.RevokeOverduePermits(); });
}

void DescriptorBudget::Permit::Release() {
  unlink();
  if (std::exchange(is_held_, false)) budget_.RemoveUsage(descriptor_count_);
}

void DescriptorBudget::RemoveUsage(std::size_t descriptor_count) {
  used_count_ -= descriptor_count;
  while (HasWaiters() && TryGrant(waiting_permits_.front())) {
    environment_.scheduler.Post(waiting_permits_.front().task_);
    waiting_permits_.pop_front();
  }
}

bool DescriptorBudget::TryGrant(Permit& permit) {
  if (used_count_ + permit.descriptor_count_ > capacity_) return false;
  used_count_ += permit.descriptor_count_;
  permit.is_held_ = true;
  return true;
}

void DescriptorBudget::RevokeOverduePermits() {
  if (!HasWaiters()) return;
  while (!revocable_permits_.empty() && revocable_permits_.front().is_overdue_) {
    Permit& permit = revocable_permits_.front();
    environment_.counters.Increment("files.descriptor_revocations");
    if (permit.close_descriptors_) permit.close_descriptors_();
    permit.Release();
  }
  for (Permit& permit : revocable_permits_) permit.is_overdue_ = true;
  revocation_timer_.Start(kRevocationInterval, [this] { RevokeOverduePermits(); });
}

}  // namespace godwit::files
