#pragma once

#include <map>
#include <set>
#include <vector>

#include "records/delegator.h"
#include "records/migration_policy.h"
#include "records/record_locator.h"
#include "records/record_store.h"

namespace godwit::records {

// Receives the outcome of a waiter of this node. It can overtake the waiter's own result.
using ResolutionHandler = Function<void(locking::Resolution, Version)>;

// Applies operations to the records on this node, and migrates or vacuums those records.
class DataMaster {
 public:
  // Receives each request that a pindown has deferred, when that ends.
  using RequestHandler = Function<void(const wire::BatchRequest&)>;
  // Receives the key of a record whose table has become complete.
  using CompletionHandler = Function<void(const RecordKey&)>;

  DataMaster(Environment environment, const Options& options, const ClaimTable& claims,
             Outbox& outbox, MigrationPolicy& policy, RecordLocator& locator,
             ResolutionHandler resolution_handler, RequestHandler deferred_request_handler,
             CompletionHandler completion_handler);

  // The records are invalid until the recovery has rebuilt the store.
  void StartGeneration(Generation generation);
  Generation GetGeneration() const { return generation_; }
  RecordStore& GetStore() { return store_; }

  // Stores the record that `reply` contains.
  Record& ImportRecord(const RecordKey& key, const wire::BatchReply& reply);
  // A recovery calls this last, in queue order.
  void RestoreWaiter(const RecordKey& key, locking::RangeRequest request);

  // These fail if they must be deferred; repeat them when Record::IsReady is true.
  std::optional<wire::OperationResult> TryLocalOperation(const RecordKey& key, Record& record,
                                                         const wire::Operation& operation);
  // Answers another node with the results or with the record.
  bool TryServeRequest(const RecordKey& key, Record& record, const wire::BatchRequest& request);

  // Delivers what another data master has decided for this node's waiters.
  void HandleResolutions(const wire::RecordMessage& message);

 private:
  struct Pindown {
    explicit Pindown(Scheduler& scheduler) : timer(scheduler) {}

    Timer timer;
    std::vector<wire::BatchRequest> deferred_requests;
  };

  void ExecuteBatch(const RecordKey& key, Record& record, const wire::BatchRequest& request);
  void MigrateRecord(const RecordKey& key, Record& record, const wire::BatchRequest& request);
  void StartPindown(const RecordKey& key);
  wire::OperationResult ExecuteOperation(const RecordKey& key, Record& record,
                                         const wire::Operation& operation);
  // Returns Record::IsReady, after it has started what `operation` must wait for.
  bool PrepareOperation(const RecordKey& key, Record& record, const wire::Operation& operation);
  // Does a portion of the table's work, sends `resolutions` with the new ones, and schedules the
  // rest.
  void ContinueWork(const RecordKey& key, Record& record, std::size_t step_count,
                    std::vector<locking::Resolution> resolutions = {});
  void ScheduleWork(const RecordKey& key);
  void RunScheduledWork();
  void SendResolution(const locking::Resolution& resolution, SequenceNumber sequence_number);
  void VacuumRecords();

  Environment environment_;
  Options options_;
  Outbox& outbox_;
  MigrationPolicy& policy_;
  RecordLocator& locator_;
  ResolutionHandler resolution_handler_;
  RequestHandler deferred_request_handler_;
  CompletionHandler completion_handler_;

  Generation generation_{};
  RecordStore store_;
  Delegator delegator_;
  Timer vacuum_timer_;
  std::set<RecordKey> keys_with_work_;
  RecordKey last_work_key_;
  Timer work_timer_;
  std::map<RecordKey, Pindown> pindowns_;
};

}  // namespace godwit::records
