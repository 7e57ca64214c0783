#include "platform/network/tcp_repair.h"

#include <algorithm>
#include <vector>

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include "platform/network/netlink.h"
#include "platform/network/socket.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr int kBufferLockOption = 72;                 // SO_BUF_LOCK, since Linux 5.15.
constexpr std::uint32_t kMaxUserSegmentSize = 32767;  // The limit of TCP_MAXSEG.
// The peer discards a segment whose timestamp precedes an earlier one. The step is even, because
// the lowest bit selects the unit.
constexpr std::uint32_t kTimestampStep = 100;
constexpr std::size_t kMinBufferSize = std::size_t{128} << 10;
constexpr std::size_t kMaxRestoredSegmentSize = std::size_t{32} << 10;

// Makes system calls on one socket, and keeps the first error.
class RepairCalls {
 public:
  explicit RepairCalls(int socket) : socket_(socket) {}

  void Check(bool has_succeeded, std::string_view call) {
    if (!has_succeeded && error_.empty()) error_ = fmt::format("{}: {}", call, DescribeErrno());
  }

  template <typename Value>
  Value GetOption(int name) {
    Value value{};
    socklen_t size = sizeof(value);
    Check(getsockopt(socket_, IPPROTO_TCP, name, &value, &size) == 0, "getsockopt");
    return value;
  }

  void SetOption(int name, const auto& value, int level = IPPROTO_TCP) {
    Check(setsockopt(socket_, level, name, &value, sizeof(value)) == 0, "setsockopt");
  }

  std::size_t GetQueueSize(unsigned request) {
    int size = 0;
    Check(ioctl(socket_, request, &size) == 0, "ioctl");
    return size;
  }

