#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "base/status.h"
#include "frontend/smb/wire/message_protection.h"
#include "platform/network/connection.h"

namespace godwit::frontend::smb {

// The requests of one frame, in plaintext.
struct RequestFrame {
  // Keeps the responses within the 24-bit frame length.
  static constexpr std::size_t kMaxCompoundCharge = 128;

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

  // Fills `requests`. The error is the cause of a reset.
  Result<void, std::string_view> SplitRequests();

  Buffer bytes;
  boost::container::small_vector<Request, 1> requests;  // Empty for an SMB1 message.
  std::uint64_t encrypting_session_id = 0;              // Zero if the frame was not encrypted.
};

// Converts between a connection's frames and plaintext, with its sessions' keys and nonces. It
// verifies protection; which protection a request needs is for the caller to decide.
class FrameCodec {
 public:
  void AddKeys(std::uint64_t session_id, SessionKeys keys);
  void RemoveKeys(std::uint64_t session_id) { keys_.erase(session_id); }

  // The error is the cause of a reset, and has static storage.
  Result<void, std::string_view> DecodeRequests(std::string_view payload, RequestFrame& frame);
  // See Transport::SendResponses.
  void SendResponses(std::span<char> messages, std::uint64_t encrypting_session_id,
                     platform::Connection& connection);

 private:
  SessionKeys* FindKeys(std::uint64_t session_id);
  bool DecryptFrame(std::string_view payload, RequestFrame& frame);
  void VerifySignatures(RequestFrame& frame);

  boost::container::small_flat_map<std::uint64_t, SessionKeys, 1> keys_;  // By session ID.
};

}  // namespace godwit::frontend::smb
