#pragma once

#include <cstdint>
#include <memory>

#include "bench/smb/smb_channel.h"

namespace godwit::bench {

// Keeps one user's SMB session: after a loss, the next request logs on to another server. It
// repeats requests that get kRetry, and resets a connection that does not answer, as Windows does.
class SmbConnector {
 public:
  using ChannelFactory = Function<std::shared_ptr<SmbChannel>(std::size_t server_index)>;

  // The default SessionTimeout of Windows.
  static constexpr Duration kResponseTimeout = 60s;

  // The first session is on the server with the index `client_id` modulo `server_count`.
  SmbConnector(Scheduler& scheduler, std::size_t server_count, ChannelFactory create_channel,
               std::uint32_t client_id, SmbCredentials credentials);

  // Starts the first session. Otherwise the first request does.
  Task<Status> Connect();
  // `handler` runs on each later session, before its other requests.
  void SetReconnectionHandler(Function<Task<>(SmbChannel&)> handler) {
    reconnection_handler_ = std::move(handler);
  }
  // Completes when there is a session, or after a timeout.
  Task<> AwaitSession();

  std::uint32_t GetLossCount() const { return replaced_count_ + (IsLost() ? 1 : 0); }
  bool IsLost() const { return channel_ && channel_->IsClosed(); }
  // Counts the compounds that got kRetry, or no response in time.
  std::uint32_t GetTimeoutCount() const { return timeout_count_; }
  std::uint32_t GetFailedLogonCount() const { return failed_logon_count_; }
  std::uint32_t GetBreakCount() const { return channel_ ? channel_->GetBreakCount() : 0; }

  // `max_wait` is how long the request may be queued, which extends kResponseTimeout.
  Task<SmbResponses> ExecuteCompound(SmbCompound compound,
                                     SmbChannel::InterimHandler interim_handler = nullptr,
                                     Duration max_wait = {});
  // Requires: the request is in progress.
  void CancelRequest(const smb::Header& interim_header) { channel_->CancelRequest(interim_header); }

 private:
  Task<Status> LogOn(SmbChannel& channel);

  Scheduler& scheduler_;
  std::size_t server_count_;
  ChannelFactory create_channel_;
  std::uint32_t client_id_;
  SmbCredentials credentials_;
  std::size_t server_index_;
  // Null before the first session. Its requests in progress share it.
  std::shared_ptr<SmbChannel> channel_;
  Function<Task<>(SmbChannel&)> reconnection_handler_;
  std::uint32_t replaced_count_ = 0;
  std::uint32_t timeout_count_ = 0;
  std::uint32_t failed_logon_count_ = 0;
  bool is_reconnecting_ = false;
  WaitQueue reconnection_end_;
};

}  // namespace godwit::bench
