#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sessions/continuity/durable_request.h"
#include "sessions/file_operations.h"

namespace godwit::sessions {

// Lets a lock request wait; see records::LockWait.
struct WaitOptions {
  RequestId request_id{};
  std::optional<Duration> timeout;
  Callback on_queued;
};

// Executes the lock requests of one session, and tracks those that wait.
class LockRequests {
 public:
  struct Waiter {
    records::LockWait* wait = nullptr;  // Null once there is an outcome.
    HandleId handle_id{};
    std::optional<locking::RangeLock> lock;  // Absent if release 0.4.0 has exported it.
    bool is_queued = false;
    bool has_request = true;  // False from its import until the client repeats the request.
    std::optional<Result<Version>> outcome;
    // Exists while its request awaits `outcome`. With a shared queue, each of N outcomes would
    // resume N tasks.
    WaitQueue* outcome_arrival = nullptr;
  };
  using Waiters = boost::unordered_flat_map<RequestId, Waiter>;

  LockRequests(SessionState& session, membership::NodeLease& lease, files::FileService& files,
               DurableTable& durable_table, TreeTable& trees, HandleTable& handles,
               RequestWithdrawer& withdrawer, FileOperations& operations)
      : session_(session),
        lease_(lease),
        files_(files),
        durable_table_(durable_table),
        trees_(trees),
        handles_(handles),
        withdrawer_(withdrawer),
        operations_(operations) {}

  Task<Result<Version>> ChangeLocks(HandleId handle_id,
                                    std::span<const files::LockElement> elements,
                                    std::optional<WaitOptions> wait_options = std::nullopt,
                                    LockSequence sequence = {});
  // Does nothing unless `request_id` is a waiting lock request.
  void Cancel(RequestId request_id);
  // Returns the lock requests in progress whose `on_queued` has run.
  std::vector<RequestId> GetQueuedRequests() const;
  bool IsQueued(RequestId request_id) const;
  // Returns true while an unlock awaits its result. The handle's claim can already lack that range.
  bool IsUnlocking(HandleId handle_id) const;
  // Returns true while a node is absent and a blocking lock request has no queue position.
  bool HasUndecidedRequest() const;
  // Returns true for a lock request that another node started. The client repeats it, and the front
  // end passes it to ChangeLocks, which continues it.
  bool HasImportedRequest(RequestId request_id) const;

  const Waiters& GetWaiters() const { return waiters_; }

  // These two add a request of a session that has moved here: one that has its outcome, and one
  // for a single range that `continuation` awaits with `wait`.
  void ImportOutcome(RequestId request_id, Waiter waiter) { waiters_[request_id] = waiter; }
  Task<> ImportWaiter(RequestId request_id, Waiter waiter,
                      Function<Task<Result<Version>>(records::LockWait& wait)> continuation);
  // For an imported request that no client will repeat. Cancels it, or releases its lock.
  Task<> DropImportedRequest(RequestId request_id);
  // Ends the requests of the handles that are no longer open.
  Task<> CancelOrphanedWaiters();

 private:
  Task<Result<Version>> Lock(HandleId handle_id, std::span<const files::LockElement> elements,
                             std::optional<WaitOptions> wait_options, membership::LeaseCheck check);
  void StoreOutcome(RequestId request_id, Result<Version> outcome);
  // Removes the waiter once it has an outcome, and the lease has passed `check`.
  Task<Result<Version>> TakeOutcome(RequestId request_id, membership::LeaseCheck check);
  // Releases the lock of an imported request that nobody has repeated, if its handle stays open.
  Task<> UndoUnansweredGrant(RequestId request_id);
  Task<Result<Version>> Unlock(HandleId handle_id, std::span<const files::LockElement> elements,
                               membership::LeaseCheck check);
  // Updates the handle's backup, and then makes the final check of the lease.
  Task<Result<Version>> ChangeDurableLocks(std::shared_ptr<DurableHandle> handle,
                                           Task<Result<Version>> change,
                                           std::span<const files::LockElement> elements,
                                           LockSequence sequence, bool is_imported = false);

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  DurableTable& durable_table_;
  TreeTable& trees_;
  HandleTable& handles_;
  RequestWithdrawer& withdrawer_;
  FileOperations& operations_;
  Waiters waiters_;
  std::vector<HandleId> unlocking_ids_;  // Once for each request.
};

}  // namespace godwit::sessions
