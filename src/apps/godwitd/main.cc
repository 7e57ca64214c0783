#include <cstdlib>
#include <filesystem>

#include <CLI/CLI.hpp>
#include <unistd.h>

#include "apps/godwitd/daemon.h"
#include "audit/segment_writer.h"
#include "cluster_log/cluster_log.h"
#include "intent_log/log_directory.h"
#include "persistent/rollback.h"
#include "platform/storage/linux_file_system.h"
#include "platform/storage/space_usage.h"
#include "platform/storage/sqlite_replica.h"
#include "platform/tls/random.h"

namespace godwit::daemon {
namespace {

// Restarting the daemon cannot repair its command line or its configuration.
constexpr int kUsageExitStatus = 2;

struct Arguments {
  std::string configuration_path;
  bool should_check = false;
  bool should_create_cluster = false;
  bool should_recover = false;
  bool should_remount = false;
};

int ReportError(const std::string& message, int exit_status) {
  fmt::print(stderr, "{}\n", message);
  return exit_status;
}

// The audit log is in the cluster directory, and shares its losses.
Result<void, std::string> RecordAuditGap(FileSystem& file_system,
                                         const Configuration& configuration, std::string cause) {
  const WallTime now = std::chrono::system_clock::now();
  const audit::Event gap{.type = audit::kGapType, .detail = std::move(cause), .time = now};
  const auto written =
      audit::SegmentWriter({configuration.node_id, Incarnation{platform::GenerateRandomInteger()}},
                           configuration.node.membership.cluster_directory,
                           configuration.node.audit.max_node_size)
          .WriteEvents(file_system, {&gap, 1}, audit::SegmentWriter::Durability::kEnded, now);
  return written.map_error([](std::errc error) {
    return "cannot record the gap in the audit log: " + std::make_error_code(error).message();
  });
}

// Returns an empty image if the node has no readable replica.
persistent::Replica::Image ReadReplica(const std::filesystem::path& state_directory) {
  platform::SqliteReplica replica(state_directory);
  if (!replica.Exists()) return {};
  return replica.LoadImage().value_or(persistent::Replica::Image());
}

int CreateCluster(const Configuration& configuration) {
  const std::string& directory = configuration.node.membership.cluster_directory;
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  cluster_log::ClusterLog log(*file_system, directory);
  const std::uint64_t id = platform::GenerateRandomInteger();
  // A cluster directory that replaces a lost one must not admit the nodes that were removed.
  const persistent::Replica::Image replica = ReadReplica(configuration.state_directory);
  const auto state =
      log.CreateCluster(id, replica.last_view.modes).and_then([&] { return log.ReadState(); });
  if (!state) return ReportError(state.error().message, EXIT_FAILURE);
  // The continuation comes last, because a repetition after it does nothing.
  if (persistent::ReplacesLogOf(*state, replica)) {
    const auto recorded =
        RecordAuditGap(*file_system, configuration, "the cluster directory was created anew");
    if (!recorded) return ReportError(recorded.error(), EXIT_FAILURE);
    const auto continued =
        persistent::ContinueReplacedLog(*file_system, directory, *state, replica);
    if (!continued) return ReportError(continued.error().message, EXIT_FAILURE);
  }
  fmt::print("The cluster directory {:?} is initialized.{}\n", directory,
             persistent::DescribeRetainedModes(state->view.modes));
  return EXIT_SUCCESS;
}

// A client may have cancelled such a deletion since. The intent of a rename removes no content.
Result<void, std::string> RemoveDeletionIntents(FileSystem& file_system,
                                                const std::string& cluster_directory) {
  const auto result = intent_log::EndStoredIntents(file_system, cluster_directory,
                                                   intent_log::IntentKind::kDeletion);
  return result.map_error([](std::errc error) {
    return "cannot remove the reverted intents of deletions: " +
           std::make_error_code(error).message();
  });
}

int RecoverFromRollback(const Configuration& configuration) {
  const auto file_system = platform::CreateLinuxFileSystem(nullptr);
  const std::string& directory = configuration.node.membership.cluster_directory;
  platform::SqliteReplica replica(configuration.state_directory);
  const auto report =
      persistent::RecoverFromRollback(*file_system, directory, replica, configuration.node_id, [&] {
        // This precedes the last step, after which the command cannot be repeated.
        return RemoveDeletionIntents(*file_system, directory).and_then([&] {
          return RecordAuditGap(*file_system, configuration,
                                "the cluster directory was rolled back");
        });
      });
  if (!report) return ReportError(report.error(), EXIT_FAILURE);
  fmt::print("{}\n", *report);
  return EXIT_SUCCESS;
}

int RemountStorage(const platform::HostOptions& options) {
  if (options.mount_paths.empty()) return EXIT_SUCCESS;
  platform::EventLoop loop;
  platform::ProcessLauncher launcher(loop);
  Result<void, std::string> result;
  const auto run_agent = [&]() -> Task<> {
    result = co_await launcher.RunCommand(platform::BuildMountCommand(options, "remount"));
    loop.Stop();
  };
  TaskScope tasks;
  loop.Post([&] { tasks.Spawn(run_agent()); });
  loop.Run();
  return result ? EXIT_SUCCESS : ReportError(result.error(), EXIT_FAILURE);
}

int RunCommand(const Arguments& arguments) {
  auto configuration = ReadConfiguration(arguments.configuration_path);
  if (!configuration) return ReportError(configuration.error(), kUsageExitStatus);
  const auto credentials =
      (arguments.should_check ? LoadVerifiedNodeCredentials : LoadNodeCredentials)(*configuration);
  if (!credentials) {
    return ReportError(arguments.configuration_path + ": " + credentials.error(), kUsageExitStatus);
  }
  if (arguments.should_check) {
    fmt::print("The configuration is valid: node_id={} node_count={} cluster.name={:?}\n",
               configuration->node_id, configuration->peer_endpoints.size(),
               configuration->cluster_name);
    return EXIT_SUCCESS;
  }
  if (arguments.should_create_cluster) return CreateCluster(*configuration);
  if (arguments.should_recover) return RecoverFromRollback(*configuration);
  if (arguments.should_remount) return RemountStorage(configuration->host);
  if (getpid() == 1) {
    return ReportError(
        "pid=1 is invalid, because the kernel ignores the kill timer of an init process; expected "
        "a supervisor as the parent",
        kUsageExitStatus);
  }
  const auto budget = ComputeDescriptorBudget(
      RaiseDescriptorLimit(), configuration->peer_endpoints.size(), configuration->io_thread_count);
  if (!budget) return ReportError(budget.error(), kUsageExitStatus);
  if (const auto dropped = platform::DropQuotaExemption(); !dropped) {
    return ReportError(
        "cannot drop CAP_SYS_RESOURCE: " + std::make_error_code(dropped.error()).message(),
        EXIT_FAILURE);
  }
  // Resolved now, so that a restart after an upgrade runs the new program.
  configuration->host.restart_arguments = {std::filesystem::read_symlink("/proc/self/exe"),
                                           "--config", arguments.configuration_path};
  RunDaemon(*configuration, *credentials, *budget);
}

}  // namespace
}  // namespace godwit::daemon

int main(int argc, char** argv) {
  godwit::daemon::Arguments arguments;
  CLI::App app("Runs one node of a Godwit cluster.", "godwitd");
  app.set_version_flag("--version", GODWIT_VERSION);
  app.add_option("--config", arguments.configuration_path, "The node's TOML file")
      ->type_name("FILE")
      ->required();
  app.add_flag("--check", arguments.should_check, "Validate the configuration and exit");
  app.add_flag("--create-cluster", arguments.should_create_cluster,
               "Initialize cluster.directory and exit; needed once per cluster")
      ->excludes("--check");
  app.add_flag("--recover-from-rollback", arguments.should_recover,
               "Restore a rolled-back cluster.directory from this node's replica and exit")
      ->excludes("--check", "--create-cluster");
  app.add_flag("--remount", arguments.should_remount,
               "Under fencing = \"cephfs\", mount the storage anew and exit; for the systemd unit")
      ->excludes("--check", "--create-cluster");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : godwit::daemon::kUsageExitStatus;
  }
  return godwit::daemon::RunCommand(arguments);
}
