// The methods of LeaseTable for a lease that moves with its connection.

#include <algorithm>

#include "records/leases/lease_codec.h"
#include "records/leases/lease_table.h"

namespace godwit::records {

using enum Caching;
using proto::handover::LiveLease;

void LeaseTable::ExportLease(const HandleClaim& handle, LiveLease& message) const {
  const LeaseEntry& entry = *handle.lease;
  entry.lease.ExportState(message);
  if (entry.timeout) {
    const Duration remaining_time = entry.break_deadline - environment_.scheduler.GetTime();
    message.set_remaining_break_time(std::max(remaining_time, Duration{}).count());
  }
  if (!entry.last_break) return;
  LiveLease::Break& last_break = *message.mutable_last_break();
  EncodeLease(entry.last_break->previous, *last_break.mutable_previous());
  last_break.set_needs_acknowledgement(entry.last_break->previous.is_breaking);
  last_break.set_retained(ToInteger(entry.last_break->retained));
}

void LeaseTable::ImportLiveLease(std::span<const LeaseHandle> handles, const LiveLease& message) {
  LeaseEntry& entry =
      AddLease(FindOrCreateFile(handles.front().claim->file->key), FileLease(message));
  entry.is_provisional = entry.is_arriving = true;
  entry.handles.assign(handles.begin(), handles.end());
  for (const LeaseHandle& handle : handles) handle.claim->lease = &entry;
}

Task<bool> LeaseTable::AdoptLiveLease(const HandleClaim& handle) {
  const LeaseEntry& entry = *handle.lease;
  LeasedFile& file = entry.file;
  const Caching caching = entry.lease.GetEnforcedCaching();
  if (caching == kNone) co_return false;
  while (file.claim.IsRequestPending()) co_await file.change.Wait();
  CachingClaim::AdoptedHandles adopted;
  for (const LeaseHandle& member : entry.handles) {
    adopted.live_open_ids.push_back(member.claim->transfer->previous_id);
    adopted.has_data_open |= HasAny(member.claim->open.mode.access, locking::kDataAccess);
  }
  std::optional<bool> is_contended;
  file.claim.RequestAdoption(caching, adopted, [&](const wire::OperationResult& result) {
    is_contended = result.may_have_read_break();
    UpdateFile(file);
  });
  while (!is_contended.has_value()) co_await file.change.Wait();
  co_return *is_contended;
}

Task<> LeaseTable::BreakContendedLease(const HandleClaim& handle) {
  const Revocation revocation{.revoked = kAll, .cause = kRead};
  co_await StartBreaks(handle.file->key, revocation, /*is_remote=*/false);
  if (MustRevoke(*handle.lease, revocation)) ScheduleReadBreak(*handle.lease);
}

void LeaseTable::SendDeferredBreak(const HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  if (!entry.read_break_timer) return;
  environment_.counters.Increment("leases.superseded_breaks");
  ChangeLease(entry, &FileLease::SupersedeBreak);
  UpdateFile(entry.file);
}

void LeaseTable::CompleteLiveLease(const HandleClaim& handle, const LiveLease& message) {
  LeaseEntry& entry = *handle.lease;
  entry.is_provisional = entry.is_arriving = false;
  if (message.has_remaining_break_time())
    StartBreakTimeout(entry, Duration(message.remaining_break_time()));
  if (message.has_last_break()) {
    const LiveLease::Break& last_break = message.last_break();
    entry.last_break = std::make_unique<LeaseBreak>(LeaseBreak{
        DecodeLease(last_break.previous()), static_cast<Caching>(last_break.retained())});
    entry.last_break->previous.is_breaking = last_break.needs_acknowledgement();
  }
  ChangeLease(entry, [&](FileLease& lease) {
    lease = FileLease(message);
    // A stream's file has no claim for it on this node.
    return entry.file.key.name_hash != 0 ? lease.Revoke(kHandle) : std::nullopt;
  });
  UpdateFile(entry.file);
}

}  // namespace godwit::records
