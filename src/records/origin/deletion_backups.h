#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/origin/claim_table.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Copies this node's claims on delete-pending links to *backup nodes*, so that a deletion is undone
// only if this node and all of those fail before any has been replaced. DeletionCopies is their
// side. This node acknowledges no change of such a link until they have made the same.
class DeletionBackups {
 public:
  // The first is the location master, unless that is this node.
  static constexpr std::size_t kBackupNodeCount = 4;

  DeletionBackups(Environment environment, const ClaimTable& claims, const BucketMap& buckets,
                  Outbox& outbox)
      : environment_(environment),
        claims_(claims),
        buckets_(buckets),
        outbox_(outbox),
        acknowledgement_(environment.scheduler) {}

  // Tells the backup nodes how this node's claims on the links of `key` have changed.
  void UpdateBackups(const RecordKey& key);
  // Only an undeletion needs the absent nodes. Their stale copies can otherwise restore only a
  // deletion that is still pending or whose file no longer has the name.
  Task<> WaitUntilAcknowledged(RecordKey key, bool includes_absent_nodes);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Replaces the backup nodes that are no longer present.
  void HandleChange(std::span<const NodeId> dead_nodes);

 private:
  struct Backup {
    NodeId node{};
    std::optional<Version> version;  // Of the state that `node` was last sent.
    int unacknowledged_count = 0;
  };

  auto FindBackups(const RecordKey& key) const {
    return std::ranges::subrange(backups_.lower_bound({key, locking::LinkId{0}}),
                                 backups_.upper_bound({key, locking::LinkId{UINT64_MAX}}));
  }
  bool IsAcknowledged(const RecordKey& key, bool includes_absent_nodes) const;
  // Returns null unless the link is delete-pending, and a handle of this node is open through it.
  const locking::LinkState* FindPendingLink(const RecordKey& key, locking::LinkId id) const;
  // `link` is the result of FindPendingLink. `nodes` count only unless that is null.
  void UpdateBackups(const RecordKey& key, locking::LinkId id, const locking::LinkState* link,
                     std::span<const NodeId> nodes);
  void RemoveCompletedWithdrawals(const RecordKey& key, locking::LinkId id, bool is_pending);

  Environment environment_;
  const ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  // Has an entry for each delete-pending link that this node claims, even without a backup node.
  std::map<std::pair<RecordKey, locking::LinkId>, std::vector<Backup>> backups_;
  WaitQueue acknowledgement_;
};

}  // namespace godwit::records
