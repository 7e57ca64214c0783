#pragma once

#include <map>
#include <string>

#include <boost/unordered/unordered_flat_set.hpp>

#include "platform/network/client_socket.h"

namespace godwit::platform {

// The open ClientSockets of one owner loop, by local address. They add and remove themselves.
class ConnectionRegistry {
 public:
  struct Usage {
    boost::unordered_flat_set<const ClientSocket*> connections;
  };

  Usage& GetUsage(const std::string& local_address) { return usages_[local_address]; }

  std::size_t GetConnectionCount() const {
    std::size_t count = 0;
    for (const auto& [address, usage] : usages_) count += usage.connections.size();
    return count;
  }

 private:
  std::map<std::string, Usage> usages_;
};

}  // namespace godwit::platform
