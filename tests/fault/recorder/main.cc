// Runs clients against a cluster and records their requests and answers; see docs/fault-tests.md.

#include <csignal>
#include <deque>

#include <CLI/CLI.hpp>

#include "client/run_task.h"
#include "client/share.h"
#include "fault/recorder/native_session.h"
#include "fault/recorder/smb_session.h"
#include "fault/recorder/workload.h"

namespace godwit::fault {
namespace {

struct Arguments {
  std::filesystem::path configuration_path;
  std::filesystem::path history_path;
  std::string share = "data";
  std::uint16_t smb_port = 0;
  DataSet data_set;
  WorkloadOptions workload{.total_client_count = 24};
  bool is_unrelated = false;
  std::uint32_t process_index = 0;
  std::uint32_t process_count = 1;
};

std::atomic<bool> is_stop_requested = false;

// Fails if the directory exists, because the checker assumes that all values start as zero.
Task<Result<void, client::Error>> CreateDataSet(client::Share share, DataSet data_set) {
  auto result = co_await share.MakeDirectory(data_set.directory);
  for (std::uint32_t number = 0; result && number < DataSet::kHeldDirectoryCount; ++number) {
    result = co_await share.MakeDirectory(data_set.GetDirectory({ObjectType::kHeldFile, number}));
  }
  for (std::uint32_t number = 0; result && number < data_set.object_count; ++number) {
    const Object object{ObjectType::kRenamedFile, number};
    result = co_await share.MakeDirectory(data_set.GetDirectory({ObjectType::kTree, number}));
    if (result) result = co_await share.MakeDirectory(data_set.GetDirectory(object));
    if (!result) break;
    const auto file = co_await share.Open(data_set.GetPath(object, {}),
                                          {.disposition = proto::OpenRequest::CREATE});
    if (!file) co_return Fail(file.error());
    result = co_await file->Close();
  }
  if (!result) co_return result;
  const auto file = co_await share.Open(
      data_set.GetPath({ObjectType::kLargeFile}, {}),
      {.access = proto::ACCESS_RIGHT_WRITE_DATA, .disposition = proto::OpenRequest::CREATE});
  if (!file) co_return Fail(file.error());
  result = co_await file->Write(kLargeFileSize - 1, "x");
  if (!result) co_return result;
  co_return co_await file->Close();
}

int PrepareRun(const Arguments& arguments, const client::Configuration& configuration) {
  platform::EventLoop loop;
  client::Session session(loop, configuration);
  const auto result =
      client::RunTask(loop, CreateDataSet({session, arguments.share}, arguments.data_set));
  if (result) return EXIT_SUCCESS;
  fmt::print(stderr, "cannot create --directory {:?}: {} {}\n", arguments.data_set.directory,
             GetStatusName(result.error().status), result.error().message);
  return EXIT_FAILURE;
}

// The clients of this process.
class Recorder {
 public:
  Recorder(const Arguments& arguments, const client::Configuration& configuration)
      : arguments_(arguments),
        history_(arguments.history_path),
        context_{loop_, history_, arguments.data_set,
                 std::bind_front(&Recorder::CreateSession, this, std::cref(configuration))} {
    for (const auto& [id, address] : configuration.node_addresses) nodes_.push_back(id);
  }

  void RunWorkload() {
    for (const int signal : {SIGTERM, SIGINT})
      std::signal(signal, [](int) { is_stop_requested = true; });
    for (std::uint32_t index = arguments_.process_index;
         index < arguments_.workload.total_client_count; index += arguments_.process_count) {
      AddClient(index);
    }
    std::size_t ready_count = 0;
    const auto report_readiness = [&] {
      if (++ready_count == clients_.size()) std::cout << "ready\n" << std::flush;
    };
    RunClients([&](WorkloadClient& client) {
      return arguments_.is_unrelated ? client.RunUnrelatedSteps(report_readiness, is_stop_requested)
                                     : client.RunSteps(report_readiness, is_stop_requested);
    });
  }

  void ReadFinalValues() {
    for (std::uint32_t index = 0; index < nodes_.size(); ++index) AddClient(index);
    RunClients([](WorkloadClient& client) { return client.ReadAllValues(); });
  }

  void ProbeHeldFiles() {
    AddClient(0);
    RunClients([](WorkloadClient& client) { return client.ProbeAllHeldFiles(); });
  }

