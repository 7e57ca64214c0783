#include "identity/logon_throttle.h"

#include <algorithm>

namespace godwit::identity {
namespace {

constexpr Duration kCreditLifetime = std::chrono::hours(24);

}  // namespace

LogonThrottle::Admission LogonThrottle::AdmitAttempt(const std::string& source, Time now) {
  if (buckets_.size() >= pruning_size_) {
    boost::unordered::erase_if(buckets_, [now](const auto& entry) {
      const Bucket& bucket = entry.second;
      return bucket.drain_time + (bucket.credit_count > 0 ? kCreditLifetime : Duration{}) <= now;
    });
    pruning_size_ = 2 * buckets_.size();
  }
  Bucket& bucket = buckets_.try_emplace(source, Bucket{now}).first->second;
  const Duration delay =
      std::max(bucket.drain_time - now - (kBurstCount - 1) * kInterval, Duration{});
  if (delay <= kMaxDelay) bucket.drain_time = std::max(bucket.drain_time, now) + kInterval;
  if (delay == Duration{}) return {};
  if (bucket.credit_count > 0) {
    --bucket.credit_count;
    return {.failure_delay = std::min(delay, kMaxDelay)};
  }
  return {.is_tested = delay <= kMaxDelay, .test_delay = std::min(delay, kMaxDelay)};
}

void LogonThrottle::RecordSuccess(const std::string& source, Time now) {
  buckets_[source] = {now, kCreditCount};
}

}  // namespace godwit::identity
