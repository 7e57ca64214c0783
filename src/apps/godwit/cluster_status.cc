#include "apps/godwit/cluster_status.h"

#include "client/session.h"

namespace godwit::cli {

Result<proto::ClusterStatusResponse, Error> QueryClusterStatus(
    const client::Configuration& configuration, std::optional<NodeId> node, Duration timeout) {
  constexpr Duration kQueryInterval = 100ms;
  platform::EventLoop loop;
  std::optional<Result<proto::AdminResponse, Error>> first_result;
  const auto query_node = [&](std::optional<NodeId> id, Duration delay) -> Task<> {
    co_await SleepFor(loop, delay);
    client::Session session(loop, configuration,
                            {.node = id, .connect_timeout = timeout, .retry_timeout = timeout});
    proto::AdminRequest request;
    request.mutable_cluster_status();
    auto result = co_await session.SendAdminRequest(std::move(request));
    if (!first_result) first_result = std::move(result);
    loop.Stop();
  };

  TaskScope queries;
  queries.Spawn(query_node(node, 0s));
  if (!node) {
    Duration delay{};
    for (const auto& [id, address] : configuration.node_addresses) {
      delay += kQueryInterval;
      queries.Spawn(query_node(id, delay));
    }
  }
  loop.Run();
  return first_result->map([](const auto& response) { return response.cluster_status(); });
}

std::string GetNodeState(const proto::ClusterStatusResponse& status, std::uint32_t node_id) {
  const auto node =
      std::ranges::find(status.nodes(), node_id, &proto::ClusterStatusResponse::Node::id);
  return node == status.nodes().end() ? "removed" : node->state();
}

}  // namespace godwit::cli
