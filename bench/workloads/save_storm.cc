// Users save documents as Word, Excel and AutoCAD do, while others look at the same names.

#include <array>
#include <random>

#include <fmt/format.h>

#include "bench/workloads/directory_tree.h"
#include "bench/workloads/poisson_schedule.h"
#include "bench/workloads/workloads.h"

namespace godwit::bench {
namespace {

enum Application : std::uint8_t { kWord, kExcel, kAutoCad, kApplicationCount };

// The names of one user.
enum Name : std::uint8_t {
  kDocument,
  kTemporary,
  kBackup,
  kOwnerFile,
  kSecondOwnerFile,
  kNameCount
};

// By Application and Name. The argument is the user's index. None ends in the tree's file suffix.
constexpr std::array<std::array<std::string_view, kNameCount>, kApplicationCount> kNameFormats = {{
    {"Tender {}.docx", "~WRD{}.tmp", "~WRL{}.tmp", "~$nder {}.docx", "unused {}"},
    {"Budget {}.xlsx", "{:08X}", "unused {}.bak", "~$Budget {}.xlsx", "unused {}"},
    {"Plan {}.dwg", "sav{}.tmp", "Plan {}.bak", "Plan {}.dwl", "Plan {}.dwl2"},
}};

constexpr OpenMode kDocumentEditorMode{kReadWriteAccess, kReadAccess};
constexpr OpenMode kNewFileMode{kReadWriteAccess, kReadAccess, Disposition::kOverwriteIf};
constexpr OpenMode kDocumentReaderMode{kReadAccess, kAllAccess};
constexpr Range kOwnerFileRange{0, 162};

// A reader's handle can keep a deleted name in use, so an application repeats a refused step.
constexpr Duration kRetryDelay = 1ms;
constexpr Duration kRetryTimeout = 60s;

constexpr double kReaderStepsPerSecond = 20;
enum ReaderStep : std::uint8_t { kStatDocument, kStatOwnerFile, kReadDocument, kListDirectory };
constexpr std::array kReaderStepWeights = {40, 20, 35, 5};

// The empty files that fill the directories. No run changes them.
class OtherFiles : public DataSet {
 public:
  explicit OtherFiles(const WorkloadOptions& options)
      : file_count_(options.file_count),
        root_path_(fmt::format("godwit-bench/saves-{}-{}", GetShapeName(options.tree_shape),
                               options.file_count)),
        tree_(options.tree_shape, root_path_, options.file_count) {}

  const DirectoryTree& GetTree() const { return tree_; }

  PathId GetPathCount() const override { return file_count_; }
  std::string GetPath(PathId id) const override { return tree_.GetFilePath(id); }
  PathState GetInitialState(PathId /*id*/) const override { return {PathType::kFile}; }
  std::string GetMarkerPath() const override { return root_path_ + "/ready"; }
  bool IsReadOnly() const override { return true; }

 private:
  std::uint32_t file_count_;
  std::string root_path_;
  DirectoryTree tree_;
};

// The first clients save, each its own document, and the others read. Path IDs: kNameCount for each
// user, and then the directories.
class SaveStorm : public TimedWorkload {
 public:
  using TimedWorkload::TimedWorkload;

  PathId GetPathCount() const override { return first_directory_path_ + tree_.GetDirectoryCount(); }

  std::string GetPath(PathId id) const override {
    if (id >= first_directory_path_) return tree_.GetDirectoryPath(id - first_directory_path_);
    const std::uint32_t user = id / kNameCount;
    const std::string_view name_format = kNameFormats[user % kApplicationCount][id % kNameCount];
    return tree_.GetDirectoryPath(FindDirectory(user)) + '/' +
           fmt::format(fmt::runtime(name_format), user);
  }

  PathState GetInitialState(PathId id) const override {
    if (id >= first_directory_path_) return {PathType::kDirectory};
    if (id % kNameCount != kDocument) return {PathType::kUnknown};  // An earlier run may leave it.
    return {PathType::kFile, options_.file_size, MakeFillByte(id)};
  }

