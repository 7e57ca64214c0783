#pragma once

#include <cstdint>
#include <vector>

#include "effects/scheduler.h"
#include "records/origin/claim_table.h"

namespace godwit::inspection {

// Derives the age of an open, lock or waiter of this node from its ID, so that none stores a time.
// IDs increase, and this class samples the next one each second.
class ClaimAges {
 public:
  ClaimAges(Scheduler& scheduler, const records::ClaimTable& claims);

  // Never too high, and too low by at most 2 s or 1/64, whichever is more.
  std::uint64_t GetAgeSeconds(locking::EntryId id) const;

 private:
  // The IDs from the previous sample's `next_id` to this one's were allocated in this period.
  struct Sample {
    Time start_time;
    Time end_time;
    locking::EntryId next_id{};
  };

  void AddSample();
  void MergeOldSamples();

  Scheduler& scheduler_;
  const records::ClaimTable& claims_;
  std::vector<Sample> samples_;
  Time sample_time_;
  Timer timer_;
};

}  // namespace godwit::inspection
