#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/function.h"
#include "effects/latency_histogram.h"

namespace godwit {

// The event counts of one event loop, named "module.event". They are the daemon's metrics, the
// simulator's evidence that a rare path ran, and the points at which tests inject faults.
class Counters {
 public:
  // By protocol and operation.
  using RequestLatencies =
      std::map<std::pair<std::string_view, std::string_view>, LatencyHistogram>;

  // `name` must have static storage duration.
  void Increment(std::string_view name, std::uint64_t amount = 1) {
    counts_[name] += amount;
    if (observer_) observer_(name);
  }

  std::uint64_t GetCount(std::string_view name) const {
    const auto entry = counts_.find(name);
    return entry == counts_.end() ? 0 : entry->second;
  }

  std::map<std::string_view, std::uint64_t> GetCounts() const {
    return {counts_.begin(), counts_.end()};
  }

  // Both names must have static storage duration. The reference stays valid, so callers keep it.
  LatencyHistogram& GetRequestLatency(std::string_view protocol, std::string_view operation) {
    return request_latencies_[{protocol, operation}];
  }
  const RequestLatencies& GetRequestLatencies() const { return request_latencies_; }

  // `observer` runs inside every later Increment call.
  void SetObserver(Function<void(std::string_view name)> observer) {
    observer_ = std::move(observer);
  }

 private:
  boost::unordered_flat_map<std::string_view, std::uint64_t> counts_;
  RequestLatencies request_latencies_;
  Function<void(std::string_view)> observer_;
};

}  // namespace godwit