  std::vector<const DataSet*> GetDataSets() const override { return {this, &other_files_}; }

  std::uint32_t GetClientCount() const override {
    return options_.client_count + options_.reader_count;
  }

  Task<> Run(Client& client, Timestamp start_time) override {
    const Interval run{start_time, GetEndTime(start_time)};
    std::minstd_rand random = MakeRandomGenerator(client);
    if (client.GetIndex() >= options_.client_count) {
      co_await RunReader(client, run, random);
    } else if (options_.requests_per_second > 0) {
      co_await SaveAtFixedRate(client, run, random);
    } else {
      while (Clock::now() < run.end) co_await RecordSave(client, Clock::now());
    }
  }

  void AddResults(const Measurement& measurement, boost::json::object& report) const override {
    std::vector<Duration> save_times;
    double saved_count = 0;
    Timestamp end_time = measurement.interval.end;
    for (const Operation& save : measurement.GetOperations(OperationKind::kSave)) {
      save_times.push_back(save.end_time - save.scheduled_time);
      if (!save.IsSuccess()) continue;
      ++saved_count;
      end_time = std::max(end_time, save.end_time);
    }
    for (const Operation& first_request : measurement.GetOperations(OperationKind::kUnsent)) {
      save_times.push_back(first_request.GetLatency());
    }
    report["saves_per_second"] = saved_count * 1s / (end_time - measurement.interval.start);
    report["save_time_ms"] = SummarizeDurations(std::move(save_times));
  }

 private:
  // A document is beside a random file, so a large directory has many users.
  std::uint32_t FindDirectory(std::uint32_t user) const {
    return tree_.FindDirectory(ScatterIndex(user + 1, options_.file_count));
  }

  static PathId GetUserPath(std::uint32_t user, Name name) { return user * kNameCount + name; }

  Task<> SaveAtFixedRate(Client& client, Interval run, std::minstd_rand& random) {
    PoissonSchedule schedule(run, GetRatePerClient(), random);
    while (schedule.Advance()) {
      if (schedule.IsAbandoned()) {
        client.RecordUnsentRequest(OperationKind::kOpen, schedule.GetTime());
      } else {
        co_await client.ScheduleRequest(schedule.GetTime());
        co_await RecordSave(client, schedule.GetTime());
      }
    }
  }

  Task<> RecordSave(Client& client, Timestamp scheduled_time) {
    const bool is_saved = co_await SaveDocument(client);
    client.RecordSave(scheduled_time, is_saved ? Status::kSuccess : Status::kCancelled);
  }

  // One edit, from opening the document to removing its owner files.
  Task<bool> SaveDocument(Client& client) {
    const auto application = static_cast<Application>(client.GetIndex() % kApplicationCount);
    const auto get_path = [&](Name name) { return GetUserPath(client.GetIndex(), name); };
    const Name last_owner_file = application == kAutoCad ? kSecondOwnerFile : kOwnerFile;

    const Handle document = co_await client.Open(get_path(kDocument), kDocumentEditorMode);
    bool is_saved = client.IsOpen(document);
    for (PathId path = get_path(kOwnerFile); path <= get_path(last_owner_file); ++path) {
      is_saved =
          is_saved && co_await WriteFile(client, path, kOwnerFileRange, /*is_flushed=*/false);
    }
    is_saved = is_saved && co_await WriteFile(client, get_path(kTemporary), {0, options_.file_size},
                                              /*is_flushed=*/true);
    co_await client.Close(document);
    if (!is_saved || !co_await ReplaceDocument(client, application)) co_return false;

    const Handle new_document = co_await client.Open(get_path(kDocument), kDocumentEditorMode);
    is_saved = client.IsOpen(new_document);
    if (application == kWord) co_await client.Delete(get_path(kBackup));
    co_await client.Close(new_document);
    for (PathId path = get_path(kOwnerFile); path <= get_path(last_owner_file); ++path) {
      co_await client.Delete(path);
    }
    co_return is_saved;
  }

