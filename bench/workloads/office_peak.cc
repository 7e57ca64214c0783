#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <random>
#include <tuple>

#include <boost/random/discrete_distribution.hpp>
#include <fmt/format.h>

#include "bench/workloads/directory_tree.h"
#include "bench/workloads/poisson_schedule.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

constexpr double kZipfExponent = 0.99;
// Of the opens, stats and listings in a tree whose names have mixed case.
constexpr double kUpperCaseProbability = 0.1;

// A document has one editor at a time. This probability makes enough opens fail for the closes to
// come to 18% of the requests, at the default sizes.
constexpr double kEditorProbability = 0.16;
constexpr OpenMode kEditorMode{kReadWriteAccess, kReadAccess};
constexpr OpenMode kReaderMode{kReadAccess, kReadWriteAccess};

// Applications lock single bytes in this range of a compound document.
constexpr Range kDocumentLockRange{0x7FFFFF00, 256};
constexpr std::uint64_t kHotBlockSize = 4096;
constexpr std::uint64_t kHotBlockCount = 1024;
constexpr std::uint32_t kHotLockTimeoutMs = 1000;

enum Action {
  kOpen,
  kOpenAbsent,
  kStat,
  kList,
  kRead,
  kWrite,
  kLock,
  kUnlock,
  kCreate,
  kRename,
  kDelete,
  kActionCount
};

// In percent of all requests. The rest are closes.
constexpr std::array<double, kActionCount> kActionWeights = {
    18.75, 6.25, 18, 2, 16, 4, 7.5, 7.5, 2 / 3.0, 2 / 3.0, 2 / 3.0};
constexpr std::array<OperationKind, kActionCount> kActionKinds = {
    OperationKind::kOpen, OperationKind::kOpen,   OperationKind::kStat,  OperationKind::kList,
    OperationKind::kRead, OperationKind::kWrite,  OperationKind::kLock,  OperationKind::kUnlock,
    OperationKind::kOpen, OperationKind::kRename, OperationKind::kDelete};
constexpr double kTotalWeight = std::accumulate(kActionWeights.begin(), kActionWeights.end(), 0.0);

struct OpenFile {
  Handle handle;
  bool is_writable = false;
  bool is_hot = false;
  std::optional<Range> lock;
};

struct ClientState {
  std::minstd_rand random;
  std::vector<OpenFile> files;
  Handle created_handle;
  Action next_name_action = kCreate;
};

class OfficePeak : public TimedWorkload {
 public:
  explicit OfficePeak(const WorkloadOptions& options)
      : TimedWorkload(options),
        zipf_(options.file_count, 0.5, options.file_count + 0.5,
              [](double rank) { return std::pow(rank, -kZipfExponent); }),
        states_(options.client_count) {
    std::mt19937 seeds(options.seed);
    for (ClientState& state : states_) state.random.seed(seeds());
  }

  PathId GetPathCount() const override { return hot_path_ + 1; }

  std::string GetPath(PathId id) const override {
    if (id < first_absent_path_) return tree_.GetFilePath(id);
    if (id < first_directory_path_) {
      id -= first_absent_path_;
      return fmt::format("{}/~${}", tree_.GetDirectoryPath(tree_.FindDirectory(id)), id);
    }
    if (id < first_temporary_path_) return tree_.GetDirectoryPath(id - first_directory_path_);
    if (id == hot_path_) return root_path_ + "/assembly";
    id -= first_temporary_path_;
    return fmt::format("{}/{}.tmp", tree_.GetDirectoryPath(id / 2 % tree_.GetDirectoryCount()), id);
  }

  PathState GetInitialState(PathId id) const override {
    if (id < first_absent_path_) return {PathType::kFile, options_.file_size, MakeFillByte(id)};
    if (id < first_directory_path_) return {PathType::kAbsent};
    if (id < first_temporary_path_) return {PathType::kDirectory};
    if (id < hot_path_) return {PathType::kUnknown};  // An interrupted run may have left it.
    return {PathType::kFile, kHotBlockCount * kHotBlockSize, MakeFillByte(0)};
  }

  std::string GetMarkerPath() const override { return root_path_ + "/ready"; }

