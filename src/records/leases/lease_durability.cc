// The methods of LeaseTable for durable handles.

#include <algorithm>

#include "records/leases/lease_table.h"

namespace godwit::records {

using enum Caching;

LeaseState RemoveCaching(LeaseState state) {
  if (state.epoch) ++*state.epoch;
  return {.key = state.key, .epoch = state.epoch};
}

std::span<const LeaseHandle> LeaseTable::GetHandles(const HandleClaim& handle) {
  if (handle.lease == nullptr) return {};
  return {handle.lease->handles.data(), handle.lease->handles.size()};
}

const HandleClaim* LeaseTable::FindHandle(const LeaseKey& key) const {
  const auto entry = leases_by_key_.find(key);
  return entry == leases_by_key_.end() ? nullptr : entry->second->handles.front().claim;
}

bool LeaseTable::CanImportLease(const RecordKey& key, const LeaseState& state) const {
  if (const HandleClaim* sibling = state.key ? FindHandle(*state.key) : nullptr) {
    const LeaseState current = *GetState(*sibling);
    return sibling->file->key == key && !sibling->lease->is_provisional &&
           (state.caching == kNone ||
            (!current.is_breaking && HasAll(current.caching, state.caching)));
  }
  // The record names no conflict with this node's own handles. That includes an open in progress,
  // which its master will refuse.
  const FileClaims* claims = claims_.Find(key);
  if (claims == nullptr || state.caching == kNone) return true;
  const auto conflicts = [&](const HandleClaim& other) {
    const Caching other_caching = other.lease != nullptr ? GetState(other)->caching : kNone;
    return other.HasLocks() || HasAny(other_caching, kWrite) ||
           (HasAny(state.caching, kWrite) &&
            (other.intent != OpenIntent::kAttributes || other_caching != kNone));
  };
  return claims->change_count == 0 && std::ranges::none_of(claims->handles, conflicts);
}

void LeaseTable::ImportLease(LeaseHandle handle, const LeaseState& state,
                             const HandleClaim* sibling) {
  HandleClaim& claim = *handle.claim;
  if (sibling == nullptr && state.key) sibling = FindHandle(*state.key);
  claim.lease = sibling != nullptr ? sibling->lease
                                   : &AddLease(FindOrCreateFile(claim.file->key), FileLease(state));
  claim.lease->is_provisional |= sibling == nullptr;
  claim.lease->handles.push_back(handle);
}

Task<bool> LeaseTable::AdoptCaching(HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  LeasedFile& file = entry.file;
  while (file.claim.IsRequestPending()) co_await file.change.Wait();
  const Caching caching = entry.lease.GetState().caching;
  if (caching == kNone || !entry.is_provisional) co_return true;
  CachingClaim::AdoptedHandles adopted;
  for (const LeaseHandle& member : entry.handles) {
    adopted.has_data_open |= HasAny(member.claim->open.mode.access, locking::kDataAccess);
    if (member.claim->transfer && member.claim->transfer->orphan_id != 0)
      adopted.orphan_ids.push_back(member.claim->transfer->orphan_id);
  }
  std::optional<bool> is_granted;
  file.claim.RequestAdoption(caching, adopted, [&](const wire::OperationResult& result) {
    is_granted = result.caching() == ToInteger(caching);
    UpdateFile(file);
  });
  while (!is_granted.has_value()) co_await file.change.Wait();
  co_return *is_granted;
}

void LeaseTable::RemoveMovedHandle(HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  // Another node may have adopted the lease beside this node's claim. What that has obtained for an
  // open in progress was kept from the open only by this handle.
  handle.lease->file.claim.Withhold(kAll);
  RemoveHandle(handle);
}

void LeaseTable::EndCaching(const HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  entry.last_break.reset();
  ChangeLease(entry, [](FileLease& lease) {
    lease = FileLease(RemoveCaching(lease.GetState()));
    return std::nullopt;
  });
  environment_.counters.Increment("leases.ended_without_client");
  UpdateFile(entry.file);
}

void LeaseTable::SetBackedUp(const HandleClaim& handle, bool has_backup, bool has_caching) {
  LeaseEntry& entry = *handle.lease;
  LeaseHandle& member = *std::ranges::find(entry.handles, &handle, &LeaseHandle::claim);
  member.has_backup = has_backup;
  entry.file.backup_count +=
      int{has_caching} - int{std::exchange(member.is_backed_up, has_caching)};
  if (!has_caching) entry.file.change.NotifyAll();
}

bool LeaseTable::IsBackedUp(const HandleClaim& handle) {
  return handle.lease != nullptr &&
         std::ranges::find(handle.lease->handles, &handle, &LeaseHandle::claim)->is_backed_up;
}

void LeaseTable::WithdrawBreak(const HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  LeaseEntry& entry = *handle.lease;
  ChangeLease(entry, [&](FileLease& lease) {
    if (lease.WithdrawBreak()) {
      entry.last_break.reset();
      environment_.counters.Increment("leases.withdrawn_breaks");
    }
    return std::nullopt;
  });
  UpdateFile(entry.file);
}

void LeaseTable::CheckBackups() {
  if (handlers_.check_backups) handlers_.check_backups();
}

bool LeaseTable::WithdrawBackups(const RecordKey& key, const Revocation& revocation) {
  const LeasedFile* file = FindFile(key);
  if (file == nullptr || file->backup_count == 0) return false;
  bool has_backup = false;
  for (const LeaseEntry& entry : file->leases) {
    if (!MustRevoke(entry, revocation)) continue;
    for (const LeaseHandle& handle : entry.handles) {
      if (handle.is_backed_up) handlers_.withdraw_backup(handle);
      has_backup |= handle.is_backed_up;  // A withdrawal from a dead node ends at once.
    }
  }
  return has_backup;
}

bool LeaseTable::IsReconnectionExpected(const LeasedFile& file, const Revocation& revocation) {
  // Nobody waits for a break of read caching.
  if (revocation.cause == kRead && !HasAny(file.GetEnforcedCaching(), kWrite)) return false;
  return std::ranges::any_of(file.leases, [&](const LeaseEntry& entry) {
    return MustRevoke(entry, revocation) &&
           std::ranges::any_of(entry.handles, std::ref(is_reconnection_expected_));
  });
}

bool LeaseTable::MayGainWriteCaching(const HandleClaim& handle, const LeaseRequest& request) const {
  const HandleClaim* sibling = request.key ? FindHandle(*request.key) : nullptr;
  return sibling != nullptr && sibling->file == handle.file && HasAny(request.caching, kWrite) &&
         HasAny(sibling->lease->file.claim.GetAvailable() - GetState(*sibling)->caching, kWrite);
}

}  // namespace godwit::records
