#pragma once

// The format of one incarnation's log. The file consists of pairs of *segments*: two of
// kMinSegmentSize, then two of twice that size, and so on. A segment has a sequence of batches, of
// which the first is a snapshot. Each batch follows a header of little-endian integers:
//
//   8 bytes  XXH3-64 of the rest of the header and the batch, seeded with the header's file offset
//   8 bytes  the *epoch*, which increases with each snapshot
//   4 bytes  the size of the batch
//
// The content is that of the segment with the highest epoch, up to its first invalid batch. Nothing
// that has been synced is overwritten before a later snapshot is.

#include <optional>
#include <string>
#include <string_view>

#include "effects/file_system.h"
#include "intent_log/intent.h"

namespace godwit::intent_log {

inline constexpr std::uint64_t kMinSegmentSize = 64 << 10;

// Fails with not_supported if the file has an unknown format version.
SystemResult<LogContent> ParseLogFile(std::string_view data);

// Writes one log. The methods with a FileSystem run inside a Storage job, one at a time.
class LogFile {
 public:
  LogFile(std::string cluster_directory, std::string name)
      : cluster_directory_(std::move(cluster_directory)), name_(std::move(name)) {}

  // Creates or extends the file, so that a snapshot of `snapshot_size` bytes fills at most half of
  // a segment. No other method needs free space.
  SystemResult<> Reserve(FileSystem& file_system, std::size_t snapshot_size);
  // Returns the largest `snapshot_size` for which that does nothing.
  std::size_t GetReservedSize() const;

  // Returns false if the next write must be a snapshot. That holds after every failure, because a
  // repeated sync can succeed although the data is lost. A segment's last quarter is for ends.
  bool CanAppend(const wire::Batch& batch) const;

  // These two are durable when they succeed.
  SystemResult<> AppendBatch(FileSystem& file_system, const wire::Batch& batch);
  SystemResult<> WriteSnapshot(FileSystem& file_system, wire::Batch snapshot);

 private:
  SystemResult<> CreateFile(FileSystem& file_system);
  SystemResult<> WriteBatch(FileSystem& file_system, std::uint64_t offset,
                            const wire::Batch& batch);
  SystemResult<> WriteAndSync(FileSystem& file_system, std::uint64_t offset, std::string_view data);

  std::string cluster_directory_;
  std::string name_;
  std::optional<Descriptor> descriptor_;  // Closed after a failure, and by the process's exit.
  int segment_count_ = 0;
  int current_segment_ = -1;  // It has the latest snapshot that is known to be durable.
  std::uint64_t epoch_ = 0;
  std::optional<std::uint64_t> end_offset_;  // Absent after a failure.
};

}  // namespace godwit::intent_log
