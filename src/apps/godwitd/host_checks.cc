#include "apps/godwitd/host_checks.h"

#include <boost/algorithm/hex.hpp>
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "apps/godwitd/tunables.h"
#include "inspection/report.h"
#include "platform/runtime/system_error.h"
#include "platform/tls/certificates.h"

namespace godwit::daemon {
namespace {

using inspection::MakeProblem;
using inspection::Problem;

constexpr std::chrono::days kMinCertificateLifetime{30};
constexpr std::size_t kMinDescriptorLimit = 4096;
constexpr std::size_t kMaxConnectionUsagePercent = 80;

constexpr char kNodeListKey[] = "the list of [[nodes]]";

std::string GetNodeKey(NodeId id) { return fmt::format("the [[nodes]] entry of node {}", id); }

std::string DescribeNode(const Configuration& configuration, NodeId id) {
  std::vector<std::string> addresses = {configuration.peer_endpoints.at(id).ToString(),
                                        configuration.control_endpoints.at(id).ToString(),
                                        configuration.client_endpoints.at(id).ToString()};
  for (const auto& [address, home_node] : configuration.node.addresses.home_nodes) {
    if (home_node == id) addresses.push_back(address);
  }
  return fmt::to_string(fmt::join(addresses, " "));
}

// For values that can contain a password. It depends on the cluster secret too.
std::string ComputeDigest(identity::Cryptography& cryptography, const auto& value) {
  const std::string hash = cryptography.ComputeKeyedHashes(fmt::format("doctor {}", value)).front();
  return "digest " + boost::algorithm::hex_lower(hash.substr(0, 4));
}

// Returns the settings that must be equal on all nodes, and that only a restart or a new node
// changes.
std::map<std::string, std::string> ListFixedSettings(const Configuration& configuration,
                                                     identity::Cryptography& cryptography) {
  const node::Options& node = configuration.node;
  std::error_code ignored_error;
  auto additional_ports = configuration.smb_ports;
  additional_ports.erase(node.smb.port.value_or(0));
  std::map<std::string, std::string> settings = {
      {"the program version", GODWIT_VERSION},
      {kNodeListKey, fmt::to_string(fmt::join(node.membership.node_ids, ","))},
      {"cluster.directory",
       std::filesystem::weakly_canonical(node.membership.cluster_directory, ignored_error)},
      {"cluster.secret_file", ComputeDigest(cryptography, "")},
      {"records.pipeline_depth", fmt::to_string(node.records.pipeline_depth)},
      {"smb.port", node.smb.port ? fmt::to_string(*node.smb.port) : ""},
      {"smb.additional_port", fmt::to_string(fmt::join(additional_ports, ""))},
      {"smb.connection_moves", fmt::to_string(configuration.smb.has_connection_moves)},
      {"smb.leases", fmt::to_string(configuration.smb.has_leases)},
      {"smb.multichannel", fmt::to_string(configuration.smb.has_multichannel)},
      {"smb.snapshot_directory", node.files.snapshot_directory},
      {"smb.witness_port",
       configuration.smb.witness_port ? fmt::to_string(*configuration.smb.witness_port) : ""}};
  for (const NodeId id : node.membership.node_ids) {
    settings[GetNodeKey(id)] = DescribeNode(configuration, id);
  }
  return settings;
}

}  // namespace

HostChecks::HostChecks(const Configuration& configuration, DescriptorBudget budget,
                       identity::Cryptography& cryptography)
    : configuration_(configuration),
      budget_(budget),
      cryptography_(cryptography),
      fixed_settings_(ListFixedSettings(configuration, cryptography)) {
  ReadExpiryTimes();
}

void HostChecks::ReadExpiryTimes() {
  for (const auto& [key, path] :
       {std::pair("tls.certificate", configuration_.tls.certificate),
        std::pair("tls.ca_certificate", configuration_.tls.ca_certificate)}) {
    if (const auto info = platform::ReadCertificateInfo(path)) {
      expiry_times_[key] = info->expiry_time;
    }
  }
}

void HostChecks::AddNode(NodeId id, const Configuration& reloaded) {
  for (const auto& [key, value] : ListFixedSettings(reloaded, cryptography_)) {
    if (key == kNodeListKey || key == GetNodeKey(id)) fixed_settings_[key] = value;
  }
}

proto::NodeDiagnosis HostChecks::DiagnoseHost(std::size_t connection_count) const {
  proto::NodeDiagnosis diagnosis;
  auto& settings = *diagnosis.mutable_settings();
  settings.insert(fixed_settings_.begin(), fixed_settings_.end());
  for (const auto& [key, value] : DescribeTunables(configuration_)) {
    if (key.starts_with("smb.") || key == "help_desk_group") settings[key] = value;
  }
  if (const platform::HostOptions& host = configuration_.host; !host.fence_agent.empty()) {
    settings["cluster.fence_agent"] = ComputeDigest(cryptography_, host.fence_agent);
    settings["nodes.fence_parameters"] = ComputeDigest(cryptography_, host.fence_parameters);
  }
  CheckFencing(diagnosis);
  CheckCertificates(diagnosis);
  CheckDescriptors(connection_count, diagnosis);
  return diagnosis;
}

// The agent is not run: one that ignores its `action` would power a node off. That is left to
// `godwit fence test`.
void HostChecks::CheckFencing(proto::NodeDiagnosis& diagnosis) const {
  const platform::HostOptions& host = configuration_.host;
  if (!host.fence_agent.empty() && ::access(host.fence_agent.front().c_str(), X_OK) != 0) {
    *diagnosis.add_problems() =
        MakeProblem(Problem::FENCING, configuration_.node_id,
                    fmt::format("cannot run the fence agent {:?}: {}", host.fence_agent.front(),
                                platform::DescribeErrno()),
                    "install it as an executable file, or correct cluster.fence_agent");
  }
  if (configuration_.node.membership.fencing_method == membership::FencingMethod::kCommand &&
      !host.fence_parameters.empty() && !host.fence_parameters.contains(configuration_.node_id)) {
    *diagnosis.add_problems() =
        MakeProblem(Problem::FENCING, configuration_.node_id,
                    "other nodes have fence_parameters, but this one has none",
                    "add them to its [[nodes]] table on every host, and run `godwit node reload`");
  }
  if (!host.is_kill_timer_enabled || host.host_id) {
    *diagnosis.add_problems() =
        MakeProblem(Problem::FENCING, configuration_.node_id,
                    "the table [testing] in its configuration weakens fencing",
                    "remove [testing], and restart the node");
  }
}

void HostChecks::CheckCertificates(proto::NodeDiagnosis& diagnosis) const {
  for (const auto& [key, expiry_time] : expiry_times_) {
    if (expiry_time - std::chrono::system_clock::now() >= kMinCertificateLifetime) continue;
    *diagnosis.add_problems() =
        MakeProblem(Problem::CERTIFICATES, configuration_.node_id,
                    fmt::format("{} is valid only until {:%FT%TZ}", key,
                                fmt::gmtime(expiry_time.time_since_epoch() / 1s)),
                    "run `godwit certificate renew`, or `replace-authority` for the authority");
  }
}

void HostChecks::CheckDescriptors(std::size_t connection_count,
                                  proto::NodeDiagnosis& diagnosis) const {
  if (budget_.descriptor_limit >= kMinDescriptorLimit &&
      connection_count * 100 <= budget_.connection_count * kMaxConnectionUsagePercent) {
    return;
  }
  *diagnosis.add_problems() = MakeProblem(
      Problem::DESCRIPTORS, configuration_.node_id,
      fmt::format("the limit of {} open files allows {} client connections, of which {} are in use",
                  budget_.descriptor_limit, budget_.connection_count, connection_count),
      "raise the hard limit (LimitNOFILE, ulimit -Hn) to 100000 and restart the node, or add "
      "nodes");
}

}  // namespace godwit::daemon
