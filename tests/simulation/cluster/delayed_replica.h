#pragma once

#include "base/function.h"
#include "persistent/replica.h"

namespace godwit::simulation {

// Calls `delay_write` before each write of batches, so that the replica can lag behind the log.
class DelayedReplica final : public persistent::Replica {
 public:
  DelayedReplica(persistent::Replica& base, Function<void()> delay_write)
      : base_(base), delay_write_(std::move(delay_write)) {}

  std::uint64_t GetProgressCount() const override { return base_.GetProgressCount(); }
  Result<Image, std::string> LoadImage() override { return base_.LoadImage(); }
  Result<void, std::string> DiscardImage() override { return base_.DiscardImage(); }

  Result<void, std::string> StoreLastView(persistent::LastView last_view) override {
    return base_.StoreLastView(std::move(last_view));
  }

  Result<void, std::string> ApplyBatches(std::span<const persistent::BatchPointer> batches,
                                         std::uint64_t checksum) override {
    delay_write_();
    return base_.ApplyBatches(batches, checksum);
  }

 private:
  persistent::Replica& base_;
  Function<void()> delay_write_;
};

}  // namespace godwit::simulation
