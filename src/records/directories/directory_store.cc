#include "records/directories/directory_store.h"

#include <algorithm>

namespace godwit::names {
namespace {

constexpr Duration kMaxIdleTime = 120s;
constexpr Duration kIdleCheckInterval = 1s;

// No directory counts for more than this part of the limit. One that is larger than the limit would
// otherwise be scanned again for every lookup.
constexpr std::size_t kMinDirectoryCapacity = 4;

}  // namespace

DirectoryStore::DirectoryStore(Environment environment, Storage& storage,
                               std::size_t max_byte_count)
    : environment_(environment),
      storage_(storage),
      max_byte_count_(max_byte_count),
      idle_timer_(environment.scheduler) {}

std::uint64_t DirectoryStore::TakeStamp() {
  const Duration now = environment_.scheduler.GetTime().time_since_epoch();
  return last_stamp_ = std::max(last_stamp_ + 1, static_cast<std::uint64_t>(now.count()));
}

DirectoryRecord* DirectoryStore::FindRecord(const records::RecordKey& key) {
  const auto entry = records_.find(key);
  return entry == records_.end() ? nullptr : entry->second.get();
}

DirectoryRecord& DirectoryStore::CreateRecord(const DirectoryId& directory) {
  auto record =
      std::make_unique<DirectoryRecord>(storage_, environment_.scheduler, directory, TakeStamp());
  return *records_.emplace(directory.key, std::move(record)).first->second;
}

void DirectoryStore::MarkUsed(DirectoryRecord& record) {
  const std::size_t size = std::min(sizeof record + record.entries.GetByteCount(),
                                    max_byte_count_ / kMinDirectoryCapacity);
  byte_count_ += size - std::exchange(record.counted_byte_count, size);
  use_order_.MarkUsed(record, Time(Duration(last_stamp_)), size);
  while (byte_count_ > max_byte_count_) {
    environment_.counters.Increment("names.evictions");
    EvictRecord(use_order_.SelectVictim(max_byte_count_));
  }
  if (!idle_timer_.IsPending()) idle_timer_.Start(kMaxIdleTime, [this] { EvictIdleRecords(); });
}

void DirectoryStore::EraseRecord(DirectoryRecord& record) {
  byte_count_ -= record.counted_byte_count;
  record.entries.Clear(last_stamp_);
  records_.erase(records::RecordKey(record.id.key));
}

std::vector<records::RecordKey> DirectoryStore::ListKeys() const {
  std::vector<records::RecordKey> keys;
  keys.reserve(records_.size());
  for (const auto& [key, record] : records_) keys.push_back(key);
  std::ranges::sort(keys);
  return keys;
}

// The request that ends a record's last claim, hold or wait marks it as used again.
void DirectoryStore::EvictRecord(DirectoryRecord& record) {
  if (record.users.empty() && record.lease_nodes.empty() && record.scan.waiters.empty())
    return EraseRecord(record);
  byte_count_ -= std::exchange(record.counted_byte_count, 0);
  record.LeaveLru();
  if (record.scan.waiters.empty()) record.ClearEntries(TakeStamp());
}

void DirectoryStore::EvictIdleRecords() {
  const Time limit = environment_.scheduler.GetTime() - kMaxIdleTime;
  while (DirectoryRecord* record = use_order_.FindIdleItem(limit)) EvictRecord(*record);
  if (!use_order_.IsEmpty()) idle_timer_.Start(kIdleCheckInterval, [this] { EvictIdleRecords(); });
}

}  // namespace godwit::names
