#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "effects/scheduler.h"
#include "effects/storage.h"
#include "effects/wait_queue.h"
#include "file_store/descriptor_budget.h"

namespace godwit::files {

// Closes descriptors in batches, so that no request spends a storage job on it.
class DescriptorCloser {
 public:
  DescriptorCloser(Scheduler& scheduler, Storage& storage, DescriptorBudget& budget)
      : scheduler_(scheduler),
        storage_(storage),
        budget_(budget),
        batch_completion_(scheduler),
        timer_(scheduler) {}

  // Ignores errors, so a descriptor whose close can report lost writes needs CloseNow.
  void CloseLater(Descriptor descriptor);
  Task<SystemResult<>> CloseNow(Descriptor descriptor, JobKey key);

  // While this is true, an operation that has discarded descriptors must not replace them.
  bool IsCongested() const { return pending_count_ > 0 && budget_.IsExceeded(); }
  WaitQueue::Awaiter WaitForBatch();
  // Completes when the descriptors that were passed to this object before this call are closed.
  // It does not wait for a batch that the storage blocks, which may concern another file.
  Task<> WaitForEarlierCloses();

 private:
  void ScheduleImmediateFlush();
  void SubmitBatch();
  std::uint64_t BeginBatch();
  void EndBatch(std::uint64_t number, std::size_t descriptor_count);

  Scheduler& scheduler_;
  Storage& storage_;
  DescriptorBudget& budget_;
  std::vector<Descriptor> batch_;
  std::size_t pending_count_ = 0;              // In `batch_` and in submitted batches.
  std::uint64_t batch_number_ = 0;             // That of `batch_`.
  std::map<std::uint64_t, Time> start_times_;  // Of the running batches, by number.
  bool is_batch_due_ = false;
  WaitQueue batch_completion_;
  Timer timer_;
};

// Owns a descriptor between storage jobs. A job may assign to an empty one; any other is destroyed
// on the event loop.
class OwnedDescriptor {
 public:
  OwnedDescriptor() = default;
  OwnedDescriptor(DescriptorCloser& closer, Descriptor descriptor)
      : closer_(&closer), descriptor_(descriptor) {}
  OwnedDescriptor(OwnedDescriptor&& other) noexcept
      : closer_(std::exchange(other.closer_, nullptr)),
        shared_(std::move(other.shared_)),
        descriptor_(other.descriptor_) {}
  // An alias that keeps `shared` open.
  explicit OwnedDescriptor(std::shared_ptr<const OwnedDescriptor> shared)
      : shared_(std::move(shared)), descriptor_(**shared_) {}
  OwnedDescriptor& operator=(OwnedDescriptor&& other) noexcept {
    std::swap(closer_, other.closer_);
    std::swap(shared_, other.shared_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~OwnedDescriptor() {
    if (closer_ != nullptr) closer_->CloseLater(descriptor_);
  }

  // Returns an alias that closes nothing, and that must not be used after this object's lifetime.
  OwnedDescriptor Borrow() const {
    OwnedDescriptor alias;
    alias.descriptor_ = descriptor_;
    return alias;
  }

  bool IsAlias() const { return shared_ != nullptr; }
  // Requires: IsAlias.
  OwnedDescriptor CopyAlias() const { return OwnedDescriptor(shared_); }

  // Transfers ownership to the caller.
  [[nodiscard]] Descriptor Release() {
    closer_ = nullptr;
    return std::exchange(descriptor_, Descriptor{-1});
  }

  // Requires: this object owns the descriptor. The caller awaits the result at once.
  Task<SystemResult<>> Close(JobKey key) {
    DescriptorCloser& closer = *closer_;
    return closer.CloseNow(Release(), key);
  }

  bool IsOpen() const { return descriptor_ != Descriptor{-1}; }
  Descriptor operator*() const { return descriptor_; }

 private:
  DescriptorCloser* closer_ = nullptr;
  std::shared_ptr<const OwnedDescriptor> shared_;
  Descriptor descriptor_{-1};
};

}  // namespace godwit::files
