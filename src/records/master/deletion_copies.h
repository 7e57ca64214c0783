#pragma once

#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"
#include "records/protocol/pending_deletion.h"

namespace godwit::records {

// Holds copies of other nodes' claims on delete-pending links; see DeletionBackups.
//
// When a copy's origin dies, the location master *adopts* the deletion: it claims a closing handle
// of the link, and closes it. That master can fail at the same time. So the other backup nodes keep
// their copies until the next commit, and report all copies to a bucket's new master.
class DeletionCopies {
 public:
  struct Copy {
    std::optional<NodeId> origin;  // Absent if it is dead.
    PendingDeletion deletion;
  };

  DeletionCopies(NodeId self, const BucketMap& buckets, Outbox& outbox)
      : self_(self), buckets_(buckets), outbox_(outbox) {}

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  // Discards the copies that `link`, an undeleted state, supersedes.
  void DiscardOlderCopies(const RecordKey& key, const locking::LinkState& link);

  // Returns the deletions that this node must adopt.
  std::vector<PendingDeletion> HandleDeaths(std::span<const NodeId> dead_nodes);
  // Every master has adopted the deletions of the dead nodes, and has the members' own reports.
  void HandleCommit();

  // For reports.
  std::vector<Copy> ListCopies() const;
  // As a bucket's new master: keeps the copy in case `origin` dies before its own report arrives.
  void AddReportedCopy(NodeId origin, PendingDeletion deletion) {
    reported_copies_.push_back({origin, std::move(deletion)});
  }

 private:
  NodeId self_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  std::map<std::tuple<RecordKey, locking::LinkId, NodeId>, locking::LinkState> copies_;
  std::vector<Copy> reported_copies_;
  std::vector<Copy> orphaned_copies_;  // Of dead origins.
};

}  // namespace godwit::records
