#pragma once

#include <map>
#include <memory>

#include <boost/unordered/unordered_flat_map.hpp>

#include "effects/environment.h"
#include "records/directories/directory_record.h"

namespace godwit::names {

// A master's records, within a memory limit. It discards the entries of the victims of a
// SegmentedLru, and a record itself once it has no claim, hold or waiter either.
class DirectoryStore {
 public:
  DirectoryStore(Environment environment, Storage& storage, std::size_t max_byte_count);

  // Returns a time in nanoseconds that is later than every earlier result.
  std::uint64_t TakeStamp();

  DirectoryRecord* FindRecord(const records::RecordKey& key);
  // Requires: it is absent.
  DirectoryRecord& CreateRecord(const DirectoryId& directory);
  // Follows each use. It can erase any other record.
  void MarkUsed(DirectoryRecord& record);
  void EraseRecord(DirectoryRecord& record);

  // In ascending order, so that the messages that follow from them are deterministic.
  std::vector<records::RecordKey> ListKeys() const;
  std::size_t GetByteCount() const { return byte_count_; }

 private:
  void EvictRecord(DirectoryRecord& record);
  void EvictIdleRecords();

  Environment environment_;
  Storage& storage_;
  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  std::uint64_t last_stamp_ = 0;
  boost::unordered_flat_map<records::RecordKey, std::unique_ptr<DirectoryRecord>> records_;
  SegmentedLru<DirectoryRecord> use_order_;  // The records with counted bytes.
  Timer idle_timer_;
};

}  // namespace godwit::names
