#include "file_store/owned_descriptor.h"

namespace godwit::files {
namespace {

constexpr std::size_t kBatchSize = 32;
constexpr Duration kMaxDelay = 10ms;
constexpr Duration kBlockedBatchAge = 250ms;

}  // namespace

void DescriptorCloser::CloseLater(Descriptor descriptor) {
  batch_.push_back(descriptor);
  ++pending_count_;
  budget_.AddUsage(1);
  if (batch_.size() == 1) timer_.Start(kMaxDelay, [this] { SubmitBatch(); });
  if (batch_.size() == kBatchSize || budget_.HasWaiters() || budget_.IsExceeded())
    ScheduleImmediateFlush();
}

Task<SystemResult<>> DescriptorCloser::CloseNow(Descriptor descriptor, JobKey key) {
  ++pending_count_;
  budget_.AddUsage(1);
  const std::uint64_t number = BeginBatch();
  const SystemResult<> closed = co_await storage_.Run(
      key, JobLength::kShort,
      [descriptor](FileSystem& file_system) { return file_system.CloseFile(descriptor); });
  EndBatch(number, 1);
  co_return closed;
}

WaitQueue::Awaiter DescriptorCloser::WaitForBatch() {
  ScheduleImmediateFlush();
  return batch_completion_.Wait();
}

Task<> DescriptorCloser::WaitForEarlierCloses() {
  if (!batch_.empty()) {
    timer_.Cancel();
    SubmitBatch();
  }
  Timer timer(scheduler_);
  for (const std::uint64_t end_number = batch_number_;;) {
    const auto later_batch = start_times_.lower_bound(end_number);
    if (later_batch == start_times_.begin()) co_return;
    const Duration age = scheduler_.GetTime() - std::prev(later_batch)->second;
    if (age >= kBlockedBatchAge) co_return;
    timer.Start(kBlockedBatchAge - age, [this] { batch_completion_.NotifyAll(); });
    co_await batch_completion_.Wait();
  }
}

void DescriptorCloser::ScheduleImmediateFlush() {
  if (batch_.empty() || std::exchange(is_batch_due_, true)) return;
  timer_.Start(Duration::zero(), [this] { SubmitBatch(); });
}

void DescriptorCloser::SubmitBatch() {
  is_batch_due_ = false;
  const std::size_t count = batch_.size();
  const std::uint64_t number = BeginBatch();
  storage_.SubmitShort(
      [batch = std::exchange(batch_, {})](FileSystem& file_system) {
        for (const Descriptor descriptor : batch) std::ignore = file_system.CloseFile(descriptor);
      },
      [this, count, number] { EndBatch(number, count); });
}

std::uint64_t DescriptorCloser::BeginBatch() {
  start_times_.emplace(batch_number_, scheduler_.GetTime());
  return batch_number_++;
}

void DescriptorCloser::EndBatch(std::uint64_t number, std::size_t descriptor_count) {
  start_times_.erase(number);
  pending_count_ -= descriptor_count;
  batch_completion_.NotifyAll();
  budget_.RemoveUsage(descriptor_count);
}

}  // namespace godwit::files
