#include "files/tunnel_cache.h"

#include "files/names.h"

namespace godwit::files {
namespace {

constexpr Duration kLifetime = 15s;  // As on NTFS.
constexpr std::size_t kMaxNameCount = 1 << 16;

// Applications reuse such names in every save. Storing a time that nobody sees would cost calls.
bool IsTemporaryName(std::string_view name) {
  return name.starts_with('~') || FoldName(name).ends_with(".TMP");
}

}  // namespace

void TunnelCache::AddName(const Directory& directory, std::string_view name, FileTime creation_time,
                          std::optional<FilePermissions> permissions, std::uint32_t uid) {
  const Key key = MakeKey(directory, name);
  Entry& entry = entries_[key];
  entry = {creation_time, std::move(permissions), uid, entry.addition_count + 1};
  expiries_.emplace_back(scheduler_.GetTime() + kLifetime, key);
  RemoveExpiredNames();
}

std::optional<FileTime> TunnelCache::FindCreationTime(const Directory& directory,
                                                      std::string_view name) {
  if (IsTemporaryName(name)) return std::nullopt;
  RemoveExpiredNames();
  const auto entry = entries_.find(MakeKey(directory, name));
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.creation_time);
}

std::optional<FilePermissions> TunnelCache::FindPermissions(const Directory& directory,
                                                            std::string_view name,
                                                            std::uint32_t uid) {
  RemoveExpiredNames();
  const auto entry = entries_.find(MakeKey(directory, name));
  if (entry == entries_.end() || entry->second.uid != uid) return std::nullopt;
  return entry->second.permissions;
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
