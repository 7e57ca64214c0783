#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <variant>
#include <vector>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "records/master/record.h"
#include "records/origin/claim_table.h"

namespace godwit::records {

// The records of which this node is the data master, including a bounded number of empty ones.
//
// Most records hold nothing but this node's own claims. Such a record can be *implied*: only its
// key is stored, and it is built from the claims on its next use, exactly as a takeover builds it.
// That excludes one with a moving handle, whose claim need not count.
class RecordStore {
 public:
  RecordStore(const ClaimTable& claims, std::size_t recent_record_capacity)
      : claims_(claims), recent_record_capacity_(recent_record_capacity) {}

  // Builds the record if it is implied. Its address is stable until a method below removes it or
  // makes it implied.
  Record* Find(const RecordKey& key);

  // An added record is empty, and starts above the sequence number of every removed one.
  Record& FindOrCreate(const RecordKey& key);
  // Does nothing if `key` is present.
  void AddImplied(const RecordKey& key) {
    if (!records_.contains(key)) implied_keys_.FindOrCreate(key);
  }

  void Erase(const RecordKey& key);
  // Notes that another node has removed a record with this sequence number.
  void ObserveSequenceNumber(SequenceNumber sequence_number) {
    first_sequence_number_ = std::max(first_sequence_number_, sequence_number);
  }

  // Removes the selected records, except those that `may_be_retained` accepts and that can be
  // implied. Those become implied. `is_selected` must depend only on a key's bucket.
  using KeyFilter = absl::FunctionRef<bool(const RecordKey&)>;
  void DiscardRecords(KeyFilter is_selected, KeyFilter may_be_retained);
  // Skips the implied records. `visitor` must not add or remove any.
  void VisitRecords(absl::FunctionRef<void(const RecordKey&, Record&)> visitor);

  bool Contains(const RecordKey& key) const {
    return records_.contains(key) || implied_keys_.Contains(key);
  }
  std::size_t GetSize() const { return records_.size() + implied_keys_.GetSize(); }

  std::vector<RecordKey> ListRecentKeys() const {
    return {recent_keys_.begin(), recent_keys_.end()};
  }
  // Returns true if the record was not used since the previous call for `key`, and its scope
  // exceeds what this node's claims need.
  bool CheckIdleness(const RecordKey& key);

  bool NeedsVacuum() const { return recent_keys_.size() > recent_record_capacity_; }

  // Visits a batch of the least recently used records. Makes them implied where possible, removes
  // the empty ones, and returns the last sequence numbers of those.
  std::vector<std::pair<RecordKey, SequenceNumber>> Vacuum();

 private:
  std::unique_ptr<Record> BuildFromClaims(const RecordKey& key);
  void MarkRecent(const RecordKey& key, Record& record);
  bool CanBeImplied(const Record& record) const;
  // The caller then erases the record from `records_`.
  void MakeImplied(const RecordKey& key, const Record& record);

  const ClaimTable& claims_;
  std::size_t recent_record_capacity_;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<Record>> records_;
  BucketedTable<std::monostate> implied_keys_;  // Disjoint from `records_`.
  SequenceNumber first_sequence_number_{};
  std::deque<RecordKey> recent_keys_;       // Some have since migrated.
  locking::TableContents exported_claims_;  // Reused, to avoid allocations.
};

}  // namespace godwit::records
