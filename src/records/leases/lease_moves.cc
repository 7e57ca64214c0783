#include "records/leases/lease_moves.h"

#include <algorithm>

#include "records/leases/lease_codec.h"
#include "records/leases/lease_revocation.h"

namespace godwit::records {

using enum Caching;
using proto::handover::LiveLease;

namespace {

Task<> WaitUntilAdoptable(LeasedFile& file) {
  const std::uint32_t round_count = file.claim.GetRoundCount();
  while (!file.claim.CanRequestAdoption(round_count)) co_await file.change.Wait();
}

// Requires: the file's claim CanRequestAdoption.
Task<wire::OperationResult> RequestAdoption(LeaseTable& table, LeasedFile& file, Caching caching,
                                            const CachingClaim::AdoptedHandles& handles) {
  std::optional<wire::OperationResult> outcome;
  WaitQueue completion(table.GetEnvironment().scheduler);
  file.claim.RequestAdoption(caching, handles, [&](const wire::OperationResult& result) {
    outcome = result;
    completion.NotifyAll();
    if (!file.claim.IsRequestPending()) table.UpdateFile(file);
  });
  if (!outcome) co_await completion.Wait();
  co_return *std::move(outcome);
}

}  // namespace

bool CanImportLease(const LeaseTable& table, const RecordKey& key, const LeaseState& state) {
  if (const HandleClaim* sibling = state.key ? table.FindHandle(*state.key) : nullptr) {
    const LeaseState current = *LeaseTable::GetState(*sibling);
    return sibling->file->key == key && !sibling->lease->is_provisional &&
           (state.caching == kNone ||
            (!current.is_breaking && HasAll(current.caching, state.caching)));
  }
  // The record names no conflict with this node's own handles. That includes an open in progress,
  // which its master will refuse.
  const FileClaims* claims = table.GetClaims().Find(key);
  if (claims == nullptr || state.caching == kNone) return true;
  const auto conflicts = [&](const HandleClaim& other) {
    const Caching other_caching =
        other.lease != nullptr ? LeaseTable::GetState(other)->caching : kNone;
    return other.HasLocks() || HasAny(other_caching, kWrite) ||
           (HasAny(state.caching, kWrite) &&
            (other.intent != OpenIntent::kAttributes || other_caching != kNone));
  };
  return claims->change_count == 0 && std::ranges::none_of(claims->handles, conflicts);
}

void ImportLease(LeaseTable& table, LeaseHandle handle, const LeaseState& state,
                 const HandleClaim* sibling) {
  HandleClaim& claim = *handle.claim;
  if (sibling == nullptr && state.key) sibling = table.FindHandle(*state.key);
  claim.lease = sibling != nullptr
                    ? sibling->lease
                    : &table.AddLease(table.FindOrCreateFile(claim.file->key), FileLease(state));
  claim.lease->is_provisional |= sibling == nullptr;
  claim.lease->handles.push_back(handle);
}

Task<bool> AdoptCaching(LeaseTable& table, HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  LeasedFile& file = entry.file;
  co_await WaitUntilAdoptable(file);
  const Caching caching = entry.lease.GetState().caching;
  if (caching == kNone || !entry.is_provisional) co_return true;
  CachingClaim::AdoptedHandles adopted;
  for (const LeaseHandle& member : entry.handles) {
    adopted.has_data_open |= HasAny(member.claim->open.mode.access, locking::kDataAccess);
    if (member.claim->transfer && member.claim->transfer->orphan_id != 0)
      adopted.orphan_ids.push_back(member.claim->transfer->orphan_id);
  }
  const auto result = co_await RequestAdoption(table, file, caching, adopted);
  co_return result.caching() == ToInteger(caching);
}

void RemoveMovedHandle(LeaseTable& table, HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  // Another node may have adopted the lease beside this node's claim. What that has obtained for an
  // open in progress was kept from the open only by this handle.
  handle.lease->file.claim.Withhold(kAll);
  table.RemoveHandle(handle);
}

void ExportLease(const LeaseTable& table, const HandleClaim& handle, LiveLease& message) {
  const LeaseEntry& entry = *handle.lease;
  entry.lease.ExportState(message);
  if (entry.timeout) {
    const Duration remaining_time =
        entry.break_deadline - table.GetEnvironment().serving_clock.GetTime();
    message.set_remaining_break_time(std::max(remaining_time, Duration{}).count());
  }
  if (!entry.last_break) return;
  LiveLease::Break& last_break = *message.mutable_last_break();
  EncodeLease(entry.last_break->previous, *last_break.mutable_previous());
  last_break.set_needs_acknowledgement(entry.last_break->previous.is_breaking);
  last_break.set_retained(ToInteger(entry.last_break->retained));
}

void ImportLiveLease(LeaseTable& table, std::span<const LeaseHandle> handles,
                     const LiveLease& message) {
  LeaseEntry& entry =
      table.AddLease(table.FindOrCreateFile(handles.front().claim->file->key), FileLease(message));
  entry.is_provisional = entry.is_arriving = true;
  entry.handles.assign(handles.begin(), handles.end());
  for (const LeaseHandle& handle : handles) handle.claim->lease = &entry;
}

Task<bool> AdoptLiveLease(LeaseTable& table, const HandleClaim& handle) {
  const LeaseEntry& entry = *handle.lease;
  LeasedFile& file = entry.file;
  const Caching caching = entry.lease.GetEnforcedCaching();
  if (caching == kNone) co_return false;
  co_await WaitUntilAdoptable(file);
  CachingClaim::AdoptedHandles adopted;
  for (const LeaseHandle& member : entry.handles) {
    adopted.live_open_ids.push_back(member.claim->transfer->previous_id);
    adopted.has_data_open |= HasAny(member.claim->open.mode.access, locking::kDataAccess);
  }
  co_return (co_await RequestAdoption(table, file, caching, adopted)).may_have_read_break();
}

Task<> BreakContendedLease(LeaseTable& table, const HandleClaim& handle) {
  const Revocation revocation{.revoked = kAll, .cause = kRead};
  co_await StartBreaks(table, handle.file->key, revocation, /*is_remote=*/false);
  if (MustRevoke(*handle.lease, revocation)) ScheduleReadBreak(table, *handle.lease);
}

void CompleteLiveLease(LeaseTable& table, const HandleClaim& handle, const LiveLease& message) {
  LeaseEntry& entry = *handle.lease;
  entry.is_provisional = entry.is_arriving = false;
  if (message.has_remaining_break_time())
    table.StartBreakTimeout(entry, Duration(message.remaining_break_time()));
  if (message.has_last_break()) {
    const LiveLease::Break& last_break = message.last_break();
    entry.last_break = std::make_unique<LeaseBreak>(LeaseBreak{
        DecodeLease(last_break.previous()), static_cast<Caching>(last_break.retained())});
    entry.last_break->previous.is_breaking = last_break.needs_acknowledgement();
  }
  table.ChangeLease(entry, [&](FileLease& lease) {
    lease = FileLease(message);
    // A stream's file has no claim for it on this node.
    return entry.file.key.name_hash != 0 ? lease.Revoke(kHandle) : std::nullopt;
  });
  table.UpdateFile(entry.file);
}

}  // namespace godwit::records
