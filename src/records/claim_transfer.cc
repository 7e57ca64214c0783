// The methods of LockService that move claims between nodes.

#include <algorithm>

#include "godwit/proto/handover.pb.h"
#include "records/codec.h"
#include "records/lock_service.h"
#include "records/origin/claim_table.h"
#include "records/origin/deletion_backups.h"
#include "records/origin/range_requests.h"

namespace godwit::records {

void LockService::ExportClaim(const HandleClaim& handle, proto::handover::Claim& state) const {
  Encode(handle.file->key, *state.mutable_key());
  Encode(handle.open, *state.mutable_open());
  state.set_needs_versions(handle.needs_versions);
  state.set_session(ToInteger(handle.session));
  if (const locking::LinkState* link = FindLinkState(handle)) Encode(*link, *state.mutable_link());
  if (!handle.ranges) return;
  std::vector<locking::RangeEntry> ranges;
  handle.ranges->AppendEntries(ranges);
  for (const locking::RangeEntry& range : ranges) {
    auto& lock = *state.add_ranges();
    Encode({.lock = range.lock}, *lock.mutable_range());
    Encode(range.grant_version, *lock.mutable_version());
  }
}

void LockService::ExportWaiter(const LockWait& wait, proto::handover::QueuedLock& state) const {
  const WaiterClaim waiter = ranges_.GetWaiterClaim(wait);
  Encode(waiter.request.GetEntry(0), *state.mutable_range());
  if (waiter.request.version != QueuePosition{}) {
    Encode(waiter.request.version, *state.mutable_position());
  }
  if (const auto time = ranges_.GetRemainingTime(wait)) state.set_remaining_time(time->count());
}

HandleClaim& LockService::ImportClaim(const proto::handover::Claim& state) {
  HandleClaim& handle = claims_.AddHandle(Decode(state.key()));
  FileClaims& file = *handle.file;
  router_.DiscardMigratedRecord(file.key);
  locking::OpenEntry open = Decode(state.open());
  open.id = handle.open.id;
  // A copy that no handle of this node uses can belong to an earlier use of the link ID.
  file.links.remove_if([&](const LinkClaim& link) {
    return link.state.id == open.link &&
           std::ranges::none_of(file.handles, [&](const HandleClaim& other) {
             return other.is_open_granted && other.open.link == open.link;
           });
  });
  if (state.has_link()) claims_.StoreLink(file, Decode(state.link()));
  handle.open = open;
  handle.is_open_granted = true;
  handle.needs_versions = state.needs_versions();
  handle.session = SessionId{state.session()};
  for (const auto& lock : state.ranges()) {
    handle.AddRange({claims_.AllocateIds(1), open.id, Decode(lock.range()).lock, handle.session,
                     Decode(lock.version())});
  }
  backups_.UpdateBackups(file.key);
  return handle;
}

Task<Result<Version>> LockService::ImportWaiter(HandleClaim& handle,
                                                const proto::handover::QueuedLock& state,
                                                LockWait& wait) {
  if (state.has_position()) wait.imported_position_ = Decode(state.position());
  if (state.has_remaining_time()) wait.timeout_ = Duration(state.remaining_time());
  const locking::RangeLock lock = Decode(state.range()).lock;
  co_return co_await Lock(handle, {&lock, 1}, &wait);
}

void LockService::DiscardClaim(HandleClaim& handle) {
  router_.DiscardMigratedRecord(handle.file->key);  // This node is no longer its only user.
  handle.ranges.reset();
  ranges_.ReleaseAll(handle);
  claims_.RemoveHandle(handle);
}

}  // namespace godwit::records
