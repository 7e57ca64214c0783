#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "records/master/record.h"
#include "records/options.h"

namespace godwit::records {

// Selects the delegations that are unlikely to be recalled. The choice affects only speed.
//
// A record gets one credit per operation that it executes for another node, and delegates at
// Options::delegation_threshold. Each recall costs Options::recall_penalty, which bounds the
// recalls of any access pattern to a small fraction of its round trips.
class DelegationPolicy {
 public:
  using Scopes = boost::container::static_vector<locking::DelegationScope, 2>;

  explicit DelegationPolicy(const Options& options) : options_(options) {}

  // Counts an operation of `requester`, and returns the scopes that would save its next ones.
  // Requires: `record.usage` is not null.
  Scopes SelectScopes(const RecordKey& key, Record& record, NodeId requester,
                      const wire::Operation& operation);

  void CountRecall(RecordUsage& usage) const { usage.delegation_credit -= options_.recall_penalty; }

 private:
  struct ConsecutiveReleaseCount {
    NodeId node{};
    std::uint32_t count = 0;
  };

  // Returns how many times in a row `node` has now released `lock`.
  std::uint32_t CountRelease(const RecordKey& key, locking::RangeLock lock, NodeId node);

  Options options_;
  boost::unordered_flat_map<std::size_t, ConsecutiveReleaseCount>
      release_counts_;  // By the hash of the key and lock.
};

}  // namespace godwit::records
