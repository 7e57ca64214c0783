#include "namespace/transactions/tunnel_cache.h"

#include "base/progress.h"
#include "file_store/names.h"
#include "records/codec.h"

namespace godwit::files {
namespace {

constexpr Duration kLifetime = 15s;  // As on NTFS.
constexpr std::size_t kMaxNameCount = 1 << 16;
constexpr int kMaxExportCount = 4096;  // For one message.

// Applications reuse such names in every save. Storing a time that nobody sees would cost calls.
bool IsTemporaryName(std::string_view name) {
  return name.starts_with('~') || FoldName(name).ends_with(".TMP");
}

// Another directory can get the inode number. Without birth times, only its path differs.
std::uint64_t HashEntryName(const Directory& directory, std::string_view name) {
  const auto birth_time = directory.metadata.birth_time.time_since_epoch().count();
  return HashName(
      name, birth_time != 0 ? static_cast<std::uint64_t>(birth_time) : HashName(directory.path));
}

}  // namespace

void TunnelCache::AddName(const Directory& directory, std::string_view name,
                          FileTime creation_time) {
  AddEntry({directory.GetKey(), HashEntryName(directory, name)}, creation_time,
           scheduler_.GetTime() + kLifetime);
}

std::optional<FileTime> TunnelCache::FindCreationTime(const Directory& directory,
                                                      std::string_view name) {
  const Entry* entry = FindEntry(directory, name);
  if (entry == nullptr || IsTemporaryName(name)) return std::nullopt;
  return entry->creation_time;
}

// An imported entry can expire before those that precede it in `expiries_`.
const TunnelCache::Entry* TunnelCache::FindEntry(const Directory& directory,
                                                 std::string_view name) {
  RemoveOldNames();
  const auto entry = entries_.find({directory.GetKey(), HashEntryName(directory, name)});
  if (entry == entries_.end() || entry->second.expiry_time <= scheduler_.GetTime()) return nullptr;
  return &entry->second;
}

void TunnelCache::ExportNames(std::uint64_t& exported_count,
                              proto::handover::RemovedNames& message) {
  RemoveOldNames();
  const std::uint64_t removed_count = added_count_ - expiries_.size();
  for (exported_count = std::max(exported_count, removed_count);
       exported_count < added_count_ && message.names_size() < kMaxExportCount; ++exported_count) {
    CountBulkStep();
    const Key& key = expiries_[exported_count - removed_count].second;
    const Entry& entry = entries_.at(key);
    proto::handover::RemovedNames::Name& name = *message.add_names();
    records::Encode(key.first, *name.mutable_directory());
    name.set_hash(key.second);
    const SplitTime creation_time = SplitFileTime(entry.creation_time);
    name.set_creation_time(creation_time.nanoseconds);
    name.set_creation_time_extra_seconds(creation_time.extra_seconds);
    name.set_remaining_time((entry.expiry_time - scheduler_.GetTime()).count());
  }
}

void TunnelCache::ImportNames(const proto::handover::RemovedNames& message) {
  for (const proto::handover::RemovedNames::Name& name : message.names()) {
    AddEntry({records::Decode(name.directory()), name.hash()},
             JoinFileTime({.nanoseconds = name.creation_time(),
                           .extra_seconds = name.creation_time_extra_seconds()}),
             scheduler_.GetTime() + Duration(name.remaining_time()));
  }
}

void TunnelCache::AddEntry(const Key& key, FileTime creation_time, Time expiry_time) {
  Entry& entry = entries_[key];
  if (entry.addition_count > 0 && entry.expiry_time > expiry_time) return;
  entry = {creation_time, expiry_time, entry.addition_count + 1};
  expiries_.emplace_back(expiry_time, key);
  ++added_count_;
  RemoveOldNames();
}

void TunnelCache::RemoveOldNames() {
  for (; expiries_.size() > kMaxNameCount ||
         (!expiries_.empty() && expiries_.front().first <= scheduler_.GetTime());
       expiries_.pop_front()) {
    const auto entry = entries_.find(expiries_.front().second);
    if (--entry->second.addition_count == 0) entries_.erase(entry);
  }
}

}  // namespace godwit::files
