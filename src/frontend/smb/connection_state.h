#pragma once

#include <memory>

#include "frontend/smb/client_connection.h"
#include "godwit/proto/smb_connection.pb.h"

namespace godwit::frontend::smb {

// Copies the protocol state of a frozen connection to a message, and back. A field that is added to
// ClientConnection, SmbSession or OpenState must be added here, or a move resets it.
class ConnectionState {
 public:
  // The result lacks the socket and the held frames.
  static proto::smb::Connection Export(ClientConnection& connection);

  // Returns the keys, which the new connection needs before its first frame.
  static std::unique_ptr<FrameCodec> CreateCodec(const proto::smb::Connection& state);
  // Also attaches the connection to its imported sessions.
  static void Import(const proto::smb::Connection& state, ClientConnection& connection);
};

}  // namespace godwit::frontend::smb
