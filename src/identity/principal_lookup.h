#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "access/sid.h"
#include "base/task.h"

namespace godwit::identity {

enum class PrincipalType : std::uint8_t { kUser, kGroup, kWellKnown };

struct Principal {
  access::Sid sid;
  std::string name;  // DOMAIN\NAME, unless it is a local account or a well-known name without one.
  PrincipalType type{};
};

using PrincipalList = std::vector<std::optional<Principal>>;

// Translates between names and SIDs for people. It can wait a few seconds for a domain controller,
// so no access check uses it.
class PrincipalLookup {
 public:
  virtual ~PrincipalLookup() = default;

  // Returns one element per text, which is a SID or a name in any letter case.
  virtual Task<PrincipalList> FindPrincipals(std::vector<std::string> texts) = 0;

  // Returns the cluster's own domain, and then the one that it has joined, if any. A name is that
  // of NetBIOS, and `type` means nothing.
  virtual std::vector<Principal> ListDomains() const = 0;
};

}  // namespace godwit::identity
