#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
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

// What a server outside a domain reports as its domain's name.
inline constexpr std::string_view kWorkgroupName = "WORKGROUP";

struct JoinedDomain {
  access::Sid sid;
  std::string name;  // Of NetBIOS.
  std::string dns_name;
  std::string forest_name;
};

// Translates between names and SIDs for people. It can wait a few seconds for a domain controller,
// so no access check uses it.
class PrincipalLookup {
 public:
  virtual ~PrincipalLookup() = default;

  // Returns one element per text, which is a SID or a name in any letter case.
  virtual Task<PrincipalList> FindPrincipals(std::vector<std::string> texts) = 0;

  // The prefix of the SIDs that the cluster generates.
  virtual access::Sid GetLocalDomainSid() const = 0;
  virtual std::optional<JoinedDomain> FindJoinedDomain() const = 0;
};

}  // namespace godwit::identity
