#include "records/record_manager.h"

#include <algorithm>
#include <functional>

namespace godwit::records {

RecordManager::RecordManager(Environment environment, PeerSender<wire::RecordMessage> sender,
                             const Options& options)
    : environment_(environment),
      sender_(std::move(sender)),
      buckets_(environment.self.id),
      clock_(environment.scheduler),
      outbox_(environment.scheduler, std::bind_front(&RecordManager::SendMessage, this)),
      claims_(environment.self),
      data_master_(environment, options, claims_, buckets_, outbox_,
                   {std::bind_front(&RangeRequests::HandleResolution, &ranges_),
                    std::bind_front(&WithheldGrants::AddGrant, &withheld_grants_),
                    std::bind_front(&LocationMaster::ResumeWork, &location_master_),
                    std::bind_front(&LeaseAdopter::ObserveRecord, &adopter_)}),
      bounds_(environment.self.id, buckets_),
      registrations_(environment, options.registration_idle_time, claims_, buckets_, outbox_,
                     bounds_),
      location_master_(environment, options, buckets_, clock_, outbox_, data_master_,
                       registrations_, bounds_),
      withheld_grants_(environment, buckets_, data_master_, location_master_),
      delegate_(environment, options, buckets_, outbox_),
      router_(environment, options, buckets_, clock_, outbox_, data_master_, location_master_),
      verifier_(environment, claims_, buckets_, outbox_, registrations_),
      leases_(environment, options, claims_, router_),
      breaker_(environment, leases_, router_, outbox_, buckets_),
      adopter_(environment.self.id, leases_, buckets_,
               std::bind_front(&LocationMaster::HasBound, &location_master_)),
      ranges_(environment, router_, outbox_, delegate_, claims_, verifier_, breaker_, buckets_),
      backups_(environment, claims_, buckets_, outbox_),
      copies_(environment.self.id, buckets_, outbox_),
      links_(environment, claims_, backups_, copies_, buckets_, outbox_),
      lock_service_(router_, delegate_, claims_, ranges_, links_, backups_, verifier_, leases_,
                    breaker_, adopter_) {}

void RecordManager::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  if (!buckets_.IsFromMember(sender, Generation{message.generation()})) return;
  const Epoch epoch{message.epoch()};
  ObserveSendTime(Duration(message.clock()));
  verifier_.HandleMessage(sender, message);
  copies_.HandleMessage(sender, message);  // A notice in the same message can supersede a copy.
  if (epoch == buckets_.GetEpoch()) links_.HandleMessage(sender, message);
  backups_.HandleMessage(sender, message);
  delegate_.HandleMessage(sender, message);
  router_.HandleReplies(sender, message);
  ranges_.HandleMessage(sender, message);
  breaker_.HandleMessage(sender, message);
  // After the replies, of which one can have brought the record.
  for (const wire::RecordKey& recalled : message.recalled_records()) {
    const RecordKey key = Decode(recalled);
    if (buckets_.IsCurrent(key, sender, epoch)) data_master_.ReturnRecord(key);
  }
  location_master_.HandleMessage(sender, message);
  withheld_grants_.HandleMessage(sender, message);
}

void RecordManager::ObserveSendTime(Duration send_time) {
  clock_.ObserveTime(send_time);
  location_master_.ObserveMessage(send_time);
}

// Each of these first sends the outbox, whose items belong to the previous epoch.
void RecordManager::HandleView(const cluster_log::View& view) {
  outbox_.Flush();
  HandleChange(buckets_.ApplyView(view));
}

bool RecordManager::HandleAnnouncement(NodeId sender, Epoch epoch, const Presence& presence) {
  outbox_.Flush();
  const std::optional<BucketMap::Change> change =
      buckets_.ApplyAnnouncement(sender, epoch, presence);
  if (change) HandleChange(*change);
  return change.has_value();
}

bool RecordManager::HandleSuspicion(Member suspect) {
  outbox_.Flush();
  const std::optional<BucketMap::Change> change = buckets_.ApplySuspicion(suspect);
  if (change) HandleChange(*change);
  return change.has_value();
}

void RecordManager::HandleChange(const BucketMap::Change& change) {
  const std::vector<NodeId>& dead_nodes = change.dead_nodes;
  router_.Freeze();
  withheld_grants_.HandleChange(dead_nodes);
  const std::vector<NodeId> absent_nodes = bounds_.HandleChange(change);
  backups_.HandleChange(dead_nodes);
  std::vector<PendingDeletion> deletions = copies_.HandleDeaths(dead_nodes);
  if (!dead_nodes.empty()) {
    std::ranges::move(location_master_.FindEndangeredDeletions(dead_nodes),
                      std::back_inserter(deletions));
  }
  if (!change.nodes.empty()) {
    delegate_.HandleMove();
    router_.HandleMove(location_master_.DiscardMovedBuckets(),
                       std::bind_front(&RangeRequests::IsObsolete, &ranges_));
  }
  if (!absent_nodes.empty()) location_master_.AddBounds(absent_nodes);
  for (const PendingDeletion& deletion : deletions) {
    environment_.counters.Increment("records.deletions_adopted");
    // The report on a bucket that has moved takes the claim to the record.
    if (buckets_.HasJustMoved(deletion.key)) {
      lock_service_.AdoptDeletion(deletion);
    } else {
      AdoptDeletion(deletion);
    }
  }
  location_master_.DiscardEvictedOperations();
  for (const NodeId node : dead_nodes) location_master_.EraseNode(node);
  // These two are first, because a request that the change ends confirms nothing.
  registrations_.HandleChange();
  verifier_.HandleChange(dead_nodes);
  ranges_.HandleChange();
  links_.HandleChange();
  breaker_.HandleDeadNodes(dead_nodes);
  adopter_.HandleDeadNodes(dead_nodes);  // Before any operation that the deaths release.
}

void RecordManager::Thaw() {
  registrations_.RepeatRegistrations();
  router_.Thaw();
  location_master_.ResumeAllWork();
  outbox_.Flush();
}

void RecordManager::ActivatePresence(Epoch epoch, const Presence& presence) {
  buckets_.ActivatePresence(epoch, presence);
  registrations_.HandleActivation();
  location_master_.ResumeAllWork();
}

void RecordManager::HandleCommit() {
  bounds_.HandleCommit();
  copies_.HandleCommit();
}

void RecordManager::AdoptDeletion(const PendingDeletion& deletion) {
  // First, because an implied record would be built with the new claim.
  Record& record = GetStore().FindOrCreate(deletion.key);
  const HandleClaim& handle = lock_service_.AdoptDeletion(deletion);
  record.table.ImportContents({.opens = {handle.open}, .links = {deletion.link}});
}

void RecordManager::SendMessage(NodeId recipient, wire::RecordMessage message) {
  message.set_generation(ToInteger(buckets_.GetGeneration()));
  message.set_epoch(ToInteger(buckets_.GetEpoch()));
  message.set_clock(clock_.GetTime().count());
  message.set_lowest_pending_id(ToInteger(verifier_.GetLowestPendingId()));
  sender_(recipient, std::move(message));
}

}  // namespace godwit::records