  // Returns the contents of `queue`, and leaves it selected.
  std::string ReadQueue(int queue, unsigned size_request) {
    SetOption(TCP_REPAIR_QUEUE, queue);
    std::string bytes(GetQueueSize(size_request), '\0');
    if (bytes.empty()) return bytes;
    // The send queue starts with a whole segment, of which a part can be acknowledged.
    const std::size_t size = bytes.size();
    bytes.resize(queue == TCP_SEND_QUEUE ? size + UINT16_MAX : size);
    const ssize_t read_size = recv(socket_, bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
    Check(std::cmp_greater_equal(read_size, size), "recv");
    return HasFailed() ? "" : bytes.substr(read_size - size, size);
  }

  void SendBytes(std::string_view bytes) {
    while (!bytes.empty() && !HasFailed()) {
      const ssize_t size = send(socket_, bytes.data(),
                                std::min(bytes.size(), kMaxRestoredSegmentSize), MSG_NOSIGNAL);
      Check(size > 0, "send");
      bytes.remove_prefix(std::max<ssize_t>(size, 0));
    }
  }

  bool HasFailed() const { return !error_.empty(); }
  const std::string& GetError() const { return error_; }

 private:
  int socket_;
  std::string error_;
};

// Stops the transmission of new bytes, and returns the peer's window.
std::uint32_t CloseSendWindow(RepairCalls& calls) {
  auto window = calls.GetOption<tcp_repair_window>(TCP_REPAIR_WINDOW);
  const std::uint32_t size = std::exchange(window.snd_wnd, 0);
  calls.SetOption(TCP_REPAIR_WINDOW, window);
  return size;
}

void ExportOptions(RepairCalls& calls, const tcp_info& info, proto::TcpSocket& state) {
  state.set_max_segment_size(calls.GetOption<std::uint32_t>(TCP_MAXSEG));
  state.set_has_selective_acknowledgements((info.tcpi_options & TCPI_OPT_SACK) != 0);
  if ((info.tcpi_options & TCPI_OPT_TIMESTAMPS) != 0)
    state.set_timestamp(calls.GetOption<std::uint32_t>(TCP_TIMESTAMP));
  if ((info.tcpi_options & TCPI_OPT_WSCALE) != 0)
    state.set_window_scales(info.tcpi_snd_wscale | info.tcpi_rcv_wscale << 16);
  const auto window = calls.GetOption<tcp_repair_window>(TCP_REPAIR_WINDOW);
  state.set_window_update_sequence_number(window.snd_wl1);
  state.set_max_send_window(window.max_window);
  state.set_receive_window(window.rcv_wnd);
  state.set_receive_window_start(window.rcv_wup);
}

void ImportOptions(RepairCalls& calls, const proto::TcpSocket& state) {
  calls.SetOption(TCP_REPAIR_OPTIONS, tcp_repair_opt{TCPOPT_MAXSEG, state.max_segment_size()});
  if (state.has_selective_acknowledgements())
    calls.SetOption(TCP_REPAIR_OPTIONS, tcp_repair_opt{TCPOPT_SACK_PERMITTED, 0});
  if (state.has_window_scales())
    calls.SetOption(TCP_REPAIR_OPTIONS, tcp_repair_opt{TCPOPT_WINDOW, state.window_scales()});
  if (!state.has_timestamp()) return;
  calls.SetOption(TCP_REPAIR_OPTIONS, tcp_repair_opt{TCPOPT_TIMESTAMP, 0});
  calls.SetOption(TCP_TIMESTAMP, state.timestamp() + kTimestampStep);
}

// A restored socket has no round-trip estimate, so it would repeat a lost segment only after 3 s.
// Unacknowledged output is therefore transmitted again, if all of it can leave at once. Otherwise
// the socket would ignore the peer's segments, which can acknowledge more than it has sent.
void ImportOutput(RepairCalls& calls, const proto::TcpSocket& state) {
  const std::string& output = state.unacknowledged_output();
  const auto info = calls.GetOption<tcp_info>(TCP_INFO);
  const bool is_repeated =
      !output.empty() && output.size() <= std::min(state.send_window(),
                                                   info.tcpi_snd_cwnd * info.tcpi_snd_mss * 3 / 4);
  if (!is_repeated) calls.SendBytes(output);
  calls.SetOption(TCP_REPAIR_WINDOW,
                  tcp_repair_window{state.window_update_sequence_number(), state.send_window(),
                                    state.max_send_window(), state.receive_window(),
                                    state.receive_window_start()});
  calls.SetOption(TCP_REPAIR_QUEUE, int{TCP_NO_QUEUE});
  if (!is_repeated) return;
  calls.SetOption(TCP_NODELAY, 1);
  calls.SetOption(TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  calls.SendBytes(output);
  calls.SetOption(TCP_REPAIR, TCP_REPAIR_ON);
}

// An earlier connection with the same endpoints stays in the kernel for minutes if its end was not
// acknowledged. The client has since reused its port on another host, so that one is obsolete.
bool ConnectSocket(int socket, const Endpoint& local, const Endpoint& remote) {
  if (connect(socket, remote.GetSocketAddress(), remote.GetSocketAddressSize()) == 0) return true;
  if (errno != EADDRNOTAVAIL) return false;
  std::ignore = DestroyTcpConnection(local, remote);  // It can also have ended meanwhile.
  return connect(socket, remote.GetSocketAddress(), remote.GetSocketAddressSize()) == 0;
}

int ToBufferSize(std::size_t byte_count) { return static_cast<int>(byte_count + kMinBufferSize); }

}  // namespace

bool CanRepairSockets() {
  const UniqueDescriptor socket = CreateTcpSocket(Endpoint());
  RepairCalls calls(*socket);
  calls.SetOption(TCP_REPAIR, TCP_REPAIR_ON);
  return !calls.HasFailed();
}

Result<proto::TcpSocket, std::string> ExportSocket(DetachedSocket socket) {
  const int descriptor = *socket.descriptor;
  SetSocketOption(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1});
  // A segment that arrived between two of the calls would make their results inconsistent.
  SetSegmentFilter(descriptor, SegmentFilter::kDropAll);
  RepairCalls calls(descriptor);
  const auto info = calls.GetOption<tcp_info>(TCP_INFO);
  if (info.tcpi_state != TCP_ESTABLISHED) return Fail("the connection is closed");
  proto::TcpSocket state;
  state.set_local_endpoint(Endpoint::GetLocalEndpoint(descriptor).ToString());
  state.set_remote_endpoint(Endpoint::GetRemoteEndpoint(descriptor).ToString());
  calls.SetOption(TCP_REPAIR, TCP_REPAIR_ON);
  // While the send queue is selected, a pacing timer marks all of it as sent without transmitting
  // it. The peer would get those bytes only after the importer's retransmission timeout.
  state.set_send_window(CloseSendWindow(calls));
  const std::size_t unsent_size = calls.GetQueueSize(SIOCOUTQNSD);

