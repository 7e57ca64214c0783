#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "frontend/rpc/fault.h"

namespace godwit::proto::smb {
class Pipe;
}  // namespace godwit::proto::smb

namespace godwit::frontend::rpc {

enum class Service : std::uint8_t {
  kSrvsvc,
  kLsarpc,
  kDssetup,
  kWkssvc,
  kEndpointMapper,
  kWitness
};

// Returns the first service of the pipe `name`, which is in any letter case.
std::optional<Service> FindService(std::string_view name);

// The server's end of a named pipe: connection-oriented DCE/RPC (C706, chapter 12) in
// message mode. The SMB session authenticates and protects it. It does no I/O.
class Pipe {
 public:
  struct Message {
    std::string bytes;
    bool is_complete = true;  // Otherwise the next read continues it.
  };

  struct Call {
    Service service{};
    std::uint16_t operation = 0;
    std::string arguments;
  };

  // Clients can bind to every service that has the pipe of `service`.
  explicit Pipe(Service service) : service_(service) {}

  // Returns false if the input is invalid or over a limit, or if an earlier call is in progress or
  // its response is unread. Every later write then fails too.
  [[nodiscard]] bool WriteBytes(std::string_view bytes);
  // Returns the call whose last fragment was just written, if any. CompleteCall must follow.
  std::optional<Call> TakeCall() { return std::exchange(call_, std::nullopt); }
  void CompleteCall(const CallResult& result);
  // Returns nullopt if there is no output.
  std::optional<Message> ReadMessage(std::size_t max_size);

  std::size_t GetBufferedByteCount() const;

  // For a move of the connection. Requires: no call is in progress.
  void ExportState(proto::smb::Pipe& state) const;
  void ImportState(const proto::smb::Pipe& state);

 private:
  struct PduHeader;
  struct CallId {
    std::uint32_t id = 0;
    std::uint16_t context_id = 0;
  };

  bool HandlePdu(const PduHeader& header, std::string_view body);
  bool HandleBind(const PduHeader& header, std::string_view body);
  bool HandleRequest(const PduHeader& header, std::string_view body);
  void QueuePdu(PduHeader header, std::string_view body);

  Service service_;
  std::string input_;      // An incomplete PDU.
  std::string arguments_;  // Of the request whose fragments are arriving.
  std::optional<Call> call_;
  std::optional<CallId> unanswered_call_;
  std::deque<std::string> output_;
  std::map<std::uint16_t, Service> bindings_;  // By context ID; the latest of each service.
  std::size_t max_fragment_size_ = 0;          // Of a response.
  bool is_broken_ = false;
};

}  // namespace godwit::frontend::rpc
