#include <algorithm>
#include <filesystem>
#include <fstream>

#include <fmt/format.h>

#include "bench/checker/checker.h"
#include "bench/command_line.h"
#include "bench/driver/cluster_control.h"
#include "bench/driver/data_set_builder.h"
#include "bench/driver/run_workload.h"
#include "bench/driver/workers.h"
#include "bench/workloads/failure.h"
#include "bench/workloads/rolling_restart.h"
#include "bench/workloads/workloads.h"
#include "platform/runtime/allocator.h"
#include "platform/runtime/core_count.h"

namespace godwit::bench {
namespace {

constexpr std::size_t kMaxClientsPerWorker = 4000;
constexpr std::size_t kMaxRatePerWorker = 20'000;
constexpr std::size_t kClientsPerConcurrentWorker = 100;
constexpr std::size_t kMaxPrintedCount = 10;

// The best counts on 32 cores; see journal/runtime-costs.md.
std::size_t GetWorkerCountForLoad(const WorkloadOptions& options) {
  const std::size_t core_count = platform::GetCoreCount();
  if (const std::size_t rate = options.requests_per_second; rate > 0) {
    return std::clamp(rate / kMaxRatePerWorker + 1, core_count / 4, core_count / 2);
  }
  const bool is_roofline = options.server_count > 0;
  return is_roofline ? core_count / 2 : core_count * 3 / 4;
}

std::size_t ChooseWorkerCount(const CommandLine& command_line, std::size_t client_count) {
  const std::size_t default_count =
      std::max({GetWorkerCountForLoad(command_line.options),
                client_count / kMaxClientsPerWorker + 1, std::size_t{2}});
  return std::min(command_line.worker_count > 0 ? command_line.worker_count : default_count,
                  client_count);
}

std::filesystem::path ChooseShareDirectory(const CommandLine& command_line) {
  std::error_code ignored;
  if (const auto& directory = command_line.share_directory) {
    if (directory->empty() || std::filesystem::is_directory(*directory, ignored)) return *directory;
    ExitWithError(fmt::format("--share-directory={:?} is not a directory", *directory));
  }
  const auto directory =
      std::filesystem::path(command_line.config_path).parent_path() / "storage/data";
  return std::filesystem::is_directory(directory, ignored) ? directory : "";
}

client::Configuration LoadConfiguration(const CommandLine& command_line) {
  if (command_line.config_path.empty()) ExitWithError("--config is required");
  auto configuration = client::ReadConfiguration(command_line.config_path);
  if (!configuration) ExitWithError(configuration.error());
  return std::move(*configuration);
}

std::optional<client::Configuration> LoadConfigurationUnlessForeign(
    const CommandLine& command_line) {
  if (!command_line.smb_servers.empty()) return std::nullopt;
  return LoadConfiguration(command_line);
}

platform::Endpoint ResolveOrExit(std::string_view option_name, const std::string& address) {
  const auto endpoint = platform::Endpoint::Resolve(address);
  if (!endpoint) {
    ExitWithError(fmt::format("{}={:?} is invalid; expected ADDRESS:PORT", option_name, address));
  }
  return *endpoint;
}

HostGroup ConnectHosts(const CommandLine& command_line, const Workload& workload) {
  HostGroup hosts;
  if (!command_line.join_address.empty()) {
    hosts = HostGroup::Join(ResolveOrExit("--join", command_line.join_address));
  } else if (command_line.host_count > 1) {
    hosts = HostGroup::Listen(ResolveOrExit("--listen", command_line.listen_address),
                              command_line.host_count);
  }
  const WorkloadOptions& options = command_line.options;
  const std::string parameters =
      fmt::format("clients={} paths={} rate={} seconds={} workers={}", workload.GetClientCount(),
                  workload.GetPathCount(), options.requests_per_second,
                  (options.warmup_duration + options.duration) / 1.0s,
                  ChooseWorkerCount(command_line, workload.GetClientCount()));
  if (const std::string expected = hosts.Broadcast(parameters); parameters != expected) {
    ExitWithError(
        fmt::format("this host has {}; expected the coordinator's {:?}", parameters, expected));
  }
  return hosts;
}

Target PrepareTarget(const CommandLine& command_line,
                     const std::optional<client::Configuration>& configuration,
                     const Workload& workload, const HostGroup& hosts) {
  Target target{configuration};
  if (!configuration) {
    target.smb = {.users = {command_line.smb_user}, .password = command_line.smb_password};
    for (const std::string& server : command_line.smb_servers) {
      target.smb->servers.push_back(ResolveOrExit("--smb-server", server));
    }
  } else if (command_line.protocol == Protocol::kSmb) {
    const std::uint32_t user_count =
        std::clamp(workload.GetClientCount(), 1U, command_line.user_count);
    const bool has_neighbor = command_line.options.noise != Noise::kNone;
    target.smb = PrepareSmbAccess(*configuration, user_count + (has_neighbor ? 1 : 0), hosts);
    if (std::holds_alternative<RestartCommand>(command_line.command))
      target.smb->servers = FindPublicServers(*configuration);
    if (const auto* failure = std::get_if<FailureCommand>(&command_line.command);
        failure != nullptr && failure->uses_public_addresses) {
      target.smb->servers = FindPublicServers(*configuration);
      target.smb->has_public_addresses = true;
      if (target.smb->servers.size() != configuration->node_addresses.size()) {
        ExitWithError(fmt::format("the cluster has {} public addresses; expected one per node",
                                  target.smb->servers.size()));
      }
    }
    if (has_neighbor) {
      target.smb->separate_user = target.smb->users.back();
      target.smb->users.pop_back();
    }
  }
  if (target.smb) {
    target.smb->open_options = {command_line.requests_leases, command_line.requests_durability};
  }
  return target;
}

// Returns false if the run has failed.
bool PrintFindings(std::span<const Operation> history, const Workload& workload,
                   const RunResult& run, const CheckResult& result,
                   std::span<const Timestamp> recovery_times) {
  const auto is_unexpected_error = [&](const Operation& operation) {
    if (operation.IsUndecidedWithoutRecovery(recovery_times)) return true;
    return operation.IsError() &&
           !(operation.status == Status::kSessionLost && workload.WillReconnect(operation.client));
  };
  auto errors = history | std::views::filter(is_unexpected_error);
  for (const Operation& operation : errors | std::views::take(kMaxPrintedCount)) {
    PrintDiagnostic("error: " + DescribeOperation(operation, workload));
  }
  if (run.unexpected_loss_count > 0) {
    PrintDiagnostic(fmt::format("error: {} sessions were lost", run.unexpected_loss_count));
  }
  for (const Violation& violation : result.violations | std::views::take(kMaxPrintedCount)) {
    PrintDiagnostic("violation: " + DescribeViolation(violation, history, workload));
  }
  return errors.empty() && run.unexpected_loss_count == 0 && result.violations.empty();
}

void WriteHistory(const std::string& path, std::span<const Operation> history,
                  const DataSet& data_set) {
  std::ofstream output(path);
  for (const Operation& operation : history | std::views::filter(&Operation::IsRequest)) {
    output << DescribeOperation(operation, data_set) << '\n';
  }
  if (!output.flush()) ExitWithError(fmt::format("cannot write --history={:?}", path));
}

void PrintReport(const CommandLine& command_line, const Measurement& measurement,
                 boost::json::object report) {
  if (command_line.timeline_period_ms > 0) {
    report["timeline"] = MakeTimeline(measurement, command_line.timeline_period_ms * 1ms);
  }
  fmt::print("{}",
             command_line.has_json_output ? FormatAsJson(report) + '\n' : FormatAsText(report));
  std::fflush(stdout);
}

// Checks the answers of one workload and fills `report`. Returns false if the run has failed.
bool EvaluateRun(const WorkloadRun& run, const RunResult& result, const Target& target,
                 Timestamp start_time, boost::json::object& report) {
  const Measurement measurement{run.history.GetOperations(), result.measured_interval};
  CheckResult check =
      result.max_clock_error == Duration::zero()
          ? CheckHistory(measurement.history, run.workload)
          : CheckHistory(WidenIntervals(measurement.history, result.max_clock_error), run.workload);
  run.workload.AddViolations(measurement, check.violations);
  std::vector<Timestamp> recovery_times;
  if (target.configuration &&
      std::ranges::count(measurement.history, Status::kRetry, &Operation::status) > 0) {
    recovery_times = QueryRecoveryTimes(*target.configuration, start_time);
  }

  report = SummarizeRequests(measurement);
  report["open_latency_ms"] = SummarizeOpens(measurement);
  report["violation_count"] = check.violations.size();
  report["unchecked_count"] = check.unchecked_count;
  report["client_count"] = run.workload.GetClientCount();
  report["lost_session_count"] = result.lost_session_count;
  report["max_worker_cpu_percent"] = result.max_worker_cpu_percent;
  report["generator_delay_ms"] = SummarizeGeneratorDelays(measurement);
  if (result.max_clock_error > Duration::zero()) {
    report["max_clock_error_ms"] = ToMilliseconds(result.max_clock_error);
  }
  if (target.smb) {
    report["timeout_count"] = result.timeout_count;
    report["durable_percent"] = GetDurablePercent(measurement);
    report["reclaimed_handle_count"] = result.reclaimed_handle_count;
    report["unreclaimed_handle_count"] = result.unreclaimed_handle_count;
  }
  run.workload.AddResults(measurement, report);
  return PrintFindings(measurement.history, run.workload, result, check, recovery_times);
}

// Checks and prints the results of `runs`, of which all but the first belong to `others`. Returns
// false if one has failed.
bool ReportRuns(const CommandLine& command_line, std::span<const WorkloadRun> runs,
                std::span<const ConcurrentWorkload> others, std::span<const RunResult> results,
                const Target& target, Timestamp start_time) {
  PrintDiagnostic("checking the answers");
  boost::json::object report;
  bool has_succeeded = EvaluateRun(runs.front(), results.front(), target, start_time, report);
  for (std::size_t index = 1; index < runs.size(); ++index) {
    has_succeeded &= EvaluateRun(runs[index], results[index], target, start_time,
                                 report[others[index - 1].name].emplace_object());
  }
  const Workload& workload = runs.front().workload;
  const Measurement measurement{runs.front().history.GetOperations(),
                                results.front().measured_interval};
  if (command_line.has_node_results) {
    const std::size_t node_count =
        target.smb ? target.smb->servers.size() : command_line.options.node_count;
    report["nodes"] = SummarizeNodes(measurement, node_count, [&](std::uint32_t client) {
      return workload.GetClientId(client) % node_count;
    });
  }
  PrintReport(command_line, measurement, std::move(report));
  if (!command_line.history_path.empty()) {
    WriteHistory(command_line.history_path, measurement.history, workload);
  }
  return has_succeeded;
}

int MeasureWorkload(const CommandLine& command_line,
                    const std::optional<client::Configuration>& configuration, Workload& workload) {
  const HostGroup hosts = ConnectHosts(command_line, workload);
  const Target target = PrepareTarget(command_line, configuration, workload, hosts);
  const std::vector<ConcurrentWorkload> others = MakeConcurrentWorkloads(command_line.options);
  std::vector<History> histories(1 + others.size());
  std::vector<WorkloadRun> runs = {
      {workload, ChooseWorkerCount(command_line, workload.GetClientCount()), histories.front()}};
  for (const ConcurrentWorkload& other : others) {
    const std::size_t worker_count =
        std::min<std::size_t>(other.workload->GetClientCount() / kClientsPerConcurrentWorker,
                              platform::GetCoreCount() / 4);
    runs.push_back(
        {*other.workload, std::max<std::size_t>(worker_count, 1), histories[runs.size()]});
  }
  std::vector<std::vector<DataSetBuilder>> builders;
  for (const WorkloadRun& run : runs) {
    auto& run_builders = builders.emplace_back();
    for (const DataSet* data_set : run.workload.GetDataSets()) {
      run_builders
          .emplace_back(*data_set, target, ChooseShareDirectory(command_line), hosts,
                        command_line.setup_worker_count)
          .Build();
    }
  }

  PrintDiagnostic(fmt::format("preparing {} clients", workload.GetClientCount()));
  const Timestamp start_time = Clock::now();
  const std::vector<RunResult> results = RunWorkloads(runs, target, hosts);
  const bool has_succeeded = hosts.BroadcastFlag(
      hosts.IsCoordinator() && ReportRuns(command_line, runs, others, results, target, start_time));
  if (!has_succeeded) return kFailureExitCode;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    builders[index].front().Restore(results[index].local_history);
  }
  return 0;
}

void SetNodeCount(const client::Configuration& configuration, WorkloadOptions& options) {
  options.node_count =
      std::max(static_cast<std::uint32_t>(configuration.node_addresses.size()), 1U);
}

int RunCommand(CommandLine command_line, WorkloadFactory make_workload) {
  const auto configuration = LoadConfigurationUnlessForeign(command_line);
  if (configuration) SetNodeCount(*configuration, command_line.options);
  return MeasureWorkload(command_line, configuration, *make_workload(command_line.options));
}

int RunCommand(CommandLine command_line, StormCommand storm) {
  const client::Configuration configuration = LoadConfiguration(command_line);
  SetNodeCount(configuration, command_line.options);
  Callback inject_fault;
  if (storm.node_stride > 0) {
    const proto::ClusterStatusResponse status = QueryClusterStatus(configuration);
    std::vector<Callback> senders;
    std::uint32_t node_index = 0;
    for (const auto& node : status.nodes()) {
      if (configuration.node_addresses.contains(static_cast<NodeId>(node.id())) &&
          node_index++ % storm.node_stride == 0) {
        senders.push_back(MakeSignalSender(configuration, node, SIGKILL));
      }
    }
    inject_fault = [senders = std::move(senders)]() mutable {
      for (Callback& send_signal : senders) send_signal();
    };
  }
  return MeasureWorkload(
      command_line, configuration,
      *MakeLogonStorm(command_line.options, storm.node_stride, std::move(inject_fault)));
}

int RunCommand(CommandLine command_line, RestartCommand /*restart*/) {
  if (!command_line.requests_leases) ExitWithError("--leases no is invalid for `rolling-restart`");
  const client::Configuration configuration = LoadConfiguration(command_line);
  command_line.options.node_count =
      static_cast<std::uint32_t>(FindPublicServers(configuration).size());
  const std::string program =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("godwit");
  return MeasureWorkload(
      command_line, configuration,
      *MakeRollingRestart(command_line.options, {program, "--config", command_line.config_path,
                                                 "node", "restart", "--all"}));
}

int RunCommand(const CommandLine& command_line, const ReplayCommand& replay) {
  std::ifstream input(replay.trace_path);
  if (!input) ExitWithError(fmt::format("{}: {}", replay.trace_path, std::strerror(errno)));
  Result<Trace, std::string> trace = ParseTrace(input);
  if (!trace) ExitWithError(fmt::format("{}: {}", replay.trace_path, trace.error()));
  return MeasureWorkload(command_line, LoadConfigurationUnlessForeign(command_line),
                         *MakeReplay(std::move(*trace)));
}

int RunCommand(const CommandLine& command_line, FailureCommand failure) {
  client::Configuration configuration = LoadConfiguration(command_line);
  const proto::ClusterStatusResponse status = QueryClusterStatus(configuration);
  const std::uint32_t failed_node_id = failure.failed_node_id.value_or(status.recovery_master());
  auto& nodes = configuration.node_addresses;
  const proto::ClusterStatusResponse::Node* failed_node = nullptr;
  for (const auto& node : status.nodes()) {
    if (node.state() != "active") nodes.erase(static_cast<NodeId>(node.id()));
    if (node.id() == failed_node_id) failed_node = &node;
  }
  const auto failed_node_entry = nodes.find(static_cast<NodeId>(failed_node_id));
  if (!failed_node || failed_node_entry == nodes.end() || nodes.size() < 2) {
    ExitWithError(
        fmt::format("--config must list node {} and another node, both active", failed_node_id));
  }

  PrintDiagnostic(fmt::format("node {} will fail", failed_node_id));
  const FailureLayout layout(
      command_line.options, static_cast<std::uint32_t>(nodes.size()),
      static_cast<std::uint32_t>(std::distance(nodes.begin(), failed_node_entry)));
  FailureActions actions{
      .query_recoveries = [&] { return QueryRecoveries(configuration, status.generation()); }};
  if (failure.signal_number != 0) {
    actions.inject_fault = MakeSignalSender(configuration, *failed_node, failure.signal_number);
  }
  const auto workload = MakeFailureWorkload(command_line.options, layout, std::move(actions));
  return MeasureWorkload(command_line, configuration, *workload);
}

int RunCommand(const CommandLine& command_line, HoldCommand hold) {
  const client::Configuration configuration = LoadConfiguration(command_line);
  const auto node_count = static_cast<std::uint32_t>(configuration.node_addresses.size());
  const auto workload = MakeHold(hold.record_count, std::max(node_count, 1U));
  const HostGroup hosts;
  const Target target = PrepareTarget(command_line, configuration, *workload, hosts);
  DataSetBuilder(*workload, target, ChooseShareDirectory(command_line), hosts,
                 command_line.setup_worker_count)
      .Build();
  StopHoldOnSignals();
  History history;
  const WorkloadRun run{*workload, ChooseWorkerCount(command_line, workload->GetClientCount()),
                        history};
  RunWorkloads({&run, 1}, target, hosts);
  return 0;
}

int RunCommand(const CommandLine& command_line, RooflineProtocol protocol) {
  const WorkloadOptions& options = command_line.options;
  History history;
  const Interval interval = RunRoofline(
      protocol, options, ChooseWorkerCount(command_line, options.client_count), history);
  const Measurement measurement{history.GetOperations(), interval};
  boost::json::object report = SummarizeRequests(measurement);
  const auto violation_count = std::ranges::count_if(
      measurement.history, [](const Operation& echo) { return echo.has_wrong_content; });
  report["violation_count"] = violation_count;
  report["client_count"] = options.client_count;
  report["mib_per_second"] = GetMebibytesPerSecond(
      measurement, protocol.has_replies ? OperationKind::kEcho : OperationKind::kWrite);
  PrintReport(command_line, measurement, std::move(report));
  return violation_count > 0 ? kFailureExitCode : 0;
}

}  // namespace
}  // namespace godwit::bench

int main(int argc, char** argv) {
  godwit::platform::ConfigureAllocator();
  const auto command_line = godwit::bench::ParseCommandLine(argc, argv);
  return std::visit(
      [&](const auto& command) { return godwit::bench::RunCommand(command_line, command); },
      command_line.command);
}
