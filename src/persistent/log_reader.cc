#include "persistent/log_reader.h"

#include <algorithm>
#include <limits>

#include <fmt/format.h>

#include "effects/wait_queue.h"

namespace godwit::persistent {
namespace {

using cluster_log::ClusterLog;
using cluster_log::LogError;
using cluster_log::LogErrorCode;
using cluster_log::LogIndex;
using cluster_log::LogResult;

// An entry takes several round trips to network storage, and commits wait for a joiner that reads
// hundreds of them. See journal/separate-hosts.md.
constexpr LogIndex kMaxConcurrentReadCount = 32;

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

// Returns null for an entry that is not a batch.
LogResult<BatchPointer> ReadBatch(FileSystem& file_system, const std::string& cluster_directory,
                                  LogIndex index) {
  const auto entry = ClusterLog(file_system, cluster_directory).ReadEntry(index);
  if (!entry) return Fail(entry.error());
  if (!*entry) {
    return Fail(LogError{LogErrorCode::kDamaged,
                         fmt::format("log entry {} in {:?} is missing", index, cluster_directory)});
  }
  const auto* content = std::get_if<cluster_log::Batch>(&(*entry)->content);
  if (content == nullptr) return nullptr;
  return DecodeStoredBatch(content->payload, "log entry", index, cluster_directory);
}

Task<std::vector<LogResult<BatchPointer>>> ReadBatches(const Context& context, LogIndex first_index,
                                                       std::size_t count) {
  std::vector<LogResult<BatchPointer>> batches(count);
  std::size_t pending_count = count;
  WaitQueue completion(context.environment.scheduler);
  for (std::size_t offset = 0; offset < count; ++offset) {
    context.storage.Submit(
        [&, offset](FileSystem& file_system) {
          batches[offset] = ReadBatch(file_system, context.cluster_directory, first_index + offset);
        },
        [&] {
          if (--pending_count == 0) completion.NotifyAll();
        });
  }
  co_await completion.Wait();
  co_return batches;
}

}  // namespace

Task<LogResult<LogSegment>> ReadLogSegment(const Context& context, LogIndex first_index,
                                           LogIndex last_index) {
  const auto batches = co_await ReadBatches(
      context, first_index, std::min(last_index - first_index + 1, kMaxConcurrentReadCount));
  const LogResult<BatchPointer>& first_batch = batches.front();
  if (!first_batch && first_batch.error().code != LogErrorCode::kCompacted) {
    co_return Fail(first_batch.error());
  }
  LogSegment segment{.last_index = first_index - 1};
  for (const LogResult<BatchPointer>& batch : batches) {
    if (!batch) break;
    ++segment.last_index;
    if (*batch) segment.batches.push_back(*batch);
  }
  co_return co_await context.storage.Run([&](FileSystem& file_system) {
    ClusterLog log(file_system, context.cluster_directory);
    if (!first_batch) return ReadSnapshot(log, context.cluster_directory, first_index);
    // The writer may have died before its sync, and a reader must not see data that can be lost.
    return log.SyncEntries().map([&] { return std::move(segment); });
  });
}

Task<LogResult<LogIndex>> ReadTailIndex(const Context& context) {
  return context.storage.Run([&context](FileSystem& file_system) {
    return ClusterLog(file_system, context.cluster_directory)
        .ReadStateChanges({.state_index = std::numeric_limits<LogIndex>::max()})
        .map([](const cluster_log::StateChanges& changes) { return changes.cursor.tail_index; });
  });
}

bool IsPositionInLog(FileSystem& file_system, const std::string& cluster_directory,
                     const Batch::Position& position) {
  const auto batch = ReadBatch(file_system, cluster_directory, position.index());
  return batch && *batch && (*batch)->position().writer() == position.writer();
}

}  // namespace godwit::persistent
