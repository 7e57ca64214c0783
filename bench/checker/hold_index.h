#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include "bench/history/operation.h"

namespace godwit::bench {

// A set of bits whose meaning the user of HoldIndex defines.
using HoldKinds = std::uint16_t;

// Something that an operation held on a file, such as a share mode or a lock.
struct Hold {
  Interval interval;
  Range range;
  OperationIndex operation = 0;
  HoldKinds kinds = 0;
};

// Searches holds by kind, time and byte range, in one pass over time.
class HoldIndex {
 public:
  explicit HoldIndex(std::vector<Hold> holds);

  // Returns a hold of another operation that has one of query.kinds, overlaps query.range, starts
  // before query.interval.end, ends after query.interval.start and satisfies `predicate`; or null.
  // With start > end, a match therefore covers the whole interval between the two.
  // Requires: query.interval.start does not decrease from call to call.
  const Hold* Find(const Hold& query, absl::FunctionRef<bool(const Hold&)> predicate);

 private:
  // Started holds of equal kinds and similar length, so that a search by offset visits few others.
  struct Bucket {
    HoldKinds kinds = 0;
    std::uint64_t max_length = 0;
    absl::btree_set<std::pair<std::uint64_t, std::size_t>> offsets_and_indexes;
  };

  void StartHoldsBefore(Timestamp time);
  Bucket& GetBucket(const Hold& hold);

  std::vector<Hold> holds_;  // Ordered by start time.
  std::size_t started_count_ = 0;
  std::vector<Bucket> buckets_;
};

// Returns true if each range starts before the other ends.
bool HasOverlap(Range left, Range right);

}  // namespace godwit::bench
