#include "records/leases/lease_conflicts.h"

#include <algorithm>

#include "effects/interruption.h"
#include "records/leases/lease_grants.h"
#include "records/leases/lease_revocation.h"

namespace godwit::records {
namespace {

using enum Caching;

// Other clients can keep getting new leases.
constexpr int kMaxHandleBreakRoundCount = 3;

// Of an open whose share mode conflicts with no other.
Revocation MakeRevocation(const LeaseTable& leases, const OpenRequest& request) {
  const LeaseOptions& options = request.lease;
  Revocation revocation{.revoked = options.intent == OpenIntent::kTruncation ? kAll : kWrite,
                        .cause = options.intent == OpenIntent::kAttributes ? kNone : kWrite,
                        .own_key = options.request != nullptr ? options.request->key : std::nullopt,
                        .is_for_oplocks = options.intent == OpenIntent::kPermissions};
  if (options.intent == OpenIntent::kReplacement) revocation.revoked = revocation.cause = kHandle;
  if (options.request != nullptr && MustBreakOwnLease(leases, *options.request))
    revocation.own_key.reset();
  return revocation;
}

}  // namespace

Revocation MakeRevocation(const HandleClaim& handle, Caching revoked, Caching cause) {
  const std::optional<LeaseState> own_lease = LeaseTable::GetState(handle);
  return {.revoked = revoked,
          .cause = cause,
          .own_key = own_lease ? own_lease->key : std::nullopt,
          .own_handle = handle.open.id};
}

Status LeaseConflicts::CheckLeaseKey(const RecordKey& key, const OpenRequest& request) const {
  const LeaseRequest* lease = request.lease.request;
  if (lease == nullptr || !lease->key) return Status::kSuccess;
  // The open of a file that the request has just created has no BreakWait, and destroys nothing.
  if (lease->is_key_of_inode && request.lease.intent == OpenIntent::kTruncation) {
    const HandleClaim* holder = leases_.FindHandle(*lease->key);
    if (holder != nullptr && holder->file->key != key && request.lease.wait != nullptr)
      return Status::kInvalidParameter;
  }
  return leases_.FindFileKey(*lease->key).value_or(key) == key ? Status::kSuccess
                                                               : Status::kInvalidParameter;
}

bool LeaseConflicts::HasOwnLeaseConflict(const RecordKey& key, const OpenRequest& request) const {
  return HasLeaseConflict(leases_, key, MakeRevocation(leases_, request));
}

void LeaseConflicts::EncodeLeaseConflicts(const RecordKey& key, const OpenRequest& request,
                                          wire::Operation::Open& message) const {
  const Revocation revocation = MakeRevocation(leases_, request);
  if (!revocation.is_for_oplocks) message.set_conflicting_caching(ToInteger(revocation.cause));
  message.set_has_own_lease_conflict(HasLeaseConflict(leases_, key, revocation));
}

Status LeaseConflicts::BreakConflictingLeases(const RecordKey& key, const OpenRequest& request,
                                              const wire::OperationResult& refusal) {
  const Status status{refusal.status()};
  BreakWait* const wait = request.lease.wait;
  Revocation revocation = MakeRevocation(leases_, request);
  if (status != Status::kLeaseConflict) {
    if (wait == nullptr || refusal.caching_nodes().empty() ||
        !LeaseBreaker::RecordBlocker(*wait, locking::EntryId{refusal.blocker()})) {
      return status;
    }
    revocation.revoked = kHandle;
    revocation.cause = kHandle;
    revocation.mode = request.mode;
  }
  return breaker_.StartBreak(key, revocation, DecodeCachingNodes(refusal), wait)
             ? Status::kRetry
             : Status::kCancelled;
}

Task<Result<void>> LeaseConflicts::BreakReadCaching(RecordKey key, Revocation revocation) {
  if (HasLeaseConflict(leases_, key, revocation))
    co_await RevokeLeases(leases_, key, revocation, /*is_remote=*/false);
  if (!breaker_.HasReadBreak(key)) co_return {};
  const auto wait_for_breaks = [](LeaseBreaker& breaker, RecordKey file) -> Task<> {
    while (breaker.HasReadBreak(file)) co_await breaker.WaitForReadBreakEnd();
  };
  co_return co_await AwaitInterruptibly(wait_for_breaks(breaker_, key));
}

void LeaseConflicts::StartHandleBreak(const HandleClaim& handle,
                                      const wire::OperationResult& result) {
  const Revocation revocation = MakeRevocation(handle, kHandle, kHandle);
  const RecordKey key = handle.file->key;
  if (result.link_state().is_delete_pending()) leases_.NoteDeletion(key);
  if (result.caching_nodes().empty() && !HasLeaseConflict(leases_, key, revocation)) return;
  breaker_.StartBreak(key, revocation, DecodeCachingNodes(result), nullptr);
}

void LeaseConflicts::ExcludeCachingAfterMove(const HandleClaim& handle) {
  const RecordKey key = handle.file->key;
  leases_.WithholdCaching(key);
  if (handle.open.state == locking::OpenState::kClosing) return;  // It continues nowhere.
  // The writes of a sole writer, or under a lock, take no reservation, so they would break no lease
  // of this node. A waiter has so far broken only those of other nodes.
  const locking::ShareMode mode = handle.open.mode;
  const Revocation revocation{.revoked = kAll, .cause = kRead};
  const bool is_sole_writer =
      HasAny(mode.access, locking::Access::kWrite) && !HasAny(mode.share, locking::kDataAccess);
  if ((is_sole_writer || handle.HasLocks()) && HasLeaseConflict(leases_, key, revocation))
    breaker_.StartBreak(key, revocation, {}, nullptr);
}

Task<Status> LeaseConflicts::BreakHandleLeases(HandleClaim& handle, bool is_closing) {
  const RecordKey key = handle.file->key;
  const Revocation revocation = MakeRevocation(handle, kHandle, kHandle);
  // Otherwise two closing handles would each wait for the other's client.
  if (is_closing) leases_.RemoveHandle(handle);
  const locking::EntryId open_id = handle.open.id;
  const LinkClaim* const link = handle.file->FindLink(handle.open.link);
  const bool is_deleted = link != nullptr && link->state.NeedsUnlink();
  BreakWait wait(handle.session, /*follows_effect=*/is_closing || is_deleted);
  // A node also answers when a lease moves away with its break, so a further probe follows.
  for (int round = 0; round < kMaxHandleBreakRoundCount; ++round) {
    wire::Operation operation;
    operation.mutable_probe()->set_id(ToInteger(open_id));
    operation.mutable_probe()->set_conflicting_caching(ToInteger(kHandle));
    operation.mutable_probe()->set_request_id(ToInteger(claims_.AllocateIds(1)));
    std::vector<NodeId> nodes;
    Status status = co_await router_.ExecuteInterruptibly(
        key, std::move(operation),
        [&nodes](const wire::OperationResult& result) { nodes = DecodeCachingNodes(result); });
    if (status == Status::kWithdrawn) co_return status;
    if (nodes.empty() && !HasLeaseConflict(leases_, key, revocation)) break;
    if (!breaker_.StartBreak(key, revocation, nodes, &wait)) co_return Status::kCancelled;
    status = co_await breaker_.WaitForBreak(wait);
    if (status != Status::kSuccess) co_return status;
  }
  co_return Status::kSuccess;
}

}  // namespace godwit::records
