#pragma once

#include <deque>
#include <memory>
#include <vector>

#include <gtest/gtest.h>

#include "records/deletion_store.h"
#include "records/recovery/recovery.h"
#include "simulation/peer_bus.h"

namespace godwit::recovery {

inline constexpr locking::ShareMode kShareAll{locking::Access::kAll, locking::Access::kAll};
inline constexpr locking::ShareMode kDenyAll{locking::Access::kAll, locking::Access::kNone};
inline constexpr locking::RangeLock kLock{{0, 10}, locking::RangeMode::kExclusive};

struct Handle {
  records::LockService& service;
  records::HandleClaim& claim;
  Version version;
};

// A blocking request for kLock.
struct Waiter {
  Waiter(Handle owner, std::optional<Duration> timeout)
      : handle(owner),
        wait(timeout, [this] { ++interim_answer_count; }),
        result(owner.service.Lock(owner.claim, {&kLock, 1}, &wait)) {}

  Status GetStatus() {
    if (!result.IsReady()) return Status::kPending;
    return result.GetResult() ? Status::kSuccess : result.GetResult().error();
  }

  Handle handle;
  int interim_answer_count = 0;
  records::LockWait wait;
  simulation::Future<Result<Version>> result;
};

// Remembers the latest deletion and end that one node has stored, of any link.
struct FakeDeletionStore : records::DeletionStore {
  explicit FakeDeletionStore(Scheduler& scheduler) : resumption(scheduler) {}

  Task<Status> StoreDeletion(records::RecordKey key, const locking::LinkState& link) override;
  Task<Status> EndDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                           Version deletion_version) override;
  Task<Status> ForgetDeletion(records::RecordKey key, std::vector<locking::NameHash> names,
                              Version deletion_version) override {
    return EndDeletion(key, std::move(names), deletion_version);
  }
  bool HasDeletion() const { return stored_version > ended_version; }
  void Resume() {
    is_stalled = false;
    resumption.NotifyAll();
  }

  Version stored_version;
  Version ended_version;
  bool is_stalled = false;
  WaitQueue resumption;
};

// Five nodes' records and recovery, on one file whose location master is node 0. The test takes
// the role of membership.
class RecordCluster : public testing::Test {
 protected:
  static constexpr int kNodeCount = 5;
  static constexpr int kLocationMaster = 0;

  void StartCluster(const records::Options& record_options, const Options& options = {});
  void StartNode(int node);
  void CrashNode(int node) { nodes_[node]->process.Crash(); }
  bool IsRunning(int node) { return nodes_[node]->process.IsRunning(); }
  // Makes a node silent. Later views list it as evicted, until CrashNode declares it dead.
  void EvictNode(int node);
  bool IsEvicted(int node) { return nodes_[node]->is_evicted; }
  void SuspectNode(int observer, int suspect);
  // Pauses a node, and has the others take its buckets over.
  void SilenceNode(int node);
  void ResumeNode(int node) { nodes_[node]->process.Resume(); }
  // Gives all running nodes a view of themselves, with the lowest as recovery master.
  void StartRecovery();
  void Recover();
  void RunUntilIdle() { simulation.RunFor(100ms); }
  void HoldLink(int sender, int recipient);
  void ReleaseLink(int sender, int recipient);

  Recovery& GetRecovery(int node) { return nodes_[node]->recovery; }
  records::RecordManager& GetRecords(int node) { return nodes_[node]->records; }
  FakeDeletionStore& GetDeletionStore(int node) { return nodes_[node]->deletions; }
  bool IsDataMaster(int node) { return GetRecords(node).GetStore().Contains(key); }
  int GetLocationMaster(int observer) {
    return ToInteger(GetRecords(observer).GetBuckets().GetMaster(key));
  }
  // Changes `key` to one of the buckets of `node`.
  void SelectKeyOf(int node);
  Counters& GetCounters(int node) { return nodes_[node]->process.GetCounters(); }
  Scheduler& GetScheduler(int node) { return nodes_[node]->process.GetEventLoop(); }

  Handle Open(int node, locking::ShareMode mode = kShareAll);
  Status Probe(int node, locking::ShareMode mode = kDenyAll);
  Task<Status> StartClose(Handle handle);
  void Close(Handle handle);
  bool TryLock(Handle handle);
  void Unlock(Handle handle);
  Waiter& StartWaiter(Handle handle, std::optional<Duration> timeout = std::nullopt);
  // Expects that each waiter is granted exactly when its predecessor unlocks.
  void ExpectGrantOrder(const std::vector<Waiter*>& waiters);

  simulation::Simulation simulation;
  records::RecordKey key;
  bool needs_versions = true;        // For the next Open.
  std::optional<SessionId> session;  // For the next Open.
  int record_message_count = 0;
  int unlink_count = 0;
  bool have_evicted_leases_ended = false;  // For the next view.
  Options recovery_options;                // For the next StartNode.
  cluster_log::ClusterVersion cluster_version = cluster_log::kRelease05Version;  // Of each view.
  std::vector<NodeId> eviction_requests;

 private:
  struct Node {
    Node(RecordCluster& cluster, NodeId id);

    simulation::Process process;
    records::RecordManager records;
    Recovery recovery;
    FakeDeletionStore deletions{process.GetEventLoop()};
    TaskScope orphan_removals;
    bool is_evicted = false;
  };

  Task<Status> CountUnlink();

  simulation::PeerBus<records::wire::RecordMessage> record_bus_{simulation};
  simulation::PeerBus<wire::RecoveryMessage> recovery_bus_{simulation};
  records::Options record_options_;
  cluster_log::View view_;
  std::deque<Node> incarnations_;
  std::array<Node*, kNodeCount> nodes_{};
  std::deque<Waiter> waiters_;
};

// Vacuums at every opportunity, and sends each item of a report in its own message.
class EagerRecordCluster : public RecordCluster {
 protected:
  void SetUp() override { StartCluster({.recent_record_capacity = 0}, {.chunk_size = 1}); }
};

}  // namespace godwit::recovery
