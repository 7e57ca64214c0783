#pragma once

#include <list>
#include <optional>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "records/protocol/pending_operation.h"

namespace godwit::records {

// One record's operations that wait for another node, in order of arrival: for the return of a
// delegation, for the end of a bound, or for a registration. Each also suspends the later
// operations of its handle, and a blocking lock request the later locks that conflict with it. All
// others proceed, so a silent node delays only what conflicts with it. If the record has a bound
// (`has_bound`), a handle's acquires and releases follow each other only where they overlap.
class SuspendedOperations {
 public:
  struct Entry {
    NodeId origin{};
    std::uint64_t suspension_id = 0;  // Zero for an operation of this node.
    PendingOperation pending;
  };

  bool IsEmpty() const { return entries_.empty(); }
  // Returns true if `operation` must follow one of these.
  bool HasPredecessor(const wire::Operation& operation, bool has_bound) const;
  void Append(Entry entry);

  // Offers each entry without a remaining predecessor to `try_execute`, and removes it if that
  // returns true. `try_execute` may call Append.
  void ExecuteEntries(bool has_bound, absl::FunctionRef<bool(Entry&)> try_execute);
  std::list<Entry> ExtractEntries(NodeId origin);
  // Removes the open or the acquire with `id`. ExecuteEntries must follow, for its successors.
  std::optional<Entry> ExtractRequest(locking::EntryId id);
  const std::list<Entry>& GetEntries() const { return entries_; }

 private:
  // What later operations must follow.
  class Predecessors {
   public:
    void AddOperation(const wire::Operation& operation);
    bool MustPrecede(const wire::Operation& operation, bool has_bound) const;

   private:
    struct HandleOperations {
      bool has_only_ranges = true;
      locking::Scope range_scope;
    };

    boost::unordered_flat_map<std::uint64_t, HandleOperations> handles_;
    locking::Scope waiter_scope_;  // Covers the blocking lock requests.
  };

  std::list<Entry> entries_;
  Predecessors predecessors_;  // Covers `entries_`.
};

}  // namespace godwit::records
