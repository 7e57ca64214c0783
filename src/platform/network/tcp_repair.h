#pragma once

#include <string>

#include "base/status.h"
#include "godwit/proto/tcp_socket.pb.h"
#include "platform/network/connection.h"

// Moves an established connection between processes or hosts with Linux's TCP_REPAIR, unnoticed by
// its peer. The calls need CAP_NET_ADMIN. See journal/connection-moves.md.
namespace godwit::platform {

// Returns false if this process lacks the privilege.
bool CanRepairSockets();

// Closes `socket` without sending a segment. Until the connection is imported, the caller keeps
// this host from answering its segments with a reset. Fails, and resets the connection, unless that
// is established.
Result<proto::TcpSocket, std::string> ExportSocket(DetachedSocket socket);

// The result sends no new data before StartImportedSocket, and closing it until then sends no
// segment. The host need not have the local address yet. Ends any other socket with its endpoints.
Result<DetachedSocket, std::string> ImportSocket(proto::TcpSocket state);
// The same for a connection that has failed, of which `state` has only the endpoints. A read of the
// result finds the end of its input.
Result<DetachedSocket, std::string> ImportClosedSocket(proto::TcpSocket state);
// Requires: the host has the local address.
void StartImportedSocket(const DetachedSocket& socket);

}  // namespace godwit::platform
