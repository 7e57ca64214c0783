#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>

#include "effects/scheduler.h"
#include "frontend/smb/wire/file_id.h"
#include "records/leases/lease_types.h"

namespace godwit::frontend::smb {

// The leases of a Linux client that have a handle whose reconnection has failed, until an open has
// replaced that handle. Several handles of one lease can be between those two requests.
class LostLeases {
 public:
  struct Lease {
    bool HasWriter() const { return writer_version != 0; }

    std::vector<std::uint32_t> cache_tags;  // For LeaseRequest::lost_cache_tags.
    std::optional<std::uint32_t> identity_tag;
    std::optional<Time> identity_expiry_time;
    // Of the failed reconnections, the newest first. The same thread sends the replacing open.
    std::vector<std::uint32_t> process_ids;
    // GetVersion after the latest failed reconnection of each kind, or zero.
    std::uint64_t reader_version = 0;
    std::uint64_t writer_version = 0;
  };

  explicit LostLeases(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::uint64_t GetVersion() const { return version_; }

  const Lease* FindLease(const records::LeaseKey& key) const {
    const auto entry = leases_.find(key);
    return entry == leases_.end() ? nullptr : &entry->second;
  }

  // Returns true if an open with `key` and that access can be the replacement of a handle.
  bool AwaitsReplacement(const records::LeaseKey& key, bool can_write) const {
    const Lease* lease = FindLease(key);
    return lease != nullptr && (!can_write || lease->HasWriter());
  }

  void AddHandle(const records::LeaseKey& key, const HandleTags& handle,
                 std::span<const std::uint32_t> cache_tags, std::uint32_t process_id) {
    if (leases_.size() == kMaxLeaseCount && !leases_.contains(key)) leases_.erase(leases_.begin());
    Lease& lease = leases_[key];
    lease.cache_tags.insert(lease.cache_tags.begin(), cache_tags.begin(), cache_tags.end());
    lease.cache_tags.resize(std::min(lease.cache_tags.size(), kMaxTagCount));
    if (handle.identity_tag) lease.identity_tag = handle.identity_tag;
    lease.identity_expiry_time.reset();
    std::erase(lease.process_ids, process_id);
    lease.process_ids.insert(lease.process_ids.begin(), process_id);
    lease.process_ids.resize(std::min(lease.process_ids.size(), kMaxProcessCount));
    (handle.can_write ? lease.writer_version : lease.reader_version) = ++version_;
  }

  // For a successful open that has begun at `version`. It replaces no handle if the lease belongs
  // to another file. The result is then false, unless `process_id` shows that it is a new open.
  bool ReplaceHandles(const records::LeaseKey& key, std::uint64_t version, bool can_write,
                      std::uint32_t identity_tag, std::uint32_t process_id) {
    const auto entry = leases_.find(key);
    if (entry == leases_.end()) return true;
    Lease& lease = entry->second;
    const Time now = scheduler_.GetTime();
    if (lease.identity_expiry_time && now >= *lease.identity_expiry_time)
      lease.identity_tag.reset();
    if (lease.identity_tag.value_or(identity_tag) != identity_tag) {
      if (std::ranges::count(lease.process_ids, process_id) == 0) return true;
      if (!lease.identity_expiry_time) lease.identity_expiry_time = now + kIdentityTimeout;
      return false;
    }
    if (lease.reader_version <= version) lease.reader_version = 0;
    if (can_write && lease.writer_version <= version) {
      lease.writer_version = 0;
      lease.cache_tags.clear();
    }
    if (lease.reader_version == 0 && !lease.HasWriter()) leases_.erase(entry);
    return true;
  }

 private:
  // The client's next open of the file removes the key, so only concurrent ones add up.
  static constexpr std::size_t kMaxLeaseCount = 1024;
  static constexpr std::size_t kMaxTagCount = 16;
  static constexpr std::size_t kMaxProcessCount = 256;
  // From the first refusal. A mount with `noserverino` uses one key for all files of a name.
  static constexpr Duration kIdentityTimeout = 5s;

  Scheduler& scheduler_;
  std::uint64_t version_ = 0;
  absl::btree_map<records::LeaseKey, Lease> leases_;
};

}  // namespace godwit::frontend::smb