  Task<> Prepare(Client& client) override {
    ClientState& state = states_[client.GetIndex()];
    const std::uint32_t handle_count = GetClientQuota(client, options_.handle_count);
    surplus_handle_count_ -= handle_count;
    // Reopens read-only after a refusal, as an application does.
    for (std::uint32_t index = 0; index < handle_count; ++index) {
      const PathId path = ChooseDocument(state);
      if (!co_await OpenDocument(client, path, ChooseIsEditor(state))) {
        co_await OpenDocument(client, path, /*is_editor=*/false);
      }
    }
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    ClientState& state = states_[client.GetIndex()];
    PoissonSchedule schedule({start_time, GetEndTime(start_time)}, GetRatePerClient(),
                             state.random);
    if (options_.surge_requests_per_second > 0) {
      schedule.SetSurge({GetMeasuredInterval(start_time),
                         1.0 * options_.surge_requests_per_second / options_.requests_per_second});
    }
    while (schedule.Advance()) {
      if (schedule.IsAbandoned()) {
        client.RecordUnsentRequest(kActionKinds[ChooseAction(state)], schedule.GetTime());
        continue;
      }
      co_await client.ScheduleRequest(schedule.GetTime());
      surplus_handle_count_ -= static_cast<std::int64_t>(std::erase_if(
          state.files, [&](const OpenFile& file) { return !client.IsOpen(file.handle); }));
      if (const Handle handle = TakeHandleToClose(client); client.IsOpen(handle)) {
        co_await client.Close(handle);
      } else {
        co_await RunAction(client, ChooseAction(state));
      }
    }
  }

  Task<> CleanUp(Client& client) override {
    const ClientState& state = states_[client.GetIndex()];
    if (state.next_name_action == kCreate) co_return;
    co_await client.Close(state.created_handle);
    co_await client.Delete(GetTemporaryPath(client) + (state.next_name_action == kDelete ? 1 : 0));
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    double open_count = 0;
    double not_found_count = 0;
    for (const Operation& request : measurement.GetRequests()) {
      if (request.kind != OperationKind::kOpen) continue;
      ++open_count;
      if (request.status == Status::kObjectNameNotFound) ++not_found_count;
    }
    AddRequestsPerClient(measurement, report);
    report["offered_requests_per_second"] = options_.requests_per_second;
    report["open_not_found_percent"] = 100 * not_found_count / std::max(open_count, 1.0);
    report["handle_count"] = {{"start", CountHandles(measurement, measurement.interval.start)},
                              {"end", CountHandles(measurement, measurement.interval.end)}};
  }

 private:
  static std::string MakeRootPath(const WorkloadOptions& options) {
    return fmt::format("godwit-bench/office-{}-{}-{}", GetShapeName(options.tree_shape),
                       options.file_count, options.file_size);
  }

  // The client creates this path and renames it to the next.
  PathId GetTemporaryPath(const Client& client) const {
    return first_temporary_path_ + 2 * client.GetIndex();
  }

  // Popular files are spread over the directories.
  PathId ChooseDocument(ClientState& state) const {
    return ScatterIndex(zipf_(state.random), options_.file_count);
  }

  Path ChooseSpelling(ClientState& state, Path path) const {
    path.is_upper_case = options_.tree_shape != TreeShape::kFlat &&
                         std::bernoulli_distribution(kUpperCaseProbability)(state.random);
    return path;
  }

  static bool ChooseIsEditor(ClientState& state) {
    return std::bernoulli_distribution(kEditorProbability)(state.random);
  }

  // Smooth weighted round robin over all clients of this worker. An action that one client cannot
  // do keeps its credit for the next client that can, so the mix does not drift.
  Action ChooseAction(ClientState& state) {
    Action choice = kOpen;
    for (int index = 0; index < kActionCount; ++index) {
      const auto action = static_cast<Action>(index);
      credits_[action] += kActionWeights[action];
      if (credits_[action] > credits_[choice] && IsPossible(state, action)) choice = action;
    }
    credits_[choice] -= kTotalWeight;
    return choice;
  }

  static bool IsPossible(ClientState& state, Action action) {
    if (action >= kCreate) return action == state.next_name_action;
    return action < kRead || ChooseFile(state, action) != nullptr;
  }

  // Returns the file for a read, write, lock or unlock, or null. A client that has the hot file
  // open uses only that one.
  static OpenFile* ChooseFile(ClientState& state, Action action) {
    const bool has_hot_file = std::ranges::any_of(state.files, &OpenFile::is_hot);
    return FindFromRandomIndex(state, [&](const OpenFile& file) {
      if (action == kUnlock) return file.lock.has_value();
      return file.is_hot == has_hot_file && (action != kWrite || file.is_writable) &&
             (action != kLock || !file.lock);
    });
  }

