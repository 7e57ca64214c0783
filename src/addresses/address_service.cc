#include "addresses/address_service.h"

namespace godwit::addresses {

AddressService::AddressService(Environment environment, Options options, Storage& storage,
                               const membership::NodeLease& lease, Backend* backend,
                               Clients& clients, PeerSender<proto::AddressesMessage> send)
    : scheduler_(environment.scheduler),
      options_(std::move(options)),
      send_(std::move(send)),
      holder_(environment, options_, lease, backend, clients, send_),
      assigner_(environment, options_, storage, send_) {}

void AddressService::HandleView(const cluster_log::View& view) {
  recovery_master_ = view.recovery_master;
  holder_.HandleView(view);
  assigner_.HandleView(view);
}

void AddressService::HandleMessage(NodeId sender, const proto::AddressesMessage& message) {
  switch (message.content_case()) {
    case proto::AddressesMessage::kAssignment:
      return holder_.HandleAssignment(message.assignment());
    case proto::AddressesMessage::kReleaseRequest:
      return holder_.HandleReleaseRequest(message.release_request());
    case proto::AddressesMessage::kReport:
      return assigner_.HandleReport(sender, message.report());
    case proto::AddressesMessage::kConnections:
      return holder_.HandleConnections(message.connections());
    case proto::AddressesMessage::kBalanceRequest:
      return assigner_.HandleBalanceRequest(sender);
    case proto::AddressesMessage::kBalanceStatus:
      balance_status_ = message.balance_status();
      return balance_status_arrival_.NotifyAll();
    case proto::AddressesMessage::CONTENT_NOT_SET:
      return;
  }
}

void AddressService::AddAddress(const std::string& address, NodeId home) {
  options_.home_nodes.emplace(address, home);
  // Other members may not know the address yet. They all do once its home node can join.
  assigner_.AwaitNode(home);
}

Task<proto::BalanceStatus> AddressService::RequestBalancing() {
  constexpr Duration kTimeout = 1s;
  balance_status_.Clear();
  proto::AddressesMessage message;
  message.mutable_balance_request();
  send_(recovery_master_, std::move(message));
  Timer timer(scheduler_);
  timer.Start(kTimeout, [this] { balance_status_arrival_.NotifyAll(); });
  co_await balance_status_arrival_.Wait();
  co_return balance_status_;
}

std::vector<std::string> AddressService::ListAddresses(NodeId node) const {
  std::vector<std::string> addresses;
  for (const auto& [address, holder] : holder_.GetAssignment()) {
    if (holder.id == node) addresses.push_back(address);
  }
  return addresses;
}

Placements AddressService::PredictPlacements(const std::set<NodeId>& serving_nodes) const {
  Placements placements;
  for (const auto& [address, home] : options_.home_nodes) placements[address] = {home};
  for (const auto& [address, holder] : holder_.GetAssignment()) {
    if (placements.contains(address)) placements[address].holder = holder.id;
  }
  return PlanPlacements(std::move(placements), serving_nodes);
}

}  // namespace godwit::addresses
