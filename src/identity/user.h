#pragma once

#include <string>

namespace godwit::identity {

// The SID distinguishes a user from a later one with the same name. A guest has neither.
struct User {
  std::string name;
  std::string sid;
};

}  // namespace godwit::identity
