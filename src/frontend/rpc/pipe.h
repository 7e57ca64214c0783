#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace godwit::frontend::rpc {

// The server's end of the named pipe srvsvc: connection-oriented DCE/RPC (C706, chapter 12) in
// message mode. The SMB session authenticates and protects it. It does no I/O.
class Pipe {
 public:
  struct Message {
    std::string bytes;
    bool is_complete = true;  // Otherwise the next read continues it.
  };

  // Returns false if the input is invalid or over a limit, or if an earlier response is unread.
  // Every later write then fails too.
  [[nodiscard]] bool WriteBytes(std::string_view bytes, std::span<const std::string> share_names);
  // Returns nullopt if there is no output.
  std::optional<Message> ReadMessage(std::size_t max_size);

  std::size_t GetBufferedByteCount() const;

 private:
  struct PduHeader;

  bool HandlePdu(const PduHeader& header, std::string_view body,
                 std::span<const std::string> share_names);
  bool HandleBind(const PduHeader& header, std::string_view body);
  bool HandleRequest(const PduHeader& header, std::string_view body,
                     std::span<const std::string> share_names);
  void QueuePdu(PduHeader header, std::string_view body);

  std::string input_;      // An incomplete PDU.
  std::string arguments_;  // Of the request whose fragments are arriving.
  std::deque<std::string> output_;
  std::optional<std::uint16_t> context_id_;  // Of the latest binding to srvsvc.
  std::size_t max_fragment_size_ = 0;        // Of a response.
  bool is_broken_ = false;
};

}  // namespace godwit::frontend::rpc
