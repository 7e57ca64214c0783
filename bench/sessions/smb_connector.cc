#include "bench/sessions/smb_connector.h"

#include <algorithm>

#include "bench/sessions/protocol_session.h"

namespace godwit::bench {
namespace {

// Both for a reconnection and for a request that gets kRetry.
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kConnectRetryDelay = 10ms;
// The delay between logons doubles up to this.
constexpr Duration kMaxLogonDelay = 640ms;

bool HasStatus(const SmbResponses& responses, Status status) {
  return std::ranges::find(responses, status, &SmbResponse::status) != responses.end();
}

}  // namespace

SmbConnector::SmbConnector(Scheduler& scheduler, std::size_t server_count,
                           ChannelFactory create_channel, std::uint32_t client_id,
                           SmbCredentials credentials)
    : scheduler_(scheduler),
      server_count_(server_count),
      create_channel_(std::move(create_channel)),
      client_id_(client_id),
      credentials_(std::move(credentials)),
      server_index_(client_id % server_count),
      reconnection_end_(scheduler) {}

Task<Status> SmbConnector::Connect() {
  channel_ = create_channel_(server_index_);
  return LogOn(*channel_);
}

Task<SmbResponses> SmbConnector::ExecuteCompound(SmbCompound compound,
                                                 SmbChannel::InterimHandler interim_handler,
                                                 Duration max_wait) {
  if (!channel_ || IsLost()) co_await AwaitSession();
  const std::shared_ptr<SmbChannel> channel = channel_;
  bool has_timed_out = false;
  const auto count_timeout = [&] { timeout_count_ += std::exchange(has_timed_out, true) ? 0 : 1; };
  const Time deadline = scheduler_.GetTime() + kRetryTimeout;
  Timer timer(scheduler_);
  while (true) {
    timer.Start(kResponseTimeout + max_wait, [&] {
      count_timeout();
      channel->Close();
    });
    SmbResponses responses = co_await channel->ExecuteCompound(compound, [&](const auto& header) {
      if (interim_handler) interim_handler(header);
    });
    timer.Cancel();
    if (HasStatus(responses, Status::kRetry)) count_timeout();
    if (HasStatus(responses, Status::kSessionLost)) channel->Close();
    // A compound is repeated only if it has neither taken effect nor left its file open.
    const bool is_repeatable =
        responses.front().status == Status::kRetry ||
        (HasStatus(responses, Status::kRetry) && responses.back().status == Status::kSuccess &&
         responses.back().GetHeader().GetCommand() == smb::Command::kClose);
    if (!is_repeatable || scheduler_.GetTime() >= deadline) co_return responses;
    co_await SleepFor(scheduler_, kConnectRetryDelay);
  }
}

Task<Status> SmbConnector::LogOn(SmbChannel& channel) {
  Timer timer(scheduler_);
  timer.Start(kResponseTimeout, [&channel] { channel.Close(); });
  co_return co_await channel.ConnectShare(credentials_, kShareName);
}

Task<> SmbConnector::AwaitSession() {
  if (channel_ && !IsLost()) co_return;
  if (std::exchange(is_reconnecting_, true)) co_return co_await reconnection_end_.Wait();
  // The clients of one server spread over all the others.
  if (channel_)
    server_index_ += 1 + client_id_ / server_count_ % std::max<std::size_t>(server_count_ - 1, 1);
  const Time deadline = scheduler_.GetTime() + kRetryTimeout;
  for (Duration delay = kConnectRetryDelay;; delay = std::min(2 * delay, kMaxLogonDelay)) {
    server_index_ %= server_count_;
    auto channel = create_channel_(server_index_);
    if (channel_) channel->ContinueClient(*channel_);
    const bool has_session = co_await LogOn(*channel) == Status::kSuccess;
    if (has_session && channel_ && reconnection_handler_) co_await reconnection_handler_(*channel);
    if (has_session || scheduler_.GetTime() >= deadline) {
      if (!has_session) channel->Close();
      replaced_count_ += channel_ ? 1 : 0;
      channel_ = std::move(channel);
      break;
    }
    ++failed_logon_count_;
    ++server_index_;
    co_await SleepFor(scheduler_, delay);
  }
  is_reconnecting_ = false;
  reconnection_end_.NotifyAll();
}

}  // namespace godwit::bench
