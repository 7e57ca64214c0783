#include "records/record_store.h"

#include <algorithm>

namespace godwit::records {
namespace {

// Large enough to amortize one message per location master, and small enough not to delay requests.
constexpr std::size_t kVacuumBatchSize = 256;

}  // namespace

Record* RecordStore::Find(const RecordKey& key) {
  const auto entry = records_.find(key);
  if (entry == records_.end()) return nullptr;
  std::unique_ptr<Record>& record = entry->second;
  if (!record) record = BuildFromClaims(key);
  MarkRecent(key, *record);
  return record.get();
}

Record& RecordStore::Create(const RecordKey& key) {
  Record& record = *(records_[key] = std::make_unique<Record>());
  MarkRecent(key, record);
  return record;
}

void RecordStore::Clear() {
  records_.clear();
  highest_implied_ = {};
  recent_keys_.clear();
}

void RecordStore::RetainClaimedKeys(absl::FunctionRef<void(const RecordKey&)> visitor) {
  boost::unordered::erase_if(records_, [&](auto& entry) {
    auto& [key, record] = entry;
    if (claims_.Find(key) == nullptr) return true;
    record.reset();
    visitor(key);
    return false;
  });
  highest_implied_ = {};
  recent_keys_.clear();
}

std::vector<std::pair<RecordKey, SequenceNumber>> RecordStore::Vacuum() {
  std::vector<std::pair<RecordKey, SequenceNumber>> removed;
  const std::size_t target_size =
      recent_record_capacity_ - std::min(recent_record_capacity_ / 2, kVacuumBatchSize);
  for (; recent_keys_.size() > target_size; recent_keys_.pop_front()) {
    const auto entry = records_.find(recent_keys_.front());
    if (entry == records_.end() || !entry->second) continue;
    auto& [key, record] = *entry;
    record->is_recent = false;
    if (record->delegations) continue;
    if (record->table.GetSize() == 0) {
      removed.emplace_back(key, record->sequence_number);
      records_.erase(entry);
    } else if (CanBeImplied(*record)) {
      highest_implied_ = std::max(highest_implied_, record->sequence_number);
      record.reset();
    }
  }
  return removed;
}

std::unique_ptr<Record> RecordStore::BuildFromClaims(const RecordKey& key) {
  auto record = std::make_unique<Record>();
  record->sequence_number = highest_implied_;
  if (const FileClaims* file = claims_.Find(key)) {
    file->ExportContents(exported_claims_);
    record->table.ImportContents(exported_claims_);
  }
  return record;
}

void RecordStore::MarkRecent(const RecordKey& key, Record& record) {
  if (!std::exchange(record.is_recent, true)) recent_keys_.push_back(key);
}

// A range or a link state can be ahead of the claims, while its message from an earlier data master
// is on its way.
bool RecordStore::CanBeImplied(const Record& record) const {
  const locking::OpenTable& opens = record.table.GetOpens();
  return record.table.GetSize() == opens.GetSize() && opens.GetLinkStates().empty() &&
         !HasOtherOpener(record, claims_.GetNodeId());
}

}  // namespace godwit::records
