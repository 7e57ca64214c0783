#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sessions/lease_confirmer.h"
#include "sessions/lock_requests.h"

namespace godwit::sessions {

// kUnconfirmed is for closes whose status no client receives; see FileService::AbandonHandle.
enum class CloseMode : std::uint8_t { kDurable, kUnconfirmed };

// What the end of a session does with its durable handles.
enum class DurableHandles : std::uint8_t { kKeep, kClose };

// Counts the handles that exclude other clients.
struct Exclusions {
  void AddHandle(const files::Handle& handle);

  std::uint32_t locking_count = 0;
  std::uint32_t denying_count = 0;  // Only share modes that deny reading or writing count.
};

// Closes the handles of one session, after the requests that their locks protect.
class HandleCloser {
 public:
  HandleCloser(SessionState& session, membership::NodeLease& lease, files::FileService& files,
               DurableTable& durable_table, TreeTable& trees, HandleTable& handles,
               RequestWithdrawer& withdrawer, LockRequests& locks,
               const LeaseConfirmer& lease_confirmer)
      : session_(session),
        lease_(lease),
        files_(files),
        durable_table_(durable_table),
        trees_(trees),
        handles_(handles),
        withdrawer_(withdrawer),
        locks_(locks),
        lease_confirmer_(lease_confirmer) {}

  // With `is_withdrawable` it can fail with kWithdrawn, and the handle then remains open.
  Task<Status> Close(HandleId handle_id, bool is_withdrawable = false);
  // For an administrator. It also ends the client's caching.
  Task<Status> ForceClose(HandleId handle_id);
  // Returns the first failure of such a close, which the client has not received. A save in
  // progress counts as kUnexpectedIoError: a session that moves never gets its outcome.
  Status GetForcedCloseStatus() const;
  void SetForcedCloseStatus(Status status) { forced_close_status_ = status; }
  // Returns true if the handle is closed, or an administrator is closing it.
  bool IsClosing(HandleId handle_id) const {
    return !handles_.Contains(handle_id) || withdrawer_.HasForcedClose(handle_id);
  }
  // Returns those of the handles whose close is in progress, if the session cannot move. They have
  // left the handle table, but the client awaits their status.
  Exclusions GetClosingExclusions() const { return closing_exclusions_; }

  // Precedes the disconnection of a tree beside an absent node. It closes the handles that delete
  // their files, which can wait for a fence, while that can be withdrawn. Returns the first error,
  // or kWithdrawn if there was none before.
  Task<Status> CloseDeletingHandles(TreeId tree_id);
  // For a tree that is no longer connected. Returns the first error.
  Task<Status> CloseTree(TreeId tree_id);
  // Closes handles whose trees are no longer connected, and waits until concurrent operations have
  // released theirs. With `tree`, it waits for no request on another tree.
  Task<Status> CloseOrphanedHandles(std::vector<HandleId> handle_ids, CloseMode mode,
                                    DurableHandles durable_handles,
                                    OperationTracker::Group tree = {});
  // Ends the session.
  Task<Status> ReleaseAll(CloseMode mode, DurableHandles durable_handles);

 private:
  // Adds the handles to `closing_exclusions_` until the result is destroyed.
  auto TrackExclusions(std::span<const HandleId> handle_ids);
  Task<> WaitForMultiStepRequests();
  // Makes the entry's durable handle busy, or returns false if it must be closed.
  bool SuspendHandle(HandleTable::Entry& entry);

  SessionState& session_;
  membership::NodeLease& lease_;
  files::FileService& files_;
  DurableTable& durable_table_;
  TreeTable& trees_;
  HandleTable& handles_;
  RequestWithdrawer& withdrawer_;
  LockRequests& locks_;
  const LeaseConfirmer& lease_confirmer_;
  OperationTracker closes_{session_.environment.scheduler};
  Exclusions closing_exclusions_;
  std::uint32_t forced_save_count_ = 0;  // Forced closes of modified handles, in progress.
  Status forced_close_status_ = Status::kSuccess;
};

}  // namespace godwit::sessions
