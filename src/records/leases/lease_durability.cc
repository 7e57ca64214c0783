// The methods of LeaseTable for durable handles.

#include <algorithm>

#include "records/leases/lease_table.h"

namespace godwit::records {

namespace {

using enum Caching;

bool IsPlaceholder(const HandleClaim& handle) { return handle.open.link == locking::kCachingLink; }

}  // namespace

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
  claim.lease->file.placeholder_count += int{IsPlaceholder(claim)};
}

HandleClaim& LeaseTable::CreatePlaceholder(const RecordKey& key, locking::ShareMode mode) {
  HandleClaim& placeholder = claims_.AddHandle(key);
  placeholder.open.link = locking::kCachingLink;
  placeholder.open.mode = mode;
  return placeholder;
}

locking::ShareMode LeaseTable::GetPlaceholderMode(const HandleClaim& handle) {
  locking::ShareMode mode;
  for (const LeaseHandle& member : GetHandles(handle)) {
    const locking::OpenEntry& open = member.claim->open;
    if (!IsPlaceholder(*member.claim) || open.mode.access == locking::Access::kNone) continue;
    mode = {mode.access | open.mode.access, mode.share & open.mode.share};
  }
  return mode;
}

bool LeaseTable::HasPlaceholder(const RecordKey& key) const {
  const LeasedFile* file = FindFile(key);
  return file != nullptr && file->placeholder_count > 0;
}

std::set<std::uint32_t> LeaseTable::ListPlaceholderFileSystemIds() const {
  std::set<std::uint32_t> ids;
  for (const auto& [key, file] : files_) {
    if (file->placeholder_count > 0) ids.insert(key.file_system_id);
  }
  return ids;
}

Task<bool> LeaseTable::AdoptCaching(HandleClaim& handle) {
  LeaseEntry& entry = *handle.lease;
  LeasedFile& file = entry.file;
  while (file.claim.IsRequestPending()) co_await file.change.Wait();
  Caching caching = entry.lease.GetState().caching;
  const bool has_placeholder = std::ranges::any_of(
      entry.handles, [](const LeaseHandle& member) { return IsPlaceholder(*member.claim); });
  if (has_placeholder) {
    caching = caching | kPlaceholder;
  } else if (caching == kNone || !entry.is_provisional) {
    co_return true;
  }
  const bool has_data_open = std::ranges::any_of(entry.handles, [](const LeaseHandle& member) {
    return !IsPlaceholder(*member.claim) &&
           HasAny(member.claim->open.mode.access, locking::kDataAccess);
  });
  std::optional<bool> is_granted;
  file.claim.RequestAdoption(caching, {GetPlaceholderMode(handle), has_data_open},
                             [&](const wire::OperationResult& result) {
                               is_granted = result.caching() == ToInteger(caching);
                               UpdateFile(file);
                             });
  while (!is_granted.has_value()) co_await file.change.Wait();
  co_return *is_granted;
}

void LeaseTable::ReplacePlaceholder(HandleClaim& placeholder, HandleClaim& handle) {
  handle.lease = std::exchange(placeholder.lease, nullptr);
  handle.intent = OpenIntent::kData;
  std::ranges::find(handle.lease->handles, &placeholder, &LeaseHandle::claim)->claim = &handle;
  claims_.RemoveHandle(placeholder);
  --handle.lease->file.placeholder_count;
  UpdateFile(handle.lease->file);
}

void LeaseTable::RemoveMovedHandle(HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  // Another node may have adopted the lease beside this node's claim. What that has obtained for an
  // open in progress was kept from the open only by this handle.
  handle.lease->file.claim.Withhold(kAll);
  handle.lease->file.placeholder_count -= int{IsPlaceholder(handle)};
  RemoveHandle(handle);
  if (IsPlaceholder(handle)) claims_.RemoveHandle(handle);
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

void LeaseTable::SetBackedUp(const HandleClaim& handle, bool is_backed_up) {
  LeaseEntry& entry = *handle.lease;
  bool& flag = std::ranges::find(entry.handles, &handle, &LeaseHandle::claim)->is_backed_up;
  entry.file.backup_count += int{is_backed_up} - int{std::exchange(flag, is_backed_up)};
  if (!is_backed_up) entry.file.change.NotifyAll();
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

void LeaseTable::WithdrawBackup(const HandleClaim& handle) {
  if (handle.lease == nullptr) return;
  const LeaseHandle& member =
      *std::ranges::find(handle.lease->handles, &handle, &LeaseHandle::claim);
  if (member.is_backed_up) handlers_.withdraw_backup(member);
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
