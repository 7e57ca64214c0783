#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "records/master/data_master.h"
#include "records/master/delegator.h"
#include "records/master/orphan_guards.h"
#include "records/master/pause_detector.h"
#include "records/master/registrations.h"
#include "records/master/suspended_operations.h"
#include "records/master/yielded_claims.h"
#include "records/protocol/cluster_clock.h"
#include "records/protocol/pending_operation.h"

namespace godwit::records {

// Serves the keys of this node's buckets. Each record is here, or has migrated to its only user.
// Another node's operation recalls it first. So this node always knows where a node can have
// entries, and can release those of a dead node without a message.
//
// While a node is absent, an operation waits only if it conflicts with that node's entries, or with
// its *bound*: the scope of a record that has migrated there, or what the BoundTable has for a
// bucket whose takeover has omitted it. A bound delays, and never causes a refusal.
class LocationMaster {
 public:
  LocationMaster(Environment environment, const Options& options, const BucketMap& buckets,
                 const ClusterClock& clock, Outbox& outbox, DataMaster& data_master,
                 Registrations& registrations, BoundTable& bounds, OrphanGuards& guards);

  // Operations on one key are applied in submission order. The handler can run inside this call.
  void SubmitOperation(const RecordKey& key, PendingOperation pending);
  // Ends the operation with this GetRequestId with kCancelled, if it is suspended or deferred.
  void WithdrawRequest(const RecordKey& key, locking::EntryId id);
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

  void WithdrawUnclaimedScope(const RecordKey& key) { registrations_.WithdrawUnclaimedScope(key); }

  // Returns the node to which the record has migrated.
  std::optional<NodeId> FindUser(const RecordKey& key) const;

  // The methods below follow a change of the BucketMap, and are in takeover.cc.

  // Returns the deletions in the records that stay here and are about to lose a handle. Its origin
  // may have died before it told the other openers.
  std::vector<std::pair<RecordKey, locking::LinkState>> FindEndangeredDeletions(
      std::span<const NodeId> dead_nodes);
  // Discards what this node has of the buckets that have just moved, and retains the other nodes'
  // entries as bounds. Returns its own unanswered operations on those buckets, in order.
  std::vector<std::pair<RecordKey, PendingOperation>> DiscardMovedBuckets();
  // Adds the entries that absent nodes have here to their bounds. The entries stay in force.
  void AddBounds(std::span<const NodeId> absent_nodes);
  // A degraded node never becomes absent, so its silence would block each record that it has.
  void RecallFromDegradedNodes();
  // An evicted node's suspended operations are never executed, and would delay the later ones.
  void DiscardEvictedOperations();
  // Erases all that a dead node had here. Its waiters' successors are granted in the background.
  void EraseNode(NodeId node);

  // The buckets that have just moved here are not served until the takeover of this epoch is.
  // Meanwhile, the other nodes' reports rebuild their records.
  void StartTakeover() { takeovers_[buckets_.GetEpoch()]; }
  void AddUser(const RecordKey& key, NodeId user, locking::Scope scope);
  YieldedClaims& GetYieldedClaims(const RecordKey& key) {
    return takeovers_.at(buckets_.GetMoveEpoch(key)).yielded_claims;
  }
  void MergeClaims(const RecordKey& key, locking::TableContents contents);
  // Cheaper than MergeClaims for this node's granted claims, which it must not also be given.
  void MergeOwnClaims(const FileClaims& file);
  void MergeOwnWaiter(const RecordKey& key, locking::RangeRequest waiter);
  // Queues the waiters by position, and serves all that does not conflict with the bounds of
  // `omitted_nodes`, whose reports are missing. Those in `unbounded_nodes` may hold anything. Is
  // repeated with fewer, until there are none. The caller then resumes all work.
  void ServeTakeover(Epoch epoch, std::vector<NodeId> omitted_nodes,
                     std::set<NodeId> unbounded_nodes);
  bool IsServing(const RecordKey& key) const;
  // Returns true if this node has ended a claim on a range, and the release awaits the takeover.
  bool HasDeferredRelease(const RecordKey& key) const;
  // Returns true if the adoption that creates the open `id` has arrived, and is not executed yet.
  bool HasPendingAdoption(const RecordKey& key, locking::EntryId id) const;

  bool HasBound(const RecordKey& key) const;
  // Every node has the bounds, so this also answers for a key of another master.
  bool WouldDelayAdoption(const RecordKey& key) const;

 private:
  struct Migration {
    Time time;
    NodeId user{};
    bool is_recalled = false;
    locking::Scope scope;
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
    std::vector<RestoredWaiter> waiters;               // Those that ServeTakeover has not seen.
    std::optional<std::vector<NodeId>> omitted_nodes;  // Absent until it is served.
    std::set<NodeId> unbounded_nodes;
    // Restored waiters that conflict with a bound, or with one another. An omitted node can have an
    // earlier position.
    std::map<RecordKey, locking::WaiterQueue> held_waiters;
    YieldedClaims yielded_claims;
  };

