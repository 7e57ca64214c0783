// Compares the cost of each user operation with its row in docs/budgets.md.

#include <fstream>
#include <regex>

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "bench/driver/acl_writer.h"
#include "simulation/budgets/cost_meter.h"
#include "simulation/budgets/desktop.h"

namespace godwit::simulation {
namespace {

using bench::OpenMode;
using Cost = CostMeter::Cost;
using Handle = Desktop::Handle;

// With this many nodes, the desktop's node is rarely the master of one of an operation's records.
// The median excludes those samples, and those that include a node's periodic work.
constexpr std::uint16_t kNodeCount = 32;
constexpr int kSampleCount = 15;
constexpr int kDirectoryDepth = 8;
constexpr int kFilesPerDirectory = 50;
constexpr std::size_t kDocumentSize = 4 << 10;
constexpr std::size_t kSavedSize = 64 << 10;
constexpr const char* kOrdinaryUser = "engineer";

constexpr OpenMode kReaderMode{bench::kReadAccess, bench::kAllAccess};
constexpr OpenMode kPartMode{bench::kReadAccess, bench::kReadAccess};
constexpr OpenMode kEditorMode{bench::kReadWriteAccess, bench::kReadAccess};
constexpr OpenMode kDatabaseMode{bench::kReadWriteAccess, bench::kAllAccess};
constexpr OpenMode kNewFileMode{bench::kReadWriteAccess, bench::kReadAccess,
                                bench::Disposition::kCreate};
constexpr bench::Range kLockRange{1 << 20, 1};

// One run of an operation, in its own directory. No node has accessed `document` yet.
struct Sample {
  void Measure(absl::FunctionRef<void()> run_requests) {
    cost = meter.MeasureRequests(run_requests);
  }
  std::string GetPath(std::string_view name) const { return fmt::format("{}/{}", directory, name); }

