#include "locking/range_request.h"

#include <algorithm>

namespace godwit::locking {

LockQueries MakeLockQueries(std::span<const RangeLock> locks) {
  LockQueries queries;
  queries.reserve(locks.size());
  for (const auto& [range, mode] : locks) queries.push_back({{range}, mode});
  std::ranges::sort(queries, {}, [](const LockQuery& entry) { return entry.query.range.offset; });
  // An entry that overlaps a range, and starts before an earlier range ends, overlaps that one too.
  std::array<RangeEnd, kRangeModes.size()> max_ends{};
  for (auto& [query, mode] : queries) {
    RangeEnd& max_end = max_ends[ToInteger(mode)];
    query.min_offset = std::exchange(max_end, std::max(max_end, query.range.GetEnd()));
  }
  return queries;
}

}  // namespace godwit::locking
