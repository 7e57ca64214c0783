// The boundaries of a file's writes divide it into segments, and each segment is a Register of its
// byte value. Bytes beyond the end of the file count as zeros, which they become when it grows.

#include <algorithm>
#include <ranges>

#include "bench/checker/file_history.h"
#include "bench/checker/register.h"

namespace godwit::bench {
namespace {

constexpr std::uint32_t kUnknownByte = 256;
constexpr Range kAllBytes{0, UINT64_MAX};

// Bounds time and memory when many unaligned writes overlap, by checking a sample of the segments.
constexpr std::size_t kMaxMeanSegmentCount = 32;

struct Write {
  Range range;
  Assignment assignment;
};

struct Read {
  Range range;
  std::uint8_t value = 0;
  OperationIndex operation = 0;
};

std::uint64_t GetEnd(Range range) {
  return range.offset + std::min(range.length, UINT64_MAX - range.offset);
}

bool IsAnsweredRead(const Operation& operation) {
  return operation.kind == OperationKind::kRead &&
         (operation.IsSuccess() || operation.status == Status::kEndOfFile);
}

// Includes the initial content and truncations.
std::vector<Write> CollectWrites(const FileHistory& file) {
  const PathState& initial = file.initial_state;
  std::vector<Write> writes = {
      {{0, initial.size}, {.value = initial.fill_byte}},
      {{initial.size, UINT64_MAX}, {.value = initial.type == PathType::kFile ? 0 : kUnknownByte}}};
  for (const FileEvent& event : file.events) {
    const Operation& operation = file.operations[event.operation];
    const bool is_truncation =
        operation.mode.disposition == Disposition::kOverwriteIf && !operation.was_created;
    if (!is_truncation && operation.kind != OperationKind::kWrite) continue;
    if (!operation.IsPossiblyApplied()) continue;
    Assignment assignment = MakeAssignment(operation, operation.fill_byte);
    assignment.is_certain &= !event.is_ambiguous;
    writes.push_back({is_truncation ? kAllBytes : operation.range, assignment});
  }
  return writes;
}

std::vector<Read> CollectReads(const FileHistory& file) {
  std::vector<Read> reads;
  for (const FileEvent& event : file.events) {
    const Operation& operation = file.operations[event.operation];
    const auto [offset, length] = operation.range;
    if (event.is_ambiguous) continue;
    if (operation.kind == OperationKind::kReadExtent) {
      reads.push_back({operation.range, operation.fill_byte, event.operation});
    } else if (IsAnsweredRead(operation)) {
      const std::uint64_t count = operation.byte_count;
      if (!operation.has_extents) {
        reads.push_back({{offset, count}, operation.fill_byte, event.operation});
      }
      if (count < length) reads.push_back({{offset + count, length - count}, 0, event.operation});
    }
  }
  return reads;
}

void CheckSizes(const FileHistory& file, std::span<const Write> writes,
                std::vector<Violation>& violations) {
  std::uint64_t min_size = file.initial_state.size;
  std::uint64_t max_size = file.initial_state.type == PathType::kFile ? min_size : UINT64_MAX;
  for (const Write& write : writes) {
    if (write.range == kAllBytes) min_size = 0;
    if (write.assignment.value != 0) max_size = std::max(max_size, GetEnd(write.range));
  }
  for (const FileEvent& event : file.events) {
    const Operation& read = file.operations[event.operation];
    if (event.is_ambiguous || !IsAnsweredRead(read)) continue;
    const std::uint64_t end = GetEnd({read.range.offset, read.byte_count});
    const bool is_too_short = read.byte_count < read.range.length && end < min_size;
    const bool is_too_long =
        read.byte_count > read.range.length || (read.byte_count > 0 && end > max_size);
    if (is_too_short || is_too_long) {
      violations.push_back({ViolationKind::kWrongFileSize, event.operation});
    }
  }
}

class SegmentMap {
 public:
  SegmentMap(std::span<const Write> writes, std::span<const Read> reads) {
    for (const Write& write : writes) {
      boundaries_.insert(boundaries_.end(), {write.range.offset, GetEnd(write.range)});
    }
    std::ranges::sort(boundaries_);
    boundaries_.erase(std::ranges::unique(boundaries_).begin(), boundaries_.end());

    std::size_t total_count = 0;
    for (const Write& write : writes) total_count += FindSegments(write.range).size();
    for (const Read& read : reads) total_count += FindSegments(read.range).size();
    stride_ = total_count / (kMaxMeanSegmentCount * (writes.size() + reads.size())) + 1;
  }

  std::size_t GetSegmentCount() const { return FindSegments(kAllBytes).size(); }

  // Returns the indexes of the sampled segments that overlap `range`.
  std::ranges::iota_view<std::size_t, std::size_t> FindSegments(Range range) const {
    if (GetEnd(range) == range.offset) return {};
    const auto to_sample_index = [&](auto boundary) {
      return (boundary - boundaries_.begin() + stride_ - 1) / stride_;
    };
    return {to_sample_index(std::ranges::upper_bound(boundaries_, range.offset) - 1),
            to_sample_index(std::ranges::lower_bound(boundaries_, GetEnd(range)))};
  }

 private:
  std::vector<std::uint64_t> boundaries_;
  std::size_t stride_ = 1;
};

}  // namespace

void CheckData(const FileHistory& file, std::vector<Violation>& violations) {
  const std::vector<Read> reads = CollectReads(file);
  if (reads.empty()) return;
  const std::vector<Write> writes = CollectWrites(file);
  CheckSizes(file, writes, violations);

  const SegmentMap segments(writes, reads);
  std::vector<std::vector<Assignment>> assignments(segments.GetSegmentCount());
  for (const Write& write : writes) {
    for (const std::size_t segment : segments.FindSegments(write.range)) {
      assignments[segment].push_back(write.assignment);
    }
  }
  const std::vector<Register> registers(assignments.begin(), assignments.end());
  for (const Read& read : reads) {
    const auto is_possible = [&](std::size_t segment) {
      return registers[segment].FindValue(
          file.operations[read.operation].GetInterval(),
          [&](std::uint32_t value) { return value == read.value || value == kUnknownByte; });
    };
    if (!std::ranges::all_of(segments.FindSegments(read.range), is_possible)) {
      violations.push_back({ViolationKind::kWrongContent, read.operation});
    }
  }
}

}  // namespace godwit::bench
