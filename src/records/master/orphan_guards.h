#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "records/master/bound_table.h"
#include "records/master/data_master.h"

namespace godwit::records {

class LocationMaster;

inline bool IsRestoration(const wire::Operation& operation) {
  return operation.adopt().orphan_id() != 0 || !operation.acquire_caching().orphan_ids().empty();
}

// What an *orphan*, a durable handle of a dead node, held in its file's record.
struct OrphanGuard {
  std::uint64_t id = 0;  // Of the handle. Not zero.
  locking::ShareMode mode;
  locking::Caching caching = locking::Caching::kNone;
  std::vector<locking::RangeLock> locks;
  // Until then, a request that conflicts with the orphan is refused or waits.
  Time enforcement_end;
  Time expiry_time;
};

// Proves that nothing has conflicted with an orphan, and puts it into its record again for the node
// through which its client reconnects. tests/model/restoration.pml has the rules.
//
// A guard starts at its location master in the callback that erases the dead node's entries. It is
// no entry, so it delays nobody unless it is enforced. Instead it examines the record before each
// operation: a conflicting entry is still there before the operation that removes it. Its record
// neither migrates nor delegates meanwhile, and the guard moves with its bucket.
class OrphanGuards {
 public:
  using ChangeHandler = Function<void(std::span<const NodeId> dead_nodes)>;

  OrphanGuards(Environment environment, ClaimTable& claims, const BucketMap& buckets,
               const BoundTable& bounds, DataMaster& data_master,
               const LocationMaster& location_master)
      : environment_(environment),
        claims_(claims),
        buckets_(buckets),
        bounds_(bounds),
        data_master_(data_master),
        location_master_(location_master) {}

  // The methods for the owner of the backups.

  // Returns the key's location master after the death of `node`, and after further ones.
  std::vector<NodeId> ListBackupNodes(const RecordKey& key, NodeId node,
                                      std::size_t max_count) const;
  // `handler` runs whenever that may have changed, and before any operation that the deaths of
  // `dead_nodes` have released.
  void SetChangeHandler(ChangeHandler handler) { handle_change_ = std::move(handler); }
  // Returns false if another master may have served the record since the death. Must be called by
  // the ChangeHandler.
  bool AddGuard(const RecordKey& key, OrphanGuard guard);
  // These two do nothing if the guard has ended or moved.
  void EnforceGuard(const RecordKey& key, std::uint64_t id, Time enforcement_end);
  void RemoveGuard(const RecordKey& key, std::uint64_t id);
  // Returns false if the guard is known to have ended.
  bool MayHaveGuard(const RecordKey& key, std::uint64_t id);
  std::set<std::uint32_t> ListFileSystemIds() const;

  // The methods for the LocationMaster.

  bool HasGuard(const RecordKey& key) const { return !files_.empty() && files_.contains(key); }
  // These two require that the record's table is complete.
  bool MustWait(const RecordKey& key, Record& record, const wire::Operation& operation);
  // Returns nullopt if the data master can execute `operation` as it is.
  std::optional<wire::OperationResult> InterceptOperation(const RecordKey& key, Record& record,
                                                          const wire::Operation& operation);
  // For a record that turns out to be at another node.
  void RemoveGuards(const RecordKey& key);

  // The steps of a change of the BucketMap, in their order.

  // Precedes the removal of records and entries.
  void ExamineRecords();
  void HandleChange(const BucketMap::Change& change);
  // Returns the guards whose buckets have moved away, for this node's reports.
  std::vector<std::pair<RecordKey, OrphanGuard>> ExtractMovedGuards();
  // For a guard in another node's report.
  void MergeGuard(const RecordKey& key, OrphanGuard guard);

 private:
  struct Entry : OrphanGuard {
    bool is_enforced = false;
    locking::EntryId barrier_id{};  // Zero unless the record has its locks as barriers.
  };
  using Entries = std::map<std::uint64_t, Entry>;

  bool HasSeenAllOperations(const RecordKey& key, const OrphanGuard& guard) const;
  void InsertGuard(const RecordKey& key, OrphanGuard guard);
  void AddBarriers(const RecordKey& key, Entry& entry);
  void EndEnforcement(const RecordKey& key, Entry& entry);
  // Ends the guards, or their caching, with which an entry of the record conflicts. Returns the
  // others, or null.
  Entries* ExamineRecord(const RecordKey& key, Record& record);
  static bool HasEnforcedConflict(const Entries& entries, const wire::Operation& operation);
  wire::OperationResult RestoreHandle(const RecordKey& key, Record& record, Entries* entries,
                                      const wire::Operation::Adopt& adopt);
  void ScheduleExpiry(Time time);
  void ExpireGuards();

  Environment environment_;
  ClaimTable& claims_;
  const BucketMap& buckets_;
  const BoundTable& bounds_;
  DataMaster& data_master_;
  const LocationMaster& location_master_;
  ChangeHandler handle_change_;
  std::span<const NodeId> dead_nodes_;  // During `handle_change_`.
  std::map<RecordKey, Entries> files_;
  Time next_expiry_time_ = Time::max();
  Timer expiry_timer_{environment_.scheduler};
};

}  // namespace godwit::records
