#include "apps/godwit/node_actions.h"

#include <algorithm>

#include <fmt/format.h>

#include "apps/godwit/output.h"

namespace godwit::cli {

Task<Result<proto::NodeActionResponse, Error>> RunNodeAction(
    Context& context, proto::NodeActionRequest::Action action,
    std::optional<std::uint32_t> node_id) {
  proto::AdminRequest request;
  request.mutable_node_action()->set_action(action);
  if (node_id) request.mutable_node_action()->set_node_id(*node_id);
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  if (!response) co_return Fail(response.error());
  std::vector<std::string> errors;
  for (const auto& outcome : response->node_action().outcomes()) {
    if (outcome.error().empty()) continue;
    errors.push_back(fmt::format("node {} keeps running as it was: {}", outcome.node_id(),
                                 EscapeText(outcome.error())));
  }
  if (!errors.empty()) co_return FailUsage(fmt::to_string(fmt::join(errors, "\n")));
  if (const auto& ids = response->node_action().silent_node_ids(); !ids.empty()) {
    co_return FailLocally(fmt::format("no answer from node {}", fmt::join(ids, ", ")));
  }
  co_return response->node_action();
}

Task<Result<proto::ClusterStatusResponse, Error>> FetchClusterStatus(Context& context) {
  proto::AdminRequest request;
  request.mutable_cluster_status();
  const auto response = co_await context.session.SendAdminRequest(std::move(request));
  co_return response.map(&proto::AdminResponse::cluster_status);
}

DisconnectionReporter::~DisconnectionReporter() {
  if (latest_count_ == node_.disconnection_count()) return;
  PrintDiagnostic("godwit: node {} has disconnected {} sessions that could not move; see its log\n",
                  node_.id(), latest_count_ - node_.disconnection_count());
  context_.exit_code = kDisconnectionExitCode;
}

void DisconnectionReporter::HandleStatus(const proto::ClusterStatusResponse& status) {
  for (const auto& node : status.nodes()) {
    if (node.id() == node_.id() && node.incarnation() == node_.incarnation())
      latest_count_ = std::max(latest_count_, node.disconnection_count());
  }
}

}  // namespace godwit::cli
