#pragma once

#include <algorithm>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/task.h"
#include "records/cluster_clock.h"
#include "records/data_master.h"
#include "records/pause_detector.h"
#include "records/record_locator.h"

namespace godwit::records {

// Brings operations and their record together: sends this node's operations to their data master,
// and passes other nodes' requests to the DataMaster or the RecordLocator.
//
// A batch of operations goes to the cached data master or to the location master, and any node
// without the record passes it on to the location master. The data master answers the requester
// directly, with the results or with the record. Only one batch per node and key travels this way.
// Later ones are pipelined to the cached data master, which executes them in order or rejects them.
class Router {
 public:
  // Runs when the result is known and before any other event, possibly inside Submit.
  using ResultHandler = Function<void(const wire::OperationResult&)>;

  Router(Environment environment, const Options& options, const ClaimTable& claims,
         const ClusterClock& clock, Outbox& outbox, MigrationPolicy& policy,
         ResolutionHandler resolution_handler);

  // Operations on one key are applied in submission order. `handler` can be null.
  void Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler = nullptr);

  // Submits `operation` and returns its status, after `handler` has run.
  Task<Status> Execute(RecordKey key, wire::Operation operation, ResultHandler handler = nullptr);

  // Requires: the router is thawed, in the message's generation.
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Invalidates all records and locations. Unanswered operations run again after Thaw, except for
  // blocking acquires, which the recovery queues by queue position.
  void Freeze(Generation generation, std::span<const Member> members);
  void Thaw();

  // Between Freeze and Thaw, a recovery rebuilds the state of these.
  RecordLocator& GetLocator() { return locator_; }
  DataMaster& GetDataMaster() { return data_master_; }
  RecordStore& GetStore() { return data_master_.GetStore(); }

  // Returns false only if the data master has applied every release by the handle `owner`.
  bool HasUnansweredRelease(const RecordKey& key, locking::EntryId owner) const;

  bool IsFrozen() const { return is_frozen_; }
  Generation GetGeneration() const { return data_master_.GetGeneration(); }
  Version GetVersion(const wire::OperationResult& result) const {
    return {GetGeneration(), SequenceNumber{result.sequence_number()}};
  }

 private:
  struct PendingOperation {
    wire::Operation operation;
    ResultHandler handler;
    Time arrival_time;  // Set once it has to wait.
  };

  struct Batch {
    std::uint32_t id = 0;
    std::size_t operation_count = 0;
  };

  // This node's unanswered operations on a record that is elsewhere.
  struct OperationQueue {
    auto FindBatch(std::uint32_t id) { return std::ranges::find(batches, id, &Batch::id); }
    std::span<const PendingOperation> GetUnsentOperations() const {
      return std::span(operations).subspan(sent_count);
    }

    std::vector<PendingOperation> operations;
    boost::container::small_vector<Batch, 1> batches;  // In flight; a prefix of `operations`.
    std::size_t sent_count = 0;                        // The length of that prefix.
    std::optional<NodeId> pipeline_recipient;
    std::vector<wire::BatchRequest> early_requests;  // Arrived before the record that they follow.
  };

  using DeferredWork = std::variant<PendingOperation, wire::BatchRequest>;

  void SubmitPending(const RecordKey& key, PendingOperation pending);
  void ScheduleBatch(const RecordKey& key);
  void SendBatch(const RecordKey& key);
  void HandleResults(NodeId data_master, const wire::BatchReply& reply);
  void HandleRejection(const wire::BatchRejection& rejection);
  void HandleRecord(const wire::BatchReply& reply);
  void HandleReturn(const wire::DelegationReturn& message);
  // Returns true if work on the record `key` must join that which is deferred.
  bool MustDefer(const RecordKey& key, bool has_waiter) const;
  // Executes the record's deferred work in order of arrival, unless it must wait longer.
  void ResumeWork(const RecordKey& key);
  void ResumeAllWork();
  void ExecuteLocally(const RecordKey& key, Record& record, PendingOperation& pending);
  void HandleRequest(const wire::BatchRequest& request);
  void RouteRequest(const RecordKey& key, const wire::BatchRequest& request);

  Environment environment_;
  std::size_t pipeline_depth_;
  const ClusterClock& clock_;
  Outbox& outbox_;
  RecordLocator locator_;
  DataMaster data_master_;
  PauseDetector pause_detector_;
  bool is_frozen_ = true;

  // While the router is thawed, no key is in both the store and `queues_`.
  boost::unordered_flat_map<RecordKey, OperationQueue> queues_;
  std::vector<RecordKey> unsent_keys_;
  // Of the records that are not ready, or that received a waiter in the reorder window.
  std::map<RecordKey, std::list<DeferredWork>> deferred_work_;
  std::uint32_t last_batch_id_ = 0;
};

}  // namespace godwit::records
