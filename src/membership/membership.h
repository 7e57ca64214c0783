#pragma once

#include <memory>
#include <string>

#include "base/function.h"
#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "membership/cluster_status.h"
#include "membership/host.h"
#include "membership/options.h"

namespace godwit::membership {

// Called on the control loop.
struct Listener {
  // Receives every view in order, from the one that admits this incarnation to the last one that
  // has it as a member.
  Function<void(const cluster_log::View&)> handle_view;
  // Receives the lease's new expiry, after the views that the renewal found.
  Function<void(Time expiry)> handle_lease;
};

// Joins the cluster, keeps the lease, detects failures and proposes views. Every method runs on
// the control loop, to which `environment`, `storage` and `transport` belong.
class Membership {
 public:
  // Only posts to `record_scheduler`, to detect that the record loop is stuck.
  Membership(Environment environment, Options options, Storage& storage,
             DatagramTransport& transport, Host& host, Scheduler& record_scheduler,
             Listener listener);
  ~Membership();

  // Sets the transport's receiver and starts to join.
  void Start();

  // A hint that a connection to `peer` closed: looks for proof of its death at short intervals.
  void HandleConnectionLoss(NodeId peer);

  // Reports that this node thawed in `generation`. Until then, as master, it admits no joiner.
  void HandleRecoveryCompletion(Generation generation);

  // Requests of the recovery master. They are dropped once `generation` is not the latest.
  void RequestEviction(Generation generation, NodeId member);
  void RequestNewView(Generation generation);

  // An administrator's statement that the evicted node `id` can no longer write. Completes when
  // that node's lease has ended and the statement is stored. Fails if the node is not evicted.
  void ConfirmDeath(NodeId id, Function<void(Result<void, std::string>)> completion);

  ClusterStatus GetStatus() const;
};

}  // namespace godwit::membership
