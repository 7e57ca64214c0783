#include "inspection/claim_ages.h"

#include <algorithm>

namespace godwit::inspection {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr int kMinAgeToPeriodRatio = 128;
// A merge leaves at most 2 * kMinAgeToPeriodRatio * ln(uptime in seconds) samples.
constexpr std::size_t kMaxSampleCount = 8192;

}  // namespace

ClaimAges::ClaimAges(Scheduler& scheduler, const records::ClaimTable& claims)
    : scheduler_(scheduler), claims_(claims), sample_time_(scheduler.GetTime()), timer_(scheduler) {
  AddSample();
}

std::uint64_t ClaimAges::GetAgeSeconds(locking::EntryId id) const {
  const auto sample = std::ranges::upper_bound(samples_, id, {}, &Sample::next_id);
  return sample == samples_.end() ? 0 : (scheduler_.GetTime() - sample->end_time) / 1s;
}

void ClaimAges::AddSample() {
  const Sample sample{sample_time_, scheduler_.GetTime(), claims_.GetNextId()};
  sample_time_ = sample.end_time;
  if (samples_.empty() || samples_.back().next_id != sample.next_id) samples_.push_back(sample);
  if (samples_.size() >= kMaxSampleCount) MergeOldSamples();
  timer_.Start(kSampleInterval, [this] { AddSample(); });
}

void ClaimAges::MergeOldSamples() {
  for (const Sample& sample : std::exchange(samples_, {})) {
    const Duration max_period = (sample_time_ - sample.end_time) / kMinAgeToPeriodRatio;
    if (!samples_.empty() && sample.end_time - samples_.back().start_time <= max_period) {
      samples_.back() = {samples_.back().start_time, sample.end_time, sample.next_id};
    } else {
      samples_.push_back(sample);
    }
  }
}

}  // namespace godwit::inspection
