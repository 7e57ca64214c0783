#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/origin/claim_table.h"
#include "records/origin/deletion_logger.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Copies a link's state, which has no single owner, into the claims of every node that has the
// file open, so that it survives as long as any of them does. Each logs a deletion or its end,
// and updates its handles' backups, before it acknowledges that.
class LinkPropagator {
 public:
  using BackupUpdater = Function<Task<>(const FileClaims&)>;

  LinkPropagator(Environment environment, ClaimTable& claims, DeletionLogger& deletions,
                 const BucketMap& buckets, Outbox& outbox)
      : environment_(environment),
        claims_(claims),
        deletions_(deletions),
        buckets_(buckets),
        outbox_(outbox),
        completion_(environment.scheduler) {}

  // `updater` completes when the backups of this node's handles of a file agree with its links.
  void SetBackupUpdater(BackupUpdater updater) { update_backups_ = std::move(updater); }
  Task<> UpdateBackups(RecordKey key);

  // Stores the link state in `result`, if it has any, and sends it to the other nodes unless they
  // are known to have it. An open does this too: its grant may depend on an update whose own
  // origin fails before it has told everyone. Without `awaits_fence`, it omits the nodes whose
  // leases have ended: those never act on their claims or report them again.
  void StartPropagation(const HandleClaim& handle, const wire::OperationResult& result,
                        bool awaits_fence = false);

  // Returns false if a change of the BucketMap has interrupted the propagation that was started in
  // `epoch`. The caller then starts another, with the record's current state.
  Task<bool> WaitUntilPropagated(locking::EntryId handle_id, Epoch epoch);
  // For an open that is withdrawn. The acknowledgements no longer access its claim.
  void AbandonPropagation(locking::EntryId handle_id);

  // These bracket an adoption from `source`, until its result is stored. Meanwhile this node
  // acknowledges no notice for `key`: the record may no longer have the source's entry, but a
  // takeover would still use the source's claim, which gets no notice.
  void BeginAdoption(const RecordKey& key, NodeId source) { adoptions_.emplace(key, source); }
  void EndAdoption(const RecordKey& key, NodeId source);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);

  // Interrupts all propagations. A node that has already reported its claims to a new master drops
  // older notices, because it would acknowledge a state that this master lacks.
  void HandleChange();

 private:
  struct Propagation {
    const HandleClaim* handle = nullptr;  // Null once it is abandoned.
    Version version;
    int unacknowledged_count = 0;
  };

  Task<> AcknowledgeNotice(NodeId sender, RecordKey key, locking::LinkId link,
                           std::uint64_t notice_id);
  bool HasPendingAdoption(const RecordKey& key) const;
  void HandleAcknowledgement(locking::EntryId handle_id);

  Environment environment_;
  ClaimTable& claims_;
  DeletionLogger& deletions_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  BackupUpdater update_backups_;
  std::map<locking::EntryId, Propagation> propagations_;  // By handle.
  std::multiset<std::pair<RecordKey, NodeId>> adoptions_;
  WaitQueue completion_;  // Of a propagation or an adoption.
  TaskScope tasks_;
};

}  // namespace godwit::records
