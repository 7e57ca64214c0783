#pragma once

#include <list>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/master/data_master.h"
#include "records/master/delegator.h"
#include "records/master/pause_detector.h"
#include "records/master/registrations.h"
#include "records/master/suspended_operations.h"
#include "records/protocol/cluster_clock.h"
#include "records/protocol/pending_deletion.h"
#include "records/protocol/pending_operation.h"

namespace godwit::records {

// Serves the keys of this node's buckets. Each record is here, or has migrated to its only user.
// Another node's operation recalls it first. So this node always knows where a node can have
// entries, and can release those of a dead node without a message.
class LocationMaster {
 public:
  LocationMaster(Environment environment, const Options& options, const BucketMap& buckets,
                 const ClusterClock& clock, Outbox& outbox, DataMaster& data_master,
                 Registrations& registrations);

  // Operations on one key are applied in submission order. The handler can run inside this call.
  void SubmitOperation(const RecordKey& key, PendingOperation pending);
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  // Must precede the handling of each peer message. `send_time` is by the ClusterClock.
  void ObserveMessage(Duration send_time) {
    pause_detector_.ObserveMessageAge(clock_.GetTime() - send_time);
  }

  // Executes the record's deferred work in order of arrival, unless it must wait longer.
  void ResumeWork(const RecordKey& key);
  void ResumeAllWork();
  bool HasDeferredWork(const RecordKey& key) const {
    return deferred_work_.contains(key) || suspended_.contains(key);
  }

  Registrations& GetRegistrations() { return registrations_; }

  // Returns the node to which the record has migrated.
  std::optional<NodeId> FindUser(const RecordKey& key) const;

  // The methods below follow a view, and are in takeover.cc.

  // Returns the deletions in the records that stay here and are about to lose a handle.
  std::vector<PendingDeletion> FindEndangeredDeletions(std::span<const NodeId> dead_nodes);
  // Discards what this node has of the buckets that have just moved. Returns its own deferred
  // operations on those, in order.
  std::vector<std::pair<RecordKey, PendingOperation>> DiscardMovedBuckets();
  // Erases all that a dead node had here. Its waiters' successors are granted in the background.
  void EraseNode(NodeId node);

  // The buckets that have just moved here are not served until the takeover of this generation is
  // finished. Meanwhile, the other nodes' reports rebuild their records.
  void StartTakeover() { takeovers_[buckets_.GetGeneration()]; }
  void AddUser(const RecordKey& key, NodeId user);
  void MergeClaims(const RecordKey& key, locking::TableContents contents);
  // Cheaper than MergeClaims for this node's granted claims, which it must not also be given.
  void MergeOwnClaims(const FileClaims& file);
  // The evicted master of the key may have claims on it.
  void AddBoundedKey(const RecordKey& key);
  // Serves all but the bounded keys. Requires: only that master's report is missing.
  void ServeUnboundedKeys(Generation generation);
  // Queues the waiters by position. The caller then resumes all work.
  void FinishTakeover(Generation generation);

 private:
  struct Migration {
    Time time;
    NodeId user{};
    bool is_recalled = false;
  };

  struct RemoteBatch {
    NodeId requester{};
    wire::BatchRequest request;
  };
  using DeferredWork = std::variant<PendingOperation, RemoteBatch>;

  struct RestoredWaiter {
    RecordKey key;
    locking::RangeRequest request;
  };

  struct Takeover {
    std::vector<RestoredWaiter> waiters;
    Registrations::KeySet bounded_keys;
    bool serves_unbounded_keys = false;
  };

  bool IsServing(const RecordKey& key) const;
  void RestoreWaiters(std::vector<RestoredWaiter> waiters);
  // Returns null if work on the record must be deferred, and then starts what it waits for.
  Record* PrepareRecord(const RecordKey& key, bool has_waiter);
  // Returns true if the operation waits for a recall, and then starts that.
  bool MustSuspend(const RecordKey& key, Record& record, const wire::Operation& operation);
  void ResumeSuspendedOperations(const RecordKey& key);
  void HandleRequest(NodeId requester, const RecordKey& key, const wire::BatchRequest& request);
  void ExecuteBatch(NodeId requester, const RecordKey& key, Record& record,
                    const wire::BatchRequest& request);
  void HandleReturnedRecord(const RecordKey& key, const wire::Record& message);
  std::optional<locking::TableContents> ExtractClosingClaims(const RecordKey& key);
  static bool HasWaiter(const DeferredWork& work);
  Duration GetArrivalTime(const DeferredWork& work) const;

  Environment environment_;
  Options options_;
  const BucketMap& buckets_;
  const ClusterClock& clock_;
  Outbox& outbox_;
  DataMaster& data_master_;
  Registrations& registrations_;
  RecordStore& store_;
  Delegator delegator_;
  PauseDetector pause_detector_;

  boost::unordered_flat_map<RecordKey, Migration> migrations_;
  // What waits for the whole record: for its return, its takeover, its indexing or a reorder
  // window.
  std::map<RecordKey, std::list<DeferredWork>> deferred_work_;
  std::map<RecordKey, SuspendedOperations> suspended_;  // These precede the deferred work.
  std::uint64_t last_suspension_id_ = 0;
  std::map<Generation, Takeover> takeovers_;
};

}  // namespace godwit::records
