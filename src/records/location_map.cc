#include "records/location_map.h"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace godwit::records {

LocationMap::LocationMap(std::span<const Member> members) {
  bucket_masters_.reserve(kBucketCount);
  for (std::uint64_t bucket = 0; bucket < kBucketCount; ++bucket) {
    std::pair<std::uint64_t, NodeId> highest;
    for (const Member& member : members) {
      const std::uint64_t pair = bucket * kMaxNodeCount + ToInteger(member.id);
      highest = std::max(highest, {XXH3_64bits(&pair, sizeof pair), member.id});
    }
    bucket_masters_.push_back(highest.second);
  }
}

}  // namespace godwit::records
