#include "records/record_store.h"

#include <algorithm>

namespace godwit::records {
namespace {

// Large enough to amortize one message per location master, and small enough not to delay requests.
constexpr std::size_t kVacuumBatchSize = 256;

}  // namespace

Record* RecordStore::Find(const RecordKey& key) const {
  const auto entry = records_.find(key);
  return entry == records_.end() ? nullptr : entry->second.get();
}

Record& RecordStore::FindOrCreate(const RecordKey& key) {
  std::unique_ptr<Record>& record = records_[key];
  if (!record) record = std::make_unique<Record>();
  return *record;
}

void RecordStore::Clear() {
  records_.clear();
  vacuum_candidates_.clear();
}

void RecordStore::MarkIfEmpty(const RecordKey& key, Record& record) {
  if (record.is_vacuum_candidate || record.table.GetSize() > 0) return;
  record.is_vacuum_candidate = true;
  vacuum_candidates_.push_back(key);
}

std::vector<std::pair<RecordKey, SequenceNumber>> RecordStore::Vacuum() {
  std::vector<std::pair<RecordKey, SequenceNumber>> removed;
  const std::size_t target_size =
      empty_record_capacity_ - std::min(empty_record_capacity_ / 2, kVacuumBatchSize);
  for (; vacuum_candidates_.size() > target_size; vacuum_candidates_.pop_front()) {
    const RecordKey& key = vacuum_candidates_.front();
    Record* record = Find(key);
    if (record == nullptr) continue;
    record->is_vacuum_candidate = false;
    if (record->table.GetSize() > 0) continue;
    removed.emplace_back(key, record->sequence_number);
    Erase(key);
  }
  return removed;
}

}  // namespace godwit::records
