#pragma once

#include <csignal>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "bench/workloads/options.h"
#include "bench/workloads/roofline.h"

namespace godwit::bench {

class Workload;
using WorkloadFactory = std::unique_ptr<Workload> (*)(const WorkloadOptions&);

struct ReplayCommand {
  std::string trace_path;
};

struct HoldCommand {
  std::uint32_t record_count = 0;
};

struct FailureCommand {
  std::optional<std::uint32_t> failed_node_id;  // By default the recovery master.
  int signal_number = SIGKILL;                  // Zero leaves the fault to someone else.
  bool uses_public_addresses = false;           // See SmbAccess::has_public_addresses.
};

struct StormCommand {
  // The nodes whose index is a multiple of this are killed. Zero: all clients log on instead.
  std::uint32_t node_stride = 0;
};

struct RestartCommand {};

using Command = std::variant<WorkloadFactory, RooflineProtocol, ReplayCommand, HoldCommand,
                             FailureCommand, StormCommand, RestartCommand>;

enum class Protocol : std::uint8_t { kNative, kSmb };

struct CommandLine {
  Command command;
  WorkloadOptions options;
  Protocol protocol = Protocol::kNative;
  std::uint32_t user_count = 100;  // Of the SMB clients.
  std::string config_path;
  // Of a server other than Godwit. If it is empty, so is the user.
  std::vector<std::string> smb_servers;
  std::string smb_user;
  std::string smb_password;
  std::string history_path;
  std::optional<std::string> share_directory;
  std::uint32_t worker_count = 0;  // Zero selects it from the core count.
  std::uint32_t setup_worker_count = 0;
  // The coordinator of several hosts listens on this address, and the others join it.
  std::string listen_address;
  std::string join_address;
  std::uint32_t host_count = 1;
  std::uint32_t timeline_period_ms = 0;
  bool requests_leases = true;
  bool requests_durability = true;
  bool has_json_output = false;
  bool has_node_results = false;
};

// Exits after printing the help or an error.
CommandLine ParseCommandLine(int argc, char** argv);

}  // namespace godwit::bench
