#include "records/record_manager.h"

#include <algorithm>
#include <functional>

namespace godwit::records {

RecordManager::RecordManager(Environment environment, PeerSender<wire::RecordMessage> sender,
                             const Options& options)
    : environment_(environment),
      sender_(std::move(sender)),
      clock_(environment.scheduler),
      outbox_(environment.scheduler, std::bind_front(&RecordManager::SendMessage, this)),
      claims_(environment.self.id),
      data_master_(environment, options, claims_, buckets_, outbox_,
                   {std::bind_front(&RangeRequests::HandleResolution, &ranges_),
                    std::bind_front(&LocationMaster::ResumeWork, &location_master_),
                    std::bind_front(&LeaseAdopter::ObserveRecord, &adopter_)}),
      registrations_(environment, options.registration_idle_time, claims_, buckets_, outbox_),
      location_master_(environment, options, buckets_, clock_, outbox_, data_master_,
                       registrations_),
      delegate_(environment, options, buckets_, outbox_),
      router_(environment, options, buckets_, clock_, outbox_, data_master_, location_master_),
      verifier_(environment, claims_, buckets_, outbox_),
      leases_(environment, options, claims_, router_),
      breaker_(environment, leases_, router_, outbox_, buckets_),
      adopter_(environment.self.id, leases_, buckets_),
      ranges_(environment, router_, outbox_, delegate_, claims_, verifier_, breaker_, buckets_),
      backups_(environment, claims_, buckets_, outbox_),
      copies_(environment.self.id, buckets_, outbox_),
      links_(environment, claims_, backups_, copies_, buckets_, outbox_),
      lock_service_(router_, delegate_, claims_, ranges_, links_, backups_, verifier_, leases_,
                    breaker_, adopter_) {}

void RecordManager::HandleMessage(NodeId sender, const wire::RecordMessage& message) {
  const Generation generation{message.generation()};
  if (!buckets_.IsFromParticipant(sender, generation)) return;
  ObserveSendTime(Duration(message.clock()));
  verifier_.HandleMessage(sender, message);
  copies_.HandleMessage(sender, message);  // A notice in the same message can supersede a copy.
  if (generation == buckets_.GetGeneration()) links_.HandleMessage(sender, message);
  backups_.HandleMessage(sender, message);
  delegate_.HandleMessage(message);
  router_.HandleReplies(message);
  ranges_.HandleMessage(message);
  breaker_.HandleMessage(sender, message);
  // After the replies, of which one can have brought the record.
  for (const wire::RecordKey& recalled : message.recalled_records()) {
    const RecordKey key = Decode(recalled);
    if (buckets_.IsCurrent(key, generation)) data_master_.ReturnRecord(key);
  }
  location_master_.HandleMessage(sender, message);
}

void RecordManager::ObserveSendTime(Duration send_time) {
  clock_.ObserveTime(send_time);
  location_master_.ObserveMessage(send_time);
}

bool RecordManager::HandleView(const cluster_log::View& view) {
  outbox_.Flush();  // Its items belong to the previous generation.
  const std::vector<NodeId> dead_nodes = buckets_.ApplyView(view);
  if (!buckets_.IsInitialized()) return false;
  router_.Freeze();
  backups_.HandleView(dead_nodes);
  std::vector<PendingDeletion> deletions = copies_.HandleDeaths(dead_nodes);
  std::ranges::move(location_master_.FindEndangeredDeletions(dead_nodes),
                    std::back_inserter(deletions));
  if (buckets_.GetLastMoveGeneration() == view.generation) {
    delegate_.HandleMove();
    router_.HandleMove(location_master_.DiscardMovedBuckets(),
                       std::bind_front(&RangeRequests::IsObsolete, &ranges_));
  }
  for (const PendingDeletion& deletion : deletions) AdoptDeletion(deletion);
  for (const NodeId node : dead_nodes) location_master_.EraseNode(node);
  // The verifier is first, because a request that the view ends confirms nothing.
  verifier_.HandleView(dead_nodes);
  ranges_.HandleView();
  links_.HandleView();
  breaker_.HandleDeadNodes(dead_nodes);
  adopter_.HandleDeadNodes(dead_nodes);  // Before any operation that the deaths release.
  return true;
}

void RecordManager::Thaw() {
  thawed_generation_ = buckets_.GetGeneration();
  registrations_.RepeatRegistrations();
  router_.Thaw();
  ranges_.HandleThaw();
  location_master_.ResumeAllWork();
  outbox_.Flush();
}

void RecordManager::AdoptDeletion(const PendingDeletion& deletion) {
  environment_.counters.Increment("records.deletions_adopted");
  // If the bucket has moved, the next report takes the claim to the record. Otherwise that is here.
  const bool has_moved = buckets_.GetMoveGeneration(deletion.key) > thawed_generation_;
  Record* record = has_moved ? nullptr : &GetStore().FindOrCreate(deletion.key);
  const HandleClaim& handle = lock_service_.AdoptDeletion(deletion);
  if (has_moved) return;
  record->table.ImportContents({.opens = {handle.open}, .links = {deletion.link}});
}

void RecordManager::SendMessage(NodeId recipient, wire::RecordMessage message) {
  message.set_generation(ToInteger(buckets_.GetGeneration()));
  message.set_clock(clock_.GetTime().count());
  message.set_lowest_pending_id(ToInteger(verifier_.GetLowestPendingId()));
  sender_(recipient, std::move(message));
}

}  // namespace godwit::records
