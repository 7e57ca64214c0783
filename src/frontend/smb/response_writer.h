#pragma once

#include <cstddef>
#include <cstdint>

#include "frontend/smb/client_connection.h"

namespace godwit::frontend::smb {

// Collects the responses to one frame, and sends them in as few frames as interim responses allow.
class ResponseWriter {
 public:
  ResponseWriter(ClientConnection& connection, const RequestFrame& frame)
      : connection_(connection),
        encrypting_session_id_(frame.encrypting_session_id),
        is_compound_(frame.requests.size() > 1) {}

  // Returns the buffer to which the handler appends the body of the next response.
  Buffer& StartResponse();
  // Adds `header`, and replaces the body if its status has none. Returns the whole response.
  std::span<char> FinishResponse(Header header, bool is_last);
  // The responses so far have been passed to an open connection once GetSentSize reaches this.
  std::size_t GetFinishedSize() const { return finished_size_; }
  std::size_t GetSentSize() const { return sent_size_; }

  // These two leave an unfinished response in place, since a storage job may be writing to it.
  void SendFinishedResponses();
  // Sends it in a frame of its own, so that no client has to find it inside a compound.
  void SendInterimResponse(Header header);
  // As SendFinishedResponses, but passes on the buffer instead of a copy. Only the destructor and
  // SendFinishedResponses may follow.
  void SendLastResponses();

 private:
  ClientConnection& connection_;
  const std::uint64_t encrypting_session_id_;
  const bool is_compound_;
  Buffer output_;
  std::size_t sent_size_ = 0;
  std::size_t last_finished_offset_ = 0;
  std::size_t finished_size_ = 0;
};

}  // namespace godwit::frontend::smb
