#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "platform/network/endpoint.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/unique_descriptor.h"
#include "platform/tls/tls_context.h"

namespace godwit::platform {

struct CloseReason {
  enum class Kind : std::uint8_t {
    kOrderly,        // FIN or TLS close_notify.
    kReset,          // RST.
    kTimedOut,       // The peer's host has been unreachable for `user_timeout`.
    kConnectFailed,  // Refused or unreachable.
    kProtocolError,  // TLS failure, such as an untrusted certificate, or an oversized frame.
  };

  Kind kind = Kind::kOrderly;
  std::string message;
  bool is_refused = false;  // With kConnectFailed: the peer's host has answered.
};

// A connected socket without TLS, and the bytes of its streams that are outside the kernel.
struct DetachedSocket {
  UniqueDescriptor descriptor;
  std::string input;   // Starts at a frame, and precedes what the kernel has received.
  std::string output;  // Follows what the kernel has accepted.
};

struct ConnectionOptions {
  const TlsContext* tls = nullptr;                    // Null selects plain TCP.
  std::size_t max_frame_size = std::size_t{2} << 20;  // Of a received payload.
  std::optional<Endpoint> source;                     // Connect only. Port 0 selects any port.
  // The connection is reset when the peer's host has been unreachable for this long.
  std::chrono::seconds user_timeout = 60s;
  // Accept only. A peer that does not read keeps the connection while its host answers.
  bool can_peer_pause = false;
  // Four bytes that the peer may send between frames, as a big-endian number. They are ignored.
  std::optional<std::uint32_t> keepalive_header;
  // Its handshake precedes those that are queued, and it retransmits early.
  bool is_peer_link = false;
};

// A TCP connection, plain or TLS 1.3, that carries frames: a 4-byte big-endian length, then the
// payload. Its owner limits the time to connect and to authenticate.
//
// The destructor closes it in an orderly way, after sending as much of the unsent output as the
// socket accepts without blocking.
class Connection {
 public:
  // Its methods are called from the event loop, never inside a method of Connection. Each may
  // call any method of the connection or destroy it.
  class Handler {
   public:
    virtual ~Handler() = default;

    // The destination's kernel has accepted the connection. Connect only.
    virtual void HandleTcpConnected() {}
    // The TCP and TLS handshakes are complete. Precedes the first frame.
    virtual void HandleConnected() {}
    // `payload` is valid during the call, while the connection exists.
    virtual void HandleFrame(std::string_view payload) = 0;
    // More of a large frame has arrived. A pause defers the allocation of the buffer for its rest.
    virtual void HandleInputGrowth(std::size_t /*frame_size*/) {}
    // The unsent byte count has returned to zero.
    virtual void HandleDrained() {}
    // The last call. The socket is already closed.
    virtual void HandleClosed(const CloseReason& reason) = 0;
  };

  // These report failures through handler.HandleClosed.
  static std::unique_ptr<Connection> Accept(EventLoop& loop, UniqueDescriptor socket,
                                            const ConnectionOptions& options, Handler& handler);
  static std::unique_ptr<Connection> Accept(EventLoop& loop, DetachedSocket socket,
                                            const ConnectionOptions& options, Handler& handler);
  static std::unique_ptr<Connection> Connect(EventLoop& loop, const Endpoint& destination,
                                             const ConnectionOptions& options, Handler& handler);
  virtual ~Connection() = default;

  // Queues a frame and returns its `payload_size` bytes, which the caller fills before its next
  // call on any connection. Frames can be queued before HandleConnected; after the close they are
  // discarded. The queue is unbounded: see GetUnsentByteCount.
  virtual char* AllocateFrame(std::size_t payload_size) = 0;
  // Queues a frame whose payload is `head` followed by `tail`.
  void SendFrame(std::string_view head, std::string_view tail = {});
  // Returns the size of the queued output that the kernel has not accepted yet.
  virtual std::size_t GetUnsentByteCount() const = 0;
  // Adds what the kernel has accepted, and the peer has not acknowledged.
  virtual std::size_t CountUndeliveredBytes() const { return GetUnsentByteCount(); }
  // Returns the memory of the input and the unsent output.
  virtual std::size_t GetBufferedByteCount() const = 0;
  // Returns true if received input waits for a later iteration of the loop.
  virtual bool HasInputBacklog() const = 0;
  // Returns false while a retransmission or a window probe is unanswered. The peer's kernel answers
  // those, however slow its process is.
  virtual bool IsPeerHostAnswering() const { return false; }
  // Replaces ConnectionOptions::user_timeout until the peer's host has acknowledged all output.
  // Requires: ConnectionOptions::can_peer_pause.
  virtual void ExpectAcknowledgement(std::chrono::seconds /*timeout*/) {}

  // While paused, no frame and no orderly close is delivered. A reset is.
  virtual void PauseReading() = 0;
  virtual void ResumeReading() = 0;
  virtual void SetMaxFrameSize(std::size_t max_frame_size) = 0;

  // Ends the output after the queued frames. Input is still delivered.
  // Requires: the connection has no TLS, and no frame is queued afterwards.
  virtual void FinishOutput() = 0;
  // Makes the exit of the process reset the connection, instead of closing it in an orderly way.
  // The destructor is not affected.
  virtual void SetResetAtExit(bool should_reset) = 0;
  // Resets the connection and discards its unsent output. The handler gets no further call.
  virtual void Abort() = 0;
  // Ends this object's use of the socket, which stays open unless it was closed before. The handler
  // gets no further call. Requires: the connection has no TLS.
  virtual DetachedSocket Detach() = 0;

  virtual const Endpoint& GetLocalEndpoint() const = 0;
  virtual const Endpoint& GetRemoteEndpoint() const = 0;
  // Returns the node that the peer's verified certificate names. Requires: HandleConnected ran.
  virtual std::optional<NodeId> GetPeerNodeId() const = 0;
};

}  // namespace godwit::platform
