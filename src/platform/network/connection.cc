#include "platform/network/connection.h"

#include <limits>

#include <boost/endian/conversion.hpp>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "base/check.h"
#include "platform/network/output_monitor.h"
#include "platform/network/segmented_byte_queue.h"
#include "platform/network/socket.h"
#include "platform/runtime/byte_queue.h"
#include "platform/runtime/system_error.h"
#include "platform/tls/tls_session.h"

namespace godwit::platform {
namespace {

using Kind = CloseReason::Kind;
using QueueEnd = EventLoop::QueueEnd;

constexpr std::size_t kFrameHeaderSize = 4;
// The most that a connection receives, or encrypts, in one iteration of the loop. It keeps a bulk
// transfer from delaying other connections, and its buffers within the processor's cache.
constexpr std::size_t kChunkSize = std::size_t{256} << 10;

constexpr std::size_t kMinLargeFrameSize = std::size_t{16} << 10;

std::span<char> GetReceiveBuffer() {
  thread_local std::vector<char> buffer(kChunkSize);
  return buffer;
}

// Input flows from the socket through tls_ to input_, and output from output_ through tls_ to
// wire_output_. Without TLS, frames are queued in wire_output_ directly.
class TcpConnection final : public Connection, private EventLoop::Watcher {
 public:
  TcpConnection(EventLoop& loop, const ConnectionOptions& options, TlsSession::Role role,
                Handler& handler)
      : loop_(loop),
        handler_(handler),
        is_peer_link_(options.is_peer_link),
        keepalive_header_(options.keepalive_header),
        max_frame_size_(options.max_frame_size) {
    if (options.tls != nullptr) tls_.emplace(*options.tls, role, wire_output_);
  }

  ~TcpConnection() override {
    if (is_destroyed_ != nullptr) *is_destroyed_ = true;
    SetResetAtExit(false);
    if (state_ == State::kEstablished) SendFinalOutput();
    CloseSocket();
  }

  void StartAccepted(DetachedSocket socket, const ConnectionOptions& options) {
    socket_ = std::move(socket.descriptor);
    input_.AppendBytes(socket.input);
    wire_output_.AppendBytes(socket.output);
    if (options.can_peer_pause) {
      output_monitor_.emplace(loop_, *socket_, options.user_timeout,
                              [this] { ReportSocketError(ETIMEDOUT); });
    } else {
      ConfigureConnectionSocket(*socket_, options.user_timeout);
    }
    if (options.is_peer_link) EnableEarlyRetransmission(*socket_);
    local_endpoint_ = Endpoint::GetLocalEndpoint(*socket_);
    remote_endpoint_ = Endpoint::GetRemoteEndpoint(*socket_);
    state_ = State::kHandshaking;
    UpdateEventMask();
    if (!tls_) loop_.ScheduleBackgroundWork(*this);
  }

  void StartConnecting(const Endpoint& destination, const ConnectionOptions& options) {
    remote_endpoint_ = destination;
    socket_ = CreateTcpSocket(destination);
    if (socket_.IsOpen()) ConfigureConnectionSocket(*socket_, options.user_timeout);
    if (socket_.IsOpen() && options.is_peer_link) EnableEarlyRetransmission(*socket_);
    if (!socket_.IsOpen() || (options.source && !BindSource(*options.source)) ||
        (connect(*socket_, destination.GetSocketAddress(), destination.GetSocketAddressSize()) !=
             0 &&
         errno != EINPROGRESS)) {
      connect_error_ = errno;
      loop_.ScheduleFlush(*this);
      return;
    }
    local_endpoint_ = Endpoint::GetLocalEndpoint(*socket_);
    UpdateEventMask();
  }

