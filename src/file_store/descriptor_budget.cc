#include "file_store/descriptor_budget.h"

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

Task<> DescriptorBudget::Permit::Acquire() {
  unlink();
  if (is_held_) co_return;
  ++budget_.acquiring_count_;
  if (!budget_.revocation_timer_.IsPending()) {
    budget_.revocation_timer_.Start(kRevocationInterval,
                                    [&budget = budget_] { budget.RevokeOverduePermits(); });
  }
  key_ = get_key_();
  co_await budget_.file_limit_.Acquire(key_.file);
  co_await budget_.directory_limit_.Acquire(key_.directory);
  co_await budget_.volume_limit_.Acquire(key_.volume);
  if (!budget_.waiting_permits_.empty() || !budget_.TryGrant(*this)) co_await Awaiter{{}, *this};
  --budget_.acquiring_count_;
}

void DescriptorBudget::Permit::Release() {
  unlink();
  if (!std::exchange(is_held_, false)) return;
  Scheduler& scheduler = budget_.environment_.scheduler;
  budget_.volume_limit_.Release(key_.volume, &scheduler);
  budget_.directory_limit_.Release(key_.directory, &scheduler);
  budget_.file_limit_.Release(key_.file, &scheduler);
  budget_.permitted_count_ -= descriptor_count_;
  budget_.RemoveUsage(descriptor_count_);
}

bool DescriptorBudget::IsOperationShareReduced() const {
  constexpr std::size_t kUsualPendingCloseCount = 64;
  return used_count_ - permitted_count_ + operation_count_ >
         capacity_ + operation_count_ / 16 + kUsualPendingCloseCount;
}

void DescriptorBudget::RemoveUsage(std::size_t descriptor_count) {
  used_count_ -= descriptor_count;
  while (!waiting_permits_.empty() && TryGrant(waiting_permits_.front())) {
    environment_.scheduler.Post(waiting_permits_.front().task_);
    waiting_permits_.pop_front();
  }
}

bool DescriptorBudget::TryGrant(Permit& permit) {
  if (used_count_ + permit.descriptor_count_ > capacity_) return false;
  used_count_ += permit.descriptor_count_;
  permitted_count_ += permit.descriptor_count_;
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
