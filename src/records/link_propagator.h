#pragma once

#include <map>
#include <vector>

#include "effects/environment.h"
#include "effects/wait_queue.h"
#include "records/claim_table.h"
#include "records/outbox.h"

namespace godwit::records {

// Copies a link's state, which has no single owner, into the claims of every node that has the
// file open, so that it survives as long as any of them does.
class LinkPropagator {
 public:
  LinkPropagator(Environment environment, ClaimTable& claims, Outbox& outbox)
      : environment_(environment),
        claims_(claims),
        outbox_(outbox),
        completion_(environment.scheduler) {}

  // Stores the link state in `result`, if it has any, and sends it to the other nodes unless they
  // are known to have it. An open does this too: its grant may depend on an update whose own
  // origin fails before it has told everyone.
  void StartPropagation(const HandleClaim& handle, const wire::OperationResult& result);

  bool IsPropagating(const HandleClaim& handle) const {
    return propagations_.contains(handle.open.id);
  }
  Task<> WaitUntilPropagated(const HandleClaim& handle);

  void HandleMessage(NodeId sender, const wire::RecordMessage& message);
  void StoreNotice(const wire::LinkNotice& notice);

  // Completes all propagations, because the recovery has distributed the merged states.
  void HandleThaw();

 private:
  struct Propagation {
    const HandleClaim* handle = nullptr;
    Version version;
    int unacknowledged_count = 0;
  };

  void HandleAcknowledgement(locking::EntryId handle_id);

  Environment environment_;
  ClaimTable& claims_;
  Outbox& outbox_;
  std::map<locking::EntryId, Propagation> propagations_;  // By handle.
  WaitQueue completion_;
};

}  // namespace godwit::records
