#include "sessions/continuity/durable_handle.h"

#include "files/handles/handle_transfer.h"
#include "records/codec.h"
#include "sessions/continuity/durable_request.h"
#include "volumes/share_roots.h"

namespace godwit::sessions {
namespace {

using records::Caching;

std::optional<FileTime> GetFixedTime(const files::Handle& handle) {
  const std::unique_ptr<FileTime>& time = handle.fixed_modification_time;
  return time ? std::optional(*time) : std::nullopt;
}

}  // namespace

bool DurableHandle::HasCaching(Caching kinds) const {
  const std::optional<records::LeaseState> lease = GetLease();
  return lease && HasAny(lease->caching, kinds);
}

bool DurableHandle::CanReconnect() const {
  if (is_discarded) return false;
  if (handle == nullptr) return HasCaching(Caching::kHandle | Caching::kWrite);
  if (handle->stream) return false;
  // After the timeout of a break, the client's cached writes could replace another client's.
  if (claim->lease != nullptr && claim->lease->lease.MayHaveCachedWrites() &&
      !HasCaching(Caching::kWrite))
    return false;
  return durability.timeout() != 0 || durability.is_always_reconnected();
}

// A client that has given up may save the file again, and a late deletion would remove that save.
bool DurableHandle::IsKept() const {
  return CanReconnect() && (durability.is_drained() || !DeletesFile());
}

// A dead node's locks must not delay anybody, so a placeholder is closed by each conflict.
bool DurableHandle::IsRestorable() const {
  if (!CanReconnect() || durability.timeout() == 0 ||
      !HasCaching(HasLocks() ? Caching::kWrite : Caching::kHandle | Caching::kWrite) ||
      GetLease()->is_breaking) {
    return false;
  }
  if (handle == nullptr) return true;
  const records::LinkClaim* link = claim->file->FindLink(claim->open.link);
  // The break of a directory's lease cannot wait for the withdrawal of a backup.
  return !handle->is_directory && !DeletesFile() && handle->sync_status == Status::kSuccess &&
         !handle->has_unconfirmed_rename && (link == nullptr || !link->state.NeedsUnlink());
}

bool DurableHandle::IsAwaited(Time now) const {
  if (phase == Phase::kAttached || !IsKept()) return false;
  if (!durability.is_drained() && !HasLocks() && CanYieldToConflicts()) return false;
  if (!disconnection_time) return true;
  // Write caching cannot end without its client, which may have cached writes and locks.
  if (handle != nullptr && durability.is_resilient() && HasCaching(Caching::kWrite))
    return now < GetExpiryTime();
  return now < *disconnection_time + GetGracePeriod();
}

Time DurableHandle::GetExpiryTime() const {
  const bool has_full_timeout = durability.is_resilient() || CanYieldToConflicts();
  return *disconnection_time +
         std::max(GetGracePeriod(), Duration(has_full_timeout ? durability.timeout() : 0));
}

bool DurableHandle::DeletesFile() const {
  return handle != nullptr && (handle->is_delete_on_close || handle->has_set_delete_pending);
}

bool DurableHandle::CanYieldToConflicts() const {
  return handle == nullptr ||
         (!durability.is_resilient() && !DeletesFile() && HasCaching(Caching::kHandle) &&
          (!HasLocks() || HasCaching(Caching::kWrite)));
}

Duration DurableHandle::GetGracePeriod() const {
  if (durability.is_drained() || durability.timeout() == 0) return kGracePeriod;
  return std::min(kGracePeriod, Duration(durability.timeout()));
}

void DurableHandle::UpdatePaths(const files::FileService& files) {
  if (handle == nullptr) return;
  durability.set_path(files.GetHandleInfo(*handle).path);
}

void DurableHandle::ExportState(files::FileService& files, Time now, HandleState& state) {
  UpdatePaths(files);
  if (handle == nullptr) {
    state = *restored_state;
  } else {
    files::HandleTransfer(files).ExportHandle(*handle, state);
    exported_fixed_time = GetFixedTime(*handle);
  }
  state.set_id(ToInteger(id));
  *state.mutable_durability() = durability;
  state.set_disconnected_duration((now - disconnection_time.value_or(now)).count());
}

bool DurableHandle::IsExportOutdated(const files::FileService& files) const {
  if (handle == nullptr) return false;
  const bool may_be_renamed = claim->file->FindLink(claim->open.link) != nullptr;
  return exported_fixed_time != GetFixedTime(*handle) ||
         (may_be_renamed && files.GetHandleInfo(*handle).path != durability.path());
}

void EncodeLease(const records::HandleClaim& handle, proto::handover::Lease& message) {
  records::EncodeLease(*records::LeaseTable::GetState(handle), message);
}

Status CheckCachingCanEnd(const HandleSet& set) {
  if (HasAny(DecodeLease(set.lease()).caching, Caching::kWrite)) return Status::kPending;
  return std::ranges::any_of(set.handles(), &HandleState::is_placeholder)
             ? Status::kObjectNameNotFound
             : Status::kSuccess;
}

records::RecordKey GetFileKey(const HandleSet& set) {
  return records::Decode(set.handles(0).claim().key());
}

locking::ShareMode GetShareMode(const HandleState& state) {
  return records::Decode(state.claim().open()).mode;
}

// See docs/storage.md: every other write is on the storage before it is acknowledged.
bool CanLoseWrites(const files::Handle& handle) {
  return !handle.tree->root->mount.info.is_local && !handle.is_write_through &&
         HasAccess(handle, locking::Access::kWrite) && !HasAny(handle.share, locking::kDataAccess);
}

}  // namespace godwit::sessions
