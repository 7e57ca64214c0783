#include "cluster_log/cluster_log.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include <fmt/format.h>

#include "cluster_log/entry_reader.h"
#include "cluster_log/snapshot_directory.h"
#include "cluster_log/staged_file.h"
#include "cluster_log/stop_mode.h"

namespace godwit::cluster_log {
namespace {

constexpr std::size_t kReserveFileCount = 32;
constexpr std::string_view kFailoverReserveDirectory = "failover-reserve";
// For the stop, the eviction, the lease's end, the death, the addresses, and a proposal that loses.
constexpr std::size_t kFailoverFileCountPerMember = 6;

// Returns true if `state` starts the stop of `member`, or moves the last of its addresses in that.
bool IsStopStep(const ClusterState& base, const ClusterState& state, Member member) {
  const auto has_address = [member](const ClusterState& candidate) {
    return std::ranges::count(std::views::values(candidate.addresses), member) > 0;
  };
  return HasStopMode(state.view, member.id) &&
         (!HasStopMode(base.view, member.id) || (has_address(base) && !has_address(state)));
}

// Each of these steps occurs once per incarnation, whereas modes and addresses can change without
// limit.
bool IsFailoverStep(const ClusterState& base, const ClusterState& state) {
  const auto is_reassigned_after_failure = [&](const auto& entry) {
    const auto successor = state.addresses.find(entry.first);
    return !base.view.HasMember(entry.second) &&
           (successor == state.addresses.end() || successor->second != entry.second);
  };
  return !std::ranges::includes(state.view.members, base.view.members) ||
         !std::ranges::includes(state.view.evicted, base.view.evicted) ||
         (base.view.CanEvictedNodeAnswer() && !state.view.CanEvictedNodeAnswer()) ||
         std::ranges::any_of(base.addresses, is_reassigned_after_failure) ||
         std::ranges::any_of(base.view.members,
                             std::bind_front(IsStopStep, std::cref(base), std::cref(state)));
}

LogResult<StagedFile> StageState(FileSystem& file_system, std::string_view cluster_directory,
                                 const ClusterState& base, const ClusterState& state) {
  const std::string content = EncodeState({base.index, base.view.generation}, state);
  // The declaration of death follows an eviction at once, so that view keeps its temporary name.
  auto file =
      StagedFile::Create(file_system, cluster_directory, content,
                         state.view.evicted.empty() ? std::nullopt : std::optional(base.index));
  if (file || file.error().code != LogErrorCode::kDiskFull) return file;
  auto reserved_file = StagedFile::CreateFromReserve(
      file_system, cluster_directory, kReserveDirectory, content, state.view.recovery_master);
  if (reserved_file || reserved_file.error().code != LogErrorCode::kDiskFull ||
      !IsFailoverStep(base, state)) {
    return reserved_file;
  }
  return StagedFile::CreateFromReserve(file_system, cluster_directory, kFailoverReserveDirectory,
                                       content, state.view.recovery_master);
}

LogError DescribeSupersededState(LogIndex latest_index) {
  return {LogErrorCode::kConflict,
          fmt::format("the log has a later state: index={}", latest_index)};
}

LogError DescribeCompactedEntry(LogErrorCode code, LogIndex index, LogIndex snapshot_index) {
  return {code, fmt::format("the snapshot with index={} covers the log entry with index={}",
                            snapshot_index, index)};
}

// Reads no entry if the tail has not moved, because a batch without a header is read whole.
LogResult<Cursor> AdvanceCursor(const EntryReader& reader, Cursor cursor, LogIndex start_index) {
  const auto tail_index =
      cursor.was_tail ? reader.FindTail(start_index) : reader.FindListedTail(start_index);
  if (!tail_index) return Fail(tail_index.error());
  if (*tail_index == cursor.tail_index) return Cursor{*tail_index, cursor.state_index, true};
  const auto latest = reader.ReadLatestState(*tail_index);
  if (!latest) return Fail(latest.error());
  return Cursor{*tail_index, latest->index, true};
}

LogResult<StateChanges> CollectStateChanges(const EntryReader& reader, Cursor cursor,
                                            LogIndex start_index) {
  const auto new_cursor = AdvanceCursor(reader, cursor, start_index);
  if (!new_cursor) return Fail(new_cursor.error());
  StateChanges changes{.cursor = *new_cursor};
  for (LogIndex index = new_cursor->state_index; index > cursor.state_index && !changes.has_gap;) {
    auto linked = reader.ReadStateEntry(index);
    if (!linked) return Fail(linked.error());
    index = linked->previous_state.index;
    changes.has_gap = index > cursor.state_index && linked->entry.index <= start_index;
    changes.states.push_back(std::get<ClusterState>(std::move(linked->entry.content)));
  }
  std::ranges::reverse(changes.states);
  return changes;
}

}  // namespace

// Returns `read(reader, start_index)` for the lowest `start_index`, from `known_index` on, below
// which compaction may have deleted entries. `read` accesses no lower entry, except that of the
// latest state at `start_index`, which is retained.
template <typename Read>
auto ClusterLog::ReadFromStart(LogIndex known_index, Read read) {
  for (LogIndex start_index = known_index;;) {
    auto result =
        EntryReader::Open(file_system_, cluster_directory_)
            .and_then([&](const EntryReader& reader) { return read(reader, start_index); });
    const auto snapshot_index = FindSnapshotIndex();
    if (!snapshot_index) {
      // `result` is unverified, even if it is an error. Unmounted storage is reported for the log.
      const bool is_unmounted = !result && snapshot_index.error().code == LogErrorCode::kMissing;
      if (!is_unmounted) result = Fail(snapshot_index.error());
      return result;
    }
    if (*snapshot_index <= start_index) return result;
    start_index = *snapshot_index;
  }
}

LogResult<> ClusterLog::CreateCluster(std::uint64_t cluster_id, NodeModes modes) {
  for (const std::string_view name :
       {kEntryDirectory, kSnapshotDirectory, kTemporaryDirectory, kIncarnationDirectory}) {
    const auto created = Directory::OpenOrCreate(file_system_, cluster_directory_, name);
    if (!created) return Fail(created.error());
  }
  const auto snapshot_index = FindSnapshotIndex();
  if (!snapshot_index) return Fail(snapshot_index.error());
  if (*snapshot_index > 0) return {};
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  const auto file = StagedFile::Create(
      file_system_, cluster_directory_,
      EncodeState({}, {.cluster_id = cluster_id,
                       .view = {.modes = std::move(modes),
                                .cluster_version = GetSupportedVersions().max}}));
  if (!file) return Fail(file.error());
  auto published = file->PublishAs(*entries, "0");
  if (!published && published.error().code == LogErrorCode::kConflict) return {};
  return published;
}

LogResult<ClusterState> ClusterLog::ReadState() {
  return ReadFromStart(0, [](const EntryReader& reader, LogIndex start_index) {
    return reader.FindListedTail(start_index)
        .and_then([&](LogIndex tail_index) { return reader.ReadLatestState(tail_index); })
        .and_then([&](StateReference state) { return reader.ReadStateEntry(state.index); })
        .map([](LinkedEntry linked) {
          return std::get<ClusterState>(std::move(linked.entry.content));
        });
  });
}

LogResult<StateChanges> ClusterLog::ReadStateChanges(Cursor cursor) {
  return ReadFromStart(cursor.tail_index, [&](const EntryReader& reader, LogIndex start_index) {
    return CollectStateChanges(reader, cursor, start_index);
  });
}

LogResult<LogIndex> ClusterLog::FindTailIndex(LogIndex known_index) {
  return ReadFromStart(known_index, std::mem_fn(&EntryReader::FindListedTail));
}

LogResult<std::optional<Entry>> ClusterLog::ReadEntry(LogIndex index) {
  return ReadFromStart(
      index,
      [&](const EntryReader& reader, LogIndex start_index) -> LogResult<std::optional<Entry>> {
        if (start_index > index) {
          return Fail(DescribeCompactedEntry(LogErrorCode::kCompacted, index, start_index));
        }
        auto linked = reader.ReadEntry(index);
        if (linked) return std::move(linked->entry);
        if (linked.error().code == LogErrorCode::kMissing) return std::nullopt;
        return Fail(linked.error());
      });
}

LogResult<ClusterState> ClusterLog::AppendView(const ClusterState& base, View view,
                                               const std::atomic<bool>& is_withdrawn) {
  view.generation = Generation{};
  auto state = AppendState(
      base, {.cluster_id = base.cluster_id, .view = std::move(view), .addresses = base.addresses},
      is_withdrawn);
  if (state) state->view.generation = Generation{state->index};
  return state;
}

LogResult<ClusterState> ClusterLog::AppendAddresses(const ClusterState& base,
                                                    AddressAssignment addresses) {
  return AppendState(
      base, {.cluster_id = base.cluster_id, .view = base.view, .addresses = std::move(addresses)},
      /*is_withdrawn=*/false);
}

// A stream of batches cannot starve this: each batch needs two syncs, and a retry here needs none.
LogResult<ClusterState> ClusterLog::AppendState(const ClusterState& base, ClusterState state,
                                                const std::atomic<bool>& is_withdrawn) {
  auto file = StageState(file_system_, cluster_directory_, base, state);
  if (!file) return Fail(file.error());
  for (state.index = base.index;;) {
    const auto cursor =
        ReadFromStart(state.index, [&](const EntryReader& reader, LogIndex start_index) {
          const bool is_retry = state.index != base.index;
          return AdvanceCursor(reader, {base.index, base.index, is_retry}, start_index);
        });
    if (!cursor) return Fail(cursor.error());
    if (cursor->state_index != base.index)
      return Fail(DescribeSupersededState(cursor->state_index));
    if (is_withdrawn) return Fail(LogError{LogErrorCode::kWithdrawn, "it was withdrawn"});
    state.index = cursor->tail_index + 1;
    const auto published = PublishEntry(*file, state.index);
    if (published) {
      file->KeepTemporaryName();
      return state;
    }
    if (published.error().code != LogErrorCode::kConflict) return Fail(published.error());
  }
}

LogResult<> ClusterLog::AppendBatch(LogIndex index, Generation generation, std::string payload) {
  const auto latest = ReadFromStart(
      index - 1, [&](const EntryReader& reader, LogIndex start_index) -> LogResult<StateReference> {
        if (start_index < index) return reader.ReadLatestState(start_index);
        return Fail(DescribeCompactedEntry(LogErrorCode::kConflict, index, start_index));
      });
  if (!latest) return Fail(latest.error());
  if (latest->generation != generation) return Fail(DescribeSupersededState(latest->index));
  const auto file = StagedFile::Create(file_system_, cluster_directory_,
                                       EncodeBatch(*latest, std::move(payload)));
  if (!file) return Fail(file.error());
  return PublishEntry(*file, index);
}

// A writer that pauses before its link can find the name free again: meanwhile others have appended
// at `index`, written a snapshot and deleted the entry. Readers ignore such a link, and the next
// compaction deletes it. The writer cannot tell it from a valid link that was compacted since.
LogResult<> ClusterLog::PublishEntry(const StagedFile& file, LogIndex index) {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  if (auto published = file.PublishAs(*entries, std::to_string(index)); !published)
    return published;
  const auto snapshot_index = FindSnapshotIndex();
  if (!snapshot_index) {
    return Fail(LogError{LogErrorCode::kOutcomeUnknown, snapshot_index.error().message});
  }
  if (*snapshot_index <= index) return {};
  return Fail(DescribeCompactedEntry(LogErrorCode::kOutcomeUnknown, index, *snapshot_index));
}

LogResult<> ClusterLog::ReplenishReserve(std::size_t member_count) {
  auto replenished =
      StagedFile::ReplenishReserve(file_system_, cluster_directory_, kFailoverReserveDirectory,
                                   kFailoverFileCountPerMember * member_count);
  if (!replenished) return replenished;
  return StagedFile::ReplenishReserve(file_system_, cluster_directory_, kReserveDirectory,
                                      kReserveFileCount);
}

LogResult<> ClusterLog::SyncEntries() {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  return entries->SyncNames();
}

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
  result = entries.DeleteIndexes(
      [&](LogIndex index) { return index < end_index && index != retained_state->index; });
  // An append that is still based on such a state has lost.
  StagedFile::DiscardKeptNames(file_system_, cluster_directory_, retained_state->index);
  return result;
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

LogResult<> ClusterLog::ContinueAt(LogIndex view_index, ClusterState state, std::string payload) {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  return entries->DeleteIndexes([&](LogIndex index) { return index >= view_index; }).and_then([&] {
    return PublishContinuation(view_index, std::move(state), std::move(payload));
  });
}

// No reader passes the gap before `view_index` until the snapshot is published, so an interrupted
// call has no effect.
LogResult<> ClusterLog::PublishContinuation(LogIndex view_index, ClusterState state,
                                            std::string payload) {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  const auto publish_entry = [&](LogIndex index, const std::string& content) -> LogResult<> {
    const auto file = StagedFile::Create(file_system_, cluster_directory_, content);
    if (!file) return Fail(file.error());
    auto published = file->PublishAs(*entries, std::to_string(index));
    // A failed link is a conflict too, so only a read shows that an earlier call has succeeded.
    if (!published && state.index == 0 && published.error().code == LogErrorCode::kConflict &&
        EntryReader::Open(file_system_, cluster_directory_).and_then([&](const auto& reader) {
          return reader.ReadEntry(index);
        })) {
      return {};
    }
    return published;
  };
  const StateReference previous_state{state.index, std::exchange(state.view.generation, {})};
  auto result = publish_entry(view_index, EncodeState(previous_state, state));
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
