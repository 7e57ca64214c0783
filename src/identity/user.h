#pragma once

#include <string>

#include "base/time.h"

namespace godwit::identity {

// Hides whether the user exists, and limits the rate of a client that repeats a wrong password.
inline constexpr Duration kLogonFailureDelay = 250ms;

// The SID distinguishes a user from a later one with the same name. A guest has neither.
struct User {
  std::string name;
  std::string sid;
};

struct NtCredential {
  User user;
  std::string nt_hash;
};

}  // namespace godwit::identity
