#pragma once

#include <string>

#include "base/status.h"

namespace godwit::client {

// Status::kSessionLost means that the outcome is unknown, or that no node could be reached.
struct Error {
  Status status;
  std::string message;  // Optional detail, for people.
};

}  // namespace godwit::client