  static OpenFile* FindFromRandomIndex(ClientState& state, auto predicate) {
    const std::size_t first = state.random();
    for (std::size_t index = first; index < first + state.files.size(); ++index) {
      OpenFile& file = state.files[index % state.files.size()];
      if (predicate(file)) return &file;
    }
    return nullptr;
  }

  // Each granted open is followed by a close, mostly of another client: the total stays constant.
  Handle TakeHandleToClose(const Client& client) {
    ClientState& state = states_[client.GetIndex()];
    if (client.IsOpen(state.created_handle)) return std::exchange(state.created_handle, {});
    if (surplus_handle_count_ <= 0) return {};
    OpenFile* file = FindFromRandomIndex(
        state, [](const OpenFile& candidate) { return !candidate.is_hot && !candidate.lock; });
    if (!file) return {};
    const Handle handle = std::exchange(*file, state.files.back()).handle;
    state.files.pop_back();
    --surplus_handle_count_;
    return handle;
  }

  // Opens the hot file instead if the client should have it open and does not.
  Task<bool> OpenDocument(Client& client, PathId path, bool is_editor) {
    ClientState& state = states_[client.GetIndex()];
    const bool is_hot = client.GetIndex() < options_.hot_client_count &&
                        std::ranges::none_of(state.files, &OpenFile::is_hot);
    const Handle handle = co_await (
        is_hot ? client.Open(hot_path_, {kReadWriteAccess, kReadWriteAccess})
               : client.Open(ChooseSpelling(state, path), is_editor ? kEditorMode : kReaderMode));
    if (!client.IsOpen(handle)) co_return false;
    state.files.push_back({handle, is_editor || is_hot, is_hot});
    ++surplus_handle_count_;
    co_return true;
  }

  Range ChooseRange(ClientState& state, const OpenFile& file, Action action) const {
    if (file.is_hot) {
      return file.lock.value_or(
          Range{state.random() % kHotBlockCount * kHotBlockSize, kHotBlockSize});
    }
    if (action != kLock) return {0, options_.file_size};
    return {kDocumentLockRange.offset + state.random() % kDocumentLockRange.length, 1};
  }

  // A directory's popularity does not depend on its size.
  Task<> ListDirectory(Client& client, ClientState& state) const {
    const auto index = static_cast<std::uint32_t>(std::uint64_t{ChooseDocument(state)} *
                                                  tree_.GetDirectoryCount() / options_.file_count);
    return client.List(ChooseSpelling(state, first_directory_path_ + index),
                       ExpectedNames{DirectoryTree::kFileSuffix, tree_.GetFileCount(index)});
  }

  Task<> RunAction(Client& client, Action action) {
    ClientState& state = states_[client.GetIndex()];
    switch (action) {
      case kOpen: {
        const PathId path = ChooseDocument(state);
        co_await OpenDocument(client, path, ChooseIsEditor(state));
        break;
      }
      case kOpenAbsent:
        co_await client.Open(ChooseSpelling(state, first_absent_path_ + ChooseDocument(state)),
                             kReaderMode);
        break;
      case kStat:
        co_await client.Stat(ChooseSpelling(state, ChooseDocument(state)), options_.file_size);
        break;
      case kList:
        co_await ListDirectory(client, state);
        break;
      case kCreate:
        state.next_name_action = kRename;
        state.created_handle = co_await client.Open(
            GetTemporaryPath(client), {kReadWriteAccess, 0, Disposition::kOverwriteIf});
        break;
      case kRename:
        state.next_name_action = kDelete;
        std::ignore = co_await client.Rename(GetTemporaryPath(client), GetTemporaryPath(client) + 1,
                                             /*is_replacing=*/true);
        break;
      case kDelete:
        state.next_name_action = kCreate;
        co_await client.Delete(GetTemporaryPath(client) + 1);
        break;
      default:
        co_await RunFileAction(client, *ChooseFile(state, action), action);
        break;
    }
  }

