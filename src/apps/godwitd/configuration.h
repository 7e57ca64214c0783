#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>

#include <spdlog/common.h>

#include "frontend/smb/options.h"
#include "node/node.h"
#include "platform/host/linux_host.h"
#include "platform/network/endpoint.h"
#include "platform/network/network_interface.h"
#include "platform/runtime/core_count.h"
#include "platform/tls/tls_context.h"

namespace godwit::daemon {

struct BootstrapSettings {
  std::string administrator;
  std::filesystem::path password_file;
  std::map<std::string, std::filesystem::path> shares;
};

// Each command is a program's path and its arguments, or empty.
struct HookSettings {
  friend bool operator==(const HookSettings&, const HookSettings&) = default;

  std::vector<std::string> monitor_command;
  std::vector<std::string> event_command;
  Duration monitor_interval = 15s;
  Duration timeout = 30s;
};

struct HealthLimits {
  std::int64_t min_free_space_percent = 5;
  Duration slow_storage_time = 500ms;
};

// One node's configuration file; see docs/configuration.md. Paths are absolute.
struct Configuration {
  std::filesystem::path path;
  std::map<std::string, std::string> file_values;  // See SettingsFile::ListValues.
  NodeId node_id{};
  std::filesystem::path state_directory;
  spdlog::level::level_enum log_level = spdlog::level::info;
  platform::LogFormat log_format = platform::LogFormat::kText;
  std::size_t io_thread_count = platform::ChooseIoThreadCount(/*node_count=*/1);
  std::optional<platform::Endpoint> monitoring_endpoint;
  HealthLimits health;
  HookSettings hooks;
  std::string help_desk_group;  // Empty if there is none.
  std::string cluster_name = "godwit";
  std::filesystem::path secret_file;
  // Each has every node.
  std::map<NodeId, platform::Endpoint> peer_endpoints;
  std::map<NodeId, platform::Endpoint> control_endpoints;
  std::map<NodeId, platform::Endpoint> client_endpoints;
  bool has_public_interface = false;
  // Every public address, on this node's public_interface. Empty with the loopback backend.
  std::map<std::string, platform::InterfaceAddress> interface_addresses;
  platform::TlsFiles tls;
  platform::HostOptions host;
  node::Options node;
  frontend::smb::Options smb;
  std::set<std::uint16_t> smb_ports;
  std::optional<BootstrapSettings> bootstrap;
};

// Reads no other file. The error has one line per problem, with the file, key and expected value.
Result<Configuration, std::string> ReadConfiguration(const std::filesystem::path& path);

}  // namespace godwit::daemon
