#pragma once

#include <list>
#include <optional>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "locking/range_table.h"
#include "records/protocol/pending_operation.h"

namespace godwit::records {

// One record's operations that wait for another node, in order of arrival: for the return of a
// delegation, for the end of a bound, or for a registration. Each also suspends the later
// operations of its handle, and a blocking lock request the later locks that conflict with it. All
// others proceed, so a silent node delays only what conflicts with it. While a wait can last until
// a node's death (`has_bound`), a handle's acquires and releases follow only those that overlap.
class SuspendedOperations {
 public:
  struct Entry {
    NodeId origin{};
    std::uint64_t suspension_id = 0;  // Zero for an operation of this node.
    Duration arrival_time{};          // At its origin, by the ClusterClock.
    PendingOperation pending;
  };

  bool IsEmpty() const { return entries_.empty(); }
  // Returns true if `operation` must follow one of these.
  bool HasPredecessor(const wire::Operation& operation, const locking::RangeTable& ranges,
                      bool has_bound) const;
  // Appends `entry`, except that a waiter passes the last entries of other origins if they are
  // younger.
  void Insert(Entry entry);

  // Offers each entry without a remaining predecessor to `try_execute`, and removes it if that
  // returns true. `try_execute` may call Insert.
  void ExecuteEntries(const locking::RangeTable& ranges, bool has_bound,
                      absl::FunctionRef<bool(Entry&)> try_execute);
  std::list<Entry> ExtractEntries(NodeId origin);
  bool HasRequest(locking::EntryId id) const { return requests_.contains(id); }
  // `id` is from GetRequestId. ExecuteEntries must follow, for its successors.
  std::optional<Entry> ExtractRequest(locking::EntryId id);
  const std::list<Entry>& GetEntries() const { return entries_; }

 private:
  // What later operations must follow.
  class Predecessors {
   public:
    void AddOperation(const wire::Operation& operation);
    bool MustPrecede(const wire::Operation& operation, const locking::RangeTable& ranges,
                     bool has_bound) const;

   private:
    struct HandleOperations {
      bool precedes_all_ranges = false;
      locking::RangeSet ranges;
    };

    boost::unordered_flat_map<std::uint64_t, HandleOperations> handles_;
    locking::WaiterQueue waiters_;
  };

  std::list<Entry> entries_;
  boost::unordered_flat_map<locking::EntryId, std::list<Entry>::iterator> requests_;
  Predecessors predecessors_;  // Covers `entries_`.
};

}  // namespace godwit::records
