#pragma once

#include <string>
#include <vector>

#include "addresses/assigner.h"
#include "addresses/holder.h"
#include "effects/wait_queue.h"

namespace godwit::addresses {

// Keeps each public address on one healthy node. Runs on the record loop.
class AddressService {
 public:
  // `backend` may be null if `options` has no address. `clients` may still be under construction.
  AddressService(Environment environment, Options options, Storage& storage,
                 const membership::NodeLease& lease, Backend* backend, Clients& clients,
                 PeerSender<proto::AddressesMessage> send);

  void HandleView(const cluster_log::View& view);
  // Call it after each extension of the lease, which extends the addresses' lifetimes.
  void HandleLeaseRenewal() { holder_.RequestPoll(); }
  void RetainAddressesUntil(Time deadline) { holder_.RetainAddressesUntil(deadline); }
  // Sessions move in recoveries, so an address may no longer be pinned.
  void HandleThaw() { holder_.RequestPoll(); }
  void HandleMessage(NodeId sender, const proto::AddressesMessage& message);

  void AddAddress(const std::string& address, NodeId home);
  void PublishConnection(const std::string& address, const TcpConnection& connection) {
    holder_.PublishConnection(address, connection);
  }

  // Has the master balance the clients as evenly as it can, for 2 s. Returns its answer, which is
  // empty after a timeout.
  Task<proto::BalanceStatus> RequestBalancing();

  // The steps of an address that moves with its connections.
  Holder& GetHolder() { return holder_; }

  // Returns the addresses assigned to `node`, as far as this node knows.
  std::vector<std::string> ListAddresses(NodeId node) const;
  const std::map<std::string, NodeId>& GetHomeNodes() const { return options_.home_nodes; }

  bool HasLink() const { return holder_.HasLink(); }
  bool IsElsewhere(const std::string& address) const { return holder_.IsElsewhere(address); }

  // Returns where the master will put the addresses unless some are pinned.
  Placements PredictPlacements(const std::set<NodeId>& serving_nodes) const;

  // Returns true if this node has done its part of every move that the current view requires.
  bool IsIdle() const {
    return options_.home_nodes.empty() || (holder_.IsIdle() && assigner_.IsIdle());
  }

 private:
  Scheduler& scheduler_;
  Options options_;
  PeerSender<proto::AddressesMessage> send_;
  Holder holder_;
  Assigner assigner_;
  NodeId recovery_master_{};
  proto::BalanceStatus balance_status_;
  WaitQueue balance_status_arrival_{scheduler_};
};

}  // namespace godwit::addresses
