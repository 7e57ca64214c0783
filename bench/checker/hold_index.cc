#include "bench/checker/hold_index.h"

#include <algorithm>
#include <bit>

namespace godwit::bench {
namespace {

bool IsBeforeEnd(std::uint64_t offset, Range range) {
  return offset < range.offset || offset - range.offset < range.length;
}

}  // namespace

bool HasOverlap(Range left, Range right) {
  return IsBeforeEnd(left.offset, right) && IsBeforeEnd(right.offset, left);
}

HoldIndex::HoldIndex(std::vector<Hold> holds) : holds_(std::move(holds)) {
  std::ranges::sort(holds_, {}, [](const Hold& hold) { return hold.interval.start; });
}

const Hold* HoldIndex::Find(const Hold& query, absl::FunctionRef<bool(const Hold&)> predicate) {
  const auto is_match = [&](const Hold& hold) {
    return (hold.kinds & query.kinds) != 0 && hold.operation != query.operation &&
           hold.interval.start < query.interval.end && hold.interval.end > query.interval.start &&
           HasOverlap(hold.range, query.range) && predicate(hold);
  };

  StartHoldsBefore(query.interval.start);
  for (auto& [kinds, max_length, entries] : buckets_) {
    if ((kinds & query.kinds) == 0) continue;
    const std::uint64_t min_offset = query.range.offset - std::min(query.range.offset, max_length);
    auto entry = entries.lower_bound({min_offset, 0});
    while (entry != entries.end() && IsBeforeEnd(entry->first, query.range)) {
      const Hold& hold = holds_[entry->second];
      if (is_match(hold)) return &hold;
      entry = hold.interval.end <= query.interval.start ? entries.erase(entry) : std::next(entry);
    }
  }
  for (std::size_t index = started_count_;
       index < holds_.size() && holds_[index].interval.start < query.interval.end; ++index) {
    if (is_match(holds_[index])) return &holds_[index];
  }
  return nullptr;
}

void HoldIndex::StartHoldsBefore(Timestamp time) {
  for (; started_count_ < holds_.size(); ++started_count_) {
    const Hold& hold = holds_[started_count_];
    if (hold.interval.start >= time) break;
    if (hold.interval.end <= time) continue;
    GetBucket(hold).offsets_and_indexes.emplace(hold.range.offset, started_count_);
  }
}

HoldIndex::Bucket& HoldIndex::GetBucket(const Hold& hold) {
  const std::uint64_t max_length = UINT64_MAX >> std::countl_zero(hold.range.length | 1);
  for (Bucket& bucket : buckets_) {
    if (bucket.kinds == hold.kinds && bucket.max_length == max_length) return bucket;
  }
  return buckets_.emplace_back(hold.kinds, max_length);
}

}  // namespace godwit::bench