  CostMeter& meter;
  Desktop& desktop;
  Desktop& colleague;  // On another node.
  std::string directory;
  std::string document = GetPath("document.docx");
  Cost cost;
};

void StatUnknownFile(Sample& sample) {
  sample.Measure([&] { sample.desktop.Stat(sample.document); });
}

void StatKnownFile(Sample& sample) {
  sample.colleague.Stat(sample.document);
  StatUnknownFile(sample);
}

void OpenAbsentName(Sample& sample) {
  sample.Measure([&] { sample.desktop.OpenAbsentName(sample.GetPath("desktop.ini")); });
}

void ListDirectory(Sample& sample) {
  sample.Measure([&] { sample.desktop.List(sample.directory, kFilesPerDirectory); });
}

void MeasureOpen(Sample& sample, const std::string& path, OpenMode mode) {
  Handle handle;
  sample.Measure([&] { handle = sample.desktop.Open(path, mode); });
  sample.desktop.Close(handle);
}

void OpenUnknownFile(Sample& sample) { MeasureOpen(sample, sample.document, kReaderMode); }

void OpenRecentFile(Sample& sample) {
  sample.desktop.Close(sample.desktop.Open(sample.document, kReaderMode));
  MeasureOpen(sample, sample.document, kReaderMode);
}

void OpenForWriting(Sample& sample) {
  sample.colleague.Stat(sample.document);
  MeasureOpen(sample, sample.document, kEditorMode);
}

void CreateFile(Sample& sample) { MeasureOpen(sample, sample.GetPath("new.tmp"), kNewFileMode); }

void CloseUnchangedFile(Sample& sample) {
  const Handle handle = sample.desktop.Open(sample.document, kReaderMode);
  sample.desktop.Read(handle, kDocumentSize);
  sample.Measure([&] { sample.desktop.Close(handle); });
}

// The colleague has the file open too if `IsShared`. An earlier lock has then broken its lease.
template <bool IsShared, bool MeasuresUnlock>
void ChangeLock(Sample& sample) {
  const Handle other = IsShared ? sample.colleague.Open(sample.document, kDatabaseMode) : Handle{};
  const Handle handle = sample.desktop.Open(sample.document, kDatabaseMode);
  const auto lock = [&] { sample.desktop.Lock(handle, kLockRange); };
  const auto unlock = [&] { sample.desktop.Unlock(handle, kLockRange); };
  if (IsShared) {
    lock();
    unlock();
  }
  MeasuresUnlock ? lock() : sample.Measure(lock);
  MeasuresUnlock ? sample.Measure(unlock) : unlock();
  sample.desktop.Close(handle);
  if (IsShared) sample.colleague.Close(other);
}

// The second write of a handle, which has its entry's claim. See ChangeLock for `IsShared`.
template <bool IsShared, bool IsLocked>
void WriteData(Sample& sample) {
  const Handle other = IsShared ? sample.colleague.Open(sample.document, kDatabaseMode) : Handle{};
  const Handle handle = sample.desktop.Open(sample.document, kDatabaseMode);
  sample.desktop.Write(handle, kDocumentSize);
  if (IsLocked) sample.desktop.Lock(handle, {0, kDocumentSize});
  sample.Measure([&] { sample.desktop.Write(handle, kDocumentSize); });
  sample.desktop.Close(handle);
  if (IsShared) sample.colleague.Close(other);
}

// Both nodes have a deny-write handle that has read the file, as of a part in a CAD assembly.
void ReadCachedData(Sample& sample) {
  const Handle other = sample.colleague.Open(sample.document, kPartMode);
  const Handle handle = sample.desktop.Open(sample.document, kPartMode);
  sample.colleague.Read(other, kDocumentSize);
  sample.desktop.Read(handle, kDocumentSize);
  sample.Measure([&] { sample.desktop.Read(handle, kDocumentSize); });
  sample.desktop.Close(handle);
  sample.colleague.Close(other);
}

void RenameFile(Sample& sample) {
  sample.colleague.Stat(sample.document);
  sample.Measure([&] { sample.desktop.Rename(sample.document, sample.GetPath("renamed.docx")); });
}

void DeleteFile(Sample& sample) {
  sample.colleague.Stat(sample.document);
  sample.Measure([&] { sample.desktop.Delete(sample.document); });
}

void WriteFile(Desktop& desktop, const std::string& path, OpenMode mode, std::size_t size,
               bool is_flushed) {
  const Handle handle = desktop.Open(path, mode);
  desktop.Write(handle, size);
  if (is_flushed) desktop.Flush(handle);
  desktop.Close(handle);
}

void SaveInPlace(Sample& sample) {
  sample.desktop.Close(sample.desktop.Open(sample.document, kEditorMode));
  sample.Measure([&] {
    WriteFile(sample.desktop, sample.document, kEditorMode, kSavedSize, /*is_flushed=*/true);
  });
}

// The sequence of godwit-bench's save-storm.
void SaveAsWord(Sample& sample) {
  constexpr std::size_t kOwnerFileSize = 162;
  const std::string owner_file = sample.GetPath("~$cument.docx");
  const std::string temporary_file = sample.GetPath("~WRD0.tmp");
  const std::string backup = sample.GetPath("~WRL0.tmp");
  Desktop& desktop = sample.desktop;
  desktop.Close(desktop.Open(sample.document, kEditorMode));
  sample.Measure([&] {
    const Handle document = desktop.Open(sample.document, kEditorMode);
    WriteFile(desktop, owner_file, kNewFileMode, kOwnerFileSize, /*is_flushed=*/false);
    WriteFile(desktop, temporary_file, kNewFileMode, kSavedSize, /*is_flushed=*/true);
    desktop.Close(document);
    desktop.Rename(sample.document, backup);
    desktop.Rename(temporary_file, sample.document);
    const Handle new_document = desktop.Open(sample.document, kEditorMode);
    desktop.Delete(backup);
    desktop.Close(new_document);
    desktop.Delete(owner_file);
  });
}

struct UserOperation {
  std::string name;
  void (*run)(Sample&);
};

void PrintTo(const UserOperation& operation, std::ostream* stream) { *stream << operation.name; }

const UserOperation kOperations[] = {
    {"stat_known_file", StatKnownFile},
    {"stat_unknown_file", StatUnknownFile},
    {"open_absent_name", OpenAbsentName},
    {"list_directory", ListDirectory},
    {"lock_private_file", ChangeLock<false, false>},
    {"unlock_private_file", ChangeLock<false, true>},
    {"lock_shared_file", ChangeLock<true, false>},
    {"unlock_shared_file", ChangeLock<true, true>},
    {"close_unchanged_file", CloseUnchangedFile},
    {"open_recent_file", OpenRecentFile},
    {"read_cached_data", ReadCachedData},
    {"write_private_file", WriteData<false, false>},
    {"write_shared_file", WriteData<true, false>},
    {"write_locked_range", WriteData<true, true>},
    {"open_unknown_file", OpenUnknownFile},
    {"open_for_writing", OpenForWriting},
    {"create_file", CreateFile},
    {"rename_file", RenameFile},
    {"delete_file", DeleteFile},
    {"save_in_place", SaveInPlace},
    {"save_as_word", SaveAsWord},
};

// The shipped options, on storage like the FUSE mount of the benchmarks.
Scenario CreateScenario() {
  Scenario scenario{.has_birth_times = false,
                    .has_network_storage = true,
                    .is_on_fuse = true,
                    .max_network_latency = 20us,
                    .max_storage_latency = 1us};
  node::Options& options = scenario.node_options;
  options.membership.cluster_directory = options.addresses.cluster_directory = kClusterDirectory;
  for (std::uint16_t id = 0; id < kNodeCount; ++id)
    options.membership.node_ids.push_back(NodeId{id});
  options.bootstrap = {kUserName, kPassword, {{kShareName, std::string(kShareDirectory)}}};
  return scenario;
}

void StoreAcl(Volume& volume, const std::string& share_path) {
  Inode& inode = *volume.FindInode(GetStoragePath(share_path));
  const bool is_directory = inode.metadata.type == FileType::kDirectory;
  inode.metadata.mode = is_directory ? 0777 : 0666;
  inode.extended_attributes[bench::kAclAttributeName] = bench::EncodeDepartmentAcl(is_directory);
}

// Returns its path in the share. The samples share no directory except the root.
std::string CreateSampleDirectory(Volume& volume, int sample_index) {
  std::string directory = fmt::format("Project {}", sample_index);
  for (int depth = 1;; ++depth) {
    volume.CreateDirectories(GetStoragePath(directory));
    StoreAcl(volume, directory);
    if (depth == kDirectoryDepth) break;
    directory += fmt::format("/Level {}", depth);
  }
  for (int index = 0; index < kFilesPerDirectory; ++index) {
    const std::string path =
        directory + (index == 0 ? "/document.docx" : fmt::format("/other {}.docx", index));
    volume.WriteFile(GetStoragePath(path), std::string(kDocumentSize, 'd'));
    StoreAcl(volume, path);
  }
  return directory;
}

class IdleLink final : public sessions::ClientLink {
  void SendResponse(std::string_view /*head*/, std::string_view /*tail*/) override {}
  void HandleDetached() override {}
};

void AddOrdinaryUser(Simulation& simulation, sessions::SessionManager& manager, IdleLink& link) {
  const auto user = simulation.RunTask(manager.Authenticate({kUserName}, kPassword));
  const auto session = manager.CreateSession(user.value(), {.link = &link}).value();
  std::array<proto::AdminRequest, 2> requests;
  requests[0].mutable_user_set()->set_name(kOrdinaryUser);
  requests[0].mutable_user_set()->set_password(kPassword);
  requests[0].mutable_user_set()->set_create(true);
  requests[1].mutable_share_access()->set_share(kShareName);
  requests[1].mutable_share_access()->set_user(kOrdinaryUser);
  requests[1].mutable_share_access()->set_access(proto::ShareAccessRequest::WRITE);
  for (const proto::AdminRequest& request : requests) {
    GODWIT_CHECK(simulation.RunTask(session->Administer(request)), "cannot add the user");
  }
}

// Runs `operation` kSampleCount times on a new cluster.
std::vector<Cost> MeasureSamples(const UserOperation& operation, CostMeter::Resource resource) {
  Simulation simulation;
  IdleLink link;
  Cluster cluster(simulation, CreateScenario());
  std::vector<std::string> directories;
  directories.reserve(kSampleCount);
  for (int index = 0; index < kSampleCount; ++index) {
    directories.push_back(CreateSampleDirectory(simulation.GetVolume(), index));
  }
  while (!cluster.IsHealthy()) simulation.RunFor(100ms);
  simulation.RunFor(2s);
  const std::vector<Daemon*> daemons = cluster.GetRunningDaemons();
  AddOrdinaryUser(simulation, daemons[0]->GetNode().GetSessionManager(), link);
  Desktop desktop(simulation, *daemons[0], kOrdinaryUser);
  Desktop colleague(simulation, *daemons[1], kOrdinaryUser);

  CostMeter meter(cluster, resource);
  std::vector<Cost> costs;
  for (const std::string& directory : directories) {
    Sample sample{meter, desktop, colleague, directory};
    for (Desktop* user : {&desktop, &colleague}) {
      user->List(directory, kFilesPerDirectory);
      user->Close(user->Open(sample.GetPath("other 1.docx"), kReaderMode));
    }
    operation.run(sample);
    costs.push_back(std::move(sample.cost));
  }
  return costs;
}

const Cost& FindMedian(std::vector<Cost>& costs, int Cost::* count) {
  std::ranges::sort(costs, {}, count);
  return costs[costs.size() / 2];
}

// Returns the further cells of each row that starts with a name in backquotes and a number.
std::map<std::string, std::vector<std::string>> ReadBudgets() {
  std::map<std::string, std::vector<std::string>> rows;
  std::ifstream input(GODWIT_BUDGETS_PATH);
  const std::regex row_pattern(R"(\| `(\w+)` \| (\d.*) \|)");
  for (std::string line; std::getline(input, line);) {
    if (std::smatch match; std::regex_match(line, match, row_pattern)) {
      rows[match[1]] = absl::StrSplit(match[2].str(), " | ");
    }
  }
  return rows;
}

class BudgetTest : public testing::TestWithParam<UserOperation> {};

TEST_P(BudgetTest, CostEqualsTheTable) {
  const UserOperation& operation = GetParam();
  std::vector<Cost> storage = MeasureSamples(operation, CostMeter::Resource::kStorage);
  std::vector<Cost> network = MeasureSamples(operation, CostMeter::Resource::kNetwork);
  const auto get_count = [](std::vector<Cost>& costs, int Cost::* count) {
    return FindMedian(costs, count).*count;
  };

  std::vector<std::string> cells = ReadBudgets()[operation.name];
  cells.resize(7);
  const auto format_row = [&] {
    return fmt::format("| `{}` | {} |", operation.name, fmt::join(cells, " | "));
  };
  const std::string expected_row = format_row();
  // Cells 1 and 3 are the targets.
  cells[0] = fmt::to_string(get_count(storage, &Cost::step_count));
  cells[2] = fmt::to_string(get_count(network, &Cost::step_count) / 2.0);
  cells[4] = fmt::to_string(get_count(storage, &Cost::call_count));
  cells[5] = fmt::to_string(get_count(storage, &Cost::sync_count));
  cells[6] = fmt::to_string(get_count(network, &Cost::message_count));
  EXPECT_TRUE(format_row() == expected_row) << fmt::format(
      "The cost differs from docs/budgets.md.\n   table: {}\nmeasured: {}\nStorage calls:\n{}",
      expected_row, format_row(), fmt::join(FindMedian(storage, &Cost::call_count).trace, "\n"));
}

INSTANTIATE_TEST_SUITE_P(, BudgetTest, testing::ValuesIn(kOperations),
                         [](const auto& parameter) { return parameter.param.name; });

// On a virtual machine, each confirmation is a read from the storage.
TEST(ConfirmationBudgetTest, RequestOnADurableHandleConfirmsTheLeaseOnce) {
  Scenario scenario = CreateScenario();
  scenario.node_options.membership.node_ids.resize(3);
  scenario.node_options.membership.needs_lease_confirmations = true;
  Simulation simulation;
  IdleLink link;
  Cluster cluster(simulation, std::move(scenario));
  const std::string path = CreateSampleDirectory(simulation.GetVolume(), 0) + "/document.docx";
  while (!cluster.IsHealthy()) simulation.RunFor(100ms);
  simulation.RunFor(2s);
  Daemon& daemon = *cluster.GetRunningDaemons().front();
  AddOrdinaryUser(simulation, daemon.GetNode().GetSessionManager(), link);
  Desktop desktop(simulation, daemon, kOrdinaryUser);
  const auto count_confirmations = [&](absl::FunctionRef<void()> run_request) {
    simulation.RunFor(100ms);
    const std::uint64_t initial_count = cluster.SumCounters()["membership.lease_confirmation"];
    run_request();
    return cluster.SumCounters()["membership.lease_confirmation"] - initial_count;
  };
  Handle handle;
  EXPECT_EQ(count_confirmations([&] { handle = desktop.Open(path, kEditorMode); }), 1);
  EXPECT_EQ(count_confirmations([&] { desktop.Lock(handle, kLockRange); }), 1);
  EXPECT_EQ(count_confirmations([&] { desktop.Unlock(handle, kLockRange); }), 1);
  EXPECT_EQ(count_confirmations([&] { desktop.Close(handle); }), 1);
  EXPECT_EQ(count_confirmations([&] { desktop.Stat(path); }), 1);
}

TEST(BudgetTableTest, HasOneRowForEachOperation) {
  std::vector<std::string> names;
  for (const auto& [name, cells] : ReadBudgets()) names.push_back(name);
  std::vector<std::string> expected_names;
  for (const UserOperation& operation : kOperations) expected_names.push_back(operation.name);
  EXPECT_THAT(names, testing::UnorderedElementsAreArray(expected_names));
}

}  // namespace
}  // namespace godwit::simulation
