#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "records/master/bound_table.h"
#include "records/master/guard_copies.h"
#include "records/master/guard_validator.h"
#include "records/master/guard_withdrawals.h"
#include "records/master/handle_end.h"
#include "records/master/key_sweep.h"

namespace godwit::records {

class LocationMaster;

inline bool IsRestoration(const wire::Operation& operation) {
  return operation.adopt().orphan_id() != 0 || !operation.acquire_caching().orphan_ids().empty();
}

// Proves that nothing has conflicted with an orphan, and puts it into its record again for the node
// through which its client reconnects. tests/model/restoration.pml has the rules.
//
// A guard starts at its location master in the callback that erases the dead node's entries. It is
// no entry, so it delays nobody unless it is enforced. Instead it examines the record before each
// operation: a conflicting entry is still there before the operation that removes it. Its record
// neither migrates nor delegates meanwhile.
//
// A guard outlives its master as copies on the next nodes in rank. Like claims, those are reported
// in each takeover. The master withdraws them before it grants anything that could end the guard.
class OrphanGuards {
 public:
  using ChangeHandler = Function<void(std::span<const NodeId> dead_nodes)>;
  using ArrivalHandler = Function<void(const OrphanGuard&)>;

  // How the dead node had distributed a backup. Each copy knows the later ones, and outlives them.
  // Those name its node as an *anchor*.
  struct BackupLinks {
    std::vector<NodeId> holders;
    std::vector<Incarnation> anchors;
  };

  OrphanGuards(Environment environment, ClaimTable& claims, const BucketMap& buckets,
               Outbox& outbox, const BoundTable& bounds, DataMaster& data_master,
               const LocationMaster& location_master)
      : environment_(environment),
        claims_(claims),
        buckets_(buckets),
        outbox_(outbox),
        data_master_(data_master),
        location_master_(location_master),
        validator_(environment.self, buckets, bounds, location_master) {}

  // The methods for the owner of the backups.

  // Returns the key's location master after the death of `node`, and after further ones.
  std::vector<NodeId> ListBackupNodes(const RecordKey& key, NodeId node,
                                      std::size_t max_count) const;
  // Returns the first of those, followed by its *substitutes*: the nodes that report the guard if
  // it has joined or returned since the last commit, and is not active yet at the death.
  std::vector<NodeId> ListFirstBackupNodes(const RecordKey& key, NodeId node) const;
  // Returns false from a move of buckets until every master has all markers.
  bool IsCommitted() const { return is_committed_; }
  // Returns true if this master has yet to send the copies of guards that a change has started.
  bool HasUnsentCopies() const {
    return !files_.empty() && (!buckets_.IsActivated() || copy_sweep_.IsPending());
  }
  bool IsPresent(NodeId node) const { return buckets_.IsPresent(node); }
  // `handler` runs whenever those may have changed, and before any operation that the deaths of
  // `dead_nodes` have released.
  void SetChangeHandler(ChangeHandler handler) { handle_change_ = std::move(handler); }
  // `handler` runs for each guard or copy that another node has sent.
  void SetArrivalHandler(ArrivalHandler handler) { handle_arrival_ = std::move(handler); }
  // Returns false if another master may have served the record since the death. Must be called by
  // the ChangeHandler.
  bool AddGuard(const RecordKey& key, OrphanGuard guard, const BackupLinks& links = {});
  NodeId GetMaster(const RecordKey& key) const { return buckets_.GetMaster(key); }
  // These two leave a guard that has moved.
  void EnforceGuard(const RecordKey& key, std::uint64_t id, Time enforcement_end);
  // `cause` is absent if the handle continues, or has been counted.
  void RemoveGuard(const RecordKey& key, std::uint64_t id,
                   std::optional<HandleEnd> cause = std::nullopt);
  // No orphan expires while this master still restores others, behind which its client may wait.
  bool HasExpired(Time expiry_time) const {
    return std::max(expiry_time, min_expiry_time_) <= environment_.serving_clock.GetTime();
  }
  // Returns false if this node has neither the guard nor a copy, or if the handle is restored.
  bool MayHaveGuard(const RecordKey& key, std::uint64_t id);
  // Returns the storage paths that renames have given the orphan's link since the death.
  std::vector<std::string> ListLinkPaths(const RecordKey& key, std::uint64_t id);
  // Returns true if the record is on this node, and has an entry with write caching.
  bool HasWriteCaching(const RecordKey& key) const;
  std::set<std::uint32_t> ListFileSystemIds() const;

  // The methods for the LocationMaster.

  bool HasGuard(const RecordKey& key) const {
    return (!files_.empty() && files_.contains(key)) || withdrawals_.IsPending(key);
  }
  // These two require that the record's table is complete.
  bool MustWait(const RecordKey& key, Record& record, const wire::Operation& operation);
  // Returns nullopt if the data master can execute `operation` as it is.
  std::optional<wire::OperationResult> InterceptOperation(const RecordKey& key, Record& record,
                                                          const wire::Operation& operation);
  // Precedes the insertion of a waiter of a takeover into its record.
  void PrepareWaiter(const RecordKey& key, const locking::RangeRequest& waiter);
  // Precedes the service of a takeover. The guard of a restored handle is enforced again only if
  // its restoration is being repeated, because the handle can otherwise have released its locks.
  void EnforceRepeatedRestorations();
  void RemoveGuards(const RecordKey& key, HandleEnd cause);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // The steps of a change of the BucketMap, in their order.