  state.set_input(socket.input + calls.ReadQueue(TCP_RECV_QUEUE, SIOCINQ));
  state.set_receive_sequence_number(calls.GetOption<std::uint32_t>(TCP_QUEUE_SEQ));
  const std::string output = calls.ReadQueue(TCP_SEND_QUEUE, SIOCOUTQ);
  state.set_send_sequence_number(calls.GetOption<std::uint32_t>(TCP_QUEUE_SEQ) -
                                 static_cast<std::uint32_t>(output.size()));
  ExportOptions(calls, info, state);
  if (calls.HasFailed()) {
    calls.SetOption(TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
    return Fail(calls.GetError());
  }
  state.set_unacknowledged_output(output.substr(0, output.size() - unsent_size));
  state.set_unsent_output(output.substr(output.size() - unsent_size) + socket.output);
  return state;
}

Result<DetachedSocket, std::string> ImportSocket(proto::TcpSocket state) {
  const auto local = Endpoint::Parse(state.local_endpoint());
  const auto remote = Endpoint::Parse(state.remote_endpoint());
  if (!local || !remote) return Fail("an endpoint is invalid");
  DetachedSocket socket{CreateTcpSocket(*local), std::move(*state.mutable_input()),
                        std::move(*state.mutable_unsent_output())};
  const int descriptor = *socket.descriptor;
  RepairCalls calls(descriptor);
  calls.SetOption(IP_TRANSPARENT, 1, IPPROTO_IP);
  calls.SetOption(TCP_REPAIR, TCP_REPAIR_ON);
  // The segment size that the socket uses is computed in the connect.
  calls.SetOption(TCP_MAXSEG, std::min(state.max_segment_size(), kMaxUserSegmentSize));
  calls.SetOption(SO_RCVBUFFORCE, ToBufferSize(state.receive_window()), SOL_SOCKET);
  calls.SetOption(SO_SNDBUFFORCE, ToBufferSize(2 * state.unacknowledged_output().size()),
                  SOL_SOCKET);
  calls.SetOption(TCP_REPAIR_QUEUE, int{TCP_RECV_QUEUE});
  calls.SetOption(TCP_QUEUE_SEQ, state.receive_sequence_number());
  calls.SetOption(TCP_REPAIR_QUEUE, int{TCP_SEND_QUEUE});
  calls.SetOption(TCP_QUEUE_SEQ, state.send_sequence_number());
  if (calls.HasFailed()) return Fail(calls.GetError());

  // On the same host, the peer's segments reach the socket from the connect on.
  SetSegmentFilter(descriptor, SegmentFilter::kDropAll);
  calls.Check(bind(descriptor, local->GetSocketAddress(), local->GetSocketAddressSize()) == 0,
              "bind");
  calls.Check(ConnectSocket(descriptor, *local, *remote), "connect");
  ImportOptions(calls, state);
  ImportOutput(calls, state);
  if (calls.HasFailed()) return Fail(calls.GetError());
  SetSocketOption(descriptor, SOL_SOCKET, kBufferLockOption, 0);  // Restores automatic sizing.
  SetSegmentFilter(descriptor, SegmentFilter::kNone);
  return socket;
}

Result<DetachedSocket, std::string> ImportClosedSocket(proto::TcpSocket state) {
  state.set_max_segment_size(TCP_MSS_DEFAULT);
  auto socket = ImportSocket(std::move(state));
  if (socket) shutdown(*socket->descriptor, SHUT_RD);
  return socket;
}

void StartImportedSocket(const DetachedSocket& socket) {
  // This sends a window probe, whose answer acknowledges what the peer has received meanwhile.
  SetSocketOption(*socket.descriptor, IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF);
  // As for an accepted socket, or no later listener could bind the port.
  SetSocketOption(*socket.descriptor, SOL_SOCKET, SO_REUSEADDR, 1);
  SetSocketOption(*socket.descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
}

}  // namespace godwit::platform
