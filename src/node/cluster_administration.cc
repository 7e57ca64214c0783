#include "node/cluster_administration.h"

#include "effects/wait_queue.h"

namespace godwit::node {
namespace {

// Prefers a public address, which remains reachable if the node fails.
std::string FormatSmbAddress(const SmbEndpoints& smb,
                             const proto::ClusterStatusResponse::Node& node) {
  const auto fixed = smb.fixed_addresses.find(static_cast<NodeId>(node.id()));
  if (!smb.port || fixed == smb.fixed_addresses.end()) return "";
  const std::string& host =
      node.public_addresses().empty() ? fixed->second : node.public_addresses(0);
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + host + "]" : host, *smb.port);
}

}  // namespace

template <typename Value>
Task<Value> ClusterAdministration::CallControlLoop(Function<void(Function<void(Value)>)> start) {
  std::optional<Value> result;
  WaitQueue completion(record_scheduler_);
  const auto return_value = [&](Value value) {
    record_scheduler_.Post([&, returned = std::move(value)]() mutable {
      result = std::move(returned);
      completion.NotifyAll();
    });
  };
  control_scheduler_.Post(std::bind_front(std::move(start), return_value));
  co_await completion.Wait();
  co_return std::move(*result);
}

Task<sessions::AdminResult> ClusterAdministration::GetClusterStatus() {
  const auto status = co_await CallControlLoop<membership::ClusterStatus>(
      [this](auto return_value) { return_value(membership_.GetStatus()); });
  proto::AdminResponse response;
  proto::ClusterStatusResponse& body = *response.mutable_cluster_status();
  body.set_generation(ToInteger(status.view.generation));
  body.set_recovery_master(ToInteger(status.view.recovery_master));
  for (const membership::NodeStatus& node : status.nodes) {
    proto::ClusterStatusResponse::Node& entry = *body.add_nodes();
    entry.set_id(ToInteger(node.id));
    entry.set_pid(node.process_id);
    entry.set_state(std::string(GetNodeStateName(node.state)));
    entry.set_fencing_error(node.fencing_error);
    for (const std::string& address : addresses_.ListAddresses(node.id)) {
      entry.add_public_addresses(address);
    }
    entry.set_smb_address(FormatSmbAddress(smb_, entry));
  }
  co_return response;
}

Task<sessions::AdminResult> ClusterAdministration::ConfirmDeath(std::uint32_t node_id) {
  if (node_id >= kMaxNodeCount) {
    co_return Fail(
        sessions::AdminError{.message = fmt::format("node_id={} is invalid; expected node_id < {}",
                                                    node_id, kMaxNodeCount)});
  }
  const auto result =
      co_await CallControlLoop<Result<void, std::string>>([this, node_id](auto return_value) {
        membership_.ConfirmDeath(static_cast<NodeId>(node_id), std::move(return_value));
      });
  if (!result) co_return Fail(sessions::AdminError{.message = result.error()});
  co_return proto::AdminResponse();
}

}  // namespace godwit::node
