#include "cluster_log/entry_reader.h"

#include <fmt/format.h>

namespace godwit::cluster_log {

LogResult<EntryReader> EntryReader::Open(FileSystem& file_system,
                                         std::string_view cluster_directory) {
  auto directory = Directory::Open(file_system, cluster_directory, kEntryDirectory);
  if (!directory) return Fail(directory.error());
  return EntryReader(std::move(*directory));
}

LogResult<LinkedEntry> EntryReader::ReadEntry(LogIndex index) const {
  const auto content = directory_.ReadFile(std::to_string(index));
  if (!content) return Fail(content.error());
  return DecodeEntry(index, *content).map_error([&](const std::string& problem) {
    return DescribeEntry(LogErrorCode::kDamaged, index, problem);
  });
}

LogResult<LinkedEntry> EntryReader::ReadStateEntry(LogIndex index) const {
  auto linked = ReadEntry(index);
  if (linked && std::holds_alternative<Batch>(linked->entry.content)) {
    return Fail(DescribeEntry(LogErrorCode::kDamaged, index, "is damaged: it contains no view"));
  }
  return linked;
}

LogResult<StateReference> EntryReader::ReadLatestState(LogIndex index) const {
  const auto header = directory_.ReadFilePrefix(std::to_string(index), kBatchHeaderSize);
  if (!header) return Fail(header.error());
  if (const auto state = DecodeBatchHeader(*header)) return *state;
  return ReadEntry(index).map(&LinkedEntry::GetLatestState);
}

// Exponential search. It is valid during appends, because the names have no gaps.
LogResult<LogIndex> EntryReader::FindTail(LogIndex known_index) const {
  LogIndex tail_index = known_index;
  bool is_bounded = false;
  for (LogIndex step = 1; step > 0; step = is_bounded ? step / 2 : step * 2) {
    const auto exists = directory_.HasFile(std::to_string(tail_index + step));
    if (!exists) return Fail(exists.error());
    if (*exists) {
      tail_index += step;
    } else {
      is_bounded = true;
    }
  }
  if (tail_index > known_index) return tail_index;
  const auto exists = directory_.HasFile(std::to_string(known_index));
  if (!exists) return Fail(exists.error());
  if (!*exists) return Fail(DescribeEntry(LogErrorCode::kMissing, known_index, "is missing"));
  return known_index;
}

LogResult<LogIndex> EntryReader::FindListedTail(LogIndex known_index) const {
  const auto indexes = directory_.ListIndexes();
  if (!indexes) return Fail(indexes.error());
  LogIndex listed_index = known_index;
  for (const LogIndex index : *indexes) {
    // The entries of a recovery belong to the log only once its snapshot is published.
    if (index > known_index && index < known_index + kRecoveryIndexGap) listed_index = index;
  }
  return FindTail(listed_index);
}

LogError EntryReader::DescribeEntry(LogErrorCode code, LogIndex index,
                                    std::string_view problem) const {
  return {code, fmt::format("log entry {} {}", directory_.GetPath(std::to_string(index)), problem)};
}

}  // namespace godwit::cluster_log
