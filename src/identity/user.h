#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "access/sid.h"
#include "base/time.h"

namespace godwit::identity {

// The groups that a domain controller has certified at a logon.
struct DomainGroups {
  using Digest = std::array<std::uint64_t, 2>;

  explicit DomainGroups(std::vector<access::Sid> group_sids);

  std::vector<access::Sid> sids;
  Digest digest{};  // Of `sids`.
};

// The SID distinguishes a user from a later one with the same name. A guest has neither.
struct User {
  bool IsGuest() const { return sid.empty(); }

  std::string name;
  std::string sid;
  std::shared_ptr<const DomainGroups> domain_groups;  // Null unless a domain has authenticated it.
  std::optional<WallTime> expiry_time;                // Of its Kerberos ticket.
};

enum class LogonProtocol : std::uint8_t { kSmb, kNative };

struct LogonAttempt {
  std::string name;            // May be qualified with a domain.
  std::string client_address;  // host:port
};

// What a domain controller needs to verify an NTLMv2 logon.
struct NtlmExchange {
  std::string domain_name;
  std::string user_name;
  std::string challenge;
  std::string response;
};

struct NtlmProof {
  using Verifier = absl::FunctionRef<bool(std::string_view key)>;

  NtlmExchange exchange;
  // Returns true if the client has proven that it knows this NT hash.
  Verifier verify_nt_hash;
  // Returns true if the messages are intact under the session base key that a controller returned.
  Verifier verify_base_key;
};

}  // namespace godwit::identity
