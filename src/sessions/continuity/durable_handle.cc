#include "sessions/continuity/durable_handle.h"

#include "base/wire_structure.h"
#include "files/handles/handle.h"
#include "files/handles/handle_table.h"
#include "records/codec.h"
#include "sessions/continuity/cache_tag.h"
#include "volumes/share_roots.h"

namespace godwit::sessions {

using records::Caching;

std::optional<records::LeaseKey> DurableHandle::FindCachingKey() const {
  return MayResendCachedWrites() && MayHaveCachedWrites(*claim) ? GetLease()->key : std::nullopt;
}

bool DurableHandle::IsRestorable() const {
  const std::optional<records::LeaseState> lease = GetLease();
  if (is_discarded || !lease || lease->is_breaking) return false;
  const bool is_awaited =
      state.is_reconnection_awaited() && HasAny(lease->caching, Caching::kWrite);
  if (!HasDurableLease() && !is_awaited) return false;
  if (handle == nullptr) return true;
  const records::LinkClaim* link = claim->file->FindLink(claim->open.link);
  const bool has_locks = claim->ranges && claim->ranges->HasLocks();
  return !handle->is_delete_on_close && handle->sync_status == Status::kSuccess &&
         !handle->has_unconfirmed_rename && (link == nullptr || !link->state.NeedsUnlink()) &&
         (!has_locks || HasAny(lease->caching, Caching::kWrite));
}

void DurableHandle::UpdateState(const files::FileService& files) {
  if (handle == nullptr) return;
  files::HandleInfo info = files.GetHandleInfo(*handle);
  state.set_path(std::move(info.path));
  if (state.is_reconnection_awaited() || state.is_always_reconnected()) {
    const records::LinkClaim* link = claim->file->FindLink(claim->open.link);
    state.set_stored_path(
        files::GetCandidatePaths(*handle, link != nullptr ? &link->state : nullptr).front());
  }
  state.set_access(ToInteger(info.access));
  state.set_share_access(ToInteger(claim->open.mode.share));
  state.set_is_write_through(info.is_write_through);
  state.set_birth_time(handle->identity.birth_time.time_since_epoch().count());
  state.clear_fixed_modification_time();
  if (handle->fixed_modification_time) {
    const SplitTime time = SplitFileTime(*handle->fixed_modification_time);
    state.set_fixed_modification_time(time.nanoseconds);
    state.set_fixed_modification_time_extra_seconds(time.extra_seconds);
  }
  state.clear_locks();
  if (!claim->ranges) return;
  std::vector<locking::RangeEntry> ranges;
  claim->ranges->AppendEntries(ranges);
  // A handle's shared lock may overlap its exclusive one only if it is taken later.
  for (const auto mode : {locking::RangeMode::kExclusive, locking::RangeMode::kShared}) {
    for (const locking::RangeEntry& range : ranges) {
      if (range.lock.mode == mode) records::Encode({.lock = range.lock}, *state.add_locks());
    }
  }
}

proto::durable::Handle DurableHandle::ExportState(Time now) const {
  proto::durable::Handle exported = state;
  if (state.is_reconnection_awaited())
    exported.set_retention_time(Duration(reconnection_deadline - now).count());
  return exported;
}

bool DurableHandle::IsStateOutdated(const files::FileService& files) const {
  if (handle == nullptr) return false;
  const std::unique_ptr<FileTime>& time = handle->fixed_modification_time;
  const bool may_be_renamed = claim->file->FindLink(claim->open.link) != nullptr;
  return GetFixedModificationTime() != (time ? std::optional(*time) : std::nullopt) ||
         (may_be_renamed && files.GetHandleInfo(*handle).path != state.path());
}

std::optional<FileTime> DurableHandle::GetFixedModificationTime() const {
  if (!state.has_fixed_modification_time()) return std::nullopt;
  return JoinFileTime(
      {state.fixed_modification_time(), state.fixed_modification_time_extra_seconds()});
}

locking::ShareMode GetShareMode(const proto::durable::Handle& state) {
  return {files::GetAccessClasses(files::AccessMask{state.access()}),
          static_cast<locking::Access>(state.share_access())};
}

void EncodeLease(const DurableHandle& handle, proto::durable::Lease& message) {
  const records::LeaseState lease = *handle.GetLease();
  records::Encode(handle.claim->file->key, *message.mutable_file());
  if (lease.key) message.set_key(std::string(GetBytes(*lease.key)));
  message.set_caching(ToInteger(lease.caching));
  if (lease.epoch) message.set_epoch(*lease.epoch);
}

records::LeaseState DecodeLease(const proto::durable::Lease& message) {
  records::LeaseState lease{ReadStructure<records::LeaseKey>(message.key()),
                            static_cast<Caching>(message.caching())};
  if (message.has_epoch()) lease.epoch = static_cast<std::uint16_t>(message.epoch());
  return lease;
}

std::optional<records::LeaseKey> FindCachingKey(const proto::durable::Lease& lease,
                                                const proto::durable::Handle& state) {
  const records::LeaseState decoded = DecodeLease(lease);
  const bool may_have_writes = state.is_always_reconnected() &&
                               HasAny(GetShareMode(state).access, locking::Access::kWrite) &&
                               HasAny(decoded.caching, Caching::kWrite);
  return may_have_writes ? decoded.key : std::nullopt;
}

// See docs/storage.md: every other write is on the storage before it is acknowledged.
bool CanLoseWrites(const files::Handle& handle) {
  return !handle.tree->root->mount.info.is_local && !handle.is_write_through &&
         HasAccess(handle, locking::Access::kWrite) && !HasAny(handle.share, locking::kDataAccess);
}

}  // namespace godwit::sessions
