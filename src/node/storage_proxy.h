#pragma once

#include <utility>

#include "effects/scheduler.h"
#include "effects/storage.h"

namespace godwit::node {

// Lets one event loop run jobs in the Storage of another.
class StorageProxy final : public Storage {
 public:
  StorageProxy(Scheduler& own_scheduler, Scheduler& target_scheduler, Storage& target)
      : own_scheduler_(own_scheduler), target_scheduler_(target_scheduler), target_(target) {}

  void Submit(Job job, Callback completion) override {
    Callback forward_completion = [this, completion = std::move(completion)]() mutable {
      own_scheduler_.Post(std::move(completion));
    };
    target_scheduler_.Post(
        [this, job = std::move(job), completion = std::move(forward_completion)]() mutable {
          target_.Submit(std::move(job), std::move(completion));
        });
  }

 private:
  Scheduler& own_scheduler_;
  Scheduler& target_scheduler_;
  Storage& target_;
};

}  // namespace godwit::node
