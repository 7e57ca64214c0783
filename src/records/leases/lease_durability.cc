// The methods of LeaseTable for durable handles.

#include <algorithm>

#include "records/leases/lease_table.h"

namespace godwit::records {

using enum Caching;

std::span<const LeaseHandle> LeaseTable::GetHandles(const HandleClaim& handle) {
  if (handle.lease == nullptr) return {};
  return {handle.lease->handles.data(), handle.lease->handles.size()};
}

const HandleClaim* LeaseTable::FindHandle(const LeaseKey& key) const {
  const auto entry = leases_by_key_.find(key);
  return entry == leases_by_key_.end() ? nullptr : entry->second->handles.front().claim;
}

HandleClaim& LeaseTable::AddPlaceholder(const HandleClaim& sibling, std::uint64_t id,
                                        locking::ShareMode mode) {
  return AddPlaceholder(*sibling.lease, id, mode);
}

HandleClaim* LeaseTable::CreatePlaceholder(const RecordKey& key, const LeaseState& state,
                                           std::uint64_t id, locking::ShareMode mode) {
  if (const HandleClaim* sibling = state.key ? FindHandle(*state.key) : nullptr) {
    const LeaseState current = *GetState(*sibling);
    const bool is_covered = sibling->file->key == key && !sibling->lease->is_provisional &&
                            !current.is_breaking && HasAll(current.caching, state.caching);
    return is_covered ? &AddPlaceholder(*sibling, id, mode) : nullptr;
  }
  // The record names no conflict with this node's own handles.
  if (const FileClaims* claims = claims_.Find(key)) {
    const auto conflicts = [&](const HandleClaim& other) {
      const Caching other_caching = other.lease != nullptr ? GetState(other)->caching : kNone;
      return other.HasLocks() || HasAny(other_caching, kWrite) ||
             (HasAny(state.caching, kWrite) &&
              (other.intent != OpenIntent::kAttributes || other_caching != kNone));
    };
    if (claims->change_count > 0 || std::ranges::any_of(claims->handles, conflicts)) return nullptr;
  }
  LeaseEntry& entry = AddLease(FindOrCreateFile(key), FileLease(state));
  entry.is_provisional = true;
  return &AddPlaceholder(entry, id, mode);
}

bool LeaseTable::HasPendingOpen(const RecordKey& key) const {
  const FileClaims* claims = claims_.Find(key);
  return claims != nullptr && std::ranges::any_of(claims->handles, [](const HandleClaim& handle) {
           return !handle.is_open_granted && handle.intent != OpenIntent::kAttributes;
         });
}

locking::ShareMode LeaseTable::GetPlaceholderMode(const HandleClaim& handle) {
  locking::ShareMode mode;
  for (const LeaseHandle& member : GetHandles(handle)) {
    const locking::OpenEntry& open = member.claim->open;
    if (open.link != locking::kCachingLink || open.mode.access == locking::Access::kNone) continue;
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

Task<> LeaseTable::AnnouncePlaceholder(HandleClaim& placeholder) {
  std::ignore = co_await RequestAdoption(placeholder.lease->file, kPlaceholder, {});
}

Task<bool> LeaseTable::AdoptCaching(HandleClaim& placeholder) {
  return RequestAdoption(placeholder.lease->file, GetState(placeholder)->caching | kPlaceholder,
                         GetPlaceholderMode(placeholder));
}

Task<bool> LeaseTable::RequestAdoption(LeasedFile& file, Caching caching, locking::ShareMode mode) {
  while (file.claim.IsRequestPending()) co_await file.change.Wait();
  std::optional<bool> is_granted;
  file.claim.RequestAdoption(caching, mode, [&](const wire::OperationResult& result) {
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

void LeaseTable::RemovePlaceholder(HandleClaim& placeholder) {
  // Another node may have adopted the lease beside this node's claim. What that has obtained for an
  // open in progress was kept from the open only by the placeholder.
  placeholder.lease->file.claim.Withhold(kAll);
  --placeholder.lease->file.placeholder_count;
  RemoveHandle(placeholder);
  claims_.RemoveHandle(placeholder);
}

void LeaseTable::RejoinLease(LeaseHandle handle, const LeaseState& state) {
  const RecordKey key = handle.claim->file->key;
  const auto known = leases_by_key_.find(*state.key);
  LeaseEntry& entry = known != leases_by_key_.end()
                          ? *known->second
                          : AddLease(FindOrCreateFile(key), FileLease(state));
  if (entry.file.key != key || entry.is_provisional) return;
  entry.handles.push_back(handle);
  entry.file.may_have_locks = true;
  handle.claim->lease = &entry;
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
  if (!HasAny(file.GetEnforcedCaching(), kWrite)) return false;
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

HandleClaim& LeaseTable::AddPlaceholder(LeaseEntry& entry, std::uint64_t id,
                                        locking::ShareMode mode) {
  HandleClaim& placeholder = claims_.AddHandle(entry.file.key);
  placeholder.open.link = locking::kCachingLink;
  placeholder.open.mode = mode;
  placeholder.lease = &entry;
  ++entry.file.placeholder_count;
  entry.handles.push_back({&placeholder, id});
  return placeholder;
}

}  // namespace godwit::records
