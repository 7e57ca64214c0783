#include "bench/command_line.h"

#include <CLI/CLI.hpp>

#include "bench/driver/workers.h"
#include "bench/workloads/directory_tree.h"
#include "bench/workloads/workloads.h"
#include "platform/runtime/core_count.h"

namespace godwit::bench {
namespace {

struct Parameter {
  const char* name;
  std::uint32_t WorkloadOptions::* field;
  std::uint32_t min;
  std::uint32_t max;
  const char* description;
};

using Options = WorkloadOptions;
constexpr std::uint32_t kMaxCount = 100'000'000;
constexpr std::uint32_t kMebibyte = 1 << 20;

constexpr Parameter kClients{"--clients", &Options::client_count, 1, 1'000'000, "Connections"};
constexpr Parameter kFiles{"--files", &Options::file_count, 1, kMaxCount, "Files, in total"};
constexpr Parameter kDirectoryFiles{"--files", &Options::file_count, 1, 4'000'000,
                                    "Files per directory"};
constexpr Parameter kFileSize{"--file-size", &Options::file_size, 1, UINT32_MAX, "Bytes per file"};
constexpr Parameter kRequestSize{"--request-size", &Options::request_size, 1, kMebibyte,
                                 "Bytes per request"};
constexpr Parameter kHandles{"--handles", &Options::handle_count, 0, kMaxCount,
                             "Handles that stay open, in total"};
constexpr Parameter kRootHandles{"--root-handles", &Options::root_handle_count, 0, kMaxCount,
                                 "Handles of the share's root, in total"};
constexpr Parameter kHotClients{"--hot-clients", &Options::hot_client_count, 0, kMaxCount,
                                "Clients that use the same file"};
constexpr Parameter kHeldRanges{"--held-ranges", &Options::held_range_count, 0, kMaxCount,
                                "Locks that stay held, in total"};
constexpr Parameter kRate{"--rate", &Options::requests_per_second, 1, kMaxCount,
                          "Requests per second, in total"};
constexpr Parameter kSurgeRate{"--surge-rate", &Options::surge_requests_per_second, 1, kMaxCount,
                               "Requests per second during --duration, in total"};
constexpr Parameter kServers{"--servers", &Options::server_count, 1, 512, "Server processes"};
constexpr Parameter kQueueDepth{"--queue-depth", &Options::queue_depth, 1, 64,
                                "Outstanding requests per client"};
constexpr Parameter kRecords{"--records", &Options::record_count, 0, kMaxCount,
                             "Files that are held deny-all, in total"};
constexpr Parameter kSaveRate{"--rate", &Options::requests_per_second, 0, kMaxCount,
                              "Saves per second, in total; 0 saves as fast as possible"};
constexpr Parameter kReaders{"--readers", &Options::reader_count, 0, 1'000'000,
                             "Further clients, which stat, list and read"};
constexpr Parameter kWriters{"--writers", &Options::writer_count, 0, kMaxCount,
                             "Clients whose transactions write"};
constexpr Parameter kConcurrentSaveRate{"--save-rate", &Options::saves_per_second, 0, 100'000,
                                        "Saves per second by further clients, as in save-storm"};
constexpr Parameter kAssemblyUsers{"--assembly-users", &Options::assembly_user_count, 0, 1'000'000,
                                   "Further clients, which run assembly-storm after the warm-up"};
constexpr Parameter kUpdateRate{"--rate", &Options::requests_per_second, 1, kMaxCount,
                                "Updates per second, in total"};
constexpr Parameter kConcurrentUpdateRate{
    "--update-rate", &Options::updates_per_second, 0, 100'000,
    "Updates per second by further clients, as in record-updates"};
constexpr Parameter kFileRecords{"--records", &Options::record_count, 1, kMaxCount,
                                 "Records per file"};
constexpr Parameter kHotPercent{"--hot-percent", &Options::hot_percent, 0, 100,
                                "Percentage of the updates that choose their file's first record"};
constexpr Parameter kNeighborClients{"--neighbor-clients", &Options::neighbor_client_count, 1, 1000,
                                     "The neighbor's connections"};
constexpr Parameter kNeighborFiles{"--neighbor-files", &Options::neighbor_file_count, 1, kMaxCount,
                                   "Files that the neighbor scans"};

using Defaults = std::vector<std::pair<Parameter, std::uint32_t>>;

struct WorkloadDefinition {
  const char* name;
  const char* description;
  Command command;
  Defaults defaults;
  Duration duration = 10s;
};

std::vector<WorkloadDefinition> GetWorkloadDefinitions() {
  // With more servers than workers, the servers sleep and the workers spend their time waking them.
  const auto server_count = static_cast<std::uint32_t>((platform::GetCoreCount() + 1) / 2);
  const Defaults echo = {{kClients, 800}, {kServers, server_count}, {kRequestSize, 64}};
  const Defaults stream = {{kClients, 1}, {kServers, 24}, {kRequestSize, kMebibyte}};
  const Defaults office = {{kClients, 30'000},  {kHandles, 120'000}, {kRate, 150'000},
                           {kFiles, 1'000'000}, {kFileSize, 4096},   {kHotClients, 800}};
  auto office_peak = office;
  office_peak.insert(office_peak.end(),
                     {{kConcurrentSaveRate, 0}, {kAssemblyUsers, 0}, {kConcurrentUpdateRate, 0}});
  auto recovery = office;
  recovery.emplace_back(kRecords, 2'000'000);
  auto noisy_neighbor = office;
  noisy_neighbor.insert(noisy_neighbor.end(),
                        {{kNeighborClients, 1}, {kNeighborFiles, 1'000'000}, {kQueueDepth, 64}});
  auto overload = office;
  overload.emplace_back(kSurgeRate, 1'200'000);
  // clang-format off
  return {
      {"office-peak", "An office's mix of requests, at a fixed rate", MakeOfficePeak, office_peak},
      {"failover", "A node fails during office-peak", FailureCommand{}, office},
      {"recovery", "A node fails during office-peak, with many records held", FailureCommand{},
       recovery},
      {"noisy-neighbor", "One user overloads a node during the second half of office-peak",
       MakeNoisyNeighbor, noisy_neighbor, 20s},
      {"overload", "The desktops of office-peak ask for more than the cluster can serve",
       MakeOverload, overload, 60s},
      {"logon-storm", "All desktops log on at once, or those of nodes that crash", StormCommand{},
       office, 15s},
      {"rolling-restart", "All nodes restart in turn during office-peak", RestartCommand{}, office,
       60s},
      {"hot-file", "Clients lock and unlock their own ranges of one file", MakeHotFile,
       {{kClients, 800}, {kHeldRanges, 0}}},
      {"hot-open", "Clients open and close one file", MakeHotOpen,
       {{kClients, 800}, {kHandles, 3000}, {kRootHandles, 30'000}}},
      {"hot-queue", "Clients wait for the same range", MakeHotQueue, {{kClients, 800}}},
      {"private-files", "Clients open, lock, unlock and close their own files", MakePrivateFiles,
       {{kClients, 800}, {kFiles, 100'000}}},
      {"assembly-storm", "Clients arrive during --duration and load the same files",
       MakeAssemblyStorm, {{kClients, 800}, {kFiles, kAssemblyPartCount},
                           {kFileSize, kAssemblyPartSize}}, 5s},
      {"first-listing", "Clients list directories that no node has read", MakeFirstListing,
       {{kClients, 1}, {kDirectoryFiles, 10'000}}},
      {"save-storm", "Clients save documents as Word, Excel and AutoCAD do", MakeSaveStorm,
       {{kClients, 800}, {kSaveRate, 10'000}, {kReaders, 200}, {kFiles, 100'000},
        {kFileSize, kSavedDocumentSize}}},
      {"shared-database", "Clients run SQLite's lock protocol on one file", MakeSharedDatabase,
       {{kClients, 800}, {kRate, 100'000}, {kWriters, 4}, {kFileSize, 16 * kMebibyte}}},
      {"record-updates", "Clients lock, read, write and unlock the records of shared files",
       MakeRecordUpdates,
       {{kClients, kDatabaseClientCount}, {kUpdateRate, 2500}, {kFiles, 1},
        {kFileRecords, kDatabaseRecordCount}, {kRequestSize, kDatabaseRecordSize},
        {kHotPercent, kHotRecordPercent}}},
      {"bulk-io", "Sequential writes, then reads", MakeBulkIo,
       {{kClients, 1}, {kFileSize, 256 * kMebibyte}, {kRequestSize, kMebibyte}, {kQueueDepth, 4}}},
      {"persistent", "Clients commit small transactions", MakePersistent, {{kClients, 256}}},
      {"echo", "Roofline: bare TCP echo", RooflineProtocol{.has_replies = true}, echo},
      {"open-loop-echo", "Roofline: bare TCP echo at a fixed rate",
       RooflineProtocol{.has_replies = true},
       {{kClients, 30'000}, {kRate, 150'000}, {kServers, 24}, {kRequestSize, 64}}},
      {"tls-echo", "Roofline: bare TLS echo",
       RooflineProtocol{.has_tls = true, .has_replies = true}, echo},
      {"stream", "Roofline: bare TCP stream", RooflineProtocol{}, stream},
      {"tls-stream", "Roofline: bare TLS stream", RooflineProtocol{.has_tls = true}, stream},
  };
  // clang-format on
}

void AddSecondsOption(CLI::App& command, const std::string& name, Duration& duration,
                      Duration default_duration, double min_seconds,
                      const std::string& description) {
  constexpr double kMaxSeconds = 86'400;
  const auto set_duration = [&duration](double seconds) {
    duration = std::chrono::round<Duration>(seconds * 1s);
  };
  command.add_option_function<double>(name, set_duration, description)
      ->check(CLI::Range(min_seconds, kMaxSeconds).description(""))
      ->default_str(std::to_string(default_duration / 1s));
}

// The first choice must be the default of what `set_value` sets.
template <typename Value>
void AddChoiceOption(CLI::App& command, const std::string& name,
                     const std::vector<std::pair<std::string, Value>>& choices,
                     const std::function<void(Value)>& set_value, const std::string& description) {
  const std::map<std::string, Value> values(choices.begin(), choices.end());
  command
      .add_option_function<std::string>(
          name, [=](const std::string& choice) { set_value(values.at(choice)); }, description)
      ->check(CLI::IsMember(values))
      ->default_str(choices.front().first);
}

void AddFailureOptions(CLI::App& command, CommandLine& result) {
  AddChoiceOption<int>(
      command, "--fault", {{"kill", SIGKILL}, {"pause", SIGSTOP}, {"external", 0}, {"none", 0}},
      [&result](int number) { std::get<FailureCommand>(result.command).signal_number = number; },
      "How the node fails");
  command.add_option_function<std::uint32_t>(
      "--failed-node",
      [&result](std::uint32_t id) { std::get<FailureCommand>(result.command).failed_node_id = id; },
      "ID of the node that fails [the recovery master]");
  command.add_flag_callback(
      "--public-addresses",
      [&result] { std::get<FailureCommand>(result.command).uses_public_addresses = true; },
      "SMB clients use the nodes' public addresses, and reconnect to the same one");
}

bool IsWorkload(const Command& command, WorkloadFactory factory) {
  const auto* actual_factory = std::get_if<WorkloadFactory>(&command);
  return actual_factory != nullptr && *actual_factory == factory;
}

void AddTreeOption(CLI::App& command, CommandLine& result, bool is_always_deep) {
  std::map<std::string, TreeShape> shapes;
  for (const TreeShape shape : {TreeShape::kFlat, TreeShape::kDeep, TreeShape::kSingle}) {
    shapes.emplace(GetShapeName(shape), shape);
  }
  const CLI::Option* option =
      command.add_option("--tree", "How the files are divided among directories")
          ->type_name("TEXT")
          ->check(CLI::IsMember(shapes))
          ->default_str(is_always_deep ? "deep" : "flat, or deep over SMB");
  // It runs when the common options have been parsed too.
  command.final_callback([&result, option, shapes, is_always_deep] {
    const bool is_deep = is_always_deep || result.protocol == Protocol::kSmb;
    const TreeShape default_shape = is_deep ? TreeShape::kDeep : TreeShape::kFlat;
    result.options.tree_shape =
        option->empty() ? default_shape : shapes.at(option->as<std::string>());
  });
}

void AddWorkloadCommand(CLI::App& run, const WorkloadDefinition& workload, CommandLine& result) {
  CLI::App& command = *run.add_subcommand(workload.name, workload.description);
  command.footer("`godwit-bench --help` lists the common options, such as --json.");
  command.preparse_callback([&result, workload](std::size_t /*argument_count*/) {
    result.command = workload.command;
    result.options.duration = workload.duration;
    if (IsWorkload(workload.command, MakeNoisyNeighbor)) result.options.noise = Noise::kFlood;
    for (const auto& [parameter, value] : workload.defaults) {
      result.options.*parameter.field = value;
    }
  });
  for (const auto& [parameter, default_value] : workload.defaults) {
    command.add_option(parameter.name, result.options.*parameter.field, parameter.description)
        ->check(CLI::Range(parameter.min, parameter.max).description(""))
        ->default_str(std::to_string(default_value));
  }
  AddSecondsOption(command, "--duration", result.options.duration, workload.duration, 0.01,
                   "Seconds to measure");
  AddSecondsOption(command, "--warmup", result.options.warmup_duration,
                   result.options.warmup_duration, 0, "Seconds of load before the measurement");
  command.add_option("--seed", result.options.seed, "Seed of the workload's random choices")
      ->capture_default_str();
  const bool is_failure = std::holds_alternative<FailureCommand>(workload.command);
  const bool is_save_storm = IsWorkload(workload.command, MakeSaveStorm);
  if (is_failure) AddFailureOptions(command, result);
  const bool is_storm = std::holds_alternative<StormCommand>(workload.command);
  if (is_storm) {
    AddChoiceOption<std::uint32_t>(
        command, "--event", {{"logon", 0}, {"crash", 3}, {"restart", 1}},
        [&result](std::uint32_t stride) { result.command = StormCommand{stride}; },
        "All log on, a third of the nodes are killed, or all nodes are");
  }
  const bool is_noisy = IsWorkload(workload.command, MakeNoisyNeighbor);
  if (is_noisy) {
    AddChoiceOption<Noise>(
        command, "--noise",
        {{"flood", Noise::kFlood}, {"bulk", Noise::kBulk}, {"scan", Noise::kScan}},
        [&result](Noise noise) { result.options.noise = noise; }, "What the neighbor does");
  }
  if (is_storm || is_noisy || std::holds_alternative<RestartCommand>(workload.command)) {
    AddTreeOption(command, result, /*is_always_deep=*/true);
  } else if (is_failure || is_save_storm || IsWorkload(workload.command, MakeOfficePeak)) {
    AddTreeOption(command, result, /*is_always_deep=*/is_save_storm);
  }
  if (IsWorkload(workload.command, MakeSharedDatabase) ||
      IsWorkload(workload.command, MakeRecordUpdates)) {
    command.add_flag("--one-node", result.options.uses_one_node,
                     "Connect all of the database's clients to the first node");
  }
}

void AddHostOptions(CLI::App& app, CommandLine& result) {
  CLI::Option* hosts = app.add_option("--hosts", result.host_count,
                                      "Hosts among which the clients are divided, with this one")
                           ->check(CLI::Range(2, 1024).description(""));
  CLI::Option* listen = app.add_option("--listen", result.listen_address,
                                       "ADDRESS:PORT at which the other --hosts join this one")
                            ->needs(hosts);
  hosts->needs(listen);
  app.add_option("--join", result.join_address, "The --listen of the host that coordinates the run")
      ->excludes(listen);
}

// The other commands signal local processes, or their clients share memory.
bool CanUseSeveralHosts(const Command& command) {
  if (const auto* failure = std::get_if<FailureCommand>(&command)) {
    return failure->signal_number == 0;
  }
  return std::holds_alternative<ReplayCommand>(command) ||
         (std::holds_alternative<WorkloadFactory>(command) && !IsWorkload(command, MakePersistent));
}

}  // namespace

CommandLine ParseCommandLine(int argc, char** argv) {
  CommandLine result;
  CLI::App app("Puts load on a Godwit cluster, and checks the answers.", "godwit-bench");
  app.fallthrough();
  app.add_option("--config", result.config_path, "The cluster's client.toml")
      ->envname("GODWIT_CONFIG");
  app.add_flag("--json", result.has_json_output, "Print the results as one JSON object");
  const std::map<std::string, Protocol> protocols = {{"native", Protocol::kNative},
                                                     {"smb", Protocol::kSmb}};
  app.add_option_function<std::string>(
         "--protocol", [&](const std::string& name) { result.protocol = protocols.at(name); },
         "What the clients speak")
      ->check(CLI::IsMember(protocols))
      ->default_str("native");
  app.add_option("--users", result.user_count, "Ordinary users as which the SMB clients log on")
      ->check(CLI::Range(1, 1000).description(""))
      ->capture_default_str();
  app.add_option("--leases", result.requests_leases,
                 "Whether SMB clients ask for leases: yes or no")
      ->default_str("yes");
  app.add_option("--durable", result.requests_durability,
                 "Whether SMB clients ask for a durable handle with each lease: yes or no")
      ->default_str("yes");
  app.add_option("--timeline-ms", result.timeline_period_ms,
                 "Also report the latency in each period of this length");
  app.add_option("--history", result.history_path,
                 "Write each request and its answer to this file");
  app.add_option("--workers", result.worker_count,
                 "Client processes [a quarter to three quarters of the cores, by workload]")
      ->check(CLI::Range(1, 4096).description(""));
  result.setup_worker_count = static_cast<std::uint32_t>(platform::GetCoreCount());
  app.add_option("--setup-workers", result.setup_worker_count,
                 "Processes that create files [one per core]")
      ->check(CLI::Range(1, 4096).description(""));
  app.add_flag("--by-node", result.has_node_results, "Also report each node's requests");
  AddHostOptions(app, result);
  CLI::Option* share_directory = app.add_option_function<std::string>(
      "--share-directory", [&](const std::string& path) { result.share_directory = path; },
      "Directory of the share `data`, in which the set-up creates files directly; \"\" creates "
      "them through the cluster [storage/data beside --config, if it exists]");
  CLI::Option* smb_user = app.add_option("--smb-user", result.smb_user, "The user of --smb-server");
  app.add_option("--smb-password", result.smb_password, "That user's password")
      ->envname("GODWIT_BENCH_PASSWORD");
  app.add_option_function<std::vector<std::string>>(
         "--smb-server",
         [&](const std::vector<std::string>& servers) {
           result.smb_servers = servers;
           result.protocol = Protocol::kSmb;
         },
         "ADDRESS:PORT of each node of another SMB server, to measure instead of --config")
      ->allow_extra_args(false)
      ->needs(share_directory, smb_user);

  CLI::App& run = *app.add_subcommand("run", "Run a workload");
  for (const auto& workload : GetWorkloadDefinitions()) AddWorkloadCommand(run, workload, result);
  run.require_subcommand(1);

  app.add_subcommand("replay", "Replay a trace")
      ->add_option_function<std::string>(
          "TRACE", [&](const std::string& path) { result.command = ReplayCommand{path}; },
          "A JSON Lines file")
      ->required()
      ->check(CLI::ExistingFile);

  app.add_subcommand("hold", "Keep files open until SIGTERM")
      ->add_option_function<std::uint32_t>(
          "--records", [&](std::uint32_t count) { result.command = HoldCommand{count}; },
          "Files, in total")
      ->required()
      ->check(CLI::Range(0U, kMaxCount));
  app.require_subcommand(1);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error) == 0 ? 0 : kErrorExitCode);
  }
  if (result.protocol == Protocol::kSmb && IsWorkload(result.command, MakePersistent)) {
    ExitWithError("--protocol smb is invalid for `persistent`; SMB has no transactions");
  }
  if ((result.host_count > 1 || !result.join_address.empty()) &&
      !CanUseSeveralHosts(result.command)) {
    ExitWithError(
        "--hosts and --join exclude the rooflines, `persistent`, `logon-storm`, `rolling-restart`, "
        "`hold`, and a --fault other than external or none");
  }
  // Only SMB clients have users of their own.
  const bool needs_users = std::holds_alternative<StormCommand>(result.command) ||
                           std::holds_alternative<RestartCommand>(result.command) ||
                           IsWorkload(result.command, MakeNoisyNeighbor);
  if (needs_users) result.protocol = Protocol::kSmb;
  const bool needs_cluster =
      needs_users || std::holds_alternative<FailureCommand>(result.command) ||
      std::holds_alternative<HoldCommand>(result.command) || result.share_directory == "";
  if (!result.smb_servers.empty() && needs_cluster) {
    ExitWithError(
        "--smb-server needs a --share-directory, and excludes `failover`, `recovery`, "
        "`logon-storm`, `rolling-restart`, `noisy-neighbor` and `hold`");
  }
  return result;
}

}  // namespace godwit::bench
