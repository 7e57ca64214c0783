#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

#include "base/function.h"
#include "platform/network/connection.h"
#include "platform/runtime/io_loop.h"

namespace godwit::platform {

class ConnectionRegistry;

// An accepted Connection that runs on an IoLoop, as the owner loop sees it. System calls,
// cryptography and parsing happen there, so they can use another thread. All calls take effect in
// their order.
//
// The I/O loop reads ahead by at most kMaxReadAheadFrameCount frames, or kMaxReadAheadSize bytes
// and one frame. While the frame size is limited to kMaxLockstepFrameSize, as before a logon, it
// does not read ahead: a frame is decoded only after the owner has handled the previous one and is
// not paused. So new keys and a new limit apply to the next frame, even if that was pipelined.
class ClientSocket {
 public:
  // Also the most frames that one client starts before the others are served again.
  // journal/overload.md has its effect on latency and throughput.
  static constexpr std::size_t kMaxReadAheadFrameCount = 32;
  static constexpr std::size_t kMaxReadAheadSize = std::size_t{256} << 10;
  static constexpr std::size_t kMaxLockstepFrameSize = std::size_t{128} << 10;
  // Less unsent output counts as none, so that a small response needs no confirmation.
  static constexpr std::size_t kMinCountedOutputSize = std::size_t{32} << 10;

  // Runs on the I/O loop for each frame, and returns the callback that handles it on the owner
  // loop. That callback has the rights of a Handler's method.
  using Decoder = Function<Callback(std::string_view payload)>;
  // Runs on the I/O loop, while the Decoder exists.
  using Writer = Function<void(Connection& connection)>;

  // Its methods are called from the owner loop, never inside a method of ClientSocket. Each may
  // call any method of the socket or destroy it.
  class Handler {
   public:
    virtual ~Handler() = default;

    // The input has grown, or the output has drained.
    virtual void HandleBufferChange() = 0;
    // A frame above kMaxLockstepFrameSize has begun. Its rest stays in the kernel until `admit`
    // runs. The socket keeps the result until the frame is complete, and does not count the frame
    // in GetBufferedByteCount meanwhile. `admit` may run only until the result is destroyed. This
    // method must not destroy the socket.
    virtual std::shared_ptr<void> ReserveFrame(std::size_t /*byte_count*/, Callback admit) {
      admit();
      return nullptr;
    }
    // The last call.
    virtual void HandleClosed(const CloseReason& reason) = 0;
  };

  // Closes in an orderly way, after sending as much output as the kernel accepts.
  struct Closer {
    void operator()(ClientSocket* socket) const { socket->CloseAndDelete(); }
  };
  using Pointer = std::unique_ptr<ClientSocket, Closer>;

  // `registry` outlives the pointer.
  static Pointer Accept(IoLoop& loop, UniqueDescriptor socket, const ConnectionOptions& options,
                        ConnectionRegistry& registry, Decoder decoder, Handler& handler);
  static Pointer Accept(IoLoop& loop, DetachedSocket socket, const ConnectionOptions& options,
                        ConnectionRegistry& registry, Decoder decoder, Handler& handler);
  virtual ~ClientSocket() = default;

  // `writer` queues about `byte_count` bytes of frames.
  virtual void PostWriter(std::size_t byte_count, Writer writer) = 0;

  // These are as in Connection, but output counts as unsent until all of it has drained.
  virtual std::size_t GetUnsentByteCount() const = 0;
  virtual std::size_t GetBufferedByteCount() const = 0;
  virtual void PauseReading() = 0;
  virtual void ResumeReading() = 0;
  virtual void SetMaxFrameSize(std::size_t max_frame_size) = 0;
  virtual void Abort() = 0;
  virtual const Endpoint& GetLocalEndpoint() const = 0;
  virtual const Endpoint& GetRemoteEndpoint() const = 0;

  // Runs the earlier writers, delivers every frame that is decoded, even during a pause, and then
  // passes the result of Connection::Detach to `completion`. That is the last call, and may destroy
  // this object. It is omitted if Handler::HandleClosed or the destruction comes first.
  virtual void Detach(Function<void(DetachedSocket)> completion) = 0;

 private:
  virtual void CloseAndDelete() = 0;
};

}  // namespace godwit::platform
