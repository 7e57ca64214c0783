#include "cluster_log/snapshot_directory.h"

#include <fmt/format.h>

#include "cluster_log/encoding.h"
#include "cluster_log/staged_file.h"

namespace godwit::cluster_log {
namespace {

// Protocol Buffers cannot serialize 2 GiB.
constexpr std::size_t kMaxSnapshotSize = std::size_t{2000} << 20;

}  // namespace

LogResult<SnapshotDirectory> SnapshotDirectory::Open(FileSystem& file_system,
                                                     std::string_view cluster_directory) {
  auto directory = Directory::Open(file_system, cluster_directory, kSnapshotDirectory);
  if (!directory) return Fail(directory.error());
  return SnapshotDirectory(std::move(*directory), cluster_directory);
}

// A snapshot is deleted only after a newer one is published, and the few names of this directory
// take one request, so a listing cannot miss both.
LogResult<LogIndex> SnapshotDirectory::FindNewestIndex(FileSystem& file_system,
                                                       std::string_view cluster_directory) {
  const auto indexes = Directory::Open(file_system, cluster_directory, kSnapshotDirectory)
                           .and_then(&Directory::ListIndexes);
  if (!indexes) return Fail(indexes.error());
  return indexes->empty() ? 0 : indexes->back();
}

LogResult<Snapshot> SnapshotDirectory::ReadSnapshot(LogIndex index) const {
  const std::string name = std::to_string(index);
  const auto content = directory_.ReadFile(name);
  if (!content) return Fail(content.error());
  auto data = DecodeFile(*content);
  if (!data) {
    return Fail(LogError{LogErrorCode::kDamaged,
                         fmt::format("snapshot {} {}", directory_.GetPath(name), data.error())});
  }
  return Snapshot{index, std::move(*data)};
}

LogResult<> SnapshotDirectory::StoreSnapshot(Snapshot snapshot) const {
  if (snapshot.data.size() > kMaxSnapshotSize) {
    return Fail(LogError{LogErrorCode::kIoError,
                         fmt::format("snapshot size={} exceeds the limit of {} bytes",
                                     snapshot.data.size(), kMaxSnapshotSize)});
  }
  const auto file = StagedFile::Create(directory_.GetFileSystem(), cluster_directory_,
                                       EncodeFile(std::move(snapshot.data)));
  if (!file) return Fail(file.error());
  auto published = file->PublishAs(directory_, std::to_string(snapshot.index));
  if (published || published.error().code != LogErrorCode::kConflict) return published;
  const auto existing = ReadSnapshot(snapshot.index);
  if (!existing) return Fail(existing.error());
  return directory_.SyncNames();
}

LogResult<> SnapshotDirectory::DeleteSnapshotsBelow(LogIndex end_index) const {
  return directory_.DeleteIndexes([end_index](LogIndex index) { return index < end_index; });
}

}  // namespace godwit::cluster_log
