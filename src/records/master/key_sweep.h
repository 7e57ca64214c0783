#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "effects/scheduler.h"
#include "records/record_key.h"

namespace godwit::records {

// Visits keys in batches, between which the loop serves requests. A periodic check of all records
// at once would stop it for milliseconds; see journal/wake-ups.md.
class KeySweep {
 public:
  static constexpr std::size_t kBatchSize = 128;
  static constexpr Duration kBatchInterval = 200us;

  // `visit` must allow for a key whose entry has been removed since Start.
  KeySweep(Scheduler& scheduler, Function<void(const RecordKey&)> visit)
      : visit_(std::move(visit)), timer_(scheduler) {}

  // Visits the first batch inside this call. Does nothing during an earlier sweep.
  void Start(std::vector<RecordKey> keys) {
    if (timer_.IsPending()) return;
    keys_ = std::move(keys);
    VisitBatch(0);
  }
  bool IsPending() const { return timer_.IsPending(); }
  void Cancel() { timer_.Cancel(); }

 private:
  void VisitBatch(std::size_t start_index) {
    const std::size_t end_index = std::min(start_index + kBatchSize, keys_.size());
    for (std::size_t index = start_index; index < end_index; ++index) visit_(keys_[index]);
    if (end_index < keys_.size())
      return timer_.Start(kBatchInterval, [this, end_index] { VisitBatch(end_index); });
    keys_ = std::vector<RecordKey>();
  }

  Function<void(const RecordKey&)> visit_;
  std::vector<RecordKey> keys_;
  Timer timer_;
};

}  // namespace godwit::records
