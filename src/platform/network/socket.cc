#include "platform/network/socket.h"

#include <algorithm>
#include <filesystem>

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace godwit::platform {
namespace {

constexpr int kUnansweredProbeCount = 3;
// TCP_RTO_MAX_MS. Before Linux 6.15 it does not exist, and window probes are up to 120 s apart.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMinRetransmissionTimeoutOption = 45;  // TCP_RTO_MIN_US.
constexpr int kMinRetransmissionTimeoutUs = 20'000;

int GetProbeIntervalSeconds(std::chrono::seconds timeout) {
  return std::max(static_cast<int>(timeout.count()) / (2 * kUnansweredProbeCount), 1);
}

void ConfigureKeepalive(int socket, std::chrono::seconds timeout) {
  SetSocketOption(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  SetSocketOption(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPIDLE,
                  std::max(static_cast<int>(timeout.count()) / 2, 1));
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPINTVL, GetProbeIntervalSeconds(timeout));
}

tcp_info ReadTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

UniqueDescriptor CreateTcpSocket(const Endpoint& endpoint) {
  return UniqueDescriptor(socket(endpoint.GetSocketAddress()->sa_family,
                                 SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void ConfigureConnectionSocket(int socket, std::chrono::seconds user_timeout) {
  ConfigureKeepalive(socket, user_timeout);
  SetSocketOption(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
                  static_cast<int>(user_timeout.count()) * 1000);
}

void ConfigurePausableSocket(int socket, std::chrono::seconds timeout) {
  ConfigureKeepalive(socket, timeout);
  SetSocketOption(socket, IPPROTO_TCP, TCP_KEEPCNT, kUnansweredProbeCount);
  SetSocketOption(socket, IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
                  GetProbeIntervalSeconds(timeout) * 1000);
}

void EnableEarlyRetransmission(int socket) {
  SetSocketOption(socket, IPPROTO_TCP, kMinRetransmissionTimeoutOption,
                  kMinRetransmissionTimeoutUs);
  SetSocketOption(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

OutputState GetOutputState(int socket, std::chrono::seconds timeout) {
  int queued_byte_count = 0;
  ioctl(socket, SIOCOUTQ, &queued_byte_count);
  if (queued_byte_count == 0) return OutputState::kAcknowledged;
  const bool is_silent =
      std::chrono::milliseconds(ReadTcpInfo(socket).tcpi_last_ack_recv) >= timeout &&
      GetUnansweredSegmentCount(socket) >= kUnansweredProbeCount;
  return is_silent ? OutputState::kTimedOut : OutputState::kPending;
}

int GetUnansweredSegmentCount(int socket) {
  const tcp_info info = ReadTcpInfo(socket);
  return std::max(info.tcpi_probes, info.tcpi_retransmits);
}

void SetSegmentFilter(int socket, SegmentFilter filter) {
  if (filter == SegmentFilter::kNone)
    return SetSocketOption(socket, SOL_SOCKET, SO_DETACH_FILTER, 0);
  constexpr std::uint32_t kFlagsOffset = 13;  // A filter's input starts with the TCP header.
  // It returns the number of bytes to keep.
  sock_filter program[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsOffset),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN, 0, 1), BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, filter == SegmentFilter::kDropAll ? 0 : UINT32_MAX)};
  SetSocketOption(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{std::size(program), program});
}

bool IsLocalAddress(const Endpoint& endpoint) {
  const Endpoint any_port = Endpoint::Parse(endpoint.GetAddress(), 0).value();
  const UniqueDescriptor socket = CreateTcpSocket(any_port);
  return bind(*socket, any_port.GetSocketAddress(), any_port.GetSocketAddressSize()) == 0;
}

void ShutDownSockets(Function<bool(const Endpoint&)> is_selected) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    int protocol = 0;
    socklen_t size = sizeof(protocol);
    if (getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
        protocol == IPPROTO_TCP && is_selected(Endpoint::GetLocalEndpoint(descriptor))) {
      shutdown(descriptor, SHUT_RDWR);
    }
  }
}

}  // namespace godwit::platform
