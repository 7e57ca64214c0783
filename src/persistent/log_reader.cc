#include "persistent/log_reader.h"

#include <fmt/format.h>

namespace godwit::persistent {
namespace {

using cluster_log::ClusterLog;
using cluster_log::LogError;
using cluster_log::LogErrorCode;
using cluster_log::LogIndex;
using cluster_log::LogResult;

// Bounds the time for which applying one segment occupies the event loop.
constexpr std::size_t kSegmentSize = std::size_t{64} << 10;

LogResult<BatchPointer> DecodeStoredBatch(const std::string& payload, std::string_view kind,
                                          LogIndex index, const std::string& cluster_directory) {
  auto batch = DecodeBatch(payload);
  if (batch && batch->position().index() != index) {
    batch = Fail(fmt::format("contains the batch of index={}", batch->position().index()));
  }
  if (batch) return std::make_shared<const Batch>(std::move(*batch));
  return Fail(LogError{LogErrorCode::kDamaged, fmt::format("{} {} in {:?} {}", kind, index,
                                                           cluster_directory, batch.error())});
}

LogResult<LogSegment> ReadSnapshot(ClusterLog& log, const std::string& cluster_directory,
                                   LogIndex first_index) {
  const auto snapshot = log.ReadSnapshot();
  if (!snapshot) return Fail(snapshot.error());
  if (snapshot->index < first_index) {
    return Fail(LogError{
        LogErrorCode::kDamaged,
        fmt::format("a log entry at or after index={} in {:?} is empty, and no snapshot covers it",
                    first_index, cluster_directory)});
  }
  return DecodeStoredBatch(snapshot->data, "snapshot", snapshot->index, cluster_directory)
      .map([&](const BatchPointer& batch) {
        return LogSegment{.snapshot = batch, .last_index = snapshot->index};
      });
}

}  // namespace

LogResult<LogSegment> ReadLogSegment(FileSystem& file_system, const std::string& cluster_directory,
                                     LogIndex first_index) {
  ClusterLog log(file_system, cluster_directory);
  const auto entries = log.ReadEntries(first_index, kSegmentSize);
  if (!entries && entries.error().code == LogErrorCode::kCompacted) {
    return ReadSnapshot(log, cluster_directory, first_index);
  }
  if (!entries) return Fail(entries.error());
  if (entries->empty()) {
    return Fail(LogError{LogErrorCode::kDamaged, fmt::format("log entry {} in {:?} is missing",
                                                             first_index, cluster_directory)});
  }
  // The writer may have died before its sync, and a reader must not see data that can be lost.
  if (const auto synced = log.SyncEntries(); !synced) return Fail(synced.error());

  LogSegment segment{.last_index = entries->back().index};
  for (const cluster_log::Entry& entry : *entries) {
    const auto* content = std::get_if<cluster_log::Batch>(&entry.content);
    if (content == nullptr) continue;
    auto batch = DecodeStoredBatch(content->payload, "log entry", entry.index, cluster_directory);
    if (!batch) return Fail(batch.error());
    segment.batches.push_back(std::move(*batch));
  }
  return segment;
}

bool IsPositionInLog(FileSystem& file_system, const std::string& cluster_directory,
                     const Batch::Position& position) {
  const auto entries = ClusterLog(file_system, cluster_directory).ReadEntries(position.index(), 0);
  if (!entries || entries->empty()) return false;
  const auto* content = std::get_if<cluster_log::Batch>(&entries->front().content);
  if (content == nullptr) return false;
  const auto batch = DecodeBatch(content->payload);
  return batch && batch->position().writer() == position.writer();
}

}  // namespace godwit::persistent
