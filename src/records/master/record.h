#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_set.hpp>

#include "locking/lock_table.h"
#include "records/codec.h"

namespace godwit::records {

struct RecordDelegations {
  locking::DelegationSet scopes;
  boost::unordered_flat_set<locking::EntryId> recalled_ids;
};

// The recent traffic of a shared record. See MigrationPolicy and DelegationPolicy.
struct RecordUsage {
  NodeId last_requester{};
  std::uint32_t consecutive_batch_count = 0;
  std::int32_t delegation_credit = 0;
};

// A record's part of its data master's count of locks, which must outlive it.
class LockCount {
 public:
  LockCount() = default;
  LockCount(const LockCount&) = delete;
  LockCount& operator=(const LockCount&) = delete;
  ~LockCount() {
    if (total_ != nullptr) *total_ -= count_;
  }

  void SetCount(std::size_t& total, std::size_t count) {
    total = total - std::exchange(count_, count) + count;
    total_ = &total;
  }

 private:
  std::size_t* total_ = nullptr;
  std::size_t count_ = 0;
};

// A file's lock state on its data master.
struct Record {
  locking::LockTable table;
  LockCount lock_count;
  SequenceNumber sequence_number{};
  // The latest that made a link delete-pending here, or zero. It is the cause of such refusals.
  locking::EntryId deletion_request{};
  std::unique_ptr<RecordUsage> usage;              // Null until the record is shared.
  std::unique_ptr<RecordDelegations> delegations;  // Null while there are none.
  locking::Scope scope;                            // At its user: what that may add to it.
  bool is_used = true;                             // Since RecordStore::CheckIdleness.
  bool is_recent = false;                          // Awaits a visit by RecordStore::Vacuum.

  locking::TableContents ExportContents() const;
  void ImportContents(const locking::TableContents& contents);
  bool HasRecalls() const { return delegations && !delegations->recalled_ids.empty(); }
  void EraseDelegation(locking::EntryId id);
  void IncrementSequenceNumber() {
    sequence_number = SequenceNumber{ToInteger(sequence_number) + 1};
  }
};

// Appends the waiters that `operation` resolves to `resolutions`. It can leave work for the table.
// `version` is that of the record after this operation. It refuses locks beyond `max_lock_count`.
wire::OperationResult ApplyOperation(Record& record, Version version,
                                     const wire::Operation& operation, std::size_t max_lock_count,
                                     std::vector<locking::Resolution>& resolutions);

// Erases the entries and delegations of a node that is declared dead.
void EraseOrigin(Record& record, NodeId origin);

// Returns each node's scope of entries and delegations. Does not read the ranges of a large record.
std::map<NodeId, locking::Scope> SummarizeRecord(const Record& record);

// Returns the nodes that have the file open, in ascending order.
std::vector<NodeId> GetOpenerNodes(const Record& record);

bool HasOpener(const Record& record, NodeId node);

// Returns true if a node other than `node` has the file open.
bool HasOtherOpener(const Record& record, NodeId node);

}  // namespace godwit::records
