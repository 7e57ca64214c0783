#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/task.h"
#include "records/master/location_master.h"

namespace godwit::records {

// Brings this node's operations to their record. If that has not migrated here, they go to its
// location master in batches, which it answers in order: with their results, or with the record.
class Router {
 public:
  Router(Environment environment, const Options& options, const BucketMap& buckets,
         const ClusterClock& clock, Outbox& outbox, DataMaster& data_master,
         LocationMaster& location_master)
      : environment_(environment),
        pipeline_depth_(options.pipeline_depth),
        buckets_(buckets),
        clock_(clock),
        outbox_(outbox),
        data_master_(data_master),
        location_master_(location_master) {}

  // Operations on one key are applied in submission order. `handler` can run inside this call.
  void Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler = nullptr);

  // Submits `operation` and returns its status, after `handler` has run.
  Task<Status> Execute(RecordKey key, wire::Operation operation, ResultHandler handler = nullptr);

  // The same, but withdraws `operation` at an interruption of the calling task. `handler` then gets
  // a result with kCancelled, and the status is kWithdrawn. Requires: it has a GetRequestId.
  Task<Status> ExecuteInterruptibly(RecordKey key, wire::Operation operation,
                                    ResultHandler handler);

  // Ends the operation with this GetRequestId with kCancelled and no effect, if it still waits at
  // its master. A move of the bucket can discard the withdrawal, so the caller repeats it.
  void Withdraw(RecordKey key, locking::EntryId id);

  void HandleReplies(NodeId sender, const wire::RecordMessage& message);

  // A frozen router only collects operations, so that no claim is granted. It starts frozen.
  void Freeze() { is_frozen_ = true; }
  // The unanswered operations on the buckets that have just moved will be sent again, except those
  // that `is_obsolete` selects. `local_operations` are those that this node had as their master.
  void HandleMove(std::vector<std::pair<RecordKey, PendingOperation>> local_operations,
                  absl::FunctionRef<bool(const wire::Operation&)> is_obsolete);
  // Puts all batches in the outbox before it returns.
  void Thaw();
  bool IsFrozen() const { return is_frozen_; }

  // Returns the record if it has migrated here, and ends a registration that no claim needs.
  void ReturnRecord(const RecordKey& key) {
    data_master_.ReturnRecord(key);
    location_master_.WithdrawUnclaimedScope(key);
  }

  // Returns false only if the data master has applied every release by the handle `owner`.
  bool HasUnansweredRelease(const RecordKey& key, locking::EntryId owner) const;

  bool IsParticipant(NodeId node) const { return buckets_.IsParticipant(node); }
  bool IsEvicted(NodeId node) const { return buckets_.IsEvicted(node); }
  bool HasAbsentNode() const { return buckets_.HasAbsentNode(); }
  bool HasEvictedNode() const { return buckets_.HasEvictedNode(); }
  bool IsFenceLate() const { return buckets_.IsFenceLate(); }
  Epoch GetEpoch() const { return buckets_.GetEpoch(); }
  const cluster_log::View& GetView() const { return buckets_.GetView(); }

 private:
  // This node's unanswered operations on a record that is elsewhere.
  struct OperationQueue {
    bool IsEmpty() const { return operations.empty() && suspended.empty(); }

    std::vector<PendingOperation> operations;
    std::size_t sent_count = 0;  // The batches in flight are a prefix of `operations`.
    std::size_t batch_count = 0;
    // Those of earlier batches that wait for a recall, by their suspension IDs, which ascend.
    std::map<std::uint64_t, PendingOperation> suspended;
    std::unique_ptr<locking::Scope> previous_scope;  // For the next batch; see BatchRequest.
  };

  void RouteOperation(const RecordKey& key, PendingOperation pending);
  // Returns false, and leaves `pending` unchanged, if the operation needs another node.
  bool TrySubmitLocally(const RecordKey& key, PendingOperation& pending);
  void ScheduleBatches(const RecordKey& key);
  void SendBatches(const RecordKey& key);
  // Returns the operations of the next batch, if one can be sent.
  std::span<const PendingOperation> SelectBatch(const OperationQueue& queue) const;
  void CompleteWithdrawal(const RecordKey& key, locking::EntryId id);
  void HandleResults(const RecordKey& key, const wire::BatchReply& reply);
  void HandleSuspendedResult(const RecordKey& key, const wire::BatchReply& reply);
  void HandleRecord(const RecordKey& key, const wire::Record& message);

  Environment environment_;
  std::size_t pipeline_depth_;
  const BucketMap& buckets_;
  const ClusterClock& clock_;
  Outbox& outbox_;
  DataMaster& data_master_;
  LocationMaster& location_master_;
  bool is_frozen_ = true;

  // While the router is thawed, no record of these keys is on this node.
  boost::unordered_flat_map<RecordKey, OperationQueue> queues_;
  std::vector<RecordKey> unsent_keys_;
};

}  // namespace godwit::records
