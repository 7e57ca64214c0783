#include "persistent/log_reader.h"

#include <algorithm>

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

// Requires: an entry was found compacted.
LogResult<BatchPointer> ReadSnapshot(FileSystem& file_system,
                                     const std::string& cluster_directory) {
  const auto snapshot = ClusterLog(file_system, cluster_directory).ReadSnapshot();
  if (!snapshot) return Fail(snapshot.error());
  return DecodeStoredBatch(snapshot->data, "snapshot", snapshot->index, cluster_directory);
}

}  // namespace

Task<std::vector<LogResult<BatchPointer>>> LogReader::ReadBatches(LogIndex first_index,
                                                                  std::size_t count) {
  std::vector<LogResult<BatchPointer>> batches(count);
  std::size_t pending_count = count;
  WaitQueue completion(environment_.scheduler);
  for (std::size_t offset = 0; offset < count; ++offset) {
    storage_.Submit(
        [&, offset](FileSystem& file_system) {
          batches[offset] = ReadBatch(file_system, cluster_directory_, first_index + offset);
        },
        [&] {
          if (--pending_count == 0) completion.NotifyAll();
        });
  }
  co_await completion.Wait();
  co_return batches;
}

Task<LogResult<LogSegment>> LogReader::ReadSegment(LogIndex first_index, LogIndex last_index) {
  const auto batches = co_await ReadBatches(
      first_index, std::min(last_index - first_index + 1, kMaxConcurrentReadCount));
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
  co_return co_await storage_.Run([&](FileSystem& file_system) {
    if (!first_batch) {
      return ReadSnapshot(file_system, cluster_directory_).map([](const BatchPointer& batch) {
        return LogSegment{.snapshot = batch, .last_index = batch->position().index()};
      });
    }
    // The writer may have died before its sync, and a reader must not see data that can be lost.
    return ClusterLog(file_system, cluster_directory_).SyncEntries().map([&] {
      return std::move(segment);
    });
  });
}

Task<> LogReader::WaitToRepeatRead(LogError error, bool should_warn) {
  const std::string reason = "cannot read the persistent databases: " + error.message;
  if (error.code == LogErrorCode::kDamaged) co_await RefuseAndSuspend(reason);
  if (should_warn) environment_.logger.warn("{}; retrying", reason);
  co_await SleepFor(environment_.scheduler, kLogRetryInterval);
}

Task<LogResult<LogIndex>> LogReader::FindTailIndex(LogIndex known_index) {
  return storage_.Run([this, known_index](FileSystem& file_system) {
    return ClusterLog(file_system, cluster_directory_).FindTailIndex(known_index);
  });
}

Task<> LogReader::RefuseAndSuspend(std::string reason) {
  RefuseToServe(std::move(reason));
  co_await std::suspend_always();
}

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

LogResult<> CheckPredecessor(const Batch& batch, const Store& store,
                             const std::string& cluster_directory) {
  const Batch::Position& expected = batch.previous_position();
  const Batch::Position& actual = store.GetPosition();
  if (!batch.has_previous_position() ||
      (expected.index() == actual.index() && expected.writer() == actual.writer())) {
    return {};
  }
  return Fail(LogError{
      LogErrorCode::kDamaged,
      fmt::format("log entry {} in {:?} follows the batch with index={} writer={:016x}, which was "
                  "lost or replaced; this node's last batch has index={} writer={:016x}",
                  batch.position().index(), cluster_directory, expected.index(), expected.writer(),
                  actual.index(), actual.writer())});
}

LogResult<Store> ReadStore(FileSystem& file_system, const std::string& cluster_directory,
                           LogIndex last_index) {
  Store store;
  for (LogIndex index = 1; index <= last_index; ++index) {
    auto batch = ReadBatch(file_system, cluster_directory, index);
    if (index == 1 && !batch && batch.error().code == LogErrorCode::kCompacted) {
      batch = ReadSnapshot(file_system, cluster_directory);
    }
    if (!batch) return Fail(batch.error());
    if (!*batch) continue;
    const auto checked = CheckPredecessor(**batch, store, cluster_directory);
    if (!checked) return Fail(checked.error());
    if ((*batch)->has_erase_from()) store = store.CopyBelow((*batch)->erase_from());
    store.ApplyBatch(**batch);
    index = store.GetPosition().index();
  }
  return store;
}

}  // namespace godwit::persistent
