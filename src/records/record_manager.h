#pragma once

#include <span>
#include <utility>
#include <vector>

#include "effects/environment.h"
#include "effects/transport.h"
#include "records/claim_table.h"
#include "records/cluster_clock.h"
#include "records/delegate.h"
#include "records/link_propagator.h"
#include "records/lock_service.h"
#include "records/options.h"
#include "records/range_requests.h"
#include "records/router.h"

namespace godwit::records {

// One node's part of the volatile lock database. It starts frozen; recovery::Recovery thaws it.
class RecordManager {
 public:
  RecordManager(Environment environment, PeerSender<wire::RecordMessage> sender,
                const Options& options);

  LockService& GetLockService() { return lock_service_; }
  bool IsFrozen() const { return router_.IsFrozen(); }

  // Drops a message of an earlier generation, and holds one of the current generation until Thaw.
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  // Returns true only if another member has thawed in the current generation.
  bool HasHeldMessages() const { return !held_messages_.empty(); }

  // Only claims, pending requests and the keys of this node's records survive a freeze. It can be
  // repeated without a thaw. A frozen node sends no record message.
  void Freeze(Generation generation, std::span<const Member> members);
  void Thaw();

  // The parts from which, and into which, a recovery rebuilds the records.
  const ClaimTable& GetClaims() const { return claims_; }
  ClusterClock& GetClock() { return clock_; }
  LinkPropagator& GetLinkPropagator() { return links_; }
  RangeRequests& GetRangeRequests() { return ranges_; }
  Router& GetRouter() { return router_; }

 private:
  void SendMessage(NodeId recipient, wire::RecordMessage message);

  Environment environment_;
  PeerSender<wire::RecordMessage> sender_;
  ClusterClock clock_;
  Outbox outbox_;
  MigrationPolicy policy_;
  ClaimTable claims_;
  Delegate delegate_;
  Router router_;
  RefusalVerifier verifier_;
  RangeRequests ranges_;
  LinkPropagator links_;
  LockService lock_service_;
  std::vector<std::pair<NodeId, wire::RecordMessage>> held_messages_;
};

}  // namespace godwit::records
