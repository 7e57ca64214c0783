// The methods of LockService that move claims between nodes.

#include <algorithm>

#include "godwit/proto/handover.pb.h"
#include "records/claim_table.h"
#include "records/codec.h"
#include "records/lock_service.h"
#include "records/range_requests.h"

namespace godwit::records {

void LockService::ExportClaim(const HandleClaim& handle, proto::handover::Claim& state) const {
  Encode(handle.file->key, *state.mutable_key());
  Encode(handle.file->highest_version, *state.mutable_highest_version());
  Encode(handle.open, *state.mutable_open());
  state.set_needs_versions(handle.needs_versions);
  if (const locking::LinkState* link = FindLinkState(handle)) Encode(*link, *state.mutable_link());
  if (!handle.ranges) return;
  std::vector<locking::RangeEntry> ranges;
  handle.ranges->AppendEntries(ranges);
  EncodeAll(ranges, *state.mutable_ranges());
}

void LockService::ExportWaiter(const LockWait& wait, proto::handover::QueuedLock& state) const {
  const WaiterClaim waiter = ranges_.GetWaiterClaim(wait);
  Encode(waiter.request.GetEntry(0), *state.mutable_range());
  Encode(waiter.ticket.version, *state.mutable_ticket_version());
  state.set_ticket_time(waiter.ticket.arrival_time.count());
  if (const auto time = ranges_.GetRemainingTime(wait)) state.set_remaining_time(time->count());
}

HandleClaim& LockService::ImportClaim(const proto::handover::Claim& state) {
  HandleClaim& handle = claims_.AddHandle(Decode(state.key()));
  FileClaims& file = *handle.file;
  locking::OpenEntry open = Decode(state.open());
  open.id = handle.open.id;
  // A copy that no handle of this node uses can belong to an earlier use of the link ID.
  file.links.remove_if([&](const LinkClaim& link) {
    return link.state.id == open.link &&
           std::ranges::none_of(file.handles, [&](const HandleClaim& other) {
             return other.is_open_granted && other.open.link == open.link;
           });
  });
  if (state.has_link()) file.StoreLink(Decode(state.link()));
  file.ObserveVersion(Decode(state.highest_version()));
  handle.open = open;
  handle.is_open_granted = true;
  handle.needs_versions = state.needs_versions();
  for (const wire::RangeEntry& range : state.ranges()) {
    handle.AddRange({claims_.AllocateIds(1), open.id, Decode(range).lock});
  }
  return handle;
}

Task<Result<Version>> LockService::ImportWaiter(HandleClaim& handle,
                                                const proto::handover::QueuedLock& state,
                                                LockWait& wait) {
  wait.imported_ticket_ = {Decode(state.ticket_version()), Duration(state.ticket_time())};
  if (state.has_remaining_time()) wait.timeout_ = Duration(state.remaining_time());
  const locking::RangeLock lock = Decode(state.range()).lock;
  co_return co_await Lock(handle, {&lock, 1}, &wait);
}

void LockService::DiscardClaim(HandleClaim& handle) {
  handle.ranges.reset();
  ranges_.ReleaseAll(handle);
  claims_.RemoveHandle(handle);
}

}  // namespace godwit::records
