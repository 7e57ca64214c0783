#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "access/sid.h"

namespace godwit::access {

// Translates between the SIDs, Unix IDs and names of the cluster's users and groups. It answers
// from this node's replica, without waiting, and only on the event loop. An access check never
// calls it.
//
// An implementation knows neither well-known SIDs nor those of MakeUnixSid: callers handle them.
class IdentityMap {
 public:
  virtual ~IdentityMap() = default;

  virtual std::optional<UnixId> FindUnixId(const Sid& sid) const = 0;
  virtual std::optional<Sid> FindSidByUnixId(UnixId id) const = 0;

  virtual std::optional<std::string> FindName(const Sid& sid) const = 0;
  // Ignores letter case.
  virtual std::optional<Sid> FindSidByName(std::string_view name) const = 0;

  // Returns true for a user's account that no record makes an administrator.
  virtual bool IsOrdinaryUser(const Sid& /*sid*/) const { return false; }
};

}  // namespace godwit::access
