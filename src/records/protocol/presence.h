#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "base/ids.h"

namespace godwit::records {

// Has a counter for each node ID, which is odd while that node is *present* and even while it is
// *absent*. Counters only increase, so nodes agree by taking the maximum of each, in any order.
// A present node is *degraded* while its counter is 3 modulo kCycleLength.
class Presence {
 public:
  static constexpr std::uint32_t kCycleLength = 4;

  Presence() = default;
  explicit Presence(std::span<const std::uint32_t> counters)
      : counters_(counters.begin(), counters.end()) {}

  std::span<const std::uint32_t> GetCounters() const { return counters_; }
  std::uint32_t GetCounter(NodeId node) const {
    return ToInteger(node) < counters_.size() ? counters_[ToInteger(node)] : 0;
  }
  std::uint64_t GetSum() const { return std::reduce(counters_.begin(), counters_.end(), 0UL); }
  bool IsPresent(NodeId node) const { return GetCounter(node) % 2 == 1; }
  bool IsDegraded(NodeId node) const { return GetCounter(node) % kCycleLength == 3; }

  void SetAbsent(NodeId node) {
    if (IsPresent(node)) RaiseCounter(node, GetCounter(node) + 1);
  }
  void SetPresent(NodeId node, bool is_degraded = false) {
    while (!IsPresent(node) || IsDegraded(node) != is_degraded)
      RaiseCounter(node, GetCounter(node) + 1);
  }
  void RaiseCounter(NodeId node, std::uint32_t counter) {
    if (counter <= GetCounter(node)) return;
    counters_.resize(std::max<std::size_t>(counters_.size(), ToInteger(node) + 1));
    counters_[ToInteger(node)] = counter;
  }

  // Returns the nodes whose counters are higher than in `other`.
  std::vector<NodeId> ListAdvancedNodes(const Presence& other) const {
    std::vector<NodeId> nodes;
    for (std::size_t index = 0; index < counters_.size(); ++index) {
      const auto node = static_cast<NodeId>(index);
      if (counters_[index] > other.GetCounter(node)) nodes.push_back(node);
    }
    return nodes;
  }
  bool Includes(const Presence& other) const { return other.ListAdvancedNodes(*this).empty(); }

 private:
  std::vector<std::uint32_t> counters_;  // By node ID.
};

}  // namespace godwit::records
