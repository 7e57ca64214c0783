#include "platform/socket.h"

#include <netinet/tcp.h>

namespace godwit::platform {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
// Bounds unacknowledged data as well as unanswered keepalive probes.
constexpr int kUserTimeoutMilliseconds = 60'000;

}  // namespace

UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint) {
  UniqueDescriptor result(socket(endpoint.GetSocketAddress()->sa_family,
                                 SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.IsOpen()) return result;
  SetSocketOption(*result, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(*result, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(*result, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  SetSocketOption(*result, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  SetSocketOption(*result, IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds);
  return result;
}

}  // namespace godwit::platform
