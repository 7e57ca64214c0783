#include "fault/recorder/smb_session.h"

#include "fault/recorder/smb_codec.h"
#include "platform/tls/random.h"

namespace godwit::fault {
namespace {

// SMB has no heartbeat, so TCP has to detect a silent host, and well before P3's deadline.
constexpr std::chrono::seconds kTcpUserTimeout = 6s;
// The server sends a blocking lock's interim answer after 20 s even if it is not queued yet.
constexpr Duration kMaxQueuingDelay = 19s;

platform::Endpoint SelectNativeAddress(const client::Configuration& configuration,
                                       std::optional<NodeId> node) {
  const auto select_random = [](const auto& range) {
    return *std::next(range.begin(), platform::GenerateRandomInteger() % range.size());
  };
  if (node) return configuration.node_addresses.at(*node);
  return configuration.public_addresses.empty() ? select_random(configuration.node_addresses).second
                                                : select_random(configuration.public_addresses);
}

}  // namespace

Task<Answer> SmbSession::SendRequest(Request request) {
  const Operation& operation = request.operation;
  const auto handle_interim_answer = [&](const bench::smb::Header& header) {
    if (operation.timeout_ms == 0) return;  // Any slow request gets one.
    if (loop_.GetTime() - operation.send_time < kMaxQueuingDelay) request.queued_handler();
    if (operation.should_cancel) channel_->CancelRequest(header);
  };
  Answer answer{};
  if (operation.kind == OperationKind::kConnect) {
    answer.status = co_await ConnectShare();
  } else {
    answer = DecodeAnswer(operation, co_await channel_->ExecuteCompound(EncodeCompound(request),
                                                                        handle_interim_answer));
  }
  answer.node = node_.value_or(NodeId{});
  co_return answer;
}

Task<Status> SmbSession::ConnectShare() {
  channel_.emplace(loop_, SelectServer(),
                   platform::ConnectionOptions{.user_timeout = kTcpUserTimeout});
  const Status status =
      co_await channel_->ConnectShare({configuration_.user, configuration_.password}, share_);
  co_return status == Status::kSessionLost ? Status::kRetry : status;
}

platform::Endpoint SmbSession::SelectServer() const {
  const platform::Endpoint address = SelectNativeAddress(configuration_, node_);
  return *platform::Endpoint::Parse(address.GetAddress(),
                                    port_ != 0 ? port_ : address.GetPort() + 1);
}

}  // namespace godwit::fault
