#pragma once

#include <array>
#include <map>

#include <absl/container/btree_map.h>

#include "effects/environment.h"
#include "records/master/registrations.h"
#include "records/origin/claim_table.h"
#include "records/protocol/bucket_map.h"
#include "records/protocol/outbox.h"

namespace godwit::records {

// Holds a refusal back until the grant that caused it, its *blocker*, has reached its own origin.
// Until then a takeover can discard the grant, and the refusal would have had no cause.
//
// Every record message carries the sender's lowest pending entry ID, which confirms most blockers.
// For the others, the verifier asks their origin.
//
// A master's refusal to its own client also waits until its witness confirms it as the master. It
// may have been paused, and the blocker may meanwhile have been released at another master.
class RefusalVerifier {
 public:
  // `is_confirmed` is false if the BucketMap has changed first, or the blocker's origin is dead.
  // The refused request is then repeated.
  using Handler = Function<void(bool is_confirmed)>;

  RefusalVerifier(Environment environment, const ClaimTable& claims, const BucketMap& buckets,
                  Outbox& outbox, Registrations& registrations)
      : environment_(environment),
        claims_(claims),
        buckets_(buckets),
        outbox_(outbox),
        registrations_(registrations) {}

  // Brackets a request of this node for `id_count` consecutive entries, until its outcome is known.
  void AddPendingRequest(locking::EntryId first_id, std::size_t id_count);
  void RemovePendingRequest(locking::EntryId first_id);
  locking::EntryId GetLowestPendingId() const;

  // Returns true if the origin of `id` is known to have the outcome of that request.
  bool IsConfirmed(locking::EntryId id) const;

  // Also verifies the result of a probe. `handler` can run inside this call.
  void VerifyRefusal(const RecordKey& key, std::optional<locking::EntryId> blocker,
                     Handler handler);
  // `epoch` is that of the result. A change can also come before the task that awaits it resumes.
  Task<bool> VerifyRefusal(RecordKey key, std::optional<locking::EntryId> blocker, Epoch epoch);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  void HandleChange(std::span<const NodeId> dead_nodes);

 private:
  void VerifyBlocker(locking::EntryId blocker, Handler handler);
  void ConfirmBlocker(locking::EntryId blocker);

  Environment environment_;
  const ClaimTable& claims_;
  const BucketMap& buckets_;
  Outbox& outbox_;
  Registrations& registrations_;
  absl::btree_map<locking::EntryId, std::size_t> pending_id_counts_;  // By first ID.
  std::array<locking::EntryId, kMaxNodeCount> lowest_pending_ids_{};  // By peer.
  std::multimap<locking::EntryId, Handler> handlers_;                 // By blocker.
};

}  // namespace godwit::records
