#pragma once

#include <deque>
#include <memory>
#include <vector>

#include <absl/functional/function_ref.h>
#include <boost/unordered/unordered_flat_map.hpp>

#include "records/claim_table.h"
#include "records/record.h"

namespace godwit::records {

// The records of which this node is the data master, including a bounded number of empty ones.
//
// Most records hold nothing but this node's own claims. Such a record can be *implied*: only its
// key is stored, and it is built from the claims on its next use, exactly as a recovery builds it.
class RecordStore {
 public:
  RecordStore(const ClaimTable& claims, std::size_t recent_record_capacity)
      : claims_(claims), recent_record_capacity_(recent_record_capacity) {}

  // Builds the record if it is implied. Its address is stable until a method below removes it or
  // makes it implied.
  Record* Find(const RecordKey& key);

  // Adds an empty record. Requires: `key` is absent.
  Record& Create(const RecordKey& key);
  // Does nothing if `key` is present.
  void AddImplied(const RecordKey& key) { records_.try_emplace(key); }

  void Erase(const RecordKey& key) { records_.erase(key); }
  void Clear();
  // Makes the records that this node claims implied, and passes their keys to `visitor`. Removes
  // the others.
  void RetainClaimedKeys(absl::FunctionRef<void(const RecordKey&)> visitor);
  bool Contains(const RecordKey& key) const { return records_.contains(key); }
  std::size_t GetSize() const { return records_.size(); }

  bool NeedsVacuum() const { return recent_keys_.size() > recent_record_capacity_; }

  // Visits a batch of the least recently used records. Makes them implied where possible, removes
  // the empty ones, and returns the last sequence numbers of those.
  std::vector<std::pair<RecordKey, SequenceNumber>> Vacuum();

 private:
  std::unique_ptr<Record> BuildFromClaims(const RecordKey& key);
  void MarkRecent(const RecordKey& key, Record& record);
  bool CanBeImplied(const Record& record) const;

  const ClaimTable& claims_;
  std::size_t recent_record_capacity_;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<Record>> records_;  // Null if implied.
  SequenceNumber highest_implied_{};
  std::deque<RecordKey> recent_keys_;       // Some have since migrated.
  locking::TableContents exported_claims_;  // Reused, to avoid allocations.
};

}  // namespace godwit::records
