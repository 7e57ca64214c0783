#include "bench/sessions/smb_connector.h"

#include <algorithm>

#include "bench/sessions/protocol_session.h"

namespace godwit::bench {
namespace {

// Both for a reconnection and for a request that gets kRetry.
constexpr Duration kRetryTimeout = 60s;
constexpr Duration kRetryDelay = 10ms;

bool HasStatus(const SmbResponses& responses, Status status) {
  return std::ranges::find(responses, status, &SmbResponse::status) != responses.end();
}

}  // namespace

SmbConnector::SmbConnector(platform::EventLoop& loop, std::span<const platform::Endpoint> servers,
                           std::uint32_t client_id, SmbCredentials credentials)
    : loop_(loop),
      servers_(servers),
      client_id_(client_id),
      credentials_(std::move(credentials)),
      server_index_(client_id % servers.size()),
      channel_(std::make_shared<SmbChannel>(loop, servers[server_index_])),
      reconnection_end_(loop) {}

Task<Status> SmbConnector::Connect() { return channel_->ConnectShare(credentials_, kShareName); }

Task<SmbResponses> SmbConnector::ExecuteCompound(SmbCompound compound,
                                                 SmbChannel::InterimHandler interim_handler) {
  if (IsLost()) co_await Reconnect();
  const std::shared_ptr<SmbChannel> channel = channel_;
  const Time deadline = loop_.GetTime() + kRetryTimeout;
  while (true) {
    SmbResponses responses = co_await channel->ExecuteCompound(compound, [&](const auto& header) {
      if (interim_handler) interim_handler(header);
    });
    if (HasStatus(responses, Status::kSessionLost)) channel->Close();
    // A compound is repeated only if it has neither taken effect nor left its file open.
    const bool is_repeatable =
        responses.front().status == Status::kRetry ||
        (HasStatus(responses, Status::kRetry) && responses.back().status == Status::kSuccess &&
         responses.back().GetHeader().GetCommand() == smb::Command::kClose);
    if (!is_repeatable || loop_.GetTime() >= deadline) co_return responses;
    co_await SleepFor(loop_, kRetryDelay);
  }
}

Task<> SmbConnector::Reconnect() {
  if (std::exchange(is_reconnecting_, true)) co_return co_await reconnection_end_.Wait();
  // The clients of one server spread over all the others.
  server_index_ += client_id_ / servers_.size() % std::max<std::size_t>(servers_.size() - 1, 1);
  for (const Time deadline = loop_.GetTime() + kRetryTimeout; loop_.GetTime() < deadline;) {
    server_index_ = (server_index_ + 1) % servers_.size();
    auto channel = std::make_shared<SmbChannel>(loop_, servers_[server_index_]);
    if (co_await channel->ConnectShare(credentials_, kShareName) == Status::kSuccess) {
      channel_ = std::move(channel);
      ++replaced_count_;
      break;
    }
    co_await SleepFor(loop_, kRetryDelay);
  }
  is_reconnecting_ = false;
  reconnection_end_.NotifyAll();
}

}  // namespace godwit::bench
