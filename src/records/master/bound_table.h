#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "locking/scope.h"
#include "records/protocol/bucket_map.h"

namespace godwit::records {

// Stores *bounds*: scopes that cover what another node may hold. They let a new master serve a
// bucket without the report of an absent node.
//
// Each entry of a node is also known to its record's master, or to that master's witness if the
// node is the master itself. Both *retain* that knowledge when a bucket moves, until the next
// commit. So the *holders*, which are the nodes that have been present since the last commit,
// together know all. When a node becomes absent, each sends its *contribution* to all masters. A
// node that has those of all holders has *complete* bounds, for every bucket. Further nodes can
// then fail, for as long as the absence lasts, unless MayHaveUnknownGrants becomes true.
class BoundTable {
 public:
  using Scopes = boost::unordered_flat_map<RecordKey, locking::Scope>;

  // Describes a contribution, whose scopes precede it.
  struct Contribution {
    // Those whose contributions suffice. Absent if one has died, or before the first commit.
    std::optional<std::set<Incarnation>> holders;
    // Only two nodes have been present, so the absent one can hold this one absent too. `holders`
    // then suffice only once the log has decided between them.
    bool needs_eviction = false;

    friend bool operator==(const Contribution&, const Contribution&) = default;
  };

  BoundTable(NodeId self, const BucketMap& buckets) : self_(self), buckets_(buckets) {}

  // Returns the nodes whose absence has begun. The caller adds its records' scopes for those.
  std::vector<NodeId> HandleChange(const BucketMap::Change& change);
  // Every master has served its buckets in this epoch, and its witness has its registrations.
  void HandleCommit();
  // This node is activated, and has every master's marker of this epoch.
  void HandleRecovery();

  void AddScope(NodeId node, const RecordKey& key, const locking::Scope& scope);
  // As the witness of `master`. Replaces the key's previous registration.
  void SetRegistration(NodeId master, const RecordKey& key, locking::Scope scope);

  // The methods below require that `node` is, or has been, absent.
  const locking::Scope* FindScope(NodeId node, const RecordKey& key) const;
  const Scopes& GetScopes(NodeId node) const { return nodes_.at(node).scopes; }

  // Returns nullopt if this node has already contributed to `recipient` during this absence.
  std::optional<Contribution> PrepareContribution(NodeId node, NodeId recipient);
  void AddContribution(NodeId node, NodeId sender, Contribution contribution);
  // Returns false for a present node.
  bool IsComplete(NodeId node) const;
  // Returns true if `node` can have obtained grants, in any bucket, during an absence of this node
  // that no member knows of. Such an absence needs two other masters, and the contribution of every
  // active one. So one of two active masters would know of it.
  bool MayHaveUnknownGrants(NodeId node) const;

 private:
  struct Absence {
    std::set<Incarnation> contributors;
    std::vector<Contribution> contributions;  // The first is this node's.
    std::set<Incarnation> recipients;
    bool is_outdated = false;  // MayHaveUnknownGrants has been true.
  };

  struct NodeBounds {
    Scopes scopes;
    Scopes registrations;  // Since the last change of a counter.
    std::optional<Absence> absence;
  };

  std::vector<NodeId> UpdateAbsences(const BucketMap::Change& change);
  void AddMastersToHolders();

  NodeId self_;
  const BucketMap& buckets_;
  std::map<NodeId, NodeBounds> nodes_;
  Contribution contribution_;        // What this node would state at the start of an absence.
  std::set<Member> recent_members_;  // Of all views since HandleRecovery.
  bool can_be_suspected_ = true;     // There were three or more masters at HandleRecovery.
};

}  // namespace godwit::records
