// `config`, `node reload`, `node restart` and `fence test`.

#include <algorithm>

#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/node_actions.h"
#include "apps/godwit/output.h"
#include "platform/runtime/clock.h"

namespace godwit::cli {
namespace {

using NodeStatus = proto::ClusterStatusResponse::Node;
using proto::NodeActionRequest;

constexpr Duration kConfigurationPollInterval = 50ms;
// A daemon hands its sessions over for up to this long.
constexpr Duration kHandoverTimeout = 30s;

struct ConfigurationSetArguments {
  std::string key;
  std::optional<std::string> value;
};

struct RestartArguments {
  std::optional<std::uint32_t> node_id;
  bool selects_all = false;
};

CommandTask ListSettings(Context& context) {
  proto::AdminRequest request;
  request.mutable_setting_list();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  boost::json::array settings;
  Table table = {{"KEY", "VALUE", "SOURCE"}};
  for (const auto& entry : response->setting_list().entries()) {
    const char* const source = entry.is_cluster_wide() ? "cluster" : "node";
    settings.push_back({{"key", entry.key()}, {"value", entry.value()}, {"source", source}});
    table.push_back({entry.key(), entry.value(), source});
  }
  context.is_json ? PrintJson(settings) : PrintTable(std::move(table));
  co_return {};
}

CommandTask SetSetting(Context& context, const ConfigurationSetArguments& arguments) {
  proto::AdminRequest request;
  request.mutable_setting_set()->set_key(arguments.key);
  if (arguments.value) request.mutable_setting_set()->set_value(*arguments.value);
  return SendChange(context, std::move(request));
}

CommandTask ReloadNodes(Context& context, const std::optional<std::uint32_t>& node_id) {
  const auto response = co_await RunNodeAction(context, NodeActionRequest::RELOAD, node_id);
  if (!response) co_return Fail(response.error());
  boost::json::array nodes;
  Table table = {{"RELOADED NODE", "KEYS THAT NEED A RESTART"}};
  for (const auto& outcome : response->outcomes()) {
    const auto& keys = outcome.restart_keys();
    nodes.push_back({{"id", outcome.node_id()},
                     {"restart_keys", boost::json::array(keys.begin(), keys.end())}});
    table.push_back({fmt::to_string(outcome.node_id()), fmt::to_string(fmt::join(keys, ","))});
  }
  context.is_json ? PrintJson(nodes) : PrintTable(std::move(table));
  co_return {};
}

CommandTask RestartNode(Context& context, NodeStatus node) {
  DisconnectionReporter reporter(context, node);
  const auto response = co_await RunNodeAction(context, NodeActionRequest::RESTART, node.id());
  if (!response) co_return Fail(response.error());
  const Time deadline = platform::ReadBootClock() + kHandoverTimeout + context.timeout;
  // A handover that cannot complete gets no more than a timeout that is long enough for most.
  const Time stop_deadline =
      platform::ReadBootClock() + std::max<Duration>(context.timeout, 2 * kHandoverTimeout);
  bool is_stopping = false;
  while (platform::ReadBootClock() < deadline) {
    co_await SleepFor(context.session.GetLoop(), kConfigurationPollInterval);
    const auto status = co_await FetchClusterStatus(context);
    if (!status) co_return Fail(status.error());
    reporter.HandleStatus(*status);
    const auto successor = std::ranges::find(status->nodes(), node.id(), &NodeStatus::id);
    if (successor == status->nodes().end()) continue;
    is_stopping = successor->incarnation() == node.incarnation();
    if (is_stopping && platform::ReadBootClock() >= stop_deadline) break;
    if (is_stopping) continue;
    // A drained node that serves, because no member is enabled, remains "draining".
    const std::string& state = successor->state();
    const bool is_still_unhealthy = state == "unhealthy" && node.state() == state;
    if ((state == "active" || state == "drained" || state == "draining" || is_still_unhealthy) &&
        std::ranges::none_of(status->nodes(), &NodeStatus::has_pending_moves)) {
      co_return {};
    }
  }
  if (is_stopping) {
    co_return FailLocally(fmt::format(
        "node {0} keeps waiting for sessions that cannot move; its log names them, and `godwit "
        "node drain {0} --force` closes them",
        node.id()));
  }
  co_return FailLocally(fmt::format("node {} does not serve again; see its log", node.id()));
}

CommandTask RestartNodes(Context& context, const RestartArguments& arguments) {
  if (arguments.node_id.has_value() == arguments.selects_all) {
    co_return FailUsage("expected either an ID or --all");
  }
  const auto status = co_await FetchClusterStatus(context);
  if (!status) co_return Fail(status.error());
  std::vector<NodeStatus> nodes;
  std::ranges::copy_if(status->nodes(), std::back_inserter(nodes), [&](const NodeStatus& node) {
    return node.incarnation() != 0 && node.id() == arguments.node_id.value_or(node.id());
  });
  if (nodes.empty()) co_return FailUsage(fmt::format("node {} is no member", *arguments.node_id));
  for (const NodeStatus& node : nodes) {
    if (auto restarted = co_await RestartNode(context, node); !restarted) co_return restarted;
    if (!context.is_json) fmt::print("Node {} has restarted.\n", node.id());
  }
  co_return {};
}

CommandTask TestFencing(Context& context, const std::uint32_t& node_id) {
  proto::AdminRequest request;
  request.mutable_fence_test()->set_node_id(node_id);
  if (auto tested = co_await SendChange(context, std::move(request)); !tested) co_return tested;
  if (context.is_json) co_return {};
  fmt::print(
      "The agent fenced node {0}, which has not written to the storage since.\n"
      "Start its host again if it is off, then run: godwit node enable {0}\n",
      node_id);
  co_return {};
}

}  // namespace

void AddConfigurationCommands(Command root) {
  Command config = root.AddCommand("config", "Change settings on all nodes, without a restart");
  config.AddCommand("list", "List those settings", "godwit config list").SetAction(ListSettings);
  Command set = config.AddCommand("set", "Override the key in every node's file",
                                  "godwit config set smb.encryption required");
  ConfigurationSetArguments& arguments = set.SetAction(SetSetting);
  set.AddRequired("KEY", arguments.key, "One that `config list` shows");
  set.AddRequired("VALUE", arguments.value, "Without quotation marks");
  Command unset = config.AddCommand("unset", "Return to each node's file, or to the default",
                                    "godwit config unset log_level");
  unset.AddRequired("KEY", unset.SetAction(SetSetting).key, "One that `config list` shows");

  Command test =
      root.AddCommand("fence", "Test fencing")
          .AddCommand("test", "Really fence a drained node, which can power off its host",
                      "godwit node drain 2 && godwit fence test 2");
  test.AddRequired("ID", test.SetAction(TestFencing), "The node");
}

void AddReloadCommands(Command node) {
  Command reload = node.AddCommand("reload", "Load changed configuration files and certificates",
                                   "godwit node reload\ngodwit node reload 2");
  reload.AddOption("ID", reload.SetAction(ReloadNodes), "The node (default: every member)");
  Command restart =
      node.AddCommand("restart", "Check a node's files, hand its sessions over and restart it",
                      "godwit node restart 2\ngodwit node restart --all");
  RestartArguments& arguments = restart.SetAction(RestartNodes);
  restart.AddOption("ID", arguments.node_id, "The node");
  restart.AddFlag("--all", arguments.selects_all, "Every member, one after another");
}

}  // namespace godwit::cli
