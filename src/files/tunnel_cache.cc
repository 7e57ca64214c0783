#include "files/tunnel_cache.h"

#include <absl/container/flat_hash_map.h>

#include "base/progress.h"
#include "files/access_rules.h"
#include "files/entry_value.h"
#include "files/names.h"
#include "records/codec.h"

namespace godwit::files {
namespace {

constexpr Duration kLifetime = 15s;  // As on NTFS.
constexpr std::size_t kMaxNameCount = 1 << 16;
// These bound one message.
constexpr int kMaxExportCount = 4096;
constexpr std::size_t kMaxExportByteCount = 4 << 20;

// Applications reuse such names in every save. Storing a time that nobody sees would cost calls.
bool IsTemporaryName(std::string_view name) {
  return name.starts_with('~') || FoldName(name).ends_with(".TMP");
}

}  // namespace

bool TunnelCache::IsBackupName(std::string_view name) {
  return name.ends_with('~') || FoldName(name).ends_with(".BAK");
}

void TunnelCache::AddName(const Directory& directory, std::string_view name,
                          Predecessor predecessor) {
  const Key key = MakeKey(directory, name);
  const Entry* entry = FindEntry(key);
  const bool has_same_descriptor =
      entry != nullptr && entry->permissions && predecessor.permissions &&
      *entry->permissions->descriptor == *predecessor.permissions->descriptor;
  // A file has only passed through the name, or an editor repeats the creation of a new version.
  if (has_same_descriptor && !predecessor.has_backup &&
      (entry->is_transit || (entry->has_backup && entry->uid == predecessor.uid))) {
    return;
  }
  predecessor.has_inherited_permissions =
      predecessor.permissions && directory.permissions &&
      HasInheritedPermissions(*predecessor.permissions, *directory.permissions);
  AddEntry(key, {std::move(predecessor), scheduler_.GetTime() + kLifetime});
}

void TunnelCache::AddTransitName(const Directory& directory, std::string_view name,
                                 std::optional<FilePermissions> permissions) {
  if (!IsTemporaryName(name)) return;
  AddEntry(MakeKey(directory, name), {{.permissions = std::move(permissions)},
                                      scheduler_.GetTime() + kLifetime,
                                      /*is_transit=*/true});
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
    records::Encode(key.first, *name.mutable_directory());
    name.set_hash(key.second);
    const SplitTime creation_time = SplitFileTime(entry.creation_time);
    name.set_creation_time(creation_time.nanoseconds);
    name.set_creation_time_extra_seconds(creation_time.extra_seconds);
    std::string& encoding = entry.encoded_permissions;
    if (encoding.empty() && entry.permissions && CanEncode(*entry.permissions->descriptor))
      encoding = EncodePermissions(*entry.permissions);
    const auto [index, is_new] =
        permissions_indexes.try_emplace(encoding, message.permissions_size());
    if (is_new) {
      message.add_permissions(encoding);
      byte_count += encoding.size();
    }
    name.set_permissions_index(index->second);
    name.set_uid(entry.uid);
    name.set_has_backup(entry.has_backup);
    name.set_has_inherited_permissions(entry.has_inherited_permissions);
    name.set_is_transit(entry.is_transit);
    name.set_remaining_time((entry.expiry_time - scheduler_.GetTime()).count());
  }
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
                 .has_backup = name.has_backup(),
                 .has_inherited_permissions = name.has_inherited_permissions()},
                scheduler_.GetTime() + Duration(name.remaining_time()),
                name.is_transit()};
    const Entry* known = FindEntry(key);
    if (known != nullptr && known->expiry_time >= entry.expiry_time) continue;
    entry.permissions = permissions.at(name.permissions_index());
    AddEntry(key, std::move(entry));
  }
}

void TunnelCache::AddEntry(const Key& key, Entry entry) {
  Entry& stored = entries_[key];
  entry.addition_count = stored.addition_count + 1;
  stored = std::move(entry);
  expiries_.emplace_back(stored.expiry_time, key);
  ++added_count_;
  RemoveExpiredNames();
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
  while (!expiries_.empty() &&
         (expiries_.front().first <= scheduler_.GetTime() || expiries_.size() > kMaxNameCount)) {
    const auto entry = entries_.find(expiries_.front().second);
    if (--entry->second.addition_count == 0) entries_.erase(entry);
    expiries_.pop_front();
  }
}

}  // namespace godwit::files
