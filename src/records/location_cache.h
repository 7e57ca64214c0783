#pragma once

#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"
#include "records/record_key.h"

namespace godwit::records {

// The last known data masters of remote records. An entry can be stale. The cache keeps at least
// the `capacity` most recently stored entries, and at most twice as many.
class LocationCache {
 public:
  explicit LocationCache(std::size_t capacity) : capacity_(capacity) {}

  std::optional<NodeId> Find(const RecordKey& key) const {
    for (const Map* map : {&recent_, &older_}) {
      if (const auto entry = map->find(key); entry != map->end()) return entry->second;
    }
    return std::nullopt;
  }

  void Store(const RecordKey& key, NodeId data_master) {
    if (recent_.size() >= capacity_) {
      recent_.swap(older_);
      recent_.clear();
    }
    recent_[key] = data_master;
  }

  void Erase(const RecordKey& key) {
    recent_.erase(key);
    older_.erase(key);
  }

  void Clear() {
    recent_.clear();
    older_.clear();
  }

 private:
  using Map = boost::unordered_flat_map<RecordKey, NodeId>;

  std::size_t capacity_;
  Map recent_;
  Map older_;
};

}  // namespace godwit::records
