#include "apps/godwitd/configuration.h"

#include <algorithm>
#include <set>

#include "apps/godwitd/memory_budget.h"
#include "apps/godwitd/tunables.h"
#include "base/parse_integer.h"
#include "file_store/names.h"
#include "platform/host/setting.h"

namespace godwit::daemon {
namespace {

using membership::FencingMethod;
using platform::Setting;
using platform::SettingsFile;

constexpr char kCephFsAgentName[] = "godwit-cephfs-agent";

NodeId ReadNodeId(const Setting& setting) {
  return static_cast<NodeId>(setting.GetInteger(0, kMaxNodeCount - 1));
}

std::vector<std::string> ReadCommand(const Setting& setting) {
  std::vector<std::string> command;
  for (const Setting& argument : setting.GetElements()) {
    command.push_back(command.empty() ? argument.GetPath().string() : argument.GetString());
  }
  return command;
}

void ReadFencing(const Setting& cluster, Configuration& configuration) {
  FencingMethod& method = configuration.node.membership.fencing_method;
  if (const Setting fencing = cluster["fencing"]; fencing.IsPresent()) {
    if (fencing.GetString() == "storage") {
      fencing.ReportError(
          R"("cephfs", or "command" with a fence agent. "storage" was removed, because a dead )"
          "node's write could overwrite saved data; stop all nodes and change it on each");
    }
    method = fencing.GetEnumerator<FencingMethod>({"process", "command", "cephfs"});
  }
  std::vector<std::string>& agent = configuration.host.fence_agent;
  agent = ReadCommand(cluster["fence_agent"]);
  if (method == FencingMethod::kCommand && agent.empty()) {
    cluster["fence_agent"].ReportError("an array of the agent's path and arguments");
  } else if (method == FencingMethod::kProcess && !agent.empty()) {
    cluster["fencing"].ReportError(R"("command", because cluster.fence_agent is set)");
  }
  std::vector<std::string>& mount_paths = configuration.host.mount_paths;
  for (const Setting& path : cluster["cephfs_mounts"].GetElements()) {
    mount_paths.push_back(path.GetPath());
  }
  if (method == FencingMethod::kCephFs) {
    configuration.node.membership.cephfs_mounts = mount_paths;
    mount_paths.push_back(configuration.node.membership.cluster_directory);
    if (agent.empty()) {
      agent = {std::filesystem::read_symlink("/proc/self/exe").replace_filename(kCephFsAgentName)};
    }
  } else if (!mount_paths.empty()) {
    cluster["fencing"].ReportError(R"("cephfs", because cluster.cephfs_mounts is set)");
  }
}

void ReadCluster(const Setting& cluster, Configuration& configuration) {
  if (const Setting name = cluster["name"]; name.IsPresent()) {
    configuration.cluster_name = name.GetString();
  }
  configuration.node.membership.cluster_directory = cluster["directory"].GetPath();
  configuration.secret_file = cluster["secret_file"].GetPath();
  ReadFencing(cluster, configuration);
}

void ReadNodes(const Setting& nodes, Configuration& configuration) {
  std::set<std::string> used_endpoints;
  const auto read_endpoint = [&](const Setting& setting) {
    const platform::Endpoint endpoint = setting.GetEndpoint();
    if (!used_endpoints.insert(endpoint.ToString()).second) {
      setting.ReportError("an address and port that no other key has");
    }
    if (endpoint.GetAddress() == "0.0.0.0" || endpoint.GetAddress() == "::") {
      setting.ReportError("an address at which other hosts reach the node");
    }
    return endpoint;
  };
  std::vector<NodeId>& ids = configuration.node.membership.node_ids;
  for (const Setting& node : nodes.GetElements()) {
    const auto id = ReadNodeId(node["id"]);
    if (configuration.peer_endpoints.contains(id)) node["id"].ReportError("a unique ID");
    ids.push_back(id);
    configuration.peer_endpoints[id] = read_endpoint(node["peer_address"]);
    configuration.control_endpoints[id] = read_endpoint(node["control_address"]);
    configuration.client_endpoints[id] = read_endpoint(node["client_address"]);
    configuration.node.client_addresses[id] = configuration.client_endpoints[id].ToString();
    for (const auto& [key, value] : node["fence_parameters"].GetEntries()) {
      configuration.host.fence_parameters[id][key] = value.GetString();
    }
  }
  std::ranges::sort(ids);
  if (ids.empty()) nodes.ReportError("one [[nodes]] table per node");
}

// The nodes of one host pause together, so none of them can declare another dead meanwhile.
bool MaySpanHosts(const Configuration& configuration) {
  const FencingMethod method = configuration.node.membership.fencing_method;
  if (method != FencingMethod::kCephFs) return method == FencingMethod::kCommand;
  return std::ranges::any_of(configuration.control_endpoints, [](const auto& entry) {
    const std::string address = entry.second.GetAddress();
    return !address.starts_with("127.") && address != "::1";
  });
}

// Accepts "ADDRESS/PREFIX_LENGTH".
std::optional<platform::InterfaceAddress> ParsePublicAddress(std::string_view text) {
  const std::size_t slash = text.find('/');
  const auto address = platform::Endpoint::Parse(text.substr(0, slash), /*port=*/0);
  if (!address || slash == std::string_view::npos) return std::nullopt;
  const auto length = ParseInteger<std::uint8_t>(text.substr(slash + 1)).value_or(0);
  if (length == 0 || length > 8 * address->GetAddressBytes().size()) return std::nullopt;
  return platform::InterfaceAddress{.address = *address, .prefix_length = length};
}

void ReadPublicAddresses(const Setting& root, Configuration& configuration) {
  // Moving an address would take a node's fixed endpoints with it.
  std::set<std::string> used_addresses{"0.0.0.0", "::"};
  for (const auto& endpoints : {configuration.peer_endpoints, configuration.control_endpoints,
                                configuration.client_endpoints}) {
    for (const auto& [id, endpoint] : endpoints) used_addresses.insert(endpoint.GetAddress());
  }
  addresses::Options& options = configuration.node.addresses;
  options.cluster_directory = configuration.node.membership.cluster_directory;
  const Setting interface = root["public_interface"];
  configuration.has_public_interface = interface.IsPresent();
  for (const Setting& node : root["nodes"].GetElements()) {
    for (const Setting& setting : node["public_addresses"].GetElements()) {
      auto parsed = ParsePublicAddress(setting.GetString());
      if (!parsed) {
        setting.ReportError(R"(an address and a prefix length, such as "192.0.2.100/24")");
        continue;
      }
      const std::string address = parsed->address.GetAddress();
      if (!used_addresses.insert(address).second) {
        setting.ReportError("an address that no other key has");
      }
      options.home_nodes[address] = ReadNodeId(node["id"]);
      if (interface.IsPresent()) {
        parsed->interface_name = interface.GetString();
        configuration.interface_addresses[address] = *parsed;
      } else if (!address.starts_with("127.")) {
        interface.ReportError("an interface name, because a public address is not in 127.0.0.0/8");
      }
    }
  }
}

BootstrapSettings ReadBootstrap(const Setting& bootstrap) {
  BootstrapSettings settings{.administrator = bootstrap["administrator"].GetString(),
                             .password_file = bootstrap["password_file"].GetPath()};
  for (const auto& [name, directory] : bootstrap["shares"].GetEntries()) {
    settings.shares[name] = directory.GetPath();
  }
  return settings;
}

void ReadRecords(const Setting& table, records::Options& options) {
  if (const Setting depth = table["pipeline_depth"]; depth.IsPresent()) {
    options.pipeline_depth = depth.GetInteger(1, 64);
  }
  if (const Setting delegations = table["delegations"]; delegations.IsPresent()) {
    options.has_delegations = delegations.GetBoolean();
  }
}

void ReadSmb(const Setting& table, Configuration& configuration) {
  if (!table.IsPresent()) return;
  // These ports are bound on every address.
  const auto read_free_port = [&](const Setting& setting) {
    const auto port = static_cast<std::uint16_t>(setting.GetInteger(1, 65535));
    for (const auto& [id, endpoint] : configuration.client_endpoints) {
      if (endpoint.GetPort() == port) setting.ReportError("a port that no client_address has");
    }
    for (const auto& endpoints : {configuration.peer_endpoints, configuration.control_endpoints}) {
      for (const auto& [id, endpoint] : endpoints) {
        if (endpoint.GetPort() == port)
          setting.ReportError("a port that no peer_address or control_address has");
      }
    }
    return port;
  };
  const auto read_port = [&](const Setting& setting) {
    const std::uint16_t port = read_free_port(setting);
    configuration.smb_ports.insert(port);
    return port;
  };
  configuration.node.smb.port = read_port(table["port"]);
  if (const Setting port = table["additional_port"]; port.IsPresent()) read_port(port);
  for (const auto& [id, endpoint] : configuration.client_endpoints) {
    configuration.node.smb.fixed_addresses[id] = endpoint.GetAddress();
  }
  if (const Setting setting = table["snapshot_directory"]; setting.IsPresent()) {
    const auto path = files::NormalizePath(setting.GetString());
    if (!path || path->empty()) return setting.ReportError("a relative path below a share's root");
    configuration.node.files.snapshot_directory = path->substr(1);
  }
  if (const Setting leases = table["leases"]; leases.IsPresent()) {
    configuration.smb.has_leases = leases.GetBoolean();
  }
  if (const Setting setting = table["witness_port"]; setting.IsPresent()) {
    const std::uint16_t port = read_free_port(setting);
    if (configuration.smb_ports.contains(port)) setting.ReportError("a port that SMB does not use");
    configuration.smb.witness_port = port;
  }
  if (const Setting multichannel = table["multichannel"]; multichannel.IsPresent()) {
    configuration.smb.has_multichannel = multichannel.GetBoolean();
  }
  if (const Setting moves = table["connection_moves"]; moves.IsPresent()) {
    configuration.smb.has_connection_moves = moves.GetBoolean();
  }
}

void ReadHooks(const Setting& table, HookSettings& hooks) {
  hooks.monitor_command = ReadCommand(table["monitor"]);
  hooks.event_command = ReadCommand(table["event"]);
}

void ReadMonitoring(const Setting& root, Configuration& configuration) {
  if (const Setting format = root["log_format"]; format.IsPresent()) {
    configuration.log_format = format.GetEnumerator<platform::LogFormat>({"text", "json"});
  }
  if (const Setting address = root["monitoring"]["address"]; address.IsPresent()) {
    configuration.monitoring_endpoint = address.GetEndpoint();
  }
  ReadHooks(root["hooks"], configuration.hooks);
}

void ReadTesting(const Setting& table, Configuration& configuration) {
  if (const Setting timeout = table["paused_client_timeout_ms"]; timeout.IsPresent()) {
    configuration.node.sessions.paused_client_timeout = timeout.GetMilliseconds();
  }
  platform::HostOptions& options = configuration.host;
  if (const Setting id = table["host_id"]; id.IsPresent()) options.host_id = id.GetString();
  if (const Setting timer = table["kill_timer"]; timer.IsPresent()) {
    options.is_kill_timer_enabled = timer.GetBoolean();
  }
}

}  // namespace

Result<Configuration, std::string> ReadConfiguration(const std::filesystem::path& path) {
  auto file = SettingsFile::Parse(path);
  if (!file) return Fail(file.error());
  const Setting root = file->GetRoot();

  Configuration configuration;
  configuration.path = absolute(path);
  configuration.file_values = file->ListValues();
  configuration.node_id = ReadNodeId(root["node_id"]);
  configuration.state_directory = root["state_directory"].GetPath();
  configuration.node.membership.state_directory = configuration.state_directory;
  // The first is the former name.
  for (const char* key : {"send_thread_count", "io_thread_count"}) {
    if (const Setting count = root[key]; count.IsPresent()) {
      configuration.io_thread_count = count.GetInteger(0, platform::kMaxIoThreadCount);
    }
  }
  if (const Setting size = root["audit"]["max_size_mib"]; size.IsPresent()) {
    configuration.node.audit.max_node_size = size.GetInteger(1, 1 << 24) << 20;
  }
  if (const Setting writes = root["audit"]["writes"]; writes.IsPresent())
    configuration.node.audit.records_writes = writes.GetBoolean();
  if (const Setting rate = root["audit"]["max_changes_per_minute"]; rate.IsPresent())
    configuration.node.audit.max_changes_per_minute =
        static_cast<std::uint32_t>(rate.GetInteger(0, INT32_MAX));
  const Setting memory_budget = root["memory_budget_mib"];
  configuration.node.sessions.max_node_memory_bytes =
      memory_budget.IsPresent() ? memory_budget.GetInteger(16, 1 << 24) << 20
                                : ComputeDefaultMemoryBudget();
  ReadCluster(root["cluster"], configuration);
  ReadNodes(root["nodes"], configuration);
  if (!configuration.control_endpoints.contains(configuration.node_id)) {
    root["node_id"].ReportError("the id of a [[nodes]] table");
  } else {
    configuration.host.control_endpoint = configuration.control_endpoints.at(configuration.node_id);
  }
  const Setting confirm_lease = root["cluster"]["confirm_lease"];
  configuration.node.membership.needs_lease_confirmations =
      confirm_lease.IsPresent() ? confirm_lease.GetBoolean()
                                : MaySpanHosts(configuration) && platform::MayBeVirtualMachine();
  ReadPublicAddresses(root, configuration);
  configuration.tls = {.ca_certificate = root["tls"]["ca_certificate"].GetPath(),
                       .certificate = root["tls"]["certificate"].GetPath(),
                       .private_key = root["tls"]["private_key"].GetPath()};
  if (const Setting bootstrap = root["bootstrap"]; bootstrap.IsPresent()) {
    configuration.bootstrap = ReadBootstrap(bootstrap);
  }
  ReadRecords(root["records"], configuration.node.records);
  ReadSmb(root["smb"], configuration);
  ReadMonitoring(root, configuration);
  ReadTunables(root, configuration);
  ReadTesting(root["testing"], configuration);
  if (const auto checked = file->CheckSettings(); !checked) return Fail(checked.error());
  return configuration;
}

}  // namespace godwit::daemon
