#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include <absl/functional/function_ref.h>

#include "locking/lock_table.h"
#include "locking/scope.h"
#include "records/record_key.h"

namespace godwit::records {

// Decides, in one takeover, between the two nodes that claim a handle while it moves.
//
// The source reports the handle as *yielded* until it has discarded it. The destination reports it
// from its adoption on, with its previous ID. So the source's claim is kept out of the record until
// the destination's report is known, and counts only if that has no such adoption. It is also void
// if the destination is dead: a master may then have erased the adopted entries and granted others.
//
// Even a void claim has a closing entry in the record, as after an adoption. That keeps a deletion
// which the destination may not have logged; see tests/model/moved_deletion.pml.
class YieldedClaims {
 public:
  using ScopeVisitor = absl::FunctionRef<void(NodeId, const RecordKey&, const locking::Scope&)>;

  // Precedes the handle's claims.
  void AddYieldedHandle(const RecordKey& key, locking::EntryId id, NodeId destination) {
    handles_[{key, id}].destination = destination;
  }
  void AddVoidHandle(locking::EntryId id) { void_ids_.insert(id); }

  // Moves the entries of the yielded handles here, and leaves their opens closing.
  void ExtractEntries(const RecordKey& key, locking::TableContents& contents);
  // Returns the claims that count, except those whose destinations are among `omitted_nodes`.
  std::vector<std::pair<RecordKey, locking::TableContents>> TakeDecidedClaims(
      std::span<const NodeId> omitted_nodes);

  // The claims that are still here are bounds. The first visitor gets their sources.
  void VisitScopes(ScopeVisitor visitor) const;
  void VisitScopes(const RecordKey& key, ScopeVisitor destination_visitor) const;

  void EraseKeys(absl::FunctionRef<bool(const RecordKey&)> is_selected);
  void EraseNode(NodeId node);

 private:
  struct Handle {
    NodeId destination{};
    locking::TableContents contents;
  };

  std::map<std::pair<RecordKey, locking::EntryId>, Handle> handles_;
  std::set<locking::EntryId> void_ids_;
};

}  // namespace godwit::records