  // Precedes the removal of records and entries.
  void ExamineRecords();
  void HandleChange(const BucketMap::Change& change);
  // Visits the copies for this node's reports on the buckets that have moved after `epoch`.
  void ReportCopies(Epoch epoch, GuardCopies::Visitor visitor);
  // For a guard in another node's report.
  void MergeGuard(NodeId sender, const RecordKey& key, OrphanGuard guard);
  // Follows the report, and each takeover that is served.
  void HandleProgress();
  void HandleCommit();

 private:
  struct Entry : OrphanGuard {
    bool is_enforced = false;
    // It is known only from reports, in a takeover that is not served yet.
    bool is_provisional = false;
    bool has_unvalidated_copies = false;  // Among `copied_nodes`.
    locking::EntryId barrier_id{};        // Zero unless the record has its locks as barriers.
    std::vector<Member> holders;          // The nodes that may have a copy.
    // Those that have been sent or have reported one, and have not been absent since.
    std::vector<NodeId> copied_nodes;
  };
  struct Entries : std::map<std::uint64_t, Entry> {
    GuardSummary summary;
  };

  Entry* FindEntry(const RecordKey& key, std::uint64_t id);
  // The guard can end inside this call.
  void InsertGuard(const RecordKey& key, Entry entry);
  // Precedes the erasure of `entry`. `cause` is as for RemoveGuard.
  void EndGuard(const RecordKey& key, Entry& entry, std::optional<HandleEnd> cause);
  void MoveGuards(const BucketMap::Change& change);
  // Returns false if the guard has ended or become a copy.
  bool UpdateEntry(const RecordKey& key, Entry& entry, std::span<const NodeId> absent_nodes);
  void AddHolder(Entry& entry, NodeId node) const;
  void SendCopies(const RecordKey& key);
  void WithdrawCopies(const RecordKey& key, Entry& entry);
  // Returns true if a waiter could end the guard without any further operation.
  bool HasConflictingWaiter(const RecordKey& key, const Entry& entry) const;
  // Also makes their summary exact.
  std::vector<Entry*> ListGuards(Entries& entries);
  static std::vector<Entry*> ListGuardsWithLocks(Entries& entries);
  // Returns at least those for which OutdatesCopies is true.
  std::vector<Entry*> ListAffectedGuards(Entries& entries, const wire::Operation& operation);
  // Returns true if the guard must have no copy when `operation` is executed.
  static bool OutdatesCopies(const Entry& entry, const wire::Operation& operation);
  // Ends the guards, and removes the barriers, that would block a waiter to which the dead node has
  // handed its lock, as `operation` reports.
  void AdmitSuccessors(const RecordKey& key, Record& record, const wire::Operation& operation);
  void AddBarriers(const RecordKey& key, Entry& entry);
  void EndEnforcement(const RecordKey& key, Entry& entry);
  // Ends the guards, or their caching, with which an entry of the record conflicts. Returns the
  // others, or null.
  Entries* ExamineRecord(const RecordKey& key, Record& record);
  // Does the same for the guard `id` only, if the record exists.
  void ExamineGuard(const RecordKey& key, std::uint64_t id);
  // Returns true if the guard must end. Otherwise, it can lose its read caching, and gain names.
  static bool ApplyConflicts(Record& record, Entry& entry);
  // Returns true if the orphan of `entry` conflicts with another one that is enforced.
  static bool ConflictsWithEnforcedGuard(const Entries& entries, const Entry& entry);
  bool HasEnforcedConflict(Entries& entries, const wire::Operation& operation);
  wire::OperationResult RestoreHandle(const RecordKey& key, Record& record, Entries* entries,
                                      const wire::Operation::Adopt& adopt);
  wire::OperationResult RestoreCaching(const RecordKey& key, Record& record, Entries* entries,
                                       const wire::Operation& operation);
  // Keeps the guard of a restored handle for the report of a move.
  void RetainRestoredGuard(const RecordKey& key, const OrphanGuard& guard,
                           locking::EntryId open_id);
  // Returns the earliest time at which its enforcement or its lifetime can end.
  Time GetNextDeadline(const Entry& entry) const;
  void ScheduleExpiry(Time time);
  void ExpireGuards();

  Environment environment_;
  ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  DataMaster& data_master_;
  const LocationMaster& location_master_;
  GuardValidator validator_;
  ChangeHandler handle_change_;
  ArrivalHandler handle_arrival_;
  const BucketMap::Change* change_ = nullptr;  // During `handle_change_`.
  std::map<RecordKey, Entries> files_;         // Of this node's buckets.
  bool is_committed_ = true;
  Presence committed_presence_;
  GuardCopies copies_;
  // By expiry time. While their requester awaits its answer, its entries exclude each conflict.
  std::deque<std::pair<RecordKey, OrphanGuard>> restored_guards_;
  GuardWithdrawals withdrawals_{claims_, buckets_, outbox_, data_master_};
  KeySweep copy_sweep_{environment_.scheduler, [this](const RecordKey& key) { SendCopies(key); }};
  Time min_expiry_time_;                 // On Environment::serving_clock.
  Time next_expiry_time_ = Time::max();  // Of `expiry_timer_`.
  Timer expiry_timer_{environment_.scheduler};
};

}  // namespace godwit::records
