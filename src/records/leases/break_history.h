#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/time.h"
#include "records/record_key.h"

namespace godwit::records {

// Finds the files whose leases this node keeps breaking. Their clients are faster without.
class BreakHistory {
 public:
  // One break of a file can concern any number of leases. Those of a directory count separately,
  // because each client then lists it again.
  void CountBreak(const RecordKey& key, Time now, int count = 1) {
    if (debt_ends_.size() >= kMaxFileCount) debt_ends_.clear();
    Time& debt_end = debt_ends_[key];
    debt_end = std::max(debt_end, now) + count * kBreakCost;
    if (debt_end > now + kMaxDebt) debt_end = now + kMaxDebt + kSuspension;
  }

  bool IsContended(const RecordKey& key, Time now) const {
    const auto entry = debt_ends_.find(key);
    return entry != debt_ends_.end() && entry->second > now + kMaxDebt;
  }

  // For a deleted file, whose inode number a new one can get.
  void Forget(const RecordKey& key) { debt_ends_.erase(key); }

 private:
  // A file can have 16 breaks at once, and then one every 2 s.
  static constexpr Duration kBreakCost = 2s;
  static constexpr Duration kMaxDebt = 16 * kBreakCost;
  static constexpr Duration kSuspension = 30s;
  static constexpr std::size_t kMaxFileCount = 65536;

  boost::unordered_flat_map<RecordKey, Time> debt_ends_;
};

}  // namespace godwit::records
