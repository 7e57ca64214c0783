#pragma once

#include <cstddef>

#include "base/time.h"

namespace godwit::frontend::smb {

// docs/smb.md lists these for users.
struct Options {
  bool requires_signing = true;
  // Keeps file data private even if a client does not ask for that. Off because it excludes guests
  // and dialects before 3.1.1; turn it on for an untrusted network. See journal/smb-front-end.md.
  bool requires_encryption = false;

  std::size_t max_connection_count = 12'000;  // Includes the native connections.
  std::size_t max_session_count = 256;        // Of one connection.
  // Both apply until a user has logged on, or a guest has connected to a share.
  Duration authentication_timeout = 20s;
  std::size_t max_unauthenticated_frame_size = std::size_t{16} << 10;
  std::size_t max_unsent_bytes = std::size_t{1} << 20;  // Reading stops beyond it.
};

}  // namespace godwit::frontend::smb