  char* AllocateFrame(std::size_t payload_size) override {
    GODWIT_CHECK(payload_size <= std::numeric_limits<std::uint32_t>::max(),
                 "payload_size={} does not fit in a frame header", payload_size);
    const std::size_t size = kFrameHeaderSize + payload_size;
    char* const frame = tls_ ? output_.AllocateBytes(size) : wire_output_.AllocateBytes(size);
    boost::endian::store_big_u32(ToUnsigned(frame), static_cast<std::uint32_t>(payload_size));
    is_drain_pending_ = true;
    loop_.ScheduleFlush(*this);
    return frame + kFrameHeaderSize;
  }

  std::size_t GetUnsentByteCount() const override {
    return state_ == State::kClosed ? 0 : output_.GetSize() + wire_output_.GetSize();
  }

  std::size_t CountUndeliveredBytes() const override {
    int queued_count = 0;
    if (socket_.IsOpen()) ioctl(*socket_, SIOCOUTQ, &queued_count);
    return GetUnsentByteCount() + queued_count;
  }

  std::size_t GetBufferedByteCount() const override {
    return input_.GetCapacity() + GetUnsentByteCount();
  }

  bool HasInputBacklog() const override { return is_delivery_pending_; }

  void ExpectAcknowledgement(std::chrono::seconds timeout) override {
    if (socket_.IsOpen()) output_monitor_.value().ShortenTimeout(timeout);
  }

  bool IsPeerHostAnswering() const override {
    return socket_.IsOpen() && GetUnansweredSegmentCount(*socket_) == 0;
  }

  // The event mask changes only if input arrives during the pause, which saves two epoll_ctl calls.
  void PauseReading() override { is_paused_ = true; }

  void ResumeReading() override {
    if (std::exchange(is_paused_, false)) ScheduleDelivery();
  }

  void SetMaxFrameSize(std::size_t max_frame_size) override { max_frame_size_ = max_frame_size; }

  void FinishOutput() override {
    is_shutdown_pending_ = true;
    loop_.ScheduleFlush(*this);
  }

  void SetResetAtExit(bool should_reset) override {
    if (std::exchange(is_reset_at_exit_, should_reset) != should_reset && socket_.IsOpen())
      SetSocketOption(*socket_, SOL_SOCKET, SO_LINGER, linger{.l_onoff = should_reset});
  }

  void Abort() override {
    SetResetAtExit(true);
    CloseSocket();
  }

  DetachedSocket Detach() override {
    DetachedSocket socket{{}, std::string(input_.GetBytes()), std::string(wire_output_.GetBytes())};
    socket.descriptor = ReleaseSocket();
    return socket;
  }

  const Endpoint& GetLocalEndpoint() const override { return local_endpoint_; }
  const Endpoint& GetRemoteEndpoint() const override { return remote_endpoint_; }
  std::optional<NodeId> GetPeerNodeId() const override {
    return tls_ ? tls_->GetPeerNodeId() : std::nullopt;
  }

 private:
  enum class State : std::uint8_t { kConnecting, kHandshaking, kEstablished, kClosed };

  bool IsAwaitingHandshake() const { return tls_ && handshake_step_count_ == 0; }

  void HandleEvents(std::uint32_t events) override {
    const bool has_failed = (events & (EPOLLERR | EPOLLHUP)) != 0;
    if (state_ == State::kConnecting) {
      if (has_failed) return ReportConnectError(TakeSocketError());
      state_ = State::kHandshaking;
      ScheduleHandshakeStep();
      UpdateEventMask();
      return handler_.HandleTcpConnected();
    }
    // Clients time out and connect again, so a backlog of abandoned handshakes would never shrink.
    if ((events & EPOLLRDHUP) != 0 && IsAwaitingHandshake()) {
      return ReportClose(has_failed ? Kind::kReset : Kind::kOrderly,
                         "closed by the peer before the TLS handshake");
    }
    if ((events & EPOLLOUT) != 0) {
      is_send_blocked_ = false;
      loop_.ScheduleFlush(*this);
    }
    if ((events & EPOLLIN) == 0 && !has_failed) return;
    if (!is_paused_) return ReceiveInput();
    if (has_failed) return ReportSocketError(TakeSocketError());
    is_input_masked_ = true;
    UpdateEventMask();
  }

