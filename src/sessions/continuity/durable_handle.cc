#include "sessions/continuity/durable_handle.h"

#include "file_store/client_paths.h"
#include "files/handles/handle_transfer.h"
#include "records/codec.h"
#include "volumes/share_roots.h"

namespace godwit::sessions {
namespace {

using records::Caching;

// For a handle that may be only cached. A client that uses it reconnects as soon as it notices the
// disconnection.
constexpr Duration kShortGracePeriod = 3s;

std::optional<FileTime> GetFixedTime(const files::Handle& handle) {
  const std::unique_ptr<FileTime>& time = handle.fixed_modification_time;
  return time ? std::optional(*time) : std::nullopt;
}

void SetLocks(const LockSet& locks, HandleState& state) {
  state.mutable_claim()->clear_ranges();
  for (const locking::RangeLock lock : locks)
    records::Encode({.lock = lock}, *state.mutable_claim()->add_ranges()->mutable_range());
}

}  // namespace

void LockChange::ApplyTo(LockSet& locks) const {
  using enum locking::RangeMode;
  for (const auto& [range, flags, prefers_shared] : elements) {
    if (!IsUnlock()) {
      locks.insert({range, (flags & files::LockElement::kShared) != 0 ? kShared : kExclusive});
      continue;
    }
    auto lock = locks.find({range, prefers_shared ? kShared : kExclusive});
    if (lock == locks.end()) lock = locks.find({range, prefers_shared ? kExclusive : kShared});
    if (lock != locks.end()) locks.erase(lock);
  }
}

void LockChange::Encode(proto::durable::LockChange& message) const {
  for (const auto& [range, flags, prefers_shared] : elements) {
    proto::durable::LockChange::Element& element = *message.add_elements();
    element.set_offset(range.offset);
    element.set_length(range.length);
    element.set_flags(flags);
    element.set_prefers_shared(prefers_shared);
  }
  message.set_sequence_index(sequence.index);
  if (!elements.empty()) message.set_sequence_number(sequence.number);
}

bool DurableHandle::HasCaching(Caching kinds) const {
  const std::optional<records::LeaseState> lease = GetLease();
  return lease && HasAny(lease->caching, kinds);
}

bool DurableHandle::CanReconnect() const {
  if (is_discarded) return false;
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

bool DurableHandle::IsRestorable() const {
  if (!CanReconnect() || durability.timeout() == 0 || has_volatile_writes) return false;
  // The client that breaks write caching would end any other handle after a crash.
  if (HasCaching(Caching::kWrite) && (GetLease()->is_breaking || caching_withdrawal_count > 0) &&
      (!durability.is_persistent() || claim->lease->is_arriving)) {
    return false;
  }
  if (unsequenced_request_count > 0 ? !answered_locks : HasTooManyLocks()) return false;
  const records::LinkClaim* link = claim->file->FindLink(claim->open.link);
  return !DeletesFile() && handle->sync_status == Status::kSuccess &&
         !handle->has_unconfirmed_rename && (link == nullptr || !link->state.NeedsUnlink());
}

bool DurableHandle::HasTooManyLocks() const {
  return !durability.is_persistent() && claim->ranges &&
         claim->ranges->GetSize() >
             (can_append_to_backups ? kMaxDurableLockCount : kMaxResentLockCount);
}

bool DurableHandle::IsAwaited(Time now) const {
  if (phase == Phase::kAttached || !IsKept()) return false;
  if (!durability.is_drained() && !HasLocks() && CanYieldToConflicts()) {
    // Linux keeps its locks to itself under write caching, and ignores their later refusal.
    const bool may_cache_locks = durability.is_always_reconnected() && HasCaching(Caching::kWrite);
    // An editor's share mode is its only protection against a second writer.
    const locking::ShareMode mode = claim->open.mode;
    const bool is_only_writer = HasAny(mode.access, locking::Access::kWrite) &&
                                !HasAny(mode.share, locking::Access::kWrite);
    // Its client is reconnecting it, or another handle of its lease and then this one.
    const bool is_being_restored =
        phase == Phase::kImported && claim->transfer && claim->transfer->orphan_id != 0;
    const bool is_just_restored = has_restored_lease && has_moved;
    return (may_cache_locks || is_only_writer || is_being_restored || is_just_restored) &&
           (!disconnection_time ||
            now < *disconnection_time + std::min(kShortGracePeriod, GetGracePeriod()));
  }
  if (!disconnection_time) return true;
  // Write caching cannot end without its client, which may have cached writes and locks.
  if (durability.is_resilient() && HasCaching(Caching::kWrite)) return now < GetExpiryTime();
  return now < *disconnection_time + GetGracePeriod();
}

Time DurableHandle::GetExpiryTime() const {
  const bool has_full_timeout = durability.is_resilient() || CanYieldToConflicts();
  return *disconnection_time +
         std::max(GetGracePeriod(), Duration(has_full_timeout ? durability.timeout() : 0));
}

bool DurableHandle::DeletesFile() const {
  return handle->is_delete_on_close || handle->has_set_delete_pending;
}

std::string DurableHandle::GetNextPath() const {
  const records::LinkClaim* link = claim->file->FindLink(claim->open.link);
  if (link == nullptr || link->state.names.size() < 2 || link->state.NeedsUnlink()) return {};
  return FindClientPath(*handle->tree, link->state.names.back().path).value_or("");
}

bool DurableHandle::CanYieldToConflicts() const {
  return !durability.is_resilient() && !DeletesFile() && HasCaching(Caching::kHandle) &&
         (!HasLocks() || HasCaching(Caching::kWrite));
}

Duration DurableHandle::GetGracePeriod() const {
  if (durability.is_drained() || durability.timeout() == 0) return kGracePeriod;
  return std::min(kGracePeriod, Duration(durability.timeout()));
}

void DurableHandle::UpdatePaths(const files::FileService& files) {
  durability.set_path(files.GetHandleInfo(*handle).path);
  if (std::string path = GetNextPath(); path != durability.next_path())
    durability.set_next_path(std::move(path));
}

void DurableHandle::ExportState(files::FileService& files, Time now, HandleState& state) {
  UpdatePaths(files);
  files::HandleTransfer(files).ExportHandle(*handle, state);
  exported_fixed_time = GetFixedTime(*handle);
  state.set_id(ToInteger(id));
  *state.mutable_durability() = durability;
  state.set_disconnected_duration((now - disconnection_time.value_or(now)).count());
}

LockSet DurableHandle::ListLocks() const {
  std::vector<locking::RangeEntry> entries;
  if (claim->transfer) entries = claim->transfer->previous_ranges;
  if (claim->ranges) claim->ranges->AppendEntries(entries);
  LockSet locks;
  for (const locking::RangeEntry& entry : entries) {
    if (!IsReservation(entry.lock.mode)) locks.insert(entry.lock);
  }
  return locks;
}

void DurableHandle::ExportBackup(files::FileService& files, Time now, HandleSet& backup) {
  if (std::optional<records::LeaseState> lease = GetLease()) {
    // Write caching ends only with its client's help, and its break is sent again after a
    // restoration. Other caching can be broken by an arriving lease's previous node, and a
    // directory's is valid only on this node.
    const bool caches_writes = HasCaching(Caching::kWrite) && acknowledgement_count == 0;
    const bool may_be_broken =
        handle->is_directory ||
        (!caches_writes &&
         (lease->is_breaking || claim->lease->is_arriving || caching_withdrawal_count > 0));
    if (upgrade_count > 0 && HasCaching(Caching::kRead))
      lease->caching = lease->caching | Caching::kWrite;
    has_exported_write_caching = !may_be_broken && HasAny(lease->caching, Caching::kWrite);
    records::EncodeLease(may_be_broken ? records::RemoveCaching(*lease) : *lease,
                         *backup.mutable_lease());
  }
  // Both nodes of a move have it in another state.
  backup.set_is_sole_copy(!is_moving &&
                          (phase == Phase::kAttached || phase == Phase::kDisconnected));
  HandleState& state = *backup.add_handles();
  ExportState(files, now, state);
  LockSet locks = answered_locks ? *answered_locks : ListLocks();
  for (const LockChange* change : announced_changes) {
    change->ApplyTo(locks);
    if (const auto [index, number] = change->sequence; index != 0)
      (*state.mutable_durability()->mutable_lock_sequences())[index] = number;
  }
  SetLocks(locks, state);
}

bool DurableHandle::IsExportOutdated(const files::FileService& files) const {
  const bool may_be_renamed = claim->file->FindLink(claim->open.link) != nullptr;
  return exported_fixed_time != GetFixedTime(*handle) ||
         (may_be_renamed && (files.GetHandleInfo(*handle).path != durability.path() ||
                             GetNextPath() != durability.next_path()));
}

void ApplyLockChanges(HandleSet& backup) {
  if (backup.lock_changes().empty()) return;
  HandleState& state = *backup.mutable_handles(0);
  auto& sequences = *state.mutable_durability()->mutable_lock_sequences();
  LockSet locks;
  for (const auto& lock : state.claim().ranges()) locks.insert(records::Decode(lock.range()).lock);
  for (const proto::durable::LockChange& change : backup.lock_changes()) {
    std::vector<files::LockElement> elements;
    for (const proto::durable::LockChange::Element& element : change.elements()) {
      elements.push_back(
          {{element.offset(), element.length()}, element.flags(), element.prefers_shared()});
    }
    LockChange{elements}.ApplyTo(locks);
    sequences.erase(change.sequence_index());
    if (change.sequence_index() != 0 && change.has_sequence_number())
      sequences[change.sequence_index()] = change.sequence_number();
  }
  backup.clear_lock_changes();
  SetLocks(locks, state);
}

std::optional<std::string> FindClientPath(const files::Tree& tree, std::string_view link_path) {
  const std::string& root_path = tree.root->path;
  if (!files::IsBelow(link_path, root_path)) return std::nullopt;
  return files::ToClientPath(tree, std::string(link_path.substr(root_path.size())));
}

void EncodeLease(const records::HandleClaim& handle, proto::handover::Lease& message) {
  records::EncodeLease(*records::LeaseTable::GetState(handle), message);
}

Status CheckCachingCanEnd(const HandleSet& set) {
  return HasAny(DecodeLease(set.lease()).caching, Caching::kWrite) ? Status::kPending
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
