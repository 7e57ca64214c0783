#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "audit/log_format.h"

namespace godwit::audit {

// Writes one incarnation's segments, and removes its node's oldest. Its methods run in Storage
// jobs, one at a time. After a failure, the next call writes every line that was not synced again.
class SegmentWriter {
 public:
  enum class Durability : std::uint8_t { kPublished, kSynced, kEnded };

  SegmentWriter(Member self, std::string cluster_directory, std::uint64_t max_node_size)
      : self_(self),
        cluster_directory_(std::move(cluster_directory)),
        max_node_size_(max_node_size) {}

  // Takes `events` even if it fails.
  SystemResult<> WriteEvents(FileSystem& file_system, std::span<const Event> events,
                             Durability durability, WallTime now);

  std::size_t GetUnsyncedSize() const { return unsynced_lines_.size(); }

 private:
  SystemResult<> OpenSegment(FileSystem& file_system, WallTime now);
  void CloseSegment(FileSystem& file_system);
  // Returns the time of the last write to this node's segments.
  SystemResult<WallTime> RemoveOldSegments(FileSystem& file_system, Descriptor directory,
                                           WallTime now);
  SystemResult<> WriteLines(FileSystem& file_system, Durability durability, WallTime now);
  std::uint64_t GetSegmentSize() const;

  const Member self_;
  const std::string cluster_directory_;
  const std::uint64_t max_node_size_;
  std::string segment_name_;  // Empty between two segments.
  std::optional<Descriptor> file_;
  std::uint64_t synced_size_ = 0;
  std::string unsynced_lines_;    // They follow `synced_size_`.
  std::size_t written_size_ = 0;  // Of `unsynced_lines_`.
};

}  // namespace godwit::audit
