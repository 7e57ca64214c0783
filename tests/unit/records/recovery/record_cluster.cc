#include "unit/records/recovery/record_cluster.h"

namespace godwit::recovery {

Task<Status> FakeDeletionStore::StoreDeletion(records::RecordKey /*key*/,
                                              const locking::LinkState& link) {
  while (is_stalled) co_await resumption.Wait();
  stored_version = link.deletion_version;
  co_return Status::kSuccess;
}

Task<Status> FakeDeletionStore::EndDeletion(records::RecordKey /*key*/,
                                            std::vector<locking::NameHash> /*names*/,
                                            Version deletion_version) {
  while (is_stalled) co_await resumption.Wait();
  ended_version = deletion_version;
  co_return Status::kSuccess;
}

RecordCluster::Node::Node(RecordCluster& cluster, NodeId id)
    : process(cluster.simulation, id),
      records(process.GetEnvironment(), cluster.record_bus_.CreateSender(process),
              cluster.record_options_),
      recovery(
          process.GetEnvironment(), records, cluster.recovery_bus_.CreateSender(process),
          {.evict_member = [&cluster](Generation,
                                      NodeId node) { cluster.eviction_requests.push_back(node); },
           .on_thawed = [](Generation) {}},
          cluster.recovery_options) {
  records.GetLockService().SetDeletionStore(deletions);
  records.GetLockService().SetOrphanRemover(
      [&cluster](records::RecordKey, const locking::LinkState&) { return cluster.CountUnlink(); },
      orphan_removals);
  cluster.record_bus_.Attach(process, records);
  cluster.recovery_bus_.Attach(process, recovery);
}

void RecordCluster::StartCluster(const records::Options& record_options, const Options& options) {
  record_options_ = record_options;
  recovery_options = options;
  record_bus_.SetObserver([this](NodeId, NodeId, const auto&) { ++record_message_count; });
  for (int node = 0; node < kNodeCount; ++node) StartNode(node);
  Recover();
  SelectKeyOf(kLocationMaster);
}

void RecordCluster::SelectKeyOf(int node) {
  do {
    ++key.inode;
  } while (GetLocationMaster(node) != node);
}

void RecordCluster::EvictNode(int node) {
  nodes_[node]->process.Pause();
  nodes_[node]->is_evicted = true;
}

void RecordCluster::SuspectNode(int observer, int suspect) {
  GetRecovery(observer).HandleSuspicion({nodes_[suspect]->process.GetMember()});
  GetRecovery(observer).HandleSuspicion({});
}

void RecordCluster::SilenceNode(int node) {
  nodes_[node]->process.Pause();
  for (int observer = 0; observer < kNodeCount; ++observer) {
    if (IsRunning(observer) && !nodes_[observer]->process.IsPaused()) SuspectNode(observer, node);
  }
  RunUntilIdle();
}

void RecordCluster::StartNode(int node) {
  nodes_[node] = &incarnations_.emplace_back(*this, static_cast<NodeId>(node));
}

void RecordCluster::StartRecovery() {
  view_ = {.generation = Generation{ToInteger(view_.generation) + 1}};
  for (const Node* node : nodes_) {
    if (!node->process.IsRunning()) continue;
    (node->is_evicted ? view_.evicted : view_.members).push_back(node->process.GetMember());
  }
  view_.have_evicted_leases_ended = have_evicted_leases_ended && !view_.evicted.empty();
  view_.cluster_version = cluster_version;
  view_.recovery_master = view_.members.front().id;
  for (const Member& member : view_.members) {
    nodes_[ToInteger(member.id)]->recovery.HandleView(view_);
    nodes_[ToInteger(member.id)]->recovery.ReportClaims();
  }
}

void RecordCluster::Recover() {
  StartRecovery();
  RunUntilIdle();
  for (const Member& member : view_.members)
    EXPECT_FALSE(GetRecovery(ToInteger(member.id)).IsRecovering());
}

void RecordCluster::HoldLink(int sender, int recipient) {
  simulation.GetNetwork().HoldLink(static_cast<NodeId>(sender), static_cast<NodeId>(recipient));
}

void RecordCluster::ReleaseLink(int sender, int recipient) {
  simulation.GetNetwork().ReleaseLink(static_cast<NodeId>(sender), static_cast<NodeId>(recipient));
}

Handle RecordCluster::Open(int node, locking::ShareMode mode) {
  records::LockService& service = GetRecords(node).GetLockService();
  const records::OpenGrant grant =
      simulation
          .RunTask(service.Open(
              key, {.mode = mode, .needs_versions = needs_versions, .session = session}))
          .value();
  RunUntilIdle();
  return {service, *grant.claim, grant.version};
}

Status RecordCluster::Probe(int node, locking::ShareMode mode) {
  return simulation.RunTask(GetRecords(node).GetLockService().ProbeOpen(key, {mode}));
}

Task<Status> RecordCluster::StartClose(Handle handle) {
  return handle.service.Close(handle.claim,
                              [this](const locking::LinkState&) { return CountUnlink(); });
}

Task<Status> RecordCluster::CountUnlink() {
  ++unlink_count;
  co_return Status::kSuccess;
}

void RecordCluster::Close(Handle handle) {
  EXPECT_EQ(simulation.RunTask(StartClose(handle)), Status::kSuccess);
}

bool RecordCluster::TryLock(Handle handle) {
  return simulation.RunTask(handle.service.Lock(handle.claim, {&kLock, 1})).has_value();
}

void RecordCluster::Unlock(Handle handle) {
  EXPECT_EQ(simulation.RunTask(handle.service.Unlock(handle.claim, kLock.range)), Status::kSuccess);
}

Waiter& RecordCluster::StartWaiter(Handle handle, std::optional<Duration> timeout) {
  Waiter& waiter = waiters_.emplace_back(handle, timeout);
  RunUntilIdle();
  return waiter;
}

void RecordCluster::ExpectGrantOrder(const std::vector<Waiter*>& waiters) {
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    SCOPED_TRACE(index);
    RunUntilIdle();
    ASSERT_EQ(waiters[index]->GetStatus(), Status::kSuccess);
    EXPECT_LE(waiters[index]->interim_answer_count, 1);
    for (Waiter* later : std::span(waiters).subspan(index + 1))
      EXPECT_EQ(later->GetStatus(), Status::kPending);
    Unlock(waiters[index]->handle);
  }
}

}  // namespace godwit::recovery
