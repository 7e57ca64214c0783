#include "platform/network/listener.h"

#include <limits>

#include <fmt/format.h>
#include <linux/filter.h>

#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr int kBacklog = std::numeric_limits<int>::max();  // Capped by net.core.somaxconn.
constexpr int kMaxAcceptCountPerIteration = 32;
constexpr Duration kRetryDelay = 50ms;

// The filter selects the second socket of the SO_REUSEPORT group; without one, the first is used.
void EnableTakeover(int socket) {
  sock_filter select_second[] = {BPF_STMT(BPF_RET | BPF_K, 1)};
  SetSocketOption(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{1, select_second});
}

}  // namespace

Result<std::unique_ptr<Listener>, std::string> Listener::Listen(EventLoop& loop,
                                                                const Endpoint& endpoint,
                                                                AcceptHandler handler,
                                                                Binding binding) {
  UniqueDescriptor socket = CreateTcpSocket(endpoint);
  if (socket.IsOpen()) {
    SetSocketOption(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
    SetSocketOption(*socket, SOL_SOCKET, SO_REUSEPORT, int{binding == Binding::kTakeover});
    SetSocketOption(*socket, IPPROTO_IP, IP_FREEBIND, int{binding == Binding::kTakeover});
  }
  if (!socket.IsOpen() ||
      bind(*socket, endpoint.GetSocketAddress(), endpoint.GetSocketAddressSize()) != 0 ||
      listen(*socket, kBacklog) != 0) {
    const std::string cause = DescribeErrno();
    return Fail(fmt::format("cannot listen on {}: {}", endpoint.ToString(), cause));
  }
  if (binding == Binding::kTakeover) EnableTakeover(*socket);
  std::unique_ptr<Listener> listener(new Listener(loop, std::move(socket), std::move(handler)));
  if (binding == Binding::kExclusive) listener->StartAccepting();
  return listener;
}

Listener::Listener(EventLoop& loop, UniqueDescriptor socket, AcceptHandler handler)
    : loop_(loop), socket_(std::move(socket)), handler_(std::move(handler)), retry_timer_(loop) {}

Listener::~Listener() { loop_.UnwatchDescriptor(*socket_); }

Endpoint Listener::GetLocalEndpoint() const { return Endpoint::GetLocalEndpoint(*socket_); }

void Listener::StartAccepting() { loop_.WatchDescriptor(*socket_, EPOLLIN, *this); }

void Listener::SetFilter(SegmentFilter filter) {
  SetSegmentFilter(*socket_, filter);
  while (filter == SegmentFilter::kDropAll && AcceptConnection()) continue;
}

void Listener::HandleEvents(std::uint32_t /*events*/) {
  for (int count = 0; count < kMaxAcceptCountPerIteration && AcceptConnection(); ++count) continue;
}

bool Listener::AcceptConnection() {
  UniqueDescriptor socket(accept4(*socket_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.IsOpen()) {
    handler_(std::move(socket));
    return true;
  }
  if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
    // The connection stays in the backlog, so epoll would report it again at once.
    loop_.UnwatchDescriptor(*socket_);
    retry_timer_.Start(kRetryDelay, [this] { StartAccepting(); });
  }
  return false;
}

}  // namespace godwit::platform