  const Takeover* FindTakeover(const RecordKey& key) const;
  // Returns a node that may have entries which the record lacks, and whose bound `is_match`
  // accepts.
  using BoundFilter = absl::FunctionRef<bool(NodeId, const locking::Scope&)>;
  std::optional<NodeId> FindBound(const RecordKey& key, BoundFilter is_match) const;
  std::optional<NodeId> FindConflictingBound(const RecordKey& key, const Record& record,
                                             const wire::Operation& operation) const;
  // Returns true if the key's takeover is served without the report of `node`, which has a lease.
  bool IsOmittedWithLease(const RecordKey& key, NodeId node) const;
  bool CanWaitForDeath(const RecordKey& key) const {
    return buckets_.HasAbsentNode() || HasBound(key);
  }
  // Returns true if this node must see each operation, so the record neither migrates nor
  // delegates.
  bool IsPinned(const RecordKey& key) const { return HasBound(key) || guards_.HasGuard(key); }
  bool HasAbsentOpener(const Record& record) const;
  // Puts the waiter in its record, or holds it. Requires: those with earlier positions were first.
  void RestoreWaiter(Takeover& takeover, const RecordKey& key, locking::RangeRequest waiter);
  void RestoreHeldWaiters(const RecordKey& key);
  // Returns a scope of this node's entries and held waiters.
  locking::Scope GetOwnScope(const RecordKey& key, const Record& record) const;
  // While a node is absent, keeps the registrations of the keys with suspended operations exact, so
  // that those do not also wait for this node if it fails next.
  void NarrowRegistrations();
  bool FollowsHeldWaiter(const RecordKey& key, Record& record,
                         const wire::Operation& operation) const;
  // Applies a cancel, an expiry or a release to a held waiter. Returns false otherwise.
  bool RemoveHeldWaiter(const RecordKey& key, const wire::Operation& operation);
  // Visits the reported claims that are not in their records yet.
  void VisitUnmergedScopes(YieldedClaims::ScopeVisitor visitor) const;
  // Completes an adoption for its waiters that are held, and therefore not in the record.
  void AdoptHeldWaiters(const RecordKey& key, const wire::Operation::Adopt& adopt,
                        wire::OperationResult& result);
  void RetainScopes(const RecordKey& key, const Record& record);

  // Recalls a migrated record once, and returns its user.
  std::optional<NodeId> RecallRecord(const RecordKey& key);
  // Returns null if work on the record must be deferred, and then starts what it waits for.
  Record* PrepareRecord(const RecordKey& key, bool has_waiter);
  // These return true if the operation waits for another node, and then ask that where possible.
  bool MustSuspend(const RecordKey& key, Record& record, NodeId origin,
                   const wire::Operation& operation);
  bool MustWait(const RecordKey& key, Record& record, NodeId origin,
                const wire::Operation& operation);
  bool RegisterOperation(const RecordKey& key, const Record& record, NodeId origin,
                         const wire::Operation& operation);
  wire::OperationResult ExecuteOperation(const RecordKey& key, Record& record,
                                         const wire::Operation& operation);
  void ResumeDeferredWork(const RecordKey& key);
  void ResumeSuspendedOperations(const RecordKey& key);
  void AnswerSuspendedOperation(const RecordKey& key, SuspendedOperations::Entry& entry,
                                wire::OperationResult result);
  void WithdrawDeferredRequest(const RecordKey& key, locking::EntryId id);
  // Resumes the key's held waiters and its work in the next iteration of the event loop, once for
  // many removals.
  void ScheduleResumption(const RecordKey& key);
  void HandleRequest(NodeId requester, const RecordKey& key, const wire::BatchRequest& request);
  void MigrateRecord(NodeId requester, const RecordKey& key, const Record& record,
                     const wire::BatchRequest& request);
  void ExecuteBatch(NodeId requester, const RecordKey& key, Record& record,
                    const wire::BatchRequest& request);
  void HandleReturnedRecord(const RecordKey& key, const wire::Record& message);
  static bool HasWaiter(const DeferredWork& work);
  Duration GetArrivalTime(const DeferredWork& work) const;

  Environment environment_;
  Options options_;
  const BucketMap& buckets_;
  const ClusterClock& clock_;
  Outbox& outbox_;
  DataMaster& data_master_;
  Registrations& registrations_;
  BoundTable& bounds_;
  OrphanGuards& guards_;
  RecordStore& store_;
  Delegator delegator_;
  PauseDetector pause_detector_;
  Timer narrowing_timer_{environment_.scheduler};

  BucketedTable<Migration> migrations_;
  // What waits for the whole record: for its return, its takeover, its indexing or a reorder
  // window.
  std::map<RecordKey, std::list<DeferredWork>> deferred_work_;
  std::map<RecordKey, SuspendedOperations> suspended_;  // These precede the deferred work.
  std::uint64_t last_suspension_id_ = 0;
  std::set<RecordKey> resumable_keys_;
  std::list<std::pair<RecordKey, RemoteBatch>> inactive_batches_;  // See BucketMap::IsActive.
  std::map<Epoch, Takeover> takeovers_;
};

}  // namespace godwit::records
