#include "apps/godwitd/reconfigurator.h"

#include <fmt/ranges.h>

#include "apps/godwitd/tunables.h"
#include "inspection/report.h"

namespace godwit::daemon {
namespace {

using inspection::MakeProblem;
using inspection::Problem;
using Outcome = proto::NodeActionResponse::Outcome;

constexpr Duration kCheckTimeout = 2s;

bool IsReloadable(const std::string& key, const Configuration& started) {
  for (const std::string_view prefix : {"bootstrap.", "cluster.fence_agent", "hooks.", "tls."}) {
    if (key.starts_with(prefix)) return true;
  }
  if (!key.starts_with("nodes[")) return DescribeTunables(started).contains(key);
  const bool is_new_node = !started.file_values.contains(key.substr(0, key.find('.')) + ".id");
  return is_new_node || key.find(".fence_parameters.") != std::string::npos;
}

}  // namespace

Reconfigurator::Reconfigurator(Environment environment, platform::EventLoop& loop, Storage& storage,
                               identity::Cryptography& cryptography,
                               const Configuration& configuration, NodeCredentials credentials,
                               Handlers handlers)
    : environment_(environment),
      storage_(storage),
      cryptography_(cryptography),
      launcher_(loop),
      handlers_(std::move(handlers)),
      started_{configuration, std::move(credentials)},
      loaded_(started_),
      effective_(configuration),
      node_ids_(configuration.node.membership.node_ids.begin(),
                configuration.node.membership.node_ids.end()) {}

Task<> Reconfigurator::DiagnoseFile(proto::NodeDiagnosis& diagnosis) {
  const auto files = co_await ReadFiles();
  if (!files) {
    *diagnosis.add_problems() =
        MakeProblem(Problem::CONFIGURATION, environment_.self.id,
                    fmt::format("it would not start again: {:?}", files.error()),
                    "correct its files, and check them with `godwit node reload`");
  } else if (const auto keys = ListKeysThatNeedRestart(*files); !keys.empty()) {
    *diagnosis.add_warnings() =
        MakeProblem(Problem::CONFIGURATION, environment_.self.id,
                    fmt::format("these keys have changed since its start: {}", keys),
                    fmt::format("run `godwit node restart {}`", environment_.self.id));
  }
}

Result<void, std::string> Reconfigurator::CheckSetting(const std::string& key,
                                                       const std::string& value) const {
  Configuration scratch;
  return SetTunable(key, value, scratch);
}

void Reconfigurator::ApplySettings(const node::SettingValues& values) {
  cluster_values_ = values;
  ApplyConfiguration();
  environment_.logger.info("cluster-wide settings: {}", values);
}

node::SettingValues Reconfigurator::GetEffectiveSettings() const {
  return DescribeTunables(effective_);
}

Task<Outcome> Reconfigurator::RunAction(proto::NodeActionRequest::Action action) {
  const auto result = co_await (action == proto::NodeActionRequest::RESTART ? Restart() : Reload());
  Outcome outcome;
  if (!result) outcome.set_error(result.error());
  for (const std::string& key : ListKeysThatNeedRestart(loaded_)) outcome.add_restart_keys(key);
  outcome.set_tls_fingerprint(loaded_.credentials.tls_fingerprint);
  co_return outcome;
}

node::FencingDigests Reconfigurator::GetFencingDigests() const {
  node::FencingDigests digests;
  if (effective_.host.fence_agent.empty()) return digests;
  auto parameters = effective_.host.fence_parameters;
  for (const NodeId id : node_ids_) {
    digests[id] = cryptography_.ComputeKeyedHashes(
        fmt::format("fence test {} {}", effective_.host.fence_agent, parameters[id]));
  }
  return digests;
}

// A removed node that the view still lists must be able to leave cleanly.
void Reconfigurator::HandleView(const cluster_log::View& view) {
  std::set<NodeId> ids;
  for (const auto& [id, mode] : view.modes) {
    if (mode == cluster_log::NodeMode::kRemoved && !view.HasNode(id)) ids.insert(id);
  }
  if (std::exchange(revoked_ids_, ids) != ids) handlers_.revoke_nodes(ids);
}

Task<Result<Reconfigurator::Files, std::string>> Reconfigurator::ReadFiles() {
  return storage_.Run([this](FileSystem& /*file_system*/) -> Result<Files, std::string> {
    auto configuration = ReadConfiguration(started_.configuration.path);
    if (!configuration) return Fail(configuration.error());
    auto credentials = LoadVerifiedNodeCredentials(*configuration);
    if (!credentials) return Fail(credentials.error());
    return Files{std::move(*configuration), std::move(*credentials)};
  });
}

Task<Result<void, std::string>> Reconfigurator::Reload() {
  auto files = co_await ReadFiles();
  if (!files) co_return Fail(files.error());
  const Configuration& started = started_.configuration;
  Configuration& reloaded = files->configuration;
  if (reloaded.node_id != started.node_id) {
    co_return Fail(fmt::format("node_id is {}; expected {}", reloaded.node_id, started.node_id));
  }
  // An agent belongs to its method, which changes only with a restart.
  if (reloaded.node.membership.fencing_method != started.node.membership.fencing_method) {
    reloaded.host = loaded_.configuration.host;
  }
  // A node whose table was deleted remains known until the restart, and must stay fenceable.
  for (const auto& [id, parameters] : loaded_.configuration.host.fence_parameters) {
    if (!reloaded.peer_endpoints.contains(id)) reloaded.host.fence_parameters[id] = parameters;
  }
  loaded_ = std::move(*files);
  started_.credentials.control_tls.ReplaceWith(loaded_.credentials.control_tls);
  started_.credentials.peer_tls.ReplaceWith(loaded_.credentials.peer_tls);
  started_.credentials.server_tls.ReplaceWith(loaded_.credentials.server_tls);
  ApplyConfiguration();
  handlers_.handle_certificate_load();
  for (const NodeId id : loaded_.configuration.node.membership.node_ids) {
    if (node_ids_.insert(id).second) handlers_.add_node(id, loaded_.configuration);
  }
  environment_.logger.info("reloaded the configuration: node_count={} keys_that_need_a_restart={}",
                           node_ids_.size(), ListKeysThatNeedRestart(loaded_));
  co_return {};
}

Task<> Reconfigurator::LogReload() {
  const auto reloaded = co_await Reload();
  if (!reloaded) environment_.logger.error("cannot reload: {:?}", reloaded.error());
}

// The check runs the program that is installed now, which after an upgrade is not this one.
Task<Result<void, std::string>> Reconfigurator::Restart() {
  platform::ChildCommand check{.arguments = started_.configuration.host.restart_arguments,
                               .timeout = kCheckTimeout};
  check.arguments.emplace_back("--check");
  co_return (co_await launcher_.RunCommand(std::move(check))).map([this] { handlers_.restart(); });
}

void Reconfigurator::ApplyConfiguration() {
  effective_ = loaded_.configuration;
  for (const auto& [key, value] : cluster_values_) {
    // A later version can have stored it.
    const auto result =
        CheckSetting(key, value).and_then([&] { return SetTunable(key, value, effective_); });
    if (!result) environment_.logger.warn("ignoring a cluster-wide setting: {}", result.error());
  }
  handlers_.apply(effective_);
}

std::vector<std::string> Reconfigurator::ListKeysThatNeedRestart(const Files& files) const {
  std::vector<std::pair<std::string, std::string>> differences;
  std::ranges::set_symmetric_difference(started_.configuration.file_values,
                                        files.configuration.file_values,
                                        std::back_inserter(differences));
  std::set<std::string> keys;
  for (const auto& [key, value] : differences) {
    if (!IsReloadable(key, started_.configuration)) keys.insert(key);
  }
  if (files.credentials.cluster_secrets != started_.credentials.cluster_secrets) {
    keys.insert("cluster.secret_file");
  }
  return {keys.begin(), keys.end()};
}

}  // namespace godwit::daemon