 private:
  std::unique_ptr<ProtocolSession> CreateSession(const client::Configuration& configuration,
                                                 Protocol protocol, std::optional<NodeId> node) {
    if (protocol == Protocol::kNative) {
      return std::make_unique<NativeSession>(loop_, configuration, arguments_.share, node);
    }
    return std::make_unique<SmbSession>(loop_, configuration, arguments_.share, arguments_.smb_port,
                                        node);
  }

  void AddClient(std::uint32_t index) {
    clients_.emplace_back(context_, arguments_.workload, index, nodes_[index % nodes_.size()]);
  }

  void RunClients(const std::function<Task<>(WorkloadClient&)>& create_task) {
    std::size_t finished_count = 0;
    const auto run_client = [&](WorkloadClient& client) -> Task<> {
      co_await create_task(client);
      if (++finished_count == clients_.size()) loop_.Stop();
    };
    TaskScope scope;
    for (WorkloadClient& client : clients_) scope.Spawn(run_client(client));
    if (!clients_.empty()) loop_.Run();
  }

  const Arguments& arguments_;
  platform::EventLoop loop_;
  HistoryFileWriter history_;
  RecorderContext context_;
  std::vector<NodeId> nodes_;
  std::deque<WorkloadClient> clients_;
};

void AddWorkloadOptions(CLI::App& command, Arguments& arguments) {
  WorkloadOptions& workload = arguments.workload;
  command.add_option("--clients", workload.total_client_count, "Sessions, over all processes")
      ->check(CLI::PositiveNumber);
  command.add_option("--smb-clients", workload.smb_client_count, "How many of them use SMB");
  command.add_option("--smb-port", arguments.smb_port, "0 selects the native port plus 1");
  command.add_option("--processes", arguments.process_count, "The number of recorder processes")
      ->check(CLI::PositiveNumber);
  command.add_option("--process-index", arguments.process_index, "This process, from 0");
  command.add_option("--held-files", workload.held_file_count, "Files that each session holds")
      ->check(CLI::PositiveNumber);
  command.add_option("--think-time-ms", workload.think_time_ms, "Mean time between two steps");
  command.add_flag("--repetitive", workload.is_repetitive, "Cause delegations and hand-offs");
  command.add_flag("--replacing", workload.is_replacing,
                   "Also replace and delete files, and force closes");
  command.add_flag("--public-smb-clients", workload.has_public_smb_clients,
                   "Connect the SMB clients only to public addresses");
  command.add_flag("--copying", workload.is_copying, "Only read a large file");
  command.add_flag("--unrelated", arguments.is_unrelated, "Conflict with no other client");
  command.add_option("--seed", workload.seed, "Selects the steps");
}

int RunCommand(int argc, char** argv) {
  Arguments arguments;
  CLI::App app("Records the requests and answers of clients for godwit-check-history");
  app.option_defaults()->always_capture_default();
  app.require_subcommand(1);
  app.add_option("--config", arguments.configuration_path, "An administrator's client.toml")
      ->required();
  app.add_option("--share", arguments.share, "The share");
  app.add_option("--directory", arguments.data_set.directory, "A name that no earlier run used");
  app.add_option("--objects", arguments.data_set.object_count, "Contended objects of each type")
      ->check(CLI::PositiveNumber);
  const CLI::App* prepare = app.add_subcommand("prepare", "Create the directory, once");
  CLI::App* run = app.add_subcommand("run", "Print \"ready\", and run clients until SIGTERM");
  CLI::App* read_back = app.add_subcommand("read-back", "Read every value through every node");
  CLI::App* probe = app.add_subcommand("probe", "Try to lock every file that a run's clients hold");
  probe->add_option("--clients", arguments.workload.total_client_count, "As in that run");
  for (CLI::App* command : {run, read_back, probe}) {
    command->add_option("HISTORY", arguments.history_path, "The file to create")
        ->required()
        ->check(CLI::NonexistentPath);
  }
  AddWorkloadOptions(*run, arguments);
  CLI11_PARSE(app, argc, argv);

  const auto configuration = client::ReadConfiguration(arguments.configuration_path);
  if (!configuration || configuration->node_addresses.empty()) {
    fmt::print(stderr, "{}\n", configuration ? "--config has no [[nodes]]" : configuration.error());
    return EXIT_FAILURE;
  }
  if (*prepare) return PrepareRun(arguments, *configuration);
  Recorder recorder(arguments, *configuration);
  if (*run) recorder.RunWorkload();
  if (*read_back) recorder.ReadFinalValues();
  if (*probe) recorder.ProbeHeldFiles();
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace godwit::fault

int main(int argc, char** argv) { return godwit::fault::RunCommand(argc, argv); }