  Task<bool> ReplaceDocument(Client& client, Application application) {
    const auto get_path = [&](Name name) { return GetUserPath(client.GetIndex(), name); };
    const auto rename = [&](Name source, Name target) {
      return RepeatRefusedStep(client, [&client, from = get_path(source), to = get_path(target)] {
        return client.Rename(from, to, /*is_replacing=*/false);
      });
    };
    if (application == kExcel) {
      co_await client.Delete(get_path(kDocument));
    } else {
      if (application == kAutoCad || !has_saved_[client.GetIndex()]) {
        co_await client.Delete(get_path(kBackup));
      }
      has_saved_[client.GetIndex()] = true;
      if (!co_await rename(kDocument, kBackup)) co_return false;
    }
    co_return co_await rename(kTemporary, kDocument);
  }

  static Task<bool> WriteFile(Client& client, PathId path, Range range, bool is_flushed) {
    Handle handle;
    const auto open = [&]() -> Task<Status> {
      handle = co_await client.Open(path, kNewFileMode);
      co_return client.GetOpenStatus(handle);
    };
    if (!co_await RepeatRefusedStep(client, open)) co_return false;
    co_await client.Write(handle, range);
    if (is_flushed) co_await client.Flush(handle);
    const bool is_open = client.IsOpen(handle);
    co_await client.Close(handle);
    co_return is_open;
  }

  static Task<bool> RepeatRefusedStep(Client& client, auto run_step) {
    for (const Timestamp deadline = Clock::now() + kRetryTimeout; Clock::now() < deadline;) {
      const Status status = co_await run_step();
      if (status != Status::kDeletePending && status != Status::kObjectNameCollision) {
        co_return status == Status::kSuccess;
      }
      co_await client.SleepUntil(Clock::now() + kRetryDelay);
    }
    co_return false;
  }

  // A reader waits for each answer, like a user in a file manager.
  Task<> RunReader(Client& client, Interval run, std::minstd_rand& random) {
    std::exponential_distribution<> think_seconds(kReaderStepsPerSecond);
    std::discrete_distribution<> steps(kReaderStepWeights.begin(), kReaderStepWeights.end());
    while (true) {
      const Timestamp time =
          Clock::now() + std::chrono::round<Duration>(think_seconds(random) * 1s);
      if (time >= run.end) co_return;
      co_await client.ScheduleRequest(time);
      const auto user = static_cast<std::uint32_t>(random() % options_.client_count);
      co_await RunReaderStep(client, static_cast<ReaderStep>(steps(random)), user);
    }
  }

  Task<> RunReaderStep(Client& client, ReaderStep step, std::uint32_t user) {
    if (step == kStatDocument) {
      // A document's name never refers to an incomplete file.
      co_await client.Stat(GetUserPath(user, kDocument), options_.file_size);
    } else if (step == kStatOwnerFile) {
      co_await client.Stat(GetUserPath(user, kOwnerFile));
    } else if (step == kReadDocument) {
      const Handle handle = co_await client.Open(GetUserPath(user, kDocument), kDocumentReaderMode);
      co_await client.Read(handle, {0, options_.file_size});
      co_await client.Close(handle);
    } else {
      const std::uint32_t directory = FindDirectory(user);
      co_await client.List(
          first_directory_path_ + directory,
          ExpectedNames{DirectoryTree::kFileSuffix, tree_.GetFileCount(directory)});
    }
  }

  const OtherFiles other_files_{options_};
  const DirectoryTree& tree_ = other_files_.GetTree();
  const PathId first_directory_path_ = options_.client_count * kNameCount;
  // By user. Until then, an interrupted run may have left Word's backup.
  std::vector<bool> has_saved_ = std::vector<bool>(options_.client_count);
};

}  // namespace

std::unique_ptr<Workload> MakeSaveStorm(const WorkloadOptions& options) {
  return std::make_unique<SaveStorm>(options);
}

}  // namespace godwit::bench
