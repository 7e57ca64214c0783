#pragma once

#include <memory>
#include <vector>

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "locking/lock_table.h"
#include "records/codec.h"
#include "records/load_meter.h"

namespace godwit::records {

struct RecordDelegations {
  locking::DelegationSet scopes;
  boost::unordered_flat_set<locking::EntryId> recalled_ids;
};

// The recent traffic of a pinned record. See MigrationPolicy and DelegationPolicy.
struct RecordUsage {
  NodeId dominant_node{};
  std::int64_t dominance = 0;
  LoadMeter load;
  std::optional<NodeId> next_data_master;  // Gets the record once its delegations are returned.
  std::int32_t delegation_credit = 0;
  boost::container::flat_map<NodeId, std::uint32_t> last_batch_ids;  // Executed here, by requester.
};

// A file's lock state on its data master.
struct Record {
  locking::LockTable table;
  SequenceNumber sequence_number{};
  std::unique_ptr<RecordUsage> usage;              // Null until the record is pinned.
  std::unique_ptr<RecordDelegations> delegations;  // Null while there are none.
  bool is_recent = false;                          // Awaits a visit by RecordStore::Vacuum.

  bool HasRecalls() const { return delegations && !delegations->recalled_ids.empty(); }
  // Returns false while operations must be deferred.
  bool IsReady() const { return !HasRecalls() && table.IsComplete(); }
  void IncrementSequenceNumber() {
    sequence_number = SequenceNumber{ToInteger(sequence_number) + 1};
  }
};

// Appends the waiters that `operation` resolves to `resolutions`. It can leave work for the table.
wire::OperationResult ApplyOperation(Record& record, Generation generation,
                                     const wire::Operation& operation,
                                     std::vector<locking::Resolution>& resolutions);

// Returns true if a pipelined batch directly follows its requester's last one on this data master.
bool IsNextBatch(const Record& record, const wire::BatchRequest& request);

// Returns the nodes that have the file open, in ascending order.
std::vector<NodeId> GetOpenerNodes(const Record& record);

// Returns true if a node other than `node` has the file open.
bool HasOtherOpener(const Record& record, NodeId node);

}  // namespace godwit::records
