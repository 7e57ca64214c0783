#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace godwit::frontend::smb {

enum class EncryptionMode : std::uint8_t {
  kOptional,   // Only clients that ask for it.
  kPreferred,  // Every client that can.
  kRequired,   // Refuses guests, and clients without a cipher.
};

// docs/smb.md lists these for users.
struct Options {
  bool requires_signing = true;
  // kRequired also protects the data of clients that cannot encrypt, by refusing them. Select it
  // for an untrusted network without SMB 2 devices or guests. See journal/smb-front-end.md.
  EncryptionMode encryption_mode = EncryptionMode::kPreferred;
  // Without leases and oplocks, clients see direct changes on the storage at once, and cache
  // little.
  bool has_leases = true;
  // A planned move takes a public address's connections along, if the daemon has the privilege.
  bool has_connection_moves = true;
  // Lets a session have several connections, which about doubles one client's large transfers. It
  // is off because Windows then takes four descriptors per desktop, and is untested. Turn it on for
  // a few workstations on a fast network. See journal/multichannel.md.
  bool has_multichannel = false;
  // The witness service, which tells a client at once that its node has failed. It is off because
  // it needs a further port, and a public address resets its clients anyway. Turn it on for Windows
  // servers that use a continuously available share. See journal/durable-handles.md.
  std::optional<std::uint16_t> witness_port;

  std::size_t max_connection_count = 12'000;  // Includes the native connections.
  std::size_t max_session_count = 256;        // Of one connection.
  // Both apply until a user has logged on, or a guest has connected to a share. The timeout also
  // applies after the last session has ended.
  Duration authentication_timeout = 20s;
  std::size_t max_unauthenticated_frame_size = std::size_t{16} << 10;
  std::size_t max_unsent_bytes = std::size_t{1} << 20;  // Reading stops beyond it.
};

}  // namespace godwit::frontend::smb
