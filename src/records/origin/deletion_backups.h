#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <tuple>
#include <vector>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/master/record_store.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"
#include "records/protocol/pending_deletion.h"

namespace godwit::records {

// Keeps each delete-pending link on two nodes, so that no single crash undoes a deletion.
//
// Usually those are a handle's origin and the record's master. A node that is both copies its claim
// to a *witness*: the location master, or the next member if it is that too. It acknowledges no
// change of the link until the witness has made the same. The copy therefore stands for its claim,
// and the witness adopts it when the node dies or the bucket moves.
class DeletionBackups {
 public:
  DeletionBackups(Environment environment, const ClaimTable& claims, const RecordStore& store,
                  const BucketMap& buckets, Outbox& outbox)
      : environment_(environment),
        claims_(claims),
        store_(store),
        buckets_(buckets),
        outbox_(outbox),
        acknowledgement_(environment.scheduler) {}

  // Tells the witnesses how this node's claims on the links of `key` have changed.
  void UpdateBackups(const RecordKey& key);
  bool IsAcknowledged(const RecordKey& key) const;
  Task<> WaitUntilAcknowledged(RecordKey key);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Returns the copies that this node must adopt. UpdateAllBackups must follow.
  std::vector<PendingDeletion> HandleView(std::span<const NodeId> dead_nodes);
  void UpdateAllBackups();

 private:
  struct Backup {
    std::optional<NodeId> witness;
    std::optional<Version> version;  // Of the state that the witness was last sent.
    int unacknowledged_count = 0;
  };

  auto FindBackups(const RecordKey& key) const {
    return std::ranges::subrange(backups_.lower_bound({key, locking::LinkId{0}}),
                                 backups_.upper_bound({key, locking::LinkId{UINT64_MAX}}));
  }
  // Returns null unless the link is delete-pending, and a handle of this node is open through it.
  const locking::LinkState* FindPendingLink(const RecordKey& key, locking::LinkId id) const;
  std::optional<NodeId> SelectWitness(const RecordKey& key) const;
  void UpdateBackup(const RecordKey& key, locking::LinkId id);

  Environment environment_;
  const ClaimTable& claims_;
  const RecordStore& store_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  // Has an entry for each delete-pending link that this node claims, with or without a witness.
  std::map<std::pair<RecordKey, locking::LinkId>, Backup> backups_;
  WaitQueue acknowledgement_;
  // As a witness, by the node that sent them.
  std::map<std::tuple<RecordKey, locking::LinkId, NodeId>, locking::LinkState> copies_;
};

}  // namespace godwit::records
