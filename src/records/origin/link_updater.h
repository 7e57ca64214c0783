#pragma once

#include "records/leases/lease_conflicts.h"
#include "records/lock_service.h"
#include "records/origin/claim_table.h"
#include "records/origin/deletion_logger.h"
#include "records/origin/link_propagator.h"
#include "records/origin/refusal_verifier.h"
#include "records/origin/router.h"

namespace godwit::records {

// See LockService::FindLinkState.
inline const locking::LinkState* FindClaimedLink(const HandleClaim& handle) {
  const LinkClaim* link = handle.file->FindLink(handle.open.link);
  return link == nullptr ? nullptr : &link->state;
}

// Changes a link's state in its record, and awaits its propagation and storage.
class LinkUpdater {
 public:
  LinkUpdater(Router& router, ClaimTable& claims, LinkPropagator& links, DeletionLogger& deletions,
              RefusalVerifier& verifier, LeaseConflicts& conflicts)
      : router_(router),
        claims_(claims),
        links_(links),
        deletions_(deletions),
        verifier_(verifier),
        conflicts_(conflicts) {}

  // For the work that outlasts a request; see LockService::SetOrphanRemover.
  void SetBackgroundTasks(TaskScope& tasks) { background_tasks_ = &tasks; }
  TaskScope& GetBackgroundTasks() const { return *background_tasks_; }

  Task<Status> ExecuteLinkUpdate(HandleClaim& handle, locking::LinkUpdate update,
                                 bool precedes_close, bool* is_only_open = nullptr);

 private:
  Router& router_;
  ClaimTable& claims_;
  LinkPropagator& links_;
  DeletionLogger& deletions_;
  RefusalVerifier& verifier_;
  LeaseConflicts& conflicts_;
  TaskScope* background_tasks_ = nullptr;
};

}  // namespace godwit::records
