// ClusterLog's snapshot methods.
#include <algorithm>
#include <charconv>

#include <fmt/format.h>

#include "cluster_log/cluster_log.h"
#include "cluster_log/entry_reader.h"
#include "cluster_log/staged_file.h"

namespace godwit::cluster_log {
namespace {

// Protocol Buffers cannot serialize 2 GiB.
constexpr std::size_t kMaxSnapshotSize = std::size_t{2000} << 20;

// Returns them in ascending order.
LogResult<std::vector<LogIndex>> ListSnapshotIndexes(const Directory& snapshots) {
  const auto names = snapshots.ListNames();
  if (!names) return Fail(names.error());
  std::vector<LogIndex> indexes;
  for (const std::string& name : *names) {
    LogIndex index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (name == std::to_string(index)) indexes.push_back(index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

LogResult<Snapshot> ReadSnapshotFile(const Directory& snapshots, LogIndex index) {
  const std::string name = std::to_string(index);
  const auto content = snapshots.ReadFile(name);
  if (!content) return Fail(content.error());
  auto data = DecodeFile(*content);
  if (!data) {
    return Fail(LogError{LogErrorCode::kDamaged,
                         fmt::format("snapshot {} {}", snapshots.GetPath(name), data.error())});
  }
  return Snapshot{index, std::move(*data)};
}

LogResult<> StoreSnapshot(const Directory& snapshots, std::string_view cluster_directory,
                          Snapshot snapshot) {
  if (snapshot.data.size() > kMaxSnapshotSize) {
    return Fail(LogError{LogErrorCode::kIoError,
                         fmt::format("snapshot size={} exceeds the limit of {} bytes",
                                     snapshot.data.size(), kMaxSnapshotSize)});
  }
  const auto file = StagedFile::Create(snapshots.GetFileSystem(), cluster_directory,
                                       EncodeFile(std::move(snapshot.data)));
  if (!file) return Fail(file.error());
  auto published = file->PublishAs(snapshots, std::to_string(snapshot.index));
  if (published || published.error().code != LogErrorCode::kConflict) return published;
  // The same snapshot exists. It replaces entries only if it is intact and durable.
  const auto existing = ReadSnapshotFile(snapshots, snapshot.index);
  if (!existing) return Fail(existing.error());
  return snapshots.SyncNames();
}

// Views stay: they are few, and membership then never needs the snapshot.
LogResult<> EmptyIfBatch(const EntryReader& reader, LogIndex index) {
  const auto linked = reader.ReadEntry(index);
  if (!linked) {
    const LogErrorCode code = linked.error().code;
    if (code == LogErrorCode::kCompacted || code == LogErrorCode::kDamaged) return {};
    return Fail(linked.error());
  }
  if (!std::holds_alternative<Batch>(linked->entry.content)) return {};
  const Directory& entries = reader.GetDirectory();
  const std::string name = std::to_string(index);
  const auto file = entries.OpenFile(name, OpenMode::kWrite);
  if (!file) return Fail(file.error());
  return entries.AddContext(entries.GetFileSystem().TruncateFile(**file, 0), "truncate", name);
}

}  // namespace

LogResult<> ClusterLog::CompactEntries(Snapshot snapshot) {
  const LogIndex end_index = snapshot.index;
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  const auto snapshots = Directory::Open(file_system_, cluster_directory_, kSnapshotDirectory);
  if (!snapshots) return Fail(snapshots.error());
  const auto old_indexes = ListSnapshotIndexes(*snapshots);
  if (!old_indexes) return Fail(old_indexes.error());

  // A snapshot must not survive a power loss that its entries do not.
  auto result = reader->GetDirectory().SyncNames();
  if (result) result = StoreSnapshot(*snapshots, cluster_directory_, std::move(snapshot));

  // Old snapshots are deleted last, so the oldest marks where an interrupted compaction began.
  LogIndex index = old_indexes->empty() ? 0 : old_indexes->front();
  for (; result && index < end_index; ++index) result = EmptyIfBatch(*reader, index);
  if (!result) return result;
  for (const LogIndex old_index : *old_indexes) {
    if (old_index < end_index) snapshots->DiscardFile(std::to_string(old_index));
  }
  return {};
}

LogResult<Snapshot> ClusterLog::ReadSnapshot() {
  const auto snapshots = Directory::Open(file_system_, cluster_directory_, kSnapshotDirectory);
  if (!snapshots) return Fail(snapshots.error());
  const auto indexes = ListSnapshotIndexes(*snapshots);
  if (!indexes) return Fail(indexes.error());
  if (indexes->empty()) return Snapshot{};
  auto snapshot = ReadSnapshotFile(*snapshots, indexes->back());
  // A concurrent compaction replaced it; a retry finds the new one.
  if (!snapshot && snapshot.error().code == LogErrorCode::kMissing) {
    snapshot.error().code = LogErrorCode::kIoError;
  }
  return snapshot;
}

}  // namespace godwit::cluster_log
