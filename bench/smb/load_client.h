#pragma once

#include <string_view>

#include "bench/smb/smb_channel.h"

namespace godwit::bench {

// One connection. A lost connection or a failed request ends the process with a message.
class LoadClient {
 public:
  // Is called for each response.
  using Observer = Function<void(Time send_time, Time receive_time)>;

  LoadClient(platform::EventLoop& loop, const platform::Endpoint& server)
      : loop_(loop), channel_(loop, server) {}

  void SetObserver(Observer observer) { observer_ = std::move(observer); }

  Task<> ConnectShare(SmbCredentials credentials, std::string_view share);
  // See SmbChannel::BindSession.
  Task<> BindSession(SmbCredentials credentials, const LoadClient& first,
                     std::uint16_t channel_index);
  // Opens an existing file for reading and writing, and shares all access.
  Task<smb::FileId> OpenFile(std::string_view path);
  Task<> CloseFile(smb::FileId file_id);
  Task<> LockByte(smb::FileId file_id, std::uint64_t offset);
  Task<> UnlockByte(smb::FileId file_id, std::uint64_t offset);
  // Any number of these two can be in progress. A read must return `expected`.
  Task<> WriteBlock(smb::FileId file_id, std::uint64_t offset, std::string_view data);
  Task<> ReadBlock(smb::FileId file_id, std::uint64_t offset, std::string_view expected);

 private:
  Task<SmbResponse> ExecuteTransfer(std::string_view operation_name, SmbCompound compound);
  Task<> ChangeLock(smb::FileId file_id, std::uint64_t offset, std::uint32_t flags);
  Task<> ExpectSuccess(std::string_view operation_name, Task<Status> operation);

  platform::EventLoop& loop_;
  SmbChannel channel_;
  Observer observer_;
};

}  // namespace godwit::bench
