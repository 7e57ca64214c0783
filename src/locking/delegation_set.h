#pragma once

#include <array>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "locking/link.h"
#include "locking/range_request.h"
#include "locking/share_mode.h"

namespace godwit::locking {

// Covers the opens through `name` that have no more access, and deny no more, than `mode`.
struct OpenScope {
  NameHash name{};
  ShareMode mode;
};

// The grants that a delegation's holder may make. A RangeLock covers the requests within its range
// that conflict with nothing that it does not conflict with itself.
using DelegationScope = std::variant<OpenScope, RangeLock>;

// The delegations of one file. A delegation stands for every grant that its scope covers, because
// only its holder knows which of those exist.
class DelegationSet {
 public:
  void Insert(EntryId id, NodeId holder, const DelegationScope& scope);
  // Requires: `id` is present.
  void Erase(EntryId id);

  std::size_t GetSize() const { return opens_.size() + ranges_.size(); }
  NodeId GetHolder(EntryId id) const;
  std::vector<EntryId> ListIds() const;
  std::vector<EntryId> FindHeldBy(NodeId holder) const;
  std::vector<EntryId> FindHeldByOthers(NodeId node, RangeMode mode) const;
  void VisitScopes(absl::FunctionRef<void(NodeId holder, const DelegationScope&)> visitor) const;

  // Returns a delegation of `holder` that covers `requested`.
  std::optional<EntryId> FindCovering(NodeId holder, const DelegationScope& requested) const;

  // These append the delegations under which a conflicting grant may exist.
  void AppendConflicts(ShareMode requested, std::vector<EntryId>& ids) const;
  void AppendConflicts(std::span<const RangeLock> requested, std::vector<EntryId>& ids) const;

  void AppendOpenDelegations(std::vector<EntryId>& ids) const;

 private:
  template <typename Scope>
  struct Delegation {
    NodeId holder{};
    Scope scope;
  };

  struct IndexEntry {
    // The summary of a subtree is its only holder, if it has only one.
    std::optional<NodeId> GetSummary() const { return holder; }
    static std::optional<NodeId> MergeSummaries(std::optional<NodeId> left,
                                                std::optional<NodeId> right) {
      return left == right ? left : std::nullopt;
    }

    ByteRange range;
    EntryId id{};
    NodeId holder{};
  };

  std::optional<EntryId> FindCoveringOpen(NodeId holder, const OpenScope& requested) const;
  std::optional<EntryId> FindCoveringRange(NodeId holder, RangeLock requested) const;

  std::map<EntryId, Delegation<OpenScope>> opens_;  // A few per node.
  std::map<EntryId, Delegation<RangeLock>> ranges_;
  std::array<RangeIndex<IndexEntry>, kRangeModes.size()> range_indexes_;  // By mode.
};

}  // namespace godwit::locking
