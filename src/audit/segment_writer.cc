#include "audit/segment_writer.h"

#include <algorithm>

#include <fmt/format.h>

namespace godwit::audit {
namespace {

constexpr std::uint64_t kMaxSegmentSize = std::uint64_t{16} << 20;
constexpr std::uint64_t kMinSegmentCount = 8;

SystemResult<Descriptor> CreateLogDirectory(FileSystem& file_system,
                                            const std::string& cluster_directory) {
  return file_system.OpenRoot(cluster_directory).and_then([&](Descriptor opened) {
    const ScopedDescriptor root(file_system, opened);
    SystemResult<> created = file_system.CreateDirectory(*root, kDirectoryName, 0700);
    if (created || created.error() == std::errc::file_exists) created = file_system.SyncFile(*root);
    return created.and_then(
        [&] { return file_system.OpenFile(*root, kDirectoryName, OpenMode::kRead); });
  });
}

}  // namespace

SystemResult<> SegmentWriter::WriteEvents(FileSystem& file_system, std::span<const Event> events,
                                          Durability durability, WallTime now) {
  for (const Event& event : events) unsynced_lines_ += EncodeEvent(self_.id, event);
  if (segment_name_.empty() && unsynced_lines_.empty()) return {};
  const bool is_full =
      durability != Durability::kEnded && synced_size_ + unsynced_lines_.size() >= GetSegmentSize();
  if (is_full) durability = Durability::kEnded;
  SystemResult<> result = file_ ? SystemResult<>() : OpenSegment(file_system, now);
  if (result) result = WriteLines(file_system, durability, now);
  if (file_ && (!result || durability == Durability::kEnded)) CloseSegment(file_system);
  return result && is_full ? OpenSegment(file_system, now + 1us) : result;
}

SystemResult<> SegmentWriter::OpenSegment(FileSystem& file_system, WallTime now) {
  const auto opened = CreateLogDirectory(file_system, cluster_directory_);
  if (!opened) return Fail(opened.error());
  const ScopedDescriptor directory(file_system, *opened);
  if (segment_name_.empty()) {
    const auto last_write_time = RemoveOldSegments(file_system, *directory, now);
    if (!last_write_time) return Fail(last_write_time.error());
    // Readers take a segment's start for the end of its predecessor, and the clock can be behind.
    segment_name_ = Segment{FormatTime(std::max(now, *last_write_time + 1us)), self_}.GetName();
  }
  auto file = file_system.CreateFile(*directory, segment_name_, 0600);
  if (file) {
    synced_size_ = 0;  // Somebody can have removed the segment.
  } else if (file.error() == std::errc::file_exists) {
    file = file_system.OpenFile(*directory, segment_name_, OpenMode::kWrite);
  }
  if (!file) return Fail(file.error());
  file_ = *file;
  // A failed attempt can have written an end line.
  const SystemResult<> result = file_system.TruncateFile(*file, synced_size_).and_then([&] {
    return file_system.SyncFile(*directory);
  });
  if (!result) CloseSegment(file_system);
  return result;
}

void SegmentWriter::CloseSegment(FileSystem& file_system) {
  std::ignore = file_system.CloseFile(std::exchange(file_, std::nullopt).value());
  written_size_ = 0;
}

SystemResult<WallTime> SegmentWriter::RemoveOldSegments(FileSystem& file_system,
                                                        Descriptor directory, WallTime now) {
  const auto segments = ListSegments(file_system, directory);
  if (!segments) return Fail(segments.error());
  std::uint64_t total_size = GetSegmentSize();
  std::string retained_since = FormatTime(now);
  bool has_removed = false;
  WallTime last_write_time;
  for (const Segment& segment : *segments) {
    if (segment.writer.id != self_.id) continue;
    const auto metadata = file_system.GetMetadataAt(directory, segment.GetName());
    total_size += metadata ? metadata->size : 0;
    last_write_time = std::max({last_write_time, segment.GetStartTime(),
                                metadata ? metadata->modification_time.ToWallTime() : WallTime()});
    if (total_size <= max_node_size_) {
      retained_since = segment.start_time;
    } else {
      has_removed |= file_system.UnlinkFile(directory, segment.GetName()).has_value();
    }
  }
  if (has_removed) {
    const std::string detail = fmt::format(
        "the node's events before {} were removed; see audit.max_size_mib", retained_since);
    unsynced_lines_ += EncodeEvent(self_.id, {.type = kGapType, .detail = detail, .time = now});
  }
  return last_write_time;
}

SystemResult<> SegmentWriter::WriteLines(FileSystem& file_system, Durability durability,
                                         WallTime now) {
  std::string lines = unsynced_lines_.substr(written_size_);
  if (durability == Durability::kEnded) {
    lines += EncodeEvent(self_.id, {.type = kEndType, .time = now});
  }
  SystemResult<> result;
  if (!lines.empty()) result = file_system.WriteFile(*file_, synced_size_ + written_size_, lines);
  written_size_ = unsynced_lines_.size();
  if (!result || durability == Durability::kPublished) return result;
  return file_system.SyncFile(*file_).map([&] {
    synced_size_ += std::exchange(unsynced_lines_, {}).size();
    written_size_ = 0;
    if (durability != Durability::kEnded) return;
    segment_name_.clear();
    synced_size_ = 0;
  });
}

std::uint64_t SegmentWriter::GetSegmentSize() const {
  return std::min(kMaxSegmentSize, max_node_size_ / kMinSegmentCount);
}

}  // namespace godwit::audit
