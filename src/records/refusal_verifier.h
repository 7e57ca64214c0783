#pragma once

#include <array>
#include <map>

#include <absl/container/btree_map.h>

#include "effects/environment.h"
#include "records/claim_table.h"
#include "records/outbox.h"

namespace godwit::records {

// Holds a refusal back until the grant that caused it, its *blocker*, has reached its own origin.
// Until then a recovery can discard the grant, and the refusal would have had no cause.
//
// Every record message carries the sender's lowest pending entry ID, which confirms most blockers.
// For the others, the verifier asks their origin.
class RefusalVerifier {
 public:
  // `is_confirmed` is false if a freeze came first. The refused request is then repeated.
  using Handler = Function<void(bool is_confirmed)>;

  RefusalVerifier(Environment environment, const ClaimTable& claims, Outbox& outbox)
      : environment_(environment), claims_(claims), outbox_(outbox) {}

  // Brackets a request of this node for `id_count` consecutive entries, until its outcome is known.
  void AddPendingRequest(locking::EntryId first_id, std::size_t id_count);
  void RemovePendingRequest(locking::EntryId first_id);
  locking::EntryId GetLowestPendingId() const;

  // `handler` can run inside this call.
  void VerifyBlocker(locking::EntryId blocker, Handler handler);
  Task<bool> VerifyBlocker(locking::EntryId blocker);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  void HandleFreeze();

 private:
  bool IsConfirmed(locking::EntryId id) const;
  void ConfirmBlocker(locking::EntryId blocker);

  Environment environment_;
  const ClaimTable& claims_;
  Outbox& outbox_;
  absl::btree_map<locking::EntryId, std::size_t> pending_id_counts_;  // By first ID.
  std::array<locking::EntryId, kMaxNodeCount> lowest_pending_ids_{};  // By peer.
  std::multimap<locking::EntryId, Handler> handlers_;                 // By blocker.
};

}  // namespace godwit::records
