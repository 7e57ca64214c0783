#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "frontend/smb/wire/frame_codec.h"
#include "platform/network/client_socket.h"

namespace godwit::frontend::smb {

using SocketFactory = Function<platform::ClientSocket::Pointer(platform::ClientSocket::Decoder,
                                                               platform::ClientSocket::Handler&)>;

// A connection's socket and FrameCodec, which run on an I/O loop. The commands above it exchange
// only plaintext frames.
class Transport final : private platform::ClientSocket::Handler {
 public:
  // Each method may destroy the transport.
  class Handler {
   public:
    virtual ~Handler() = default;

    // The frame may have been decoded with keys that RemoveKeys has removed since.
    virtual void HandleRequests(std::unique_ptr<RequestFrame> frame) = 0;
    // The socket's buffers have grown or drained.
    virtual void HandleBufferChange() = 0;
    // As in ClientSocket::Handler. It must not destroy the transport.
    virtual std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit) = 0;
    // Must destroy the transport. `protocol_error` is empty unless the client has violated the
    // protocol.
    virtual void HandleClosed(std::string_view protocol_error) = 0;
  };

  Transport(SocketFactory create_socket, std::unique_ptr<FrameCodec> codec, Handler& handler);

  // For addresses and flow control; frames are sent with SendResponses.
  platform::ClientSocket& GetSocket() { return *socket_; }

  void AddKeys(std::uint64_t session_id, SessionKeys keys);
  void RemoveKeys(std::uint64_t session_id);

  // Sends `messages`, which their NextCommand fields link, as one frame. If `encrypting_session_id`
  // is zero, it signs those that have Header::kSigned and whose session has keys.
  void SendResponses(Buffer messages, std::uint64_t encrypting_session_id);

 private:
  void HandleBufferChange() override { handler_.HandleBufferChange(); }
  std::shared_ptr<void> ReserveFrame(std::size_t byte_count, Callback admit) override {
    return handler_.ReserveFrame(byte_count, std::move(admit));
  }
  void HandleClosed(const platform::CloseReason& reason) override;

  Handler& handler_;
  FrameCodec* codec_;  // The socket's decoder owns it, and only the I/O loop uses it.
  platform::ClientSocket::Pointer socket_;
};

}  // namespace godwit::frontend::smb