  Task<> RunFileAction(Client& client, OpenFile& file, Action action) {
    const Range range = ChooseRange(states_[client.GetIndex()], file, action);
    if (action == kRead) {
      co_await client.Read(file.handle, range);
    } else if (action == kWrite) {
      co_await client.Write(file.handle, range);
    } else if (action == kUnlock) {
      co_await client.Unlock(file.handle, *std::exchange(file.lock, std::nullopt));
    } else if (co_await client.Lock(file.handle, range, /*is_exclusive=*/true,
                                    file.is_hot ? kHotLockTimeoutMs : 0)) {
      file.lock = range;
    } else {
      // No unlock follows, so its share of the requests goes to another lock and unlock pair.
      credits_[kLock] += kTotalWeight / 2;
      credits_[kUnlock] -= kTotalWeight / 2;
    }
  }

  // Counts the handles of each client's latest session at `time`.
  std::int64_t CountHandles(const Measurement& measurement, Timestamp time) const {
    std::vector<std::int64_t> counts(options_.client_count);
    std::vector<std::uint32_t> sessions(options_.client_count);
    for (const Operation& operation : measurement.history) {
      if (!operation.IsRequest() || operation.end_time > time) continue;
      std::int64_t& count = counts[operation.client];
      if (std::exchange(sessions[operation.client], operation.session) != operation.session) {
        count = 0;
      }
      if (operation.kind == OperationKind::kOpen && operation.IsSuccess()) ++count;
      if (operation.kind == OperationKind::kClose) --count;
    }
    return std::reduce(counts.begin(), counts.end());
  }

  const std::string root_path_ = MakeRootPath(options_);
  const DirectoryTree tree_{options_.tree_shape, root_path_, options_.file_count};
  // Path IDs: the documents, an absent name per document, the directories, two temporary names per
  // client, and the hot file.
  const PathId first_absent_path_ = options_.file_count;
  const PathId first_directory_path_ = first_absent_path_ + options_.file_count;
  const PathId first_temporary_path_ = first_directory_path_ + tree_.GetDirectoryCount();
  const PathId hot_path_ = first_temporary_path_ + 2 * options_.client_count;

  boost::random::discrete_distribution<std::uint32_t> zipf_;  // An alias table: O(1) per sample.
  std::vector<ClientState> states_;
  std::array<double, kActionCount> credits_{};
  std::int64_t surplus_handle_count_ = 0;  // Over the quotas of this worker's clients.
};

}  // namespace

std::unique_ptr<Workload> MakeOfficePeak(const WorkloadOptions& options) {
  return std::make_unique<OfficePeak>(options);
}

std::vector<ConcurrentWorkload> MakeConcurrentWorkloads(const WorkloadOptions& options) {
  // So that a client's save rarely waits for its previous one.
  constexpr std::uint32_t kSecondsBetweenSaves = 8;
  constexpr std::uint32_t kFilesPerSavingClient = 50;
  std::vector<ConcurrentWorkload> workloads;
  if (options.saves_per_second > 0) {
    const std::uint32_t client_count = options.saves_per_second * kSecondsBetweenSaves;
    workloads.push_back({"saves", MakeSaveStorm({.client_count = client_count,
                                                 .file_count = client_count * kFilesPerSavingClient,
                                                 .file_size = kSavedDocumentSize,
                                                 .requests_per_second = options.saves_per_second,
                                                 .seed = options.seed,
                                                 .tree_shape = TreeShape::kDeep,
                                                 .warmup_duration = options.warmup_duration,
                                                 .duration = options.duration})});
  }
  if (options.assembly_user_count > 0) {
    workloads.push_back({"assembly", MakeAssemblyStorm({.client_count = options.assembly_user_count,
                                                        .file_count = kAssemblyPartCount,
                                                        .file_size = kAssemblyPartSize,
                                                        .warmup_duration = options.warmup_duration,
                                                        .duration = options.duration / 2})});
  }
  if (options.updates_per_second > 0) {
    workloads.push_back(
        {"updates", MakeRecordUpdates({.client_count = kDatabaseClientCount,
                                       .file_count = 1,
                                       .request_size = kDatabaseRecordSize,
                                       .requests_per_second = options.updates_per_second,
                                       .record_count = kDatabaseRecordCount,
                                       .hot_percent = kHotRecordPercent,
                                       .seed = options.seed,
                                       .warmup_duration = options.warmup_duration,
                                       .duration = options.duration})});
  }
  if (options.noise != Noise::kNone) workloads.push_back({"neighbor", MakeNoise(options)});
  return workloads;
}

}  // namespace godwit::bench
