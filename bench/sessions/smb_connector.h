#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "bench/smb/smb_channel.h"

namespace godwit::bench {

// Keeps one user's SMB session: after a loss, the next request logs on to another server. It
// repeats requests that get kRetry, as Windows does.
class SmbConnector {
 public:
  // `servers` outlives the connector. The first session is on `client_id` modulo their count.
  SmbConnector(platform::EventLoop& loop, std::span<const platform::Endpoint> servers,
               std::uint32_t client_id, SmbCredentials credentials);

  // Starts the first session.
  Task<Status> Connect();

  std::uint32_t GetLossCount() const { return replaced_count_ + (IsLost() ? 1 : 0); }
  bool IsLost() const { return channel_->IsClosed(); }

  Task<SmbResponses> ExecuteCompound(SmbCompound compound,
                                     SmbChannel::InterimHandler interim_handler = nullptr);
  // Requires: the request is in progress.
  void CancelRequest(const smb::Header& interim_header) { channel_->CancelRequest(interim_header); }

 private:
  Task<> Reconnect();

  platform::EventLoop& loop_;
  std::span<const platform::Endpoint> servers_;
  std::uint32_t client_id_;
  SmbCredentials credentials_;
  std::size_t server_index_;
  std::shared_ptr<SmbChannel> channel_;  // Its requests in progress share it.
  std::uint32_t replaced_count_ = 0;
  bool is_reconnecting_ = false;
  WaitQueue reconnection_end_;
};

}  // namespace godwit::bench
