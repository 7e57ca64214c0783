#include "platform/network/socket.h"

#include <algorithm>

#include <netinet/tcp.h>

namespace godwit::platform {

UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint) {
  return UniqueDescriptor(socket(endpoint.GetSocketAddress()->sa_family,
                                 SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void ConfigureConnectionSocket(int socket, std::chrono::seconds user_timeout) {
  const int timeout_seconds = static_cast<int>(user_timeout.count());
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE, std::max(timeout_seconds / 2, 1));
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, std::max(timeout_seconds / 6, 1));
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_seconds * 1000);
}

}  // namespace godwit::platform