  void HandleFlush() override {
    if (state_ == State::kClosed) {
      output_ = {};
      wire_output_ = {};
      return;
    }
    if (connect_error_ != 0) return ReportConnectError(connect_error_);
    if (state_ == State::kConnecting) return;
    if (std::exchange(is_delivery_pending_, false)) {
      is_input_masked_ = false;
      if (!DeliverInput()) return;
    }
    SendOutput();
    if (send_error_ != 0) return ReportSocketError(send_error_);
    if (GetUnsentByteCount() == 0 && std::exchange(is_shutdown_pending_, false))
      shutdown(*socket_, SHUT_WR);
    if (output_monitor_) output_monitor_->HandleOutput();
    if (CanEncryptOutput()) loop_.ScheduleFlush(*this);
    UpdateEventMask();
    if (GetUnsentByteCount() == 0 && std::exchange(is_drain_pending_, false)) {
      handler_.HandleDrained();
    }
  }

  void ScheduleDelivery() {
    is_delivery_pending_ = true;
    loop_.ScheduleFlush(*this);
  }

  void ScheduleHandshakeStep() {
    // An unfinished handshake holds large buffers, so its second step precedes new handshakes.
    const bool is_urgent = is_peer_link_ || handshake_step_count_ == 1;
    loop_.ScheduleBackgroundWork(*this, is_urgent ? QueueEnd::kFront : QueueEnd::kBack);
  }

  // Runs one step of the handshake.
  void HandleBackgroundWork() override {
    if (state_ != State::kHandshaking) return;
    ++handshake_step_count_;
    if (tls_) {
      const ByteQueue ciphertext = std::exchange(input_, {});
      if (!DecryptInput(ciphertext.GetBytes())) return;
    }
    loop_.ScheduleFlush(*this);
    if (!tls_ || tls_->IsEstablished()) {
      state_ = State::kEstablished;
      if (!CallHandler([&] { handler_.HandleConnected(); })) return;
      DeliverInput();
    } else if (is_input_finished_) {
      ReportClose(Kind::kOrderly, "closed by the peer during the TLS handshake");
    }
  }

  void ReceiveInput() {
    // Input is read only after the earlier input was processed, which bounds input_.
    if (is_delivery_pending_ || (state_ == State::kHandshaking && !input_.IsEmpty())) return;
    // The rest of a large plaintext frame is received in the space reserved for it.
    const std::span<char> reserved = input_.ReserveBytes(0);
    const bool is_in_place = !tls_ && reserved.size() >= kChunkSize;
    const std::span<char> buffer = is_in_place ? reserved : GetReceiveBuffer();
    // A connection with a small frame limit, as before a logon, must not hold a whole chunk.
    const std::size_t max_size = std::clamp(max_frame_size_, kMinLargeFrameSize, kChunkSize);
    const ssize_t size = recv(*socket_, buffer.data(), std::min(buffer.size(), max_size), 0);
    if (size < 0) {
      if (errno != EAGAIN) ReportSocketError(errno);
      return;
    }
    is_input_finished_ |= size == 0;
    const std::string_view bytes(buffer.data(), size);
    if (state_ == State::kHandshaking) {
      input_.AppendBytes(bytes);
      return ScheduleHandshakeStep();
    }
    if (is_in_place) {
      input_.CommitBytes(size);
    } else if (!tls_) {
      input_.AppendBytes(bytes);
    } else if (!DecryptInput(bytes)) {
      return;
    }
    DeliverInput();
  }

  // This method and the next two return false if the connection was closed or destroyed.
  bool DecryptInput(std::string_view ciphertext) {
    if (const auto decrypted = tls_->DecryptInput(ciphertext, input_); !decrypted) {
      SendWireOutput();  // The alert, which tells the peer the cause.
      ReportClose(Kind::kProtocolError, decrypted.error());
      return false;
    }
    is_input_finished_ |= tls_->HasReceivedCloseNotify();
    return true;
  }

