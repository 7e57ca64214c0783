#pragma once

#include <string>

namespace godwit::addresses {

// This node's sessions, as far as they restrict the move of a public address.
class Clients {
 public:
  virtual ~Clients() = default;

  // Returns true while `address` has a session that cannot be handed over, or that DrainAddress is
  // still handing over.
  virtual bool IsPinned(const std::string& address) const = 0;

  // Returns true if `address` has no session. Otherwise it starts to hand them over, if all can be.
  virtual bool DrainAddress(const std::string& address) = 0;
};

}  // namespace godwit::addresses
