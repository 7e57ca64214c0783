#pragma once

#include <map>
#include <optional>
#include <set>

#include "addresses/options.h"
#include "addresses/plan.h"
#include "cluster_log/cluster_log.h"
#include "effects/environment.h"
#include "effects/poll_timer.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "godwit/proto/addresses.pb.h"

namespace godwit::addresses {

// The recovery master's part: plans the moves and appends them to the log. An address gets a new
// holder only after the previous one released it, was declared dead, or was evicted and its lease
// has ended.
class Assigner {
 public:
  Assigner(Environment environment, const Options& options, Storage& storage,
           PeerSender<proto::AddressesMessage>& send);

  void HandleView(const cluster_log::View& view);
  void HandleReport(NodeId sender, const proto::AddressReport& report);
  void HandleBalanceRequest(NodeId sender);

  // Leaves the addresses of an added node unassigned until it joins.
  void AwaitNode(NodeId home) { added_nodes_.insert(home); }

  // Returns false while this node is the master and may have an address to move.
  bool IsIdle() const;

 private:
  Task<> AssignAddresses();
  Task<> AdvanceMoves();
  Task<> AdoptState(cluster_log::LogResult<cluster_log::ClusterState> state);

  std::set<NodeId> GetEligibleNodes() const;
  bool IsMovingClients() const;
  Placements PlanMoves(bool is_paused) const;
  // Returns nullopt if no incarnation can be holding `address`.
  std::optional<Member> FindHolder(const std::string& address) const;
  // Returns the member to which the holder of `address` has moved its connections.
  std::optional<NodeId> FindSuccessor(const std::string& address) const;
  // Returns null unless `node` has reported on the current state.
  const proto::AddressReport* FindCurrentReport(NodeId node) const;
  bool HasUnansweredRequest() const;

  Environment environment_;
  const Options& options_;
  Storage& storage_;
  PeerSender<proto::AddressesMessage>& send_;
  cluster_log::View view_;
  cluster_log::ClusterState state_;
  bool is_state_current_ = false;  // `state_` is the log's latest, and its view is `view_`.
  std::map<NodeId, proto::AddressReport> reports_;
  // The latest report of each address. Its clients return to it after its holder's failure.
  std::map<std::string, std::int64_t> client_counts_;
  Time stable_time_ = Time::min();  // From then on, those counts can be compared.
  Time exact_balancing_deadline_ = Time::min();
  // The holder that each address is planned to leave. It pins that address during the move.
  std::map<std::string, Member> leaving_holders_;
  std::set<NodeId> requested_nodes_;  // Sent a release request for `state_`.
  std::set<NodeId> awaited_nodes_;    // Home nodes that have not joined since a cold start.
  std::set<NodeId> added_nodes_;      // Home nodes that have not joined since they were added.
  Time cold_start_deadline_;
  PollTimer poll_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::addresses