  bool DeliverInput() {
    if (state_ != State::kEstablished) return true;
    const Time deadline = loop_.GetTime() + EventLoop::kBacklogTimeLimit;
    while (!is_paused_ && input_.GetSize() >= kFrameHeaderSize) {
      const std::string_view bytes = input_.GetBytes();
      const std::size_t payload_size = boost::endian::load_big_u32(ToUnsigned(bytes));
      if (payload_size == keepalive_header_) {
        input_.ConsumeBytes(kFrameHeaderSize);
        continue;
      }
      if (payload_size > max_frame_size_) {
        ReportClose(Kind::kProtocolError, fmt::format("frame size={} exceeds max_frame_size={}",
                                                      payload_size, max_frame_size_));
        return false;
      }
      const std::size_t frame_size = kFrameHeaderSize + payload_size;
      if (bytes.size() < frame_size) {
        // The handler may pause for long, so the buffer must not retain the earlier frames.
        if (frame_size > kMinLargeFrameSize && input_.GetCapacity() > kChunkSize &&
            input_.ReserveBytes(0).size() < frame_size - bytes.size()) {
          ByteQueue remainder;
          remainder.AppendBytes(bytes);
          input_ = std::move(remainder);
        }
        if (frame_size > kMinLargeFrameSize &&
            !CallHandler([&] { handler_.HandleInputGrowth(frame_size); })) {
          return false;
        }
        // One allocation holds the rest of a large frame and the later bytes of its last chunk.
        if (frame_size > kChunkSize && !is_paused_)
          input_.ReserveBytes(frame_size - bytes.size() + kChunkSize);
        break;
      }
      const std::string_view payload = bytes.substr(kFrameHeaderSize, payload_size);
      if (!CallHandler([&] { handler_.HandleFrame(payload); })) return false;
      input_.ConsumeBytes(frame_size);
      if (!input_.IsEmpty() && loop_.GetTime() >= deadline) {
        ScheduleDelivery();
        return true;
      }
    }
    if (is_paused_ || !is_input_finished_) return true;
    ReportClose(Kind::kOrderly, "closed by the peer");
    return false;
  }

  bool CallHandler(auto call) {
    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    call();
    if (is_destroyed) return false;
    is_destroyed_ = nullptr;
    return state_ != State::kClosed;
  }

  bool CanSend() const { return !is_send_blocked_ && send_error_ == 0; }
  bool CanEncryptOutput() const {
    return CanSend() && state_ == State::kEstablished && !output_.IsEmpty();
  }

  // Sends at most one chunk.
  void SendOutput() {
    if (CanEncryptOutput() && wire_output_.GetSize() < kChunkSize) {
      std::string_view chunk = output_.GetFirstSegment();
      // A small remainder is not worth a system call of its own.
      if (chunk.size() > kChunkSize + kChunkSize / 16) chunk = chunk.substr(0, kChunkSize);
      tls_->EncryptOutput(chunk);
      output_.ConsumeBytes(chunk.size());
    }
    if (CanSend()) SendWireOutput();
  }

  void SendWireOutput() {
    if (wire_output_.IsEmpty()) return;
    const std::string_view bytes = wire_output_.GetBytes();
    const ssize_t size = send(*socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) send_error_ = errno;
    if (size > 0) wire_output_.ConsumeBytes(size);
    is_send_blocked_ = !wire_output_.IsEmpty();
  }

  void SendFinalOutput() {
    is_send_blocked_ = false;
    while (CanEncryptOutput()) SendOutput();
    if (!output_.IsEmpty()) return;
    if (tls_) tls_->SendCloseNotify();
    SendWireOutput();
  }

