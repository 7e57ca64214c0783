#pragma once

#include <map>
#include <optional>

#include "base/status.h"
#include "base/task.h"
#include "effects/scheduler.h"
#include "records/deletion_store.h"
#include "records/origin/claim_table.h"

namespace godwit::records {

// Keeps this node's DeletionStore equal to its claims on links. Each node that has a link open
// stores its deletion, or that deletion's end, before it acknowledges the change, and forgets it
// before its last claim ends. So a dead node's store has the deletions that were lost with its
// claims, and a live node's has none that a record lacks.
class DeletionLogger {
 public:
  DeletionLogger(Scheduler& scheduler, ClaimTable& claims)
      : scheduler_(scheduler), claims_(claims) {}

  void SetStore(DeletionStore& store) { store_ = &store; }
  void SetPathObserver(LinkPathObserver& observer) { path_observer_ = &observer; }
  Task<> LockPaths(RecordKey key, const locking::LinkState& link);
  void RetainPaths(const locking::LinkState& link) {
    if (path_observer_ != nullptr) path_observer_->RetainPaths(link);
  }

  // These two succeed at once if there is nothing to store, and otherwise can fail with
  // kUnexpectedIoError. The first also locks the link's paths. The second stores the end of a
  // deletion that the link still has.
  Task<Status> LogLink(RecordKey key, locking::LinkId id);
  Task<Status> LogEnd(RecordKey key, locking::LinkId id) { return LogState(key, id, true); }
  // The handle's claim can be removed if this succeeds and its caller does not suspend first.
  Task<Status> PrepareRemoval(const HandleClaim& handle);

  // The request of a handle's unshared deletion stays pending until it is stored or completed.
  void AddUnsharedRequest(locking::EntryId handle_id, locking::EntryId request_id) {
    unshared_requests_.emplace(handle_id, request_id);
  }
  std::optional<locking::EntryId> TakeUnsharedRequest(locking::EntryId handle_id) {
    const auto entry = unshared_requests_.extract(handle_id);
    return entry ? std::optional(entry.mapped()) : std::nullopt;
  }

  Task<> WaitBeforeRetry() { return SleepFor(scheduler_, 100ms); }

 private:
  Task<Status> LogState(RecordKey key, locking::LinkId id, bool ends_deletion);
  LinkClaim* FindOpenLink(const RecordKey& key, locking::LinkId id) const;

  Scheduler& scheduler_;
  ClaimTable& claims_;
  DeletionStore* store_ = nullptr;
  LinkPathObserver* path_observer_ = nullptr;
  std::multimap<locking::EntryId, locking::EntryId> unshared_requests_;
  std::uint64_t last_attempt_id_ = 0;
};

}  // namespace godwit::records
