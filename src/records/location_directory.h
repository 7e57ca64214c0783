#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "records/record_key.h"

namespace godwit::records {

struct Location {
  SequenceNumber sequence_number{};     // The record's, when it was sent to `data_master`.
  std::uint32_t transfer_batch_id = 0;  // The batch of `data_master` that it answered, if any.
  NodeId data_master{};
};

// A location master's knowledge of its keys. A record exists only if its key has an entry. Notices
// come from different data masters in any order, so the sequence number decides which is newest.
class LocationDirectory {
 public:
  // Returns the location of `key`, and whether this call created the record, for `requester`.
  std::pair<Location, bool> FindOrCreate(const RecordKey& key, NodeId requester,
                                         std::uint32_t batch_id);

  void HandleMigration(const RecordKey& key, const Location& location);
  void HandleVacuum(const RecordKey& key, SequenceNumber sequence_number);

  // Adds the data master that a recovery selected. Requires: `key` is absent.
  void Restore(const RecordKey& key, NodeId data_master);
  void Clear();

  const Location* Find(const RecordKey& key) const {
    const auto entry = locations_.find(key);
    return entry == locations_.end() ? nullptr : &entry->second;
  }
  std::size_t GetSize() const { return locations_.size(); }

 private:
  boost::unordered_flat_map<RecordKey, Location> locations_;
  // New records start here, so a key's version never repeats.
  SequenceNumber highest_vacuumed_{};
};

}  // namespace godwit::records
