#pragma once

#include <map>
#include <vector>

#include "base/function.h"
#include "records/protocol/bucket_map.h"

namespace godwit::records {

// Lets an origin change its durable handles without the answer of an absent member that has backups
// of them: it *bypasses* that member. tests/model/backup_bypass.pml has the rules.
//
// The origin first needs every other member's announcement of the absence. So the bypassed node
// learns from any of those that its backups may be outdated. They are current again with the
// origin's announcement of its return, which follows the changes on their link.
class BackupBypass {
 public:
  using BypassHandler = Function<void(NodeId)>;

  BackupBypass(NodeId self, const BucketMap& buckets) : self_(self), buckets_(buckets) {}

  // The methods for the origin.

  bool CanBypass(NodeId node) const;
  // `handler` runs whenever CanBypass may have become true for its argument.
  void SetBypassHandler(BypassHandler handler) { handle_bypass_ = std::move(handler); }
  // Follows each announcement and view.
  void NotifyOrigin();

  // The methods for a node with backups.

  // Precedes BucketMap::ApplyView. Returns true if this node must discard the backups of the nodes
  // that `view` declares dead, and its guards.
  bool HandleView(const cluster_log::View& view);
  void HandleAnnouncement(const Presence& presence);
  // For another member's marker of the current epoch.
  void HandleMarker(NodeId sender);
  // Returns false from a death until this node would have learned of a bypass. Meanwhile it may
  // hand out no orphan.
  bool IsConfirmed() const { return is_confirmed_; }

 private:
  void Confirm(const cluster_log::View& view);

  NodeId self_;
  const BucketMap& buckets_;
  BypassHandler handle_bypass_;
  // By origin: the highest counter of this node at which that origin may have bypassed it.
  std::map<NodeId, std::uint32_t> bypass_counters_;
  // The other members of all views since the last confirmation. Each knows of every bypass since.
  std::vector<Member> informed_members_;
  bool may_be_bypassed_ = false;     // In one of those views.
  bool has_allowed_bypass_ = false;  // Any view so far.
  bool is_confirmed_ = true;
};

}  // namespace godwit::records
