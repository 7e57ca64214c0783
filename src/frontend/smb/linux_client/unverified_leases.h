#pragma once

#include <span>
#include <utility>

#include <absl/container/btree_set.h>

#include "records/leases/lease_types.h"

namespace godwit::frontend::smb {

// The leases under which a Linux client may have cached writes from an earlier connection, and
// whose cache tags it has not presented on this one.
class UnverifiedLeases {
 public:
  bool IsLoaded() const { return is_loaded_; }

  // `keys` are from DurableService::CollectCachingKeys. Only the first call has an effect.
  void LoadKeys(std::span<const records::LeaseKey> keys) {
    if (std::exchange(is_loaded_, true)) return;
    const auto verified_keys = std::exchange(verified_keys_, {});
    for (const records::LeaseKey& key : keys) {
      if (!verified_keys.contains(key.key) && keys_.size() < kMaxKeyCount) keys_.insert(key.key);
    }
  }

  bool HasKey(const records::LeaseKey& key) const { return keys_.contains(key.key); }

  // Returns true if HasKey was true.
  bool MarkVerified(const records::LeaseKey& key) {
    if (!is_loaded_ && verified_keys_.size() < kMaxKeyCount) verified_keys_.insert(key.key);
    return keys_.erase(key.key) > 0;
  }

 private:
  static constexpr std::size_t kMaxKeyCount = 1 << 16;

  bool is_loaded_ = false;
  absl::btree_set<records::Guid> keys_;
  absl::btree_set<records::Guid> verified_keys_;  // Until LoadKeys.
};

}  // namespace godwit::frontend::smb
