#pragma once

#include <chrono>
#include <cstdint>

#include <sys/socket.h>

#include "base/function.h"
#include "platform/network/endpoint.h"
#include "platform/runtime/unique_descriptor.h"

namespace godwit::platform {

// Returns a non-blocking socket of `endpoint`'s family, or none, with errno set.
UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint);

// Sets TCP_NODELAY, and has the kernel reset the connection when the peer's host has not answered
// a SYN, data or a keepalive probe for `user_timeout`.
void ConfigureConnectionSocket(int socket, std::chrono::seconds user_timeout);

// The same, but the peer may keep its receive window closed for any time while its host answers.
// TCP_USER_TIMEOUT would reset such a connection too, so the kernel applies `timeout` only while
// there is no output. With output, the caller polls GetOutputState.
void ConfigurePausableSocket(int socket, std::chrono::seconds timeout);

// For a link within the cluster's network, on which a loss would otherwise stall every request for
// 200 ms, and each further loss for twice as long. The shorter timeout needs Linux 6.15.
void EnableEarlyRetransmission(int socket);

enum class OutputState : std::uint8_t {
  kAcknowledged,  // The kernel holds no output.
  kPending,
  kTimedOut,  // The peer's host has answered no retransmission or window probe for `timeout`.
};

OutputState GetOutputState(int socket, std::chrono::seconds timeout);

// Returns the number of consecutive retransmissions or probes that the peer's host has not
// answered.
int GetUnansweredSegmentCount(int socket);

enum class SegmentFilter : std::uint8_t { kNone, kDropSyn, kDropAll };

// Has the kernel discard the selected segments for `socket` without an answer, as a lossy link
// would. A listener also gets the segments for its port that belong to no connection.
void SetSegmentFilter(int socket, SegmentFilter filter);

// Returns true if an interface of this host has the address of `endpoint`.
bool IsLocalAddress(const Endpoint& endpoint);

// For options that cannot fail on an open TCP socket.
template <typename Value>
void SetSocketOption(int socket, int level, int name, Value value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

// Ends the traffic of each TCP socket of this process whose local endpoint `is_selected`, whichever
// thread owns it. The descriptors stay open.
void ShutDownSockets(Function<bool(const Endpoint&)> is_selected);

}  // namespace godwit::platform
