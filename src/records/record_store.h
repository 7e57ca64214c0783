#pragma once

#include <deque>
#include <memory>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "records/record.h"

namespace godwit::records {

// The records of which this node is the data master, including a bounded number of empty ones.
// A record's address is stable until it is removed.
class RecordStore {
 public:
  explicit RecordStore(std::size_t empty_record_capacity)
      : empty_record_capacity_(empty_record_capacity) {}

  Record* Find(const RecordKey& key) const;
  Record& FindOrCreate(const RecordKey& key);
  void Erase(const RecordKey& key) { records_.erase(key); }
  void Clear();
  std::size_t GetSize() const { return records_.size(); }

  // Call this whenever `record` may have become empty.
  void MarkIfEmpty(const RecordKey& key, Record& record);

  bool NeedsVacuum() const { return vacuum_candidates_.size() > empty_record_capacity_; }

  // Removes a batch of the records that became empty first, and returns their last sequence
  // numbers.
  std::vector<std::pair<RecordKey, SequenceNumber>> Vacuum();

 private:
  std::size_t empty_record_capacity_;
  boost::unordered_flat_map<RecordKey, std::unique_ptr<Record>> records_;
  std::deque<RecordKey> vacuum_candidates_;  // Some have since been reused or have migrated.
};

}  // namespace godwit::records
