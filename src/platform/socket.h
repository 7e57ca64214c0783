#pragma once

#include <sys/socket.h>

#include "platform/endpoint.h"
#include "platform/unique_descriptor.h"

namespace godwit::platform {

// Returns a non-blocking socket of `endpoint`'s family, with TCP_NODELAY and a 60 s limit on the
// peer's silence. Accepted sockets inherit both. After a failure, errno has the cause.
UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint);

// For options that cannot fail on an open TCP socket.
template <typename Value>
void SetSocketOption(int socket, int level, int name, Value value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace godwit::platform
