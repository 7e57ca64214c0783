#pragma once

#include <map>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/task.h"
#include "effects/environment.h"
#include "records/location_cache.h"
#include "records/location_directory.h"
#include "records/location_map.h"
#include "records/migration_policy.h"
#include "records/outbox.h"
#include "records/record_store.h"

namespace godwit::records {

// Brings operations and their record together, as requester, location master and data master.
//
// A node has at most one batch of operations in flight per key. The batch goes to the cached data
// master or to the location master, and any node without the record passes it on to the location
// master. The data master answers the requester directly, with the results or with the record.
class Router {
 public:
  // Runs when the result is known and before any other event, possibly inside Submit.
  using ResultHandler = Function<void(const wire::OperationResult&)>;
  // Receives the outcome of a waiter of this node. It can overtake the waiter's own result.
  using ResolutionHandler = Function<void(locking::Resolution, Version)>;

  Router(Environment environment, const Options& options, const ClaimTable& claims, Outbox& outbox,
         MigrationPolicy& policy, ResolutionHandler resolution_handler);

  // Operations on one key are applied in submission order. `handler` can be null.
  void Submit(const RecordKey& key, wire::Operation operation, ResultHandler handler = nullptr);

  // Submits `operation` and returns its status, after `handler` has run.
  Task<Status> Execute(RecordKey key, wire::Operation operation, ResultHandler handler = nullptr);

  // Requires: the router is thawed, in the message's generation.
  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Discards all records and locations. Unanswered operations run again after Thaw, except for
  // blocking acquires, which the recovery queues by ticket.
  void Freeze(Generation generation, std::span<const Member> members);
  void Thaw();

  // Between Freeze and Thaw, these and the store rebuild the state. RestoreWaiter is called last,
  // in queue order.
  void RestoreDirectoryEntry(const RecordKey& key, NodeId data_master) {
    directory_.Restore(key, data_master);
  }
  void RestoreLocation(const RecordKey& key, NodeId data_master) {
    location_cache_.Store(key, data_master);
  }
  void RestoreWaiter(const RecordKey& key, locking::RangeRequest request);

  bool IsFrozen() const { return is_frozen_; }
  Generation GetGeneration() const { return generation_; }
  Version GetVersion(const wire::OperationResult& result) const {
    return {generation_, SequenceNumber{result.sequence_number()}};
  }
  NodeId GetLocationMaster(const RecordKey& key) const {
    return location_map_.GetLocationMaster(key);
  }
  RecordStore& GetStore() { return store_; }
  const LocationDirectory& GetDirectory() const { return directory_; }

 private:
  struct PendingOperation {
    wire::Operation operation;
    ResultHandler handler;
  };

  // This node's unanswered operations on a record that is elsewhere.
  struct OperationQueue {
    std::vector<PendingOperation> operations;
    std::uint32_t batch_id = 0;  // Of the prefix of `operations` that is in flight, or zero.
    std::vector<wire::BatchRequest> early_requests;  // Arrived before the record that they follow.
  };

  struct Pindown {
    explicit Pindown(Scheduler& scheduler) : timer(scheduler) {}

    Timer timer;
    std::vector<wire::BatchRequest> deferred_requests;
  };

  // Requester.
  void ScheduleBatch(const RecordKey& key);
  void SendBatch(const RecordKey& key);
  void HandleResults(NodeId data_master, const wire::BatchReply& reply);
  void HandleRecord(const wire::BatchReply& reply);
  void ExecuteLocally(Record& record, PendingOperation& pending);

  // Location master.
  void HandleRequest(const wire::BatchRequest& request);
  void LocateRecord(const RecordKey& key, const wire::BatchRequest& request);
  void ForwardRequest(const wire::BatchRequest& request, NodeId recipient,
                      std::uint32_t transfer_batch_id);

  // Data master.
  void ServeRequest(const RecordKey& key, Record& record, const wire::BatchRequest& request);
  void MigrateRecord(const RecordKey& key, Record& record, const wire::BatchRequest& request);
  void StartPindown(const RecordKey& key);
  wire::OperationResult Apply(Record& record, const wire::Operation& operation);
  void SendResolution(locking::Resolution resolution, SequenceNumber sequence_number);
  void Vacuum();

  bool IsSelf(NodeId node) const { return node == environment_.self.id; }

  Environment environment_;
  Options options_;
  Outbox& outbox_;
  MigrationPolicy& policy_;
  ResolutionHandler resolution_handler_;

  Generation generation_{};
  bool is_frozen_ = true;
  LocationMap location_map_;
  LocationDirectory directory_;
  LocationCache location_cache_;
  RecordStore store_;
  Timer vacuum_timer_;
  std::map<RecordKey, Pindown> pindowns_;

  // While the router is thawed, no key is in both `store_` and `queues_`.
  boost::unordered_flat_map<RecordKey, OperationQueue> queues_;
  std::vector<RecordKey> unsent_keys_;
  std::uint32_t last_batch_id_ = 0;
};

}  // namespace godwit::records
