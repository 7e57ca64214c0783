#pragma once

#include <chrono>

#include <sys/socket.h>

#include "platform/network/endpoint.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::platform {

// Returns a non-blocking socket of `endpoint`'s family, or none, with errno set.
UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint);

// Sets TCP_NODELAY, and has the kernel reset the connection when the peer's host has not answered
// a SYN, data or a keepalive probe for `user_timeout`.
void ConfigureConnectionSocket(int socket, std::chrono::seconds user_timeout);

// For options that cannot fail on an open TCP socket.
template <typename Value>
void SetSocketOption(int socket, int level, int name, Value value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace godwit::platform
