#include "apps/godwit/cluster/local_cluster.h"

#include <map>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include "apps/godwit/cluster/generator.h"
#include "apps/godwit/cluster/node_processes.h"
#include "apps/godwit/cluster/setting_overrides.h"
#include "apps/godwit/cluster/supervisor.h"
#include "apps/godwit/local_file.h"
#include "apps/godwit/process.h"
#include "platform/runtime/core_count.h"
#include "platform/tls/random.h"

namespace godwit::cli {
namespace {

using Path = std::filesystem::path;

// The daemon prints the cause of a failure.
CommandResult RunDaemonCommand(const Path& configuration, const std::string& option) {
  const auto discard_output = [] { dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDOUT_FILENO); };
  const auto process_id =
      StartProcess({GetDaemonPath(), "--config", configuration, option}, discard_output);
  if (!process_id) return Fail(process_id.error());
  int wait_status = 0;
  if (waitpid(*process_id, &wait_status, 0) < 0) return FailSystemCall("wait for", "godwitd");
  if (wait_status != 0) return FailUsage(fmt::format("`godwitd {}` failed", option));
  return {};
}

// Generates the cluster's files in a temporary directory, for the daemon to check them.
CommandResult CheckDefinition(const ClusterDefinition& definition) {
  std::string directory = std::filesystem::temp_directory_path() / "godwit-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return FailSystemCall("create", directory);
  const ClusterLayout layout{std::filesystem::absolute(directory)};
  CommandResult result = GenerateClusterFiles(layout, definition);
  for (const NodeId id : layout.ListNodes()) {
    if (result) result = RunDaemonCommand(layout.GetNodeConfiguration(id), "--check");
  }
  remove_all(layout.root);
  return result;
}

// Two clusters get the same random network and ports with a probability of about 1e-8.
std::vector<NodeDefinition> SelectLoopbackAddresses(std::uint32_t node_count) {
  using platform::GenerateRandomInteger;
  constexpr std::uint32_t kNodesPerSubnet = 100;
  const std::uint64_t network = 1 + GenerateRandomInteger() % 254;
  const std::uint64_t first_subnet =
      GenerateRandomInteger() % (256 - kMaxNodeCount / kNodesPerSubnet);
  // Below the kernel's ephemeral ports.
  const auto first_port = static_cast<std::uint16_t>(10'000 + GenerateRandomInteger() % 2000 * 10);
  std::vector<NodeDefinition> nodes(node_count);
  for (std::uint32_t id = 0; id < node_count; ++id) {
    const auto get_address = [&](std::uint32_t first_host) {
      return fmt::format("127.{}.{}.{}", network, first_subnet + id / kNodesPerSubnet,
                         first_host + id % kNodesPerSubnet);
    };
    nodes[id] = *NodeDefinition::Create(get_address(1), first_port);
    nodes[id].public_addresses = {get_address(1 + kNodesPerSubnet) + "/8"};
  }
  return nodes;
}

CommandResult CreateClusterIfAbsent(const ClusterLayout& layout, std::uint32_t node_count) {
  const Path storage = layout.root / "storage";
  if (!exists(layout.GetClientConfiguration())) {
    create_directories(storage / "cluster");
    create_directories(storage / "data");
    // Users access a share with the group of its directory, unless that is root's. In a user
    // namespace without Debian's group "users" this fails, and only administrators can write.
    constexpr gid_t kUsersGid = 100;
    if (getegid() == 0) std::ignore = chown((storage / "data").c_str(), geteuid(), kUsersGid);
    permissions(storage / "data", std::filesystem::perms::group_all,
                std::filesystem::perm_options::add);
    const std::string thread_setting =
        fmt::format("io_thread_count={}", platform::ChooseIoThreadCount(node_count));
    auto generated = GenerateClusterFiles(layout, {.nodes = SelectLoopbackAddresses(node_count),
                                                   .storage_directory = "../../storage",
                                                   .state_directory = "state",
                                                   .setting_overrides = {thread_setting}});
    if (!generated) return generated;
  }
  if (!is_empty(storage / "cluster")) return {};
  return RunDaemonCommand(layout.GetNodeConfiguration(NodeId{0}), "--create-cluster");
}

using Configurations = std::map<NodeId, toml::table>;

Result<Configurations, Error> ReadConfigurations(const ClusterLayout& layout) {
  Configurations configurations;
  for (const NodeId id : layout.ListNodes()) {
    auto configuration = ReadToml(layout.GetNodeConfiguration(id));
    if (!configuration) return Fail(configuration.error());
    configurations.emplace(id, std::move(*configuration));
  }
  return configurations;
}

bool HasNodeTable(const toml::table& configuration, NodeId id) {
  const toml::array* nodes = configuration["nodes"].as_array();
  return nodes != nullptr && std::ranges::any_of(*nodes, [&](const toml::node& node) {
           return node.at_path("id").value<std::int64_t>() == ToInteger(id);
         });
}

// A retired node's [[nodes]] table was deleted in the others' files, and perhaps in its own. Its
// file also lacks the nodes that were added since, but theirs lack it too.
Configurations OmitRetiredNodes(const Configurations& configurations) {
  Configurations current;
  for (const auto& [id, configuration] : configurations) {
    const auto has_deleted_node = [&](const auto& other) {
      return !HasNodeTable(other.second, id) &&
             (other.first == id || HasNodeTable(configuration, other.first));
    };
    if (std::ranges::none_of(configurations, has_deleted_node)) current.emplace(id, configuration);
  }
  return current;
}

Result<FileReplacement, Error> PrepareConfiguration(const Path& path, NodeId id,
                                                    toml::table configuration,
                                                    const std::vector<std::string>& overrides) {
  auto file = FileReplacement::Create(path, S_IRUSR | S_IWUSR);
  if (!file) return file;
  return ApplySettingOverrides(overrides, id, configuration)
      .and_then([&] { return file->AppendBytes(FormatToml(configuration)); })
      .and_then([&] { return RunDaemonCommand(file->GetTemporaryPath(), "--check"); })
      .map([&] { return std::move(*file); });
}

// Changes no file unless the daemon accepts all of them.
CommandResult WriteConfigurations(const ClusterLayout& layout, const Configurations& configurations,
                                  const std::vector<std::string>& overrides) {
  std::vector<FileReplacement> files;
  for (const auto& [id, configuration] : configurations) {
    auto file = PrepareConfiguration(layout.GetNodeConfiguration(id), id, configuration, overrides);
    if (!file) return Fail(file.error());
    files.push_back(std::move(*file));
  }
  for (FileReplacement& file : files) {
    if (auto committed = file.Commit(); !committed) return committed;
  }
  return {};
}

CommandResult UpdateConfigurations(const ClusterLayout& layout,
                                   const std::vector<std::string>& overrides) {
  if (overrides.empty()) return {};
  return ReadConfigurations(layout).and_then([&](const Configurations& configurations) {
    return WriteConfigurations(layout, configurations, overrides);
  });
}

// Without the parameters that the other nodes have, their agent could not address the new node.
CommandResult CheckFenceParameters(NodeId id, toml::table configuration,
                                   const std::vector<std::string>& overrides) {
  if (auto applied = ApplySettingOverrides(overrides, id, configuration); !applied) return applied;
  const auto has_parameters = [](const toml::node& node) {
    const toml::table* parameters = node.at_path("fence_parameters").as_table();
    return parameters != nullptr && !parameters->empty();
  };
  const toml::array* nodes = configuration["nodes"].as_array();
  if (configuration["cluster"]["fencing"] != "command" || nodes == nullptr ||
      std::ranges::none_of(*nodes, has_parameters) || has_parameters(nodes->back())) {
    return {};
  }
  return FailUsage(
      fmt::format("node {} could not be fenced; expected --set "
                  "'nodes.{}.fence_parameters={{...}}', as the other nodes have",
                  id, id));
}

CommandResult FailMissingCluster(const ClusterLayout& layout) {
  return Fail(Error{Status::kObjectNameNotFound,
                    fmt::format("--dir {:?} contains no cluster", layout.root.string())});
}

}  // namespace

CommandResult CreateClusterFiles(const ClusterLayout& layout, const ClusterDefinition& definition) {
  return CheckDefinition(definition).and_then([&] {
    return GenerateClusterFiles(layout, definition);
  });
}

CommandResult StartLocalCluster(const ClusterLayout& layout, const LocalClusterOptions& options) {
  if (options.node_count < 1 || options.node_count > kMaxNodeCount) {
    return FailUsage(
        fmt::format("--nodes {} is invalid; expected 1 to {}", options.node_count, kMaxNodeCount));
  }
  if (auto created = CreateClusterIfAbsent(layout, options.node_count); !created) return created;
  const std::vector<NodeId> ids = layout.ListNodes();
  if (ids.size() != options.node_count) {
    return FailUsage(fmt::format("--nodes {} is invalid; the cluster in {:?} has {} nodes",
                                 options.node_count, layout.root.string(), ids.size()));
  }
  if (auto updated = UpdateConfigurations(layout, options.setting_overrides); !updated) {
    return updated;
  }
  if (!options.is_restart_disabled) {
    remove(layout.GetNoRestartMarker());
  } else if (auto written = WritePrivateFile(layout.GetNoRestartMarker(), ""); !written) {
    return written;
  }
  return StartNodes(layout, ids);
}

CommandResult StartLocalNode(const ClusterLayout& layout, std::uint32_t node_id) {
  const std::size_t node_count = layout.ListNodes().size();
  if (node_count == 0) return FailMissingCluster(layout);
  if (node_id >= node_count) {
    return FailUsage(fmt::format("ID {} is invalid; expected 0 to {}", node_id, node_count - 1));
  }
  return StartNodes(layout, {static_cast<NodeId>(node_id)});
}

Result<NodeId, Error> AddNode(const ClusterLayout& layout, const std::string& host,
                              const std::vector<std::string>& public_addresses,
                              const std::vector<std::string>& overrides) {
  auto configurations = ReadConfigurations(layout).map(OmitRetiredNodes);
  if (!configurations) return Fail(configurations.error());
  if (configurations->empty()) return Fail(FailMissingCluster(layout).error());
  const auto id = static_cast<NodeId>(layout.ListNodes().size());
  std::vector<NodeId> other_ids;
  for (const auto& [other_id, configuration] : *configurations) other_ids.push_back(other_id);
  toml::table& own_configuration = (*configurations)[id] = configurations->at(other_ids.front());
  own_configuration.insert_or_assign("node_id", ToInteger(id));

  const auto first_peer =
      platform::Endpoint::Parse(own_configuration["nodes"][0]["peer_address"].value_or(""));
  auto node = NodeDefinition::Create(host, first_peer.value_or(platform::Endpoint()).GetPort());
  if (!node) return FailUsage(fmt::format("--host {:?} is invalid; expected an IP address", host));
  for (const std::string& address : public_addresses) {
    if (const CommandResult added = node->AddPublicAddress(address); !added)
      return Fail(added.error());
  }
  for (auto& [other_id, configuration] : *configurations) AppendNodeTable(id, *node, configuration);

  CommandResult result =
      CheckFenceParameters(id, configurations->at(other_ids.front()), overrides)
          .and_then([&] { return GenerateNodeCredentials(layout, id, other_ids); })
          .and_then([&] { return WriteConfigurations(layout, *configurations, overrides); })
          .and_then([&] { return AddNodeToClientConfiguration(layout, id, *node); });
  for (const NodeId other_id : layout.ListNodes()) {
    if (result) result = ReloadNode(layout.GetSupervisorLock(other_id));
  }
  return result.map([id] { return id; });
}

CommandResult StopLocalCluster(const ClusterLayout& layout) {
  if (!exists(layout.root)) return FailMissingCluster(layout);
  return StopNodes(layout, layout.ListNodes());
}

}  // namespace godwit::cli
