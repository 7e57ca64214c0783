#include "node/cluster_administration.h"

#include "effects/wait_queue.h"
#include "membership/upgrade_plan.h"

namespace godwit::node {
namespace {

constexpr Duration kPollInterval = 10ms;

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

Result<cluster_log::ModeChange, sessions::AdminError> PlanModeChange(
    const membership::ClusterStatus& status, const proto::NodeModeRequest& request) {
  using Request = proto::NodeModeRequest;
  using enum cluster_log::NodeMode;
  const auto fail = [&](std::string_view problem) {
    return persistent::FailRequest(Status::kInvalidParameter, "node {} {}", request.node_id(),
                                   problem);
  };
  const auto id = static_cast<NodeId>(std::min<std::size_t>(request.node_id(), kMaxNodeCount));
  const cluster_log::View& view = status.view;
  if (!view.modes.contains(id) &&
      std::ranges::count(status.nodes, id, &membership::NodeStatus::id) == 0) {
    return fail("is not in the configuration");
  }
  const auto change_to = [id](cluster_log::NodeMode mode) {
    return cluster_log::ModeChange{id, mode};
  };
  if (request.mode() == Request::ENABLED) return change_to(kEnabled);

  if (std::ranges::none_of(view.members, [&](Member member) {
        return member.id != id && view.GetMode(member.id) == kEnabled;
      })) {
    return fail("must keep serving, because no other member is enabled");
  }
  switch (request.mode()) {
    case Request::DRAINED:
    case Request::DRAINED_BY_FORCE:
      if (view.IsExcluded(id)) return change_to(view.GetMode(id));
      return change_to(request.mode() == Request::DRAINED ? kDrained : kDrainedByForce);
    case Request::BANNED:
      // A removed node's certificate is refused too, which only `node enable` undoes.
      return change_to(std::max(kBanned, view.GetMode(id)));
    case Request::REMOVED:
      return change_to(kRemoved);
    default:
      return fail(fmt::format("cannot have the unknown mode={}", ToInteger(request.mode())));
  }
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

Task<membership::ClusterStatus> ClusterAdministration::GetMembershipStatus() {
  return CallControlLoop<membership::ClusterStatus>(
      [this](auto return_value) { return_value(membership_.GetStatus()); });
}

Task<Result<void, std::string>> ClusterAdministration::AdmitMount(std::uint64_t device,
                                                                  MountInfo mount) {
  return CallControlLoop<Result<void, std::string>>(
      [this, device, mount = std::move(mount)](auto return_value) {
        membership_.AdmitMount(device, mount, std::move(return_value));
      });
}

Task<persistent::RequestResult<>> ClusterAdministration::TestFenceAgent(NodeId id) {
  const auto result = co_await CallControlLoop<Result<void, std::string>>(
      [this, id](auto return_value) { membership_.TestFenceAgent(id, std::move(return_value)); });
  if (result) co_return {};
  co_return persistent::FailRequest(Status::kUnexpectedIoError, "the fence test failed: {}",
                                    result.error());
}

Task<sessions::AdminResult> ClusterAdministration::GetClusterStatus() {
  const membership::ClusterStatus status = co_await GetMembershipStatus();
  proto::AdminResponse response;
  proto::ClusterStatusResponse& body = *response.mutable_cluster_status();
  body.set_generation(ToInteger(status.view.generation));
  body.set_cluster_version(ToInteger(status.view.cluster_version));
  body.set_recovery_master(ToInteger(status.view.recovery_master));
  for (const membership::NodeStatus& node : status.nodes) {
    proto::ClusterStatusResponse::Node& entry = *body.add_nodes();
    entry.set_id(ToInteger(node.id));
    entry.set_pid(node.process_id);
    const auto member = std::ranges::find(status.view.members, node.id, &Member::id);
    if (member != status.view.members.end()) entry.set_incarnation(ToInteger(member->incarnation));
    entry.set_state(std::string(GetNodeStateName(node.state)));
    entry.set_fencing_error(node.fencing_error);
    entry.set_degradation_cause(node.degradation_cause);
    entry.set_storage_error(files_.GetStorageError(node.id));
    entry.set_max_cluster_version(ToInteger(node.max_version));
    entry.set_has_pending_moves(node.has_pending_moves);
    entry.set_disconnection_count(node.disconnection_count);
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

Task<sessions::AdminResult> ClusterAdministration::SetNodeMode(
    const proto::NodeModeRequest& request) {
  while (true) {
    const membership::ClusterStatus status = co_await GetMembershipStatus();
    const auto change = PlanModeChange(status, request);
    if (!change) co_return Fail(change.error());
    if (status.view.GetMode(change->id) == change->mode) co_return proto::AdminResponse();
    control_scheduler_.Post([this, change, generation = status.view.generation] {
      membership_.RequestNewView(generation, *change);
    });
    co_await SleepFor(record_scheduler_, kPollInterval);
  }
}

Task<sessions::AdminResult> ClusterAdministration::FinalizeUpgrade(bool is_forced) {
  while (true) {
    const membership::ClusterStatus status = co_await GetMembershipStatus();
    const auto version = membership::PlanFinalization(status, is_forced);
    if (!version)
      co_return persistent::FailRequest(Status::kInvalidParameter, "{}", version.error());
    if (*version == status.view.cluster_version) co_return co_await GetClusterStatus();
    control_scheduler_.Post([this, version, generation = status.view.generation] {
      membership_.RequestVersion(generation, *version);
    });
    co_await SleepFor(record_scheduler_, kPollInterval);
  }
}

Task<sessions::AdminResult> ClusterAdministration::RebalanceClients() {
  const proto::BalanceStatus status = co_await addresses_.RequestBalancing();
  proto::AdminResponse response;
  response.mutable_rebalance()->set_is_complete(status.is_complete());
  for (const proto::BalanceStatus::Node& load : status.nodes()) {
    proto::RebalanceResponse::Node& node = *response.mutable_rebalance()->add_nodes();
    node.set_id(load.id());
    node.set_address_count(load.address_count());
    node.set_client_count(load.client_count());
  }
  co_return response;
}

}  // namespace godwit::node
