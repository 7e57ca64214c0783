#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/status.h"
#include "frontend/smb/message_protection.h"
#include "platform/network/connection.h"

namespace godwit::frontend::smb {

// The requests of one frame, in plaintext.
struct RequestFrame {
  struct Request {
    Header header;
    std::size_t offset = 0;
    std::size_t size = 0;
    // The session whose key has verified the request's signature, or zero.
    std::uint64_t signing_session_id = 0;
  };

  std::string_view GetMessage(const Request& request) const {
    return GetBytes(bytes).substr(request.offset, request.size);
  }

  Buffer bytes;
  boost::container::small_vector<Request, 1> requests;  // At least one.
  std::uint64_t encrypting_session_id = 0;              // Zero if the frame was not encrypted.
};

using SocketFactory =
    Function<std::unique_ptr<platform::Connection>(platform::Connection::Handler&)>;

// Owns a connection's socket, and its sessions' keys and nonces. The commands above it exchange
// only plaintext frames, so this part can move to another thread, or with its socket to another
// node. It verifies protection; which protection a request needs is for the caller to decide.
class Transport final : private platform::Connection::Handler {
 public:
  // Keeps the responses within the 24-bit frame length.
  static constexpr std::size_t kMaxCompoundCharge = 128;

  // Each method may destroy the transport.
  class Handler {
   public:
    virtual ~Handler() = default;

    virtual void HandleRequests(RequestFrame frame) = 0;
    virtual void HandleSmb1Message(std::string_view message) = 0;
    // The socket's buffers have grown or drained.
    virtual void HandleBufferChange() = 0;
    // The last call. `protocol_error` is empty unless the client has violated the protocol.
    virtual void HandleClosed(std::string_view protocol_error) = 0;
  };

  Transport(SocketFactory create_socket, Handler& handler)
      : handler_(handler), socket_(create_socket(*this)) {}

  // For addresses and flow control; frames are sent with SendResponses.
  platform::Connection& GetSocket() { return *socket_; }

  void AddKeys(std::uint64_t session_id, SessionKeys keys);
  void RemoveKeys(std::uint64_t session_id) { keys_.erase(session_id); }

  // Sends `messages`, which their NextCommand fields link, as one frame. If `encrypting_session_id`
  // is zero, it signs in place those that have Header::kSigned and whose session has keys.
  void SendResponses(std::span<char> messages, std::uint64_t encrypting_session_id);

 private:
  void HandleFrame(std::string_view payload) override;
  void HandleInputGrowth() override { handler_.HandleBufferChange(); }
  void HandleDrained() override { handler_.HandleBufferChange(); }
  void HandleClosed(const platform::CloseReason& reason) override;

  SessionKeys* FindKeys(std::uint64_t session_id);
  bool DecryptFrame(std::string_view payload, RequestFrame& frame);
  void VerifySignatures(RequestFrame& frame);

  Handler& handler_;
  boost::unordered_flat_map<std::uint64_t, SessionKeys> keys_;  // By session ID.
  std::unique_ptr<platform::Connection> socket_;
};

}  // namespace godwit::frontend::smb
