#include "cluster_log/entry_reader.h"

#include <optional>

#include <fmt/format.h>

namespace godwit::cluster_log {

LogResult<EntryReader> EntryReader::Open(FileSystem& file_system,
                                         std::string_view cluster_directory) {
  auto directory = Directory::Open(file_system, cluster_directory, kEntryDirectory);
  if (!directory) return Fail(directory.error());
  return EntryReader(std::move(*directory));
}

LogResult<LinkedEntry> EntryReader::ReadEntry(LogIndex index) const {
  const std::string name = std::to_string(index);
  auto content = directory_.ReadFile(name);
  if (!content) return Fail(content.error());
  auto entry = DecodeEntry(index, *content);
  if (entry) return std::move(*entry);

  // A read that overlaps compaction's truncation can return part of the entry.
  if (!content->empty()) content = directory_.ReadFile(name);
  if (!content) return Fail(content.error());
  return Fail(content->empty() ? DescribeEntry(LogErrorCode::kCompacted, index, "is empty")
                               : DescribeEntry(LogErrorCode::kDamaged, index, entry.error()));
}

LogResult<LinkedEntry> EntryReader::ReadStateEntry(LogIndex index) const {
  auto linked = ReadEntry(index);
  if (linked ? std::holds_alternative<Batch>(linked->entry.content)
             : linked.error().code == LogErrorCode::kCompacted) {
    return Fail(DescribeEntry(LogErrorCode::kDamaged, index, "is damaged: it contains no view"));
  }
  return linked;
}

LogResult<LinkedEntry> EntryReader::ReadTail(LogIndex known_index) const {
  std::optional<LogIndex> empty_index;
  while (true) {
    const auto index = FindTail(empty_index.value_or(known_index));
    if (!index) return Fail(index.error());
    // Compaction empties only entries that have a successor.
    if (*index == empty_index) {
      return Fail(DescribeEntry(LogErrorCode::kDamaged, *index, "is damaged: it is empty"));
    }
    auto entry = ReadEntry(*index);
    if (entry || entry.error().code != LogErrorCode::kCompacted) return entry;
    empty_index = *index;
  }
}

// Exponential search. It is valid during appends, because names have no gaps and are never removed.
LogResult<LogIndex> EntryReader::FindTail(LogIndex known_index) const {
  bool is_bounded = false;
  for (LogIndex step = 1; step > 0; step = is_bounded ? step / 2 : step * 2) {
    const auto exists = directory_.HasFile(std::to_string(known_index + step));
    if (!exists) return Fail(exists.error());
    if (*exists) {
      known_index += step;
    } else {
      is_bounded = true;
    }
  }
  return known_index;
}

LogError EntryReader::DescribeEntry(LogErrorCode code, LogIndex index,
                                    std::string_view problem) const {
  return {code, fmt::format("log entry {} {}", directory_.GetPath(std::to_string(index)), problem)};
}

}  // namespace godwit::cluster_log
