#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/ids.h"

namespace godwit::addresses {

// This node's sessions, as far as they restrict the move of a public address.
class Clients {
 public:
  virtual ~Clients() = default;

  // Returns true while `address` has a session that cannot be handed over, or that DrainAddress is
  // still handing over.
  virtual bool IsPinned(const std::string& address) const = 0;

  // Returns true while the connections of `address` are about to leave or arrive.
  virtual bool IsMoving(const std::string& address) const = 0;
  // Returns, by address, the number of sessions that can move only with their connections.
  virtual std::map<std::string, std::int64_t> CountClients() const = 0;

  // Returns true if `address` can be released now. Otherwise it starts to hand its sessions over,
  // if all can be. That can end with Holder::HandOverAddress, preferably to `destination`.
  virtual bool DrainAddress(const std::string& address, NodeId destination) = 0;
};

}  // namespace godwit::addresses
