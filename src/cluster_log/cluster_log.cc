#include "cluster_log/cluster_log.h"

#include <algorithm>

#include <fmt/format.h>

#include "cluster_log/entry_reader.h"
#include "cluster_log/staged_file.h"

namespace godwit::cluster_log {
namespace {

constexpr std::uint32_t kDirectoryMode = 0700;

LogError DescribeSupersededState(StateReference latest) {
  return {LogErrorCode::kConflict, fmt::format("the log has a later state: index={} generation={}",
                                               latest.index, latest.generation)};
}

SystemResult<> CreateSubdirectories(FileSystem& file_system, const std::string& cluster_directory) {
  const auto descriptor = file_system.OpenRoot(cluster_directory);
  if (!descriptor) return Fail(descriptor.error());
  const ScopedDescriptor root(file_system, *descriptor);
  for (const std::string_view name :
       {kEntryDirectory, kSnapshotDirectory, kTemporaryDirectory, kIncarnationDirectory}) {
    const auto created = file_system.CreateDirectory(*root, std::string(name), kDirectoryMode);
    if (!created && created.error() != std::errc::file_exists) return created;
  }
  return file_system.SyncFile(*root);
}

}  // namespace

LogResult<> ClusterLog::CreateCluster(std::uint64_t cluster_id) {
  if (const auto created = CreateSubdirectories(file_system_, cluster_directory_); !created) {
    return Fail(Directory::DescribeError(created.error(), "initialize", cluster_directory_));
  }
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  const auto file = StagedFile::Create(file_system_, cluster_directory_,
                                       EncodeState({}, {.cluster_id = cluster_id}));
  if (!file) return Fail(file.error());
  auto published = file->PublishAs(*entries, "0");
  if (!published && published.error().code == LogErrorCode::kConflict) return {};
  return published;
}

LogResult<ClusterState> ClusterLog::ReadState() {
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  const auto tail = reader->ReadTail(0);
  if (!tail) return Fail(tail.error());
  auto linked = reader->ReadStateEntry(tail->GetLatestState().index);
  if (!linked) return Fail(linked.error());
  return std::get<ClusterState>(std::move(linked->entry.content));
}

LogResult<StateChanges> ClusterLog::ReadStateChanges(Cursor cursor) {
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  const auto tail = reader->ReadTail(cursor.tail_index);
  if (!tail) return Fail(tail.error());
  StateChanges changes{.cursor = {tail->entry.index, tail->GetLatestState().index}};
  for (LogIndex index = changes.cursor.state_index; index > cursor.state_index;) {
    auto linked = reader->ReadStateEntry(index);
    if (!linked) return Fail(linked.error());
    index = linked->previous_state.index;
    changes.states.push_back(std::get<ClusterState>(std::move(linked->entry.content)));
  }
  std::ranges::reverse(changes.states);
  return changes;
}

LogResult<std::optional<Entry>> ClusterLog::ReadEntry(LogIndex index) {
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  auto linked = reader->ReadEntry(index);
  if (linked) return std::move(linked->entry);
  if (linked.error().code == LogErrorCode::kMissing) return std::nullopt;
  return Fail(linked.error());
}

LogResult<ClusterState> ClusterLog::AppendView(const ClusterState& base, View view) {
  view.generation = Generation{};
  auto state = AppendState(
      base, {.cluster_id = base.cluster_id, .view = std::move(view), .addresses = base.addresses});
  if (state) state->view.generation = Generation{state->index};
  return state;
}

LogResult<ClusterState> ClusterLog::AppendAddresses(const ClusterState& base,
                                                    AddressAssignment addresses) {
  return AppendState(
      base, {.cluster_id = base.cluster_id, .view = base.view, .addresses = std::move(addresses)});
}

// A stream of batches cannot starve this: each batch needs two syncs, and a retry here needs none.
LogResult<ClusterState> ClusterLog::AppendState(const ClusterState& base, ClusterState state) {
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  const auto file = StagedFile::Create(file_system_, cluster_directory_,
                                       EncodeState({base.index, base.view.generation}, state));
  if (!file) return Fail(file.error());
  state.index = base.index;
  while (true) {
    const auto tail = reader->ReadTail(state.index);
    if (!tail) return Fail(tail.error());
    const StateReference latest = tail->GetLatestState();
    if (latest.index != base.index) return Fail(DescribeSupersededState(latest));
    state.index = tail->entry.index + 1;
    const auto published = file->PublishAs(reader->GetDirectory(), std::to_string(state.index));
    if (published) return state;
    if (published.error().code != LogErrorCode::kConflict) return Fail(published.error());
  }
}

LogResult<> ClusterLog::AppendBatch(LogIndex index, Generation generation, std::string payload) {
  const auto reader = EntryReader::Open(file_system_, cluster_directory_);
  if (!reader) return Fail(reader.error());
  auto previous = reader->ReadEntry(index - 1);
  if (!previous) {
    // A compacted entry has a successor.
    LogError& error = previous.error();
    if (error.code == LogErrorCode::kCompacted) error.code = LogErrorCode::kConflict;
    return Fail(std::move(error));
  }
  const StateReference latest = previous->GetLatestState();
  if (latest.generation != generation) return Fail(DescribeSupersededState(latest));
  const auto file =
      StagedFile::Create(file_system_, cluster_directory_, EncodeBatch(latest, std::move(payload)));
  if (!file) return Fail(file.error());
  return file->PublishAs(reader->GetDirectory(), std::to_string(index));
}

LogResult<> ClusterLog::SyncEntries() {
  const auto entries = Directory::Open(file_system_, cluster_directory_, kEntryDirectory);
  if (!entries) return Fail(entries.error());
  return entries->SyncNames();
}

}  // namespace godwit::cluster_log
