#pragma once

#include <set>
#include <vector>

#include "effects/environment.h"
#include "records/master/key_sweep.h"
#include "records/master/record_store.h"
#include "records/options.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/idle_timer.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Applies operations to the records on this node: those of its own buckets, and those that have
// migrated here. Vacuums them, and returns the latter to their location masters.
class DataMaster {
 public:
  struct Handlers {
    // Receives the outcome of a waiter of this node. It can overtake the waiter's own result.
    Function<void(locking::Resolution, Version)> on_resolution;
    // Receives a grant to a waiter of an absent node, which is not sent.
    Function<void(const RecordKey&, locking::Resolution, Version)> on_withheld_grant;
    // Receives the key of a record whose table has become complete.
    Function<void(const RecordKey&)> on_completion;
  };

  DataMaster(Environment environment, const Options& options, const ClaimTable& claims,
             const BucketMap& buckets, Outbox& outbox, Handlers handlers);

  RecordStore& GetStore() { return store_; }

  // Requires: the table is complete, and no delegation conflicts with `operation`.
  wire::OperationResult ExecuteOperation(const RecordKey& key, Record& record,
                                         const wire::Operation& operation);

  // Does a first portion of the table's work, and schedules the rest.
  void StartWork(const RecordKey& key, Record& record);
  // Does all of it later.
  void ScheduleWork(const RecordKey& key);

  // Adds the contents to those that the key already has here.
  Record& ImportRecord(const wire::Record& message);
  // Removes the record.
  void ExportRecord(const RecordKey& key, wire::Record& message);
  // Does nothing unless the record has migrated here.
  void ReturnRecord(const RecordKey& key);

  void SendResolution(const locking::Resolution& resolution, Version version);
  // Returns the latest epoch in which this node has named successors.
  Epoch GetSuccessorEpoch() const { return successor_epoch_; }

 private:
  bool IsLocationMaster(const RecordKey& key) const {
    return buckets_.GetMaster(key) == environment_.self.id;
  }
  std::size_t GetMaxFileLockCount() const;
  // Sends `resolutions` with those of the work.
  void ContinueWork(const RecordKey& key, Record& record, std::size_t step_count,
                    std::vector<locking::Resolution> resolutions = {});
  void RunScheduledWork();
  void ScheduleVacuum();
  void VacuumRecords();
  void ReturnIdleRecords();

  Environment environment_;
  Options options_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  Handlers handlers_;

  std::size_t lock_count_ = 0;  // Of all records in `store_`.
  RecordStore store_;
  Epoch successor_epoch_{};
  Timer vacuum_timer_;
  IdleTimer idle_timer_;
  KeySweep idle_sweep_;
  bool is_used_ = false;  // Since the last idle check.
  std::set<RecordKey> keys_with_work_;
  RecordKey last_work_key_;
  Timer work_timer_;
};

}  // namespace godwit::records
