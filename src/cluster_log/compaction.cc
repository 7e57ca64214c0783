// ClusterLog's snapshot methods.
#include "cluster_log/cluster_log.h"
#include "cluster_log/entry_reader.h"
#include "cluster_log/snapshot_directory.h"
#include "cluster_log/staged_file.h"

namespace godwit::cluster_log {

// The entry of the snapshot's latest state is retained, so membership never reads a snapshot. A
// slow call cannot delete what a newer snapshot retains: that is the same entry, or one above
// `end_index`.
LogResult<> ClusterLog::CompactEntries(Snapshot snapshot) {
  const LogIndex end_index = snapshot.index;
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  const auto snapshots = SnapshotDirectory::Open(file_system_, cluster_directory_);
  if (!snapshots) return Fail(snapshots.error());
  const auto retained_state = reader->ReadLatestState(end_index);
  const auto newest_index = FindSnapshotIndex();
  if (!newest_index) return Fail(newest_index.error());
  if (*newest_index > end_index) return {};
  if (!retained_state) return Fail(retained_state.error());

  // A snapshot must not survive a power loss that its entries do not.
  const Directory& entries = reader->GetDirectory();
  auto result = entries.SyncNames();
  if (result) result = snapshots->StoreSnapshot(std::move(snapshot));
  if (result) result = snapshots->DeleteSnapshotsBelow(end_index);
  if (!result) return result;
  return entries.DeleteIndexes(
      [&](LogIndex index) { return index < end_index && index != retained_state->index; });
}

LogResult<Snapshot> ClusterLog::ReadSnapshot() {
  const auto index = FindSnapshotIndex();
  if (!index) return Fail(index.error());
  if (*index == 0) return Snapshot{};
  const auto snapshots = SnapshotDirectory::Open(file_system_, cluster_directory_);
  if (!snapshots) return Fail(snapshots.error());
  auto snapshot = snapshots->ReadSnapshot(*index);
  // A concurrent compaction replaced it; a retry finds the new one.
  if (!snapshot && snapshot.error().code == LogErrorCode::kMissing) {
    snapshot.error().code = LogErrorCode::kIoError;
  }
  return snapshot;
}

// No reader passes the gap before `view_index` until the snapshot is published, so an interrupted
// call has no effect.
LogResult<> ClusterLog::ContinueAt(LogIndex view_index, ClusterState state, std::string payload) {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  const auto publish_entry = [&](LogIndex index, const std::string& content) {
    return StagedFile::Create(file_system_, cluster_directory_, content)
        .and_then([&](const StagedFile& file) {
          return file.PublishAs(*entries, std::to_string(index));
        });
  };
  const StateReference previous_state{state.index, std::exchange(state.view.generation, {})};
  auto result = entries->DeleteIndexes([&](LogIndex index) { return index >= view_index; });
  if (result) result = publish_entry(view_index, EncodeState(previous_state, state));
  if (result) {
    result =
        publish_entry(view_index + 1, EncodeBatch({view_index, Generation{view_index}}, payload));
  }
  if (!result) return result;
  return CompactEntries({view_index + 1, std::move(payload)});
}

LogResult<LogIndex> ClusterLog::FindSnapshotIndex() {
  return SnapshotDirectory::FindNewestIndex(file_system_, cluster_directory_);
}

}  // namespace godwit::cluster_log
