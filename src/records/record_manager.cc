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
                    std::bind_front(&LocationMaster::ResumeWork, &location_master_)}),
      bounds_(environment.self.id, buckets_),
      registrations_(environment, options.registration_idle_time, claims_, buckets_, outbox_,
                     bounds_),
      guards_(environment, claims_, buckets_, outbox_, bounds_, data_master_, location_master_),
      location_master_(environment, options, buckets_, clock_, outbox_, data_master_,
                       registrations_, bounds_, guards_),
      withheld_grants_(environment, buckets_, data_master_, location_master_),
      delegate_(environment, options, buckets_, outbox_),
      router_(environment, options, buckets_, clock_, outbox_, data_master_, location_master_),
      verifier_(environment, claims_, buckets_, outbox_, registrations_),
      leases_(environment, options, claims_, router_),
      breaker_(environment, leases_, router_, outbox_, buckets_),
      ranges_(environment, router_, outbox_, delegate_, claims_, verifier_, breaker_, buckets_),
      deletions_(environment.scheduler, claims_),
      links_(environment, claims_, deletions_, buckets_, outbox_),
      conflicts_(router_, claims_, leases_, breaker_),
      updater_(router_, claims_, links_, deletions_, verifier_, conflicts_),
      closer_(router_, delegate_, claims_, ranges_, deletions_, verifier_, leases_, updater_),
      mover_(router_, delegate_, claims_, ranges_, links_, deletions_, leases_, breaker_,
             conflicts_, updater_, closer_),
      lock_service_(router_, delegate_, claims_, ranges_, links_, deletions_, verifier_, leases_,
                    breaker_, guards_, bypass_, conflicts_, updater_, closer_, mover_) {}

void RecordManager::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  if (!buckets_.IsFromMember(sender, Generation{message.generation()})) return;
  const Epoch epoch{message.epoch()};
  ObserveSendTime(Duration(message.clock()));
  verifier_.HandleMessage(sender, message);
  if (epoch == buckets_.GetEpoch()) links_.HandleMessage(sender, message);
  delegate_.HandleMessage(sender, message);
  router_.HandleReplies(sender, message);
  ranges_.HandleMessage(sender, message);
  breaker_.HandleMessage(sender, message);
  // After the replies, of which one can have brought the record.
  for (const wire::RecordKey& recalled : message.recalled_records()) {
    const RecordKey key = Decode(recalled);
    if (buckets_.IsCurrent(key, sender, epoch)) data_master_.ReturnRecord(key);
  }
  guards_.HandleMessage(sender, message);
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
  HandleChange(buckets_.ApplyView(view, bypass_.HandleView(view)));
  bypass_.NotifyOrigin();
}

bool RecordManager::HandleAnnouncement(NodeId sender, Epoch epoch, const Presence& presence) {
  outbox_.Flush();
  bypass_.HandleAnnouncement(presence);
  const bool has_changed =
      HandleOptionalChange(buckets_.ApplyAnnouncement(sender, epoch, presence));
  bypass_.NotifyOrigin();
  return has_changed;
}

bool RecordManager::HandleSuspicion(Member suspect) {
  outbox_.Flush();
  return HandleOptionalChange(buckets_.ApplySuspicion(suspect));
}

bool RecordManager::SetDegraded(bool is_degraded) {
  outbox_.Flush();
  return HandleOptionalChange(buckets_.ApplyDegradation(is_degraded));
}

bool RecordManager::HandleOptionalChange(const std::optional<BucketMap::Change>& change) {
  if (change) HandleChange(*change);
  return change.has_value();
}

void RecordManager::HandleChange(const BucketMap::Change& change) {
  const std::vector<NodeId>& dead_nodes = change.dead_nodes;
  router_.Freeze();
  guards_.ExamineRecords();
  withheld_grants_.HandleChange(dead_nodes);
  const std::vector<NodeId> absent_nodes = bounds_.HandleChange(change);
  std::vector<std::pair<RecordKey, locking::LinkState>> deletions;
  if (!dead_nodes.empty()) deletions = location_master_.FindEndangeredDeletions(dead_nodes);
  if (!change.nodes.empty()) {
    delegate_.HandleMove();
    router_.HandleMove(location_master_.DiscardMovedBuckets(),
                       std::bind_front(&RangeRequests::IsObsolete, &ranges_));
  }
  if (!absent_nodes.empty()) location_master_.AddBounds(absent_nodes);
  location_master_.DiscardEvictedOperations();
  for (const NodeId node : dead_nodes) location_master_.EraseNode(node);
  // These two are first, because a request that the change ends confirms nothing.
  registrations_.HandleChange();
  verifier_.HandleChange(dead_nodes);
  ranges_.HandleChange();
  links_.HandleChange();
  breaker_.HandleDeadNodes(dead_nodes);
  guards_.HandleChange(change);  // Before any operation that the deaths release.
  if (!dead_nodes.empty()) RepeatPropagations(deletions);
}

// A deleter can have died after it had told only the record, or only some of the other openers.
void RecordManager::RepeatPropagations(
    std::span<const std::pair<RecordKey, locking::LinkState>> deletions) {
  std::vector<std::pair<RecordKey, locking::LinkState>> claimed_deletions;
  for (const RecordKey& key : claims_.GetDeletedFiles()) {
    for (const LinkClaim& link : claims_.Find(key)->links) {
      if (link.state.is_delete_pending && !link.is_propagated)
        claimed_deletions.emplace_back(key, link.state);
    }
  }
  for (const auto& [key, link] : claimed_deletions) lock_service_.RepeatPropagation(key, link);
  for (const auto& [key, link] : deletions) {
    Record* record = GetStore().Find(key);
    if (record != nullptr && !record->table.GetOpens().GetLinkStates().empty())
      record->deletion_request = lock_service_.RepeatPropagation(key, link);
  }
}

void RecordManager::Thaw() {
  guards_.ExamineRecords();  // A merged record can become implied before its next operation.
  registrations_.RepeatRegistrations();
  router_.Thaw();
  location_master_.ResumeAllWork();
  guards_.HandleProgress();
  outbox_.Flush();
}

void RecordManager::ActivatePresence(Epoch epoch, const Presence& presence) {
  buckets_.ActivatePresence(epoch, presence);
  registrations_.HandleActivation();
  location_master_.RecallFromDegradedNodes();
  location_master_.ResumeAllWork();
  guards_.HandleProgress();
}

void RecordManager::HandleCommit() {
  bounds_.HandleCommit();
  guards_.HandleCommit();
}

void RecordManager::SendMessage(NodeId recipient, wire::RecordMessage message) {
  message.set_generation(ToInteger(buckets_.GetGeneration()));
  message.set_epoch(ToInteger(buckets_.GetEpoch()));
  message.set_clock(clock_.GetTime().count());
  message.set_lowest_pending_id(ToInteger(verifier_.GetLowestPendingId()));
  sender_(recipient, std::move(message));
}

}  // namespace godwit::records
