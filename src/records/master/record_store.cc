#include "records/master/record_store.h"

#include <algorithm>

#include "records/protocol/operation_scope.h"

namespace godwit::records {
namespace {

// Large enough to amortize one message per location master, and small enough not to delay requests.
constexpr std::size_t kVacuumBatchSize = 256;

}  // namespace

Record* RecordStore::Find(const RecordKey& key) {
  auto entry = records_.find(key);
  if (entry == records_.end()) {
    if (!implied_keys_.Erase(key)) return nullptr;
    entry = records_.emplace(key, BuildFromClaims(key)).first;
  }
  MarkRecent(key, *entry->second);
  return entry->second.get();
}

Record& RecordStore::FindOrCreate(const RecordKey& key) {
  if (Record* record = Find(key)) return *record;
  Record& record = *(records_[key] = std::make_unique<Record>());
  record.sequence_number = first_sequence_number_;
  MarkRecent(key, record);
  return record;
}

void RecordStore::Erase(const RecordKey& key) {
  if (records_.erase(key) == 0) implied_keys_.Erase(key);
  // A new record usually migrates at once. Its key would displace a record that is still here.
  if (!recent_keys_.empty() && recent_keys_.back() == key) recent_keys_.pop_back();
}

void RecordStore::DiscardRecords(KeyFilter is_selected, KeyFilter may_be_retained) {
  const auto is_retained = [&](const RecordKey& key) {
    return may_be_retained(key) && !claims_.HasTransfer(key);
  };
  implied_keys_.EraseEntries(is_selected,
                             [&](const RecordKey& key, auto) { return !is_retained(key); });
  boost::unordered::erase_if(records_, [&](const auto& entry) {
    const auto& [key, record] = entry;
    if (!is_selected(key)) return false;
    if (is_retained(key) && record->table.GetSize() != 0 && CanBeImplied(*record))
      MakeImplied(key, *record);
    return true;
  });
}

void RecordStore::VisitRecords(absl::FunctionRef<void(const RecordKey&, Record&)> visitor) {
  for (auto& [key, record] : records_) visitor(key, *record);
}

std::vector<std::pair<RecordKey, SequenceNumber>> RecordStore::Vacuum() {
  std::vector<std::pair<RecordKey, SequenceNumber>> removed;
  const std::size_t target_size =
      recent_record_capacity_ - std::min(recent_record_capacity_ / 2, kVacuumBatchSize);
  for (; recent_keys_.size() > target_size; recent_keys_.pop_front()) {
    const auto entry = records_.find(recent_keys_.front());
    if (entry == records_.end()) continue;
    auto& [key, record] = *entry;
    record->is_recent = false;
    if (record->delegations) continue;
    if (record->table.GetSize() == 0) {
      ObserveSequenceNumber(record->sequence_number);
      removed.emplace_back(key, record->sequence_number);
      records_.erase(entry);
    } else if (CanBeImplied(*record) && !claims_.HasTransfer(key)) {
      MakeImplied(key, *record);
      records_.erase(entry);
    }
  }
  return removed;
}

bool RecordStore::CheckIdleness(const RecordKey& key) {
  const auto entry = records_.find(key);
  if (entry == records_.end()) return false;
  Record& record = *entry->second;
  if (std::exchange(record.is_used, false)) return false;
  const FileClaims* file = claims_.Find(key);
  locking::Scope needed = file != nullptr ? file->GetScope() : locking::Scope();
  WidenScope(needed);
  return !needed.Covers(record.scope);
}

std::unique_ptr<Record> RecordStore::BuildFromClaims(const RecordKey& key) {
  auto record = std::make_unique<Record>();
  record->sequence_number = first_sequence_number_;
  if (const FileClaims* file = claims_.Find(key)) {
    file->ExportContents(exported_claims_);
    record->ImportContents(exported_claims_);
    record->scope = file->GetScope();
    WidenScope(record->scope);
  }
  return record;
}

void RecordStore::MarkRecent(const RecordKey& key, Record& record) {
  record.is_used = true;
  if (!std::exchange(record.is_recent, true)) recent_keys_.push_back(key);
}

void RecordStore::MakeImplied(const RecordKey& key, const Record& record) {
  ObserveSequenceNumber(record.sequence_number);
  implied_keys_.FindOrCreate(key);
}

// The claims lack the queue, and can lag behind a range or a link state of the record.
bool RecordStore::CanBeImplied(const Record& record) const {
  const locking::OpenTable& opens = record.table.GetOpens();
  return record.table.GetSize() == opens.GetSize() && opens.GetLinkStates().empty() &&
         !HasOtherOpener(record, claims_.GetNodeId());
}

}  // namespace godwit::records
