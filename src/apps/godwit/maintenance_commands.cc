#include <algorithm>

#include <fmt/format.h>

#include "apps/godwit/admin_requests.h"
#include "apps/godwit/cluster_status.h"
#include "apps/godwit/commands.h"
#include "apps/godwit/node_actions.h"
#include "effects/background_task.h"
#include "platform/runtime/clock.h"

namespace godwit::cli {
namespace {

using Request = proto::NodeModeRequest;
using NodeStatus = proto::ClusterStatusResponse::Node;

constexpr Duration kPollInterval = 20ms;
// A shorter --timeout is meant for the moves, which begin only after the change of mode.
constexpr Duration kMinAppendTimeout = 5s;

struct MaintenanceArguments {
  std::uint32_t node_id = 0;
  bool is_forced = false;
};

// Returns what keeps the change of the node `id` to `mode` from being complete, or "".
std::string DescribePendingWork(const proto::ClusterStatusResponse& status, std::uint32_t id,
                                Request::Mode mode) {
  const auto moving = std::ranges::find_if(status.nodes(), &NodeStatus::has_pending_moves);
  if (moving != status.nodes().end()) {
    return fmt::format("node {} is still moving sessions or addresses; see its log", moving->id());
  }
  const std::string state = GetNodeState(status, id);
  if (state == "draining" && mode == Request::DRAINED) {
    return fmt::format(
        "node {} has SMB sessions that cannot move; it keeps draining, and --force "
        "closes them",
        id);
  }
  bool is_complete = IsExcluded(state) || state == "down" || state == "drained";
  if (mode == Request::ENABLED) is_complete = state == "down" || state == "active";
  if (mode == Request::BANNED || mode == Request::REMOVED) is_complete = IsExcluded(state);
  return is_complete ? "" : fmt::format("node {} is in the state {:?}", id, state);
}

CommandTask RequestMode(Context& context, std::uint32_t id, Request::Mode mode) {
  proto::AdminRequest request;
  request.mutable_node_mode()->set_node_id(id);
  request.mutable_node_mode()->set_mode(mode);
  CommandResult result = FailLocally(fmt::format(
      "after --timeout {:g}, the cluster log lacks the mode of node {}, which can still "
      "change; check the storage",
      ToMilliseconds(context.timeout) / 1000, id));
  const auto send_request = [&]() -> Task<> { result = co_await SendChange(context, request); };
  BackgroundTask change(context.session.GetLoop());
  change.Start(send_request());
  std::ignore = co_await change.WaitForCompletion(std::max(context.timeout, kMinAppendTimeout));
  co_return result;
}

CommandTask ChangeMode(Context& context, std::uint32_t id, Request::Mode mode) {
  const auto first_status = co_await FetchClusterStatus(context);
  if (!first_status) co_return Fail(first_status.error());
  std::optional<DisconnectionReporter> reporter;
  const auto node = std::ranges::find(first_status->nodes(), id, &NodeStatus::id);
  if (mode == Request::DRAINED_BY_FORCE && node != first_status->nodes().end())
    reporter.emplace(context, *node);
  if (auto changed = co_await RequestMode(context, id, mode); !changed) co_return changed;

  const Time deadline = platform::ReadBootClock() + context.timeout;
  while (true) {
    const auto status = co_await FetchClusterStatus(context);
    if (!status) co_return Fail(status.error());
    if (reporter) reporter->HandleStatus(*status);
    const std::string work = DescribePendingWork(*status, id, mode);
    if (work.empty()) co_return {};
    if (platform::ReadBootClock() >= deadline) {
      co_return FailLocally(
          fmt::format("after --timeout {:g}, {}", ToMilliseconds(context.timeout) / 1000, work));
    }
    co_await SleepFor(context.session.GetLoop(), kPollInterval);
  }
}

CommandTask EnableNode(Context& context, const MaintenanceArguments& arguments) {
  return ChangeMode(context, arguments.node_id, Request::ENABLED);
}

CommandTask DrainNode(Context& context, const MaintenanceArguments& arguments) {
  return ChangeMode(context, arguments.node_id,
                    arguments.is_forced ? Request::DRAINED_BY_FORCE : Request::DRAINED);
}

template <Request::Mode Mode>
CommandTask ExcludeNode(Context& context, const MaintenanceArguments& arguments) {
  const CommandResult drained = co_await DrainNode(context, arguments);
  if (!drained && !arguments.is_forced) co_return drained;
  const CommandResult excluded = co_await ChangeMode(context, arguments.node_id, Mode);
  if (excluded && !drained) {
    PrintDiagnostic("godwit: node {} was evicted with any sessions that it still had: {}\n",
                    arguments.node_id, DescribeError(drained.error()));
    context.exit_code = kDisconnectionExitCode;
  }
  co_return excluded;
}

MaintenanceArguments& DefineCommand(Command command,
                                    CommandTask (*run)(Context&, const MaintenanceArguments&)) {
  MaintenanceArguments& arguments = command.SetAction(run);
  command.AddRequired("ID", arguments.node_id, "The node");
  return arguments;
}

void DefineDrainingCommand(Command command,
                           CommandTask (*run)(Context&, const MaintenanceArguments&)) {
  command.AddFlag("--force", DefineCommand(command, run).is_forced,
                  "Close the sessions that cannot be handed over, such as SMB at a fixed address");
}

}  // namespace

void AddMaintenanceCommands(Command node) {
  DefineDrainingCommand(
      node.AddCommand("drain", "Move a node's sessions and public addresses to other nodes",
                      "godwit node drain 2\ngodwit --timeout 600 node drain 2"),
      DrainNode);
  DefineCommand(
      node.AddCommand("enable", "Undo drain, ban or remove; the sessions and addresses return",
                      "godwit node enable 2"),
      EnableNode);
  DefineDrainingCommand(
      node.AddCommand("ban", "Drain a node, then keep it out of the cluster", "godwit node ban 2"),
      ExcludeNode<Request::BANNED>);
  DefineDrainingCommand(
      node.AddCommand("remove", "Ban a node and omit it from the status", "godwit node remove 2"),
      ExcludeNode<Request::REMOVED>);
}

}  // namespace godwit::cli
