#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "records/record_key.h"

namespace godwit::records {

// Assigns each key a location master: keys hash to buckets, and rendezvous hashing gives each
// bucket to a member, so a membership change moves only the buckets that it must.
class LocationMap {
 public:
  LocationMap() = default;
  explicit LocationMap(std::span<const Member> members);

  NodeId GetLocationMaster(const RecordKey& key) const {
    return bucket_masters_[hash_value(key) % kBucketCount];
  }

 private:
  static constexpr std::size_t kBucketCount = 8192;

  std::vector<NodeId> bucket_masters_;
};

}  // namespace godwit::records
