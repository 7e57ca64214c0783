#include "records/location_directory.h"

#include <algorithm>

#include "base/check.h"

namespace godwit::records {

std::pair<Location, bool> LocationDirectory::FindOrCreate(const RecordKey& key, NodeId requester,
                                                          std::uint32_t batch_id) {
  const auto [entry, is_created] =
      locations_.try_emplace(key, Location{highest_vacuumed_, batch_id, requester});
  return {entry->second, is_created};
}

void LocationDirectory::HandleMigration(const RecordKey& key, const Location& location) {
  const auto entry = locations_.find(key);
  if (entry != locations_.end() && entry->second.sequence_number < location.sequence_number) {
    entry->second = location;
  }
}

void LocationDirectory::HandleVacuum(const RecordKey& key, SequenceNumber sequence_number) {
  locations_.erase(key);
  highest_vacuumed_ = std::max(highest_vacuumed_, sequence_number);
}

void LocationDirectory::Restore(const RecordKey& key, NodeId data_master) {
  const auto [entry, is_new] = locations_.try_emplace(key, Location{.data_master = data_master});
  GODWIT_CHECK(is_new, "the record of inode={} has the data masters {} and {}", key.inode,
               entry->second.data_master, data_master);
}

void LocationDirectory::Clear() {
  locations_.clear();
  highest_vacuumed_ = {};
}

}  // namespace godwit::records
