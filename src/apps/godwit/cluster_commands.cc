#include <fmt/format.h>

#include "apps/godwit/cluster/generator.h"
#include "apps/godwit/cluster/host_names.h"
#include "apps/godwit/cluster/local_cluster.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/output.h"
#include "platform/runtime/clock.h"

namespace godwit::cli {
namespace {

constexpr std::uint16_t kDefaultFirstPort = 4450;
constexpr char kSetDescription[] =
    "Set a key of docs/configuration.md on all nodes, or on node ID; repeatable";

struct ClusterArguments {
  ClusterLayout GetLayout() const { return {std::filesystem::absolute(directory)}; }

  std::string directory;
  LocalClusterOptions options;
  std::uint32_t node_id = 0;
  std::vector<std::string> hosts;
  std::vector<std::string> public_addresses;
  std::string storage_directory;
  std::string added_host;
};

CommandResult StartCluster(const ClusterArguments& arguments) {
  const ClusterLayout layout = arguments.GetLayout();
  return StartLocalCluster(layout, arguments.options).map([&] {
    fmt::print("The cluster is serving. Its client configuration is {}\n",
               EscapeText(layout.GetClientConfiguration().string()));
  });
}

CommandResult StopCluster(const ClusterArguments& arguments) {
  return StopLocalCluster(arguments.GetLayout());
}

CommandResult StartNode(const ClusterArguments& arguments) {
  return StartLocalNode(arguments.GetLayout(), arguments.node_id);
}

Result<std::vector<NodeDefinition>, Error> DefineNodes(const ClusterArguments& arguments) {
  std::vector<NodeDefinition> nodes;
  std::vector<std::string> addresses;
  for (const std::string& host : arguments.hosts) {
    const auto address = ResolveHost(host);
    if (!address) return Fail(address.error());
    if (std::ranges::count(addresses, *address) > 0) {
      return FailUsage(fmt::format("--host {:?} is invalid; expected a unique IP address", host));
    }
    addresses.push_back(*address);
    // Debian's /etc/hosts gives a host's own name the address 127.0.1.1.
    if (IsLoopbackAddress(*address) != IsLoopbackAddress(addresses.front())) {
      return FailUsage(
          fmt::format("--host {:?} is {}, and --host {:?} is {}; expected addresses at which the "
                      "hosts reach each other",
                      arguments.hosts.front(), addresses.front(), host, *address));
    }
    nodes.push_back(*NodeDefinition::Create(*address, kDefaultFirstPort));
  }
  for (std::size_t index = 0; index < arguments.public_addresses.size(); ++index) {
    const CommandResult added =
        nodes[index % nodes.size()].AddPublicAddress(arguments.public_addresses[index]);
    if (!added) return Fail(added.error());
  }
  return nodes;
}

CommandResult CreateCluster(const ClusterArguments& arguments) {
  const ClusterLayout layout = arguments.GetLayout();
  if (exists(layout.GetClientConfiguration())) {
    return Fail(Error{Status::kObjectNameCollision,
                      fmt::format("--dir {:?} already contains a cluster", arguments.directory)});
  }
  const auto nodes = DefineNodes(arguments);
  if (!nodes) return Fail(nodes.error());
  const ClusterDefinition definition{
      .nodes = *nodes,
      .storage_directory = std::filesystem::absolute(arguments.storage_directory),
      .state_directory = "/var/lib/godwit",
      .setting_overrides = arguments.options.setting_overrides};
  return CreateClusterFiles(layout, definition).map([&] {
    fmt::print(
        "1. Create {1}/cluster and {1}/data on the shared storage.\n"
        "2. Copy the files of {0}/nodes/ID to /etc/godwit on each host.\n"
        "3. On one host, run: godwitd --config /etc/godwit/godwitd.toml --create-cluster\n"
        "4. On each host, run: systemctl enable --now godwitd\n"
        "5. Check with: godwit --config {0}/client.toml status\n",
        EscapeText(arguments.directory), EscapeText(arguments.storage_directory));
  });
}

CommandResult ExtendCluster(const ClusterArguments& arguments) {
  const auto address = ResolveHost(arguments.added_host);
  if (!address) return Fail(address.error());
  return AddNode(arguments.GetLayout(), *address, arguments.public_addresses,
                 arguments.options.setting_overrides)
      .map([&](NodeId id) {
        fmt::print(
            "Node {1} is configured. For a cluster on this host, run:\n"
            "  godwit cluster start-node {1} --dir {0}\n"
            "For a cluster on several hosts:\n"
            "1. Copy the files of {0}/nodes/{1} to /etc/godwit on the new host.\n"
            "2. Copy only {0}/nodes/ID/godwitd.toml to each other host.\n"
            "3. Run: godwit node reload\n"
            "4. Start godwitd on the new host, and run: godwit doctor\n",
            EscapeText(arguments.directory), id);
      });
}

void PrintLoads(const Context& context, const proto::RebalanceResponse& response) {
  boost::json::array nodes;
  Table table{{"NODE", "ADDRESSES", "SMB CLIENTS"}};
  for (const proto::RebalanceResponse::Node& node : response.nodes()) {
    nodes.push_back({{"id", node.id()},
                     {"address_count", node.address_count()},
                     {"client_count", node.client_count()}});
    table.push_back({fmt::to_string(node.id()), fmt::to_string(node.address_count()),
                     fmt::to_string(node.client_count())});
  }
  context.is_json ? PrintJson(nodes) : PrintTable(std::move(table));
}

CommandTask RebalanceCluster(Context& context) {
  constexpr Duration kPollInterval = 100ms;
  proto::AdminRequest request;
  request.mutable_rebalance();
  const Time deadline = platform::ReadBootClock() + context.timeout;
  while (platform::ReadBootClock() < deadline) {
    const auto response = co_await context.session.SendAdminRequest(request);
    if (!response) co_return Fail(response.error());
    if (response->rebalance().is_complete()) {
      PrintLoads(context, response->rebalance());
      co_return {};
    }
    co_await SleepFor(context.session.GetLoop(), kPollInterval);
  }
  co_return FailLocally(fmt::format("after --timeout {:g}, public addresses are still moving",
                                    ToMilliseconds(context.timeout) / 1000));
}

ClusterArguments& SetClusterAction(Command command, CommandResult (*run)(const ClusterArguments&)) {
  ClusterArguments& arguments = command.SetLocalAction(run);
  command.AddRequired("--dir DIRECTORY", arguments.directory, "The cluster's directory");
  return arguments;
}

void AddStartCommand(Command cluster) {
  Command command =
      cluster.AddCommand("start", "Start a cluster on this host, creating it if necessary",
                         "godwit cluster start --nodes 3 --dir /tmp/demo\n"
                         "godwit cluster start --nodes 3 --dir /tmp/demo --set 0:log_level=debug");
  LocalClusterOptions& options = SetClusterAction(command, StartCluster).options;
  command.AddRequired("--nodes COUNT", options.node_count, "The number of nodes");
  command.AddFlag("--no-restart", options.is_restart_disabled, "Leave a node down when it exits");
  command.AddOption("--set [ID:]KEY=VALUE", options.setting_overrides, kSetDescription);
}

void AddCreateCommand(Command cluster) {
  Command command = cluster.AddCommand(
      "create", "Generate the certificates and configuration of a cluster on several hosts",
      "godwit cluster create --dir office --storage /mnt/storage \\\n"
      "    --host 10.0.0.10 --host 10.0.0.11 --set cluster.fencing=cephfs");
  ClusterArguments& arguments = SetClusterAction(command, CreateCluster);
  command.AddRequired("--host HOST", arguments.hosts,
                      "A node's IP address or host name; one per node");
  command.AddOption("--public-address ADDRESS/PREFIX_LENGTH", arguments.public_addresses,
                    "An address that fails over; repeatable. The hosts get them in turn");
  command.AddRequired("--storage DIRECTORY", arguments.storage_directory,
                      "Where every host mounts the shared storage");
  command.AddOption("--set [ID:]KEY=VALUE", arguments.options.setting_overrides, kSetDescription);
}

void AddExtendCommand(Command cluster) {
  Command command = cluster.AddCommand(
      "add-node", "Generate the certificate and configuration of a further node",
      "godwit cluster add-node --dir office --host 10.0.0.12 --public-address 10.0.0.112/24");
  ClusterArguments& arguments = SetClusterAction(command, ExtendCluster);
  command.AddRequired("--host HOST", arguments.added_host, "The node's IP address or host name");
  command.AddOption("--public-address ADDRESS/PREFIX_LENGTH", arguments.public_addresses,
                    "An address that fails over from the node; repeatable");
  command.AddOption("--set [ID:]KEY=VALUE", arguments.options.setting_overrides, kSetDescription);
}

}  // namespace

void AddClusterCommands(Command root) {
  Command cluster = root.AddCommand("cluster", "Create a cluster, or run one on this host");
  AddStartCommand(cluster);
  SetClusterAction(cluster.AddCommand("stop", "Stop a cluster on this host, and keep its data",
                                      "godwit cluster stop --dir /tmp/demo"),
                   StopCluster);
  Command start_node = cluster.AddCommand("start-node", "Start one node of a cluster on this host",
                                          "godwit cluster start-node 2 --dir /tmp/demo");
  start_node.AddRequired("ID", SetClusterAction(start_node, StartNode).node_id, "The node");
  AddCreateCommand(cluster);
  AddExtendCommand(cluster);
  cluster
      .AddCommand("rebalance", "Move public addresses until the nodes' SMB clients are even",
                  "godwit cluster rebalance")
      .SetAction(RebalanceCluster);
  AddUpgradeCommand(cluster);
}

}  // namespace godwit::cli
