#pragma once

#include <deque>
#include <optional>
#include <string>

#include <absl/container/btree_map.h>

#include "godwit/proto/durable.pb.h"

namespace godwit::sessions {

// The latest leases that have ended on this node while their clients may have had cached writes.
class LostLeases {
 public:
  // `key` is as in proto::durable::Lease.
  void AddLease(std::string key, const proto::durable::LostLease& lease = {}) {
    constexpr std::size_t kMaxCount = 1 << 17;
    if (!leases_.try_emplace(key, lease).second) return;
    order_.push_back(std::move(key));
    if (order_.size() <= kMaxCount) return;
    leases_.erase(order_.front());
    order_.pop_front();
  }

  std::optional<proto::durable::LostLease> TakeLease(const std::string& key) {
    auto entry = leases_.extract(key);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }

  void ExportLeases(proto::durable::Message::LostLeases& message) const {
    for (const auto& [key, lease] : leases_) (*message.add_leases() = lease).set_key(key);
  }

 private:
  absl::btree_map<std::string, proto::durable::LostLease> leases_;
  std::deque<std::string> order_;  // Can have keys that were taken.
};

}  // namespace godwit::sessions
