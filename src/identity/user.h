#pragma once

#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

namespace godwit::identity {

// The SID distinguishes a user from a later one with the same name. A guest has neither.
struct User {
  bool IsGuest() const { return sid.empty(); }

  std::string name;
  std::string sid;
};

struct LogonAttempt {
  std::string name;            // May be qualified with a domain.
  std::string client_address;  // host:port
};

// Returns true if the client has proven that it knows `nt_hash`.
using NtHashVerifier = absl::FunctionRef<bool(std::string_view nt_hash)>;

}  // namespace godwit::identity
