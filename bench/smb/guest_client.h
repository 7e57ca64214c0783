#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "effects/wait_queue.h"
#include "frontend/smb/messages.h"
#include "platform/connection.h"

namespace godwit::bench {

namespace smb = frontend::smb;

// An anonymous SMB 2.1 session with one request in progress. A lost connection or an unexpected
// status ends the process with a message.
class GuestClient final : private platform::Connection::Handler {
 public:
  // Is called for each response.
  using Observer = Function<void(Time send_time, Time receive_time)>;

  GuestClient(platform::EventLoop& loop, const platform::Endpoint& server);

  void SetObserver(Observer observer) { observer_ = std::move(observer); }

  Task<> ConnectShare(std::string_view share);
  // Opens an existing file for reading and writing, and shares all access.
  Task<smb::FileId> OpenFile(std::string_view path);
  Task<> CloseFile(smb::FileId file_id);
  Task<> LockByte(smb::FileId file_id, std::uint64_t offset);
  Task<> UnlockByte(smb::FileId file_id, std::uint64_t offset);

 private:
  void HandleFrame(std::string_view payload) override;
  void HandleClosed(const platform::CloseReason& reason) override;

  Task<> SendNtlmMessage(std::uint32_t type, std::size_t flags_offset, Status expected_status);
  Task<> ChangeLock(smb::FileId file_id, std::uint64_t offset, std::uint32_t flags);
  // Sends the request before it returns.
  Task<> ExecuteRequest(smb::Command command, const smb::WireStructure auto& body,
                        std::string_view payload = {}, Status expected_status = Status::kSuccess);
  Task<> ReceiveResponse(Status expected_status);

  platform::EventLoop& loop_;
  std::unique_ptr<platform::Connection> connection_;
  Observer observer_;
  std::uint64_t next_message_id_ = 0;
  smb::Header response_header_{};
  std::string response_body_;
  WaitQueue response_arrival_;
};

}  // namespace godwit::bench
