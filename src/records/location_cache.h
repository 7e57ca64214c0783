#pragma once

#include <deque>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "records/claim_table.h"
#include "records/record_key.h"

namespace godwit::records {

// The last known data masters of remote records. An entry can be stale. Beyond `capacity` entries,
// the oldest are evicted, except those of the keys that this node has claims on. It therefore grows
// only to twice the number of those.
class LocationCache {
 public:
  LocationCache(const ClaimTable& claims, std::size_t capacity)
      : claims_(claims), capacity_(capacity) {}

  std::optional<NodeId> Find(const RecordKey& key) const {
    const auto entry = data_masters_.find(key);
    return entry == data_masters_.end() ? std::nullopt : entry->second;
  }

  void Store(const RecordKey& key, NodeId data_master) {
    if (!data_masters_.insert_or_assign(key, data_master).second) return;
    keys_.push_back(key);
    for (int count = 0; count < 2 && keys_.size() > capacity_; ++count) {
      const RecordKey oldest = keys_.front();
      keys_.pop_front();
      if (claims_.Find(oldest) != nullptr) {
        keys_.push_back(oldest);
      } else {
        data_masters_.erase(oldest);
      }
    }
  }

  void Erase(const RecordKey& key) {
    const auto entry = data_masters_.find(key);
    if (entry != data_masters_.end()) entry->second.reset();
  }

  void Clear() {
    data_masters_.clear();
    keys_.clear();
  }

 private:
  const ClaimTable& claims_;
  std::size_t capacity_;
  boost::unordered_flat_map<RecordKey, std::optional<NodeId>> data_masters_;
  std::deque<RecordKey> keys_;  // Those of `data_masters_`, in the order of eviction.
};

}  // namespace godwit::records