  bool BindSource(const Endpoint& source) {
    // Lets connect() choose the port, which then has to be unique per destination only.
    SetSocketOption(*socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    return bind(*socket_, source.GetSocketAddress(), source.GetSocketAddressSize()) == 0;
  }

  void UpdateEventMask() {
    std::uint32_t mask = EPOLLERR;
    if (state_ == State::kConnecting || is_send_blocked_) mask |= EPOLLOUT;
    if (state_ != State::kConnecting && !is_input_masked_) mask |= EPOLLIN;
    if (IsAwaitingHandshake()) mask |= EPOLLRDHUP;
    if (std::exchange(event_mask_, mask) != mask) loop_.WatchDescriptor(*socket_, mask, *this);
  }

  int TakeSocketError() {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(*socket_, SOL_SOCKET, SO_ERROR, &error, &size);
    return error == 0 ? ECONNRESET : error;
  }

  UniqueDescriptor ReleaseSocket() {
    if (output_monitor_) output_monitor_->Stop();
    loop_.UnwatchDescriptor(*socket_);
    state_ = State::kClosed;
    return std::move(socket_);
  }

  void CloseSocket() { ReleaseSocket(); }

  // The handler may destroy the connection, so the caller returns without touching it.
  void ReportClose(Kind kind, std::string message) {
    CloseSocket();
    handler_.HandleClosed({kind, std::move(message)});
  }

  void ReportConnectError(int error) {
    CloseSocket();
    handler_.HandleClosed({Kind::kConnectFailed, DescribeErrno(error), error == ECONNREFUSED});
  }

  void ReportSocketError(int error) {
    const bool is_reset = error == ECONNRESET || error == EPIPE;
    if (!is_reset) SetResetAtExit(true);
    ReportClose(is_reset ? Kind::kReset : Kind::kTimedOut, DescribeErrno(error));
  }

  EventLoop& loop_;
  Handler& handler_;
  UniqueDescriptor socket_;
  State state_ = State::kConnecting;
  const bool is_peer_link_;
  const std::optional<std::uint32_t> keepalive_header_;
  bool is_paused_ = false;
  bool is_input_masked_ = false;
  bool is_input_finished_ = false;
  bool is_delivery_pending_ = false;
  bool is_drain_pending_ = false;
  bool is_shutdown_pending_ = false;
  bool is_send_blocked_ = false;
  bool is_reset_at_exit_ = false;
  std::uint32_t event_mask_ = 0;
  std::uint32_t handshake_step_count_ = 0;
  int connect_error_ = 0;
  int send_error_ = 0;
  bool* is_destroyed_ = nullptr;  // Points into CallHandler's frame while it runs.
  std::size_t max_frame_size_;
  ByteQueue input_;  // Ciphertext during a TLS handshake, otherwise frames.
  SegmentedByteQueue output_;
  ByteQueue wire_output_;
  std::optional<TlsSession> tls_;
  std::optional<OutputMonitor> output_monitor_;
  Endpoint local_endpoint_;
  Endpoint remote_endpoint_;
};

}  // namespace

std::unique_ptr<Connection> Connection::Accept(EventLoop& loop, UniqueDescriptor socket,
                                               const ConnectionOptions& options, Handler& handler) {
  return Accept(loop, DetachedSocket{std::move(socket)}, options, handler);
}

std::unique_ptr<Connection> Connection::Accept(EventLoop& loop, DetachedSocket socket,
                                               const ConnectionOptions& options, Handler& handler) {
  auto connection =
      std::make_unique<TcpConnection>(loop, options, TlsSession::Role::kServer, handler);
  connection->StartAccepted(std::move(socket), options);
  return connection;
}

std::unique_ptr<Connection> Connection::Connect(EventLoop& loop, const Endpoint& destination,
                                                const ConnectionOptions& options,
                                                Handler& handler) {
  auto connection =
      std::make_unique<TcpConnection>(loop, options, TlsSession::Role::kClient, handler);
  connection->StartConnecting(destination, options);
  return connection;
}

void Connection::SendFrame(std::string_view head, std::string_view tail) {
  char* const payload = AllocateFrame(head.size() + tail.size());
  head.copy(payload, head.size());
  tail.copy(payload + head.size(), tail.size());
}

}  // namespace godwit::platform
