#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <string>

#include <boost/unordered/unordered_flat_set.hpp>

#include "platform/network/client_socket.h"

namespace godwit::platform {

// The open ClientSockets of one owner loop, by local address. They add and remove themselves. It
// also counts the other descriptors that clients make a node hold, which share their budget.
class ConnectionRegistry {
 public:
  struct Usage {
    boost::unordered_flat_set<const ClientSocket*> connections;
  };

  enum class Purpose : std::uint8_t { kShareRoot, kClientProbe, kWitness };
  // Counts one descriptor until its last copy is destroyed.
  using Reservation = std::shared_ptr<const void>;

  explicit ConnectionRegistry(std::size_t max_descriptor_count = 12'000)
      : max_descriptor_count_(max_descriptor_count) {}

  Usage& GetUsage(const std::string& local_address) { return usages_[local_address]; }

  std::size_t GetConnectionCount() const {
    std::size_t count = 0;
    for (const auto& [address, usage] : usages_) count += usage.connections.size();
    return count;
  }

  // Counts connections and reservations.
  std::size_t GetDescriptorCount() const {
    std::size_t count = GetConnectionCount();
    for (const Counter& counter : counters_) count += counter.use_count() - 1;
    return count;
  }

  std::size_t GetFreeCount() const {
    return max_descriptor_count_ - std::min(max_descriptor_count_, GetDescriptorCount());
  }

  // Returns null if `purpose` has as many descriptors as are free. Connections can take all, so it
  // always gets a few.
  Reservation ReserveDescriptor(Purpose purpose) {
    const Counter& counter = counters_[static_cast<std::size_t>(purpose)];
    const std::size_t count = counter.use_count() - 1;
    if (count >= std::max(GetFreeCount(), max_descriptor_count_ / 64)) return nullptr;
    return std::make_shared<Counter>(counter);
  }

 private:
  using Counter = std::shared_ptr<char>;  // Each reservation has one copy.

  const std::size_t max_descriptor_count_;
  std::map<std::string, Usage> usages_;
  std::array<Counter, 3> counters_{std::make_shared<char>(), std::make_shared<char>(),
                                   std::make_shared<char>()};
};

}  // namespace godwit::platform
