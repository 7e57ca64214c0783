#include "namespace/transactions/tunnel_cache.h"

#include <absl/container/flat_hash_map.h>

#include "base/progress.h"
#include "file_store/entry_value.h"
#include "file_store/names.h"
#include "file_store/save_permissions.h"
#include "records/codec.h"

namespace godwit::files {
namespace {

// A Windows client waits 60 s for a silent server.
constexpr Duration kExtendedLifetime = TunnelCache::kLifetime + 75s;
constexpr std::size_t kMaxNameCount = 1 << 16;
// A user with at most this many private names keeps them, up to twice kMaxNameCount in total.
constexpr std::size_t kReservedPrivateCount = 4096;
// These bound one message.
constexpr int kMaxExportCount = 4096;
constexpr std::size_t kMaxExportByteCount = 4 << 20;

// Applications reuse such names in every save. Storing a time that nobody sees would cost calls.
bool IsTemporaryName(std::string_view name) {
  return name.starts_with('~') || FoldName(name).ends_with(".TMP");
}

}  // namespace

bool TunnelCache::AddName(const Directory& directory, std::string_view name,
                          Predecessor predecessor) {
  const Key key = MakeKey(directory, name);
  const Entry* entry = FindEntry(key);
  const bool has_same_descriptor =
      entry != nullptr && entry->permissions && predecessor.permissions &&
      *entry->permissions->descriptor == *predecessor.permissions->descriptor;
  // A file has only passed through the name.
  if (has_same_descriptor && entry->is_transit && predecessor.removal != Removal::kBackup)
    return false;
  const Time now = scheduler_.GetTime();
  Time retry_deadline = now + kLifetime;
  // An editor can delete its first attempt at the new version, and create that again. The deadline
  // ends the restriction for a job that keeps reusing the name.
  if (entry != nullptr && entry->is_private && entry->uid == predecessor.uid &&
      entry->removal != Removal::kFinal && predecessor.removal == Removal::kFinal &&
      now < entry->retry_deadline) {
    predecessor.removal = has_same_descriptor ? entry->removal : Removal::kRename;
    retry_deadline = entry->retry_deadline;
  }
  const bool needs_replica = predecessor.is_private || (entry != nullptr && entry->is_private);
  predecessor.has_inherited_permissions =
      predecessor.permissions && directory.permissions &&
      HasInheritedPermissions(*predecessor.permissions, *directory.permissions);
  AddEntry(key,
           {std::move(predecessor), now, now + kLifetime, /*is_transit=*/false, retry_deadline});
  return needs_replica;
}

void TunnelCache::AddTransitName(const Directory& directory, std::string_view name,
                                 std::optional<FilePermissions> permissions) {
  if (!IsTemporaryName(name)) return;
  const Time now = scheduler_.GetTime();
  AddEntry(MakeKey(directory, name),
           {{.permissions = std::move(permissions)}, now, now + kLifetime, /*is_transit=*/true});
}

std::optional<FileTime> TunnelCache::FindCreationTime(const Directory& directory,
                                                      std::string_view name) {
  const Entry* entry = IsTemporaryName(name) ? nullptr : FindEntry(MakeKey(directory, name));
  return entry == nullptr ? std::nullopt : std::optional(entry->creation_time);
}

const TunnelCache::Predecessor* TunnelCache::FindDocument(const Directory& directory,
                                                          std::string_view name,
                                                          std::uint32_t uid) {
  const Entry* entry = FindEntry(MakeKey(directory, name));
  if (entry == nullptr || entry->is_transit || !entry->permissions || entry->uid != uid)
    return nullptr;
  // The removed file has missed a change of the directory's entries, which can be a revocation.
  const bool is_outdated =
      entry->has_inherited_permissions &&
      !HasInheritedPermissions(*entry->permissions, directory.permissions.value());
  return is_outdated ? nullptr : entry;
}

void TunnelCache::ExportNames(std::uint64_t& exported_count,
                              proto::handover::RemovedNames& message) {
  RemoveExpiredNames();
  const std::uint64_t expired_count = added_count_ - expiries_.size();
  absl::flat_hash_map<std::string, std::uint32_t> permissions_indexes;
  std::size_t byte_count = 0;
  for (exported_count = std::max(exported_count, expired_count);
       exported_count < added_count_ && message.names_size() < kMaxExportCount &&
       byte_count < kMaxExportByteCount;
       ++exported_count) {
    CountBulkStep();
    const Key& key = expiries_[exported_count - expired_count].second;
    Entry& entry = entries_.at(key);
    proto::handover::RemovedNames::Name& name = *message.add_names();
    ExportEntry(key, entry, name);
    const std::string& encoding = GetEncodedPermissions(entry);
    const auto [index, is_new] =
        permissions_indexes.try_emplace(encoding, message.permissions_size());
    if (is_new) {
      message.add_permissions(encoding);
      byte_count += encoding.size();
    }
    name.set_permissions_index(index->second);
  }
}

proto::handover::RemovedNames TunnelCache::ExportName(const Directory& directory,
                                                      std::string_view name) {
  const Key key = MakeKey(directory, name);
  Entry& entry = entries_.at(key);
  proto::handover::RemovedNames message;
  ExportEntry(key, entry, *message.add_names());
  message.add_permissions(GetEncodedPermissions(entry));
  return message;
}

const std::string& TunnelCache::GetEncodedPermissions(Entry& entry) {
  if (entry.encoded_permissions.empty() && entry.permissions &&
      CanEncode(*entry.permissions->descriptor)) {
    entry.encoded_permissions = EncodePermissions(*entry.permissions);
  }
  return entry.encoded_permissions;
}

void TunnelCache::ExportEntry(const Key& key, const Entry& entry,
                              proto::handover::RemovedNames::Name& name) const {
  records::Encode(key.first, *name.mutable_directory());
  name.set_hash(key.second);
  const SplitTime creation_time = SplitFileTime(entry.creation_time);
  name.set_creation_time(creation_time.nanoseconds);
  name.set_creation_time_extra_seconds(creation_time.extra_seconds);
  name.set_uid(entry.uid);
  name.set_removal(ToInteger(entry.removal));
  name.set_is_private(entry.is_private);
  name.set_has_inherited_permissions(entry.has_inherited_permissions);
  name.set_is_transit(entry.is_transit);
  name.set_age((scheduler_.GetTime() - entry.removal_time).count());
  name.set_remaining_time((entry.expiry_time - scheduler_.GetTime()).count());
}

void TunnelCache::ImportNames(const proto::handover::RemovedNames& message) {
  std::vector<std::optional<FilePermissions>> permissions;
  for (const std::string& encoding : message.permissions())
    permissions.push_back(encoding.empty() ? std::nullopt
                                           : std::optional(DecodePermissions(encoding)));
  for (const proto::handover::RemovedNames::Name& name : message.names()) {
    const Key key{records::Decode(name.directory()), name.hash()};
    const FileTime creation_time = JoinFileTime(
        {.nanoseconds = name.creation_time(), .extra_seconds = name.creation_time_extra_seconds()});
    Entry entry{{.creation_time = creation_time,
                 .uid = name.uid(),
                 .removal = static_cast<Removal>(name.removal()),
                 .is_private = name.is_private(),
                 .has_inherited_permissions = name.has_inherited_permissions()},
                scheduler_.GetTime() - Duration(name.age()),
                scheduler_.GetTime() + Duration(name.remaining_time()),
                name.is_transit()};
    const Entry* known = FindEntry(key);
    if (known != nullptr && known->removal_time > entry.removal_time) continue;
    entry.permissions = permissions.at(name.permissions_index());
    AddEntry(key, std::move(entry));
  }
}

void TunnelCache::ExtendPrivateNames() {
  for (auto& [key, entry] : entries_) {
    CountBulkStep();
    const Time expiry_time = entry.removal_time + kExtendedLifetime;
    if (!entry.is_private || entry.expiry_time <= scheduler_.GetTime() ||
        entry.expiry_time >= expiry_time) {
      continue;
    }
    entry.expiry_time = entry.retry_deadline = expiry_time;
    ScheduleExpiry(key, entry);
  }
  RemoveExpiredNames();
}

void TunnelCache::ScheduleExpiry(const Key& key, Entry& entry) {
  ++entry.addition_count;
  expiries_.emplace_back(entry.expiry_time, key);
  ++added_count_;
}

void TunnelCache::AddEntry(const Key& key, Entry entry) {
  Entry& stored = entries_[key];
  entry.addition_count = stored.addition_count;
  DecrementPrivateCount(stored);
  stored = std::move(entry);
  if (stored.is_private) ++private_counts_[stored.uid];
  ScheduleExpiry(key, stored);
  RemoveExpiredNames();
  EvictExcessNames();
}

// An imported entry can expire before those that precede it in `expiries_`.
const TunnelCache::Entry* TunnelCache::FindEntry(const Key& key) {
  RemoveExpiredNames();
  const auto entry = entries_.find(key);
  const bool is_valid = entry != entries_.end() && entry->second.expiry_time > scheduler_.GetTime();
  return is_valid ? &entry->second : nullptr;
}

// Another directory can get the inode number. Without birth times, only its path differs.
TunnelCache::Key TunnelCache::MakeKey(const Directory& directory, std::string_view name) {
  const auto birth_time = directory.metadata.birth_time.time_since_epoch().count();
  const std::uint64_t seed =
      birth_time != 0 ? static_cast<std::uint64_t>(birth_time) : HashName(directory.path);
  return {directory.GetKey(), HashName(name, seed)};
}

void TunnelCache::RemoveExpiredNames() {
  while (!expiries_.empty() && expiries_.front().first <= scheduler_.GetTime()) RemoveFirstExpiry();
}

// A reserved entry moves to the back instead. That ends the call, which bounds its duration.
void TunnelCache::EvictExcessNames() {
  while (expiries_.size() > kMaxNameCount) {
    const Key key = expiries_.front().second;
    Entry& entry = entries_.at(key);
    const bool is_reserved = entry.is_private && entry.addition_count == 1 &&
                             entry.expiry_time > scheduler_.GetTime() &&
                             private_counts_.at(entry.uid) <= kReservedPrivateCount &&
                             expiries_.size() <= 2 * kMaxNameCount;
    if (is_reserved) ScheduleExpiry(key, entry);
    RemoveFirstExpiry();
    if (is_reserved) return;
  }
}

void TunnelCache::RemoveFirstExpiry() {
  const auto entry = entries_.find(expiries_.front().second);
  expiries_.pop_front();
  if (--entry->second.addition_count > 0) return;
  DecrementPrivateCount(entry->second);
  entries_.erase(entry);
}

void TunnelCache::DecrementPrivateCount(const Entry& entry) {
  if (entry.is_private && --private_counts_.at(entry.uid) == 0) private_counts_.erase(entry.uid);
}

}  // namespace godwit::files
