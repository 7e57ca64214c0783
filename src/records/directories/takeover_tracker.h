#pragma once

#include <set>
#include <vector>

#include "cluster_log/view.h"
#include "records/protocol/bucket_map.h"

namespace godwit::names {

// Knows, for the buckets that have moved to this node, whose markers are missing. A node sends its
// marker once it has the new bucket map, has given up its holds, and has restored its claims.
class TakeoverTracker {
 public:
  TakeoverTracker(NodeId self, const records::BucketMap& buckets)
      : self_(self), buckets_(buckets) {}

  // Returns the nodes that `view` declares dead.
  std::vector<NodeId> HandleView(const cluster_log::View& view);
  // Returns the nodes to ask for a marker.
  std::vector<NodeId> HandleBucketChange();
  // Counts the views that removed this node's last active peer. The removed nodes can have taken
  // its buckets over before, and no member is left to tell it. So all of them count as moved.
  std::uint64_t GetPeerLossCount() const { return peer_loss_count_; }
  void HandleMarker(NodeId sender, records::Epoch epoch);

  // Returns true if a node may have a claim that this one does not know.
  bool IsProvisional(const records::RecordKey& key) const { return FindTakeover(key) != nullptr; }

  // Returns how many nodes may still answer clients by an earlier map of the key's bucket.
  std::size_t CountOutdatedNodes(const records::RecordKey& key) const;

  // Returns false once the node's lease has ended. Its storage calls can still take effect.
  bool CanAnswerClients(NodeId node) const;
  bool IsMember(NodeId node) const { return view_.HasNode(node); }

 private:
  // Of the buckets that moved after `previous_epoch`, up to `epoch`.
  struct Takeover {
    records::Epoch previous_epoch{};
    records::Epoch epoch{};
    std::set<NodeId> missing_nodes;  // Never empty.
  };

  const Takeover* FindTakeover(const records::RecordKey& key) const;
  void StopAwaiting(NodeId node, records::Epoch epoch);

  NodeId self_;
  const records::BucketMap& buckets_;
  cluster_log::View view_;
  records::Epoch epoch_{};
  std::vector<Takeover> takeovers_;
  std::uint64_t peer_loss_count_ = 0;
  bool has_just_lost_peers_ = false;
};

}  // namespace godwit::names
