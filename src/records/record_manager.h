#pragma once

#include <vector>

#include "effects/environment.h"
#include "effects/transport.h"
#include "records/leases/lease_breaker.h"
#include "records/lock_service.h"
#include "records/master/backup_bypass.h"
#include "records/master/location_master.h"
#include "records/master/withheld_grants.h"
#include "records/options.h"
#include "records/origin/claim_mover.h"
#include "records/origin/claim_table.h"
#include "records/origin/delegate.h"
#include "records/origin/link_propagator.h"
#include "records/origin/range_requests.h"
#include "records/origin/router.h"

namespace godwit::records {

// One node's part of the volatile lock database. It starts frozen; recovery::Recovery thaws it.
class RecordManager {
 public:
  RecordManager(Environment environment, PeerSender<wire::RecordMessage> sender,
                const Options& options);

  LockService& GetLockService() { return lock_service_; }
  bool IsFrozen() const { return router_.IsFrozen(); }

  // Requires: HandleView was called for the sender's view or a later one.
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  // For the messages of a recovery, which carry GetClock's time like those above.
  void ObserveSendTime(Duration send_time);

  // These change the BucketMap. They release the entries of dead nodes, discard what this node has
  // of the buckets that move, and freeze this node, so that it can report its claims on those. That
  // must follow at once. The last three return false, and do nothing, without a change.
  void HandleView(const cluster_log::View& view);
  bool HandleAnnouncement(NodeId sender, Epoch epoch, const Presence& presence);
  bool HandleSuspicion(Member suspect);
  bool SetDegraded(bool is_degraded);
  // Sends the unanswered operations, so that they precede any later message.
  void Thaw();
  // Follows LocationMaster::ServeTakeover of `epoch`, whose presence that is, and resumes all work.
  void ActivatePresence(Epoch epoch, const Presence& presence);
  // Every master has recovered in this epoch.
  void HandleCommit();

  const Environment& GetEnvironment() const { return environment_; }
  const BucketMap& GetBuckets() const { return buckets_; }
  BackupBypass& GetBackupBypass() { return bypass_; }
  BoundTable& GetBounds() { return bounds_; }
  const ClaimTable& GetClaims() const { return claims_; }
  const ClusterClock& GetClock() const { return clock_; }
  LocationMaster& GetLocationMaster() { return location_master_; }
  OrphanGuards& GetOrphanGuards() { return guards_; }
  RangeRequests& GetRangeRequests() { return ranges_; }
  Registrations& GetRegistrations() { return registrations_; }
  RecordStore& GetStore() { return data_master_.GetStore(); }

 private:
  bool HandleOptionalChange(const std::optional<BucketMap::Change>& change);
  void HandleChange(const BucketMap::Change& change);
  void RepeatPropagations(std::span<const std::pair<RecordKey, locking::LinkState>> deletions);
  void SendMessage(NodeId recipient, wire::RecordMessage message);

  Environment environment_;
  PeerSender<wire::RecordMessage> sender_;
  BucketMap buckets_;
  BackupBypass bypass_{environment_.self.id, buckets_};
  ClusterClock clock_;
  Outbox outbox_;
  ClaimTable claims_;
  DataMaster data_master_;
  BoundTable bounds_;
  Registrations registrations_;
  OrphanGuards guards_;
  LocationMaster location_master_;
  WithheldGrants withheld_grants_;
  Delegate delegate_;
  Router router_;
  RefusalVerifier verifier_;
  LeaseTable leases_;
  LeaseBreaker breaker_;
  RangeRequests ranges_;
  DeletionLogger deletions_;
  LinkPropagator links_;
  LeaseConflicts conflicts_;
  LinkUpdater updater_;
  ClaimCloser closer_;
  ClaimMover mover_;
  LockService lock_service_;
};

}  // namespace godwit::records
