#include "fault/recorder/smb_session.h"

#include "fault/recorder/smb_codec.h"
#include "platform/tls/random.h"

namespace godwit::fault {
namespace {

// SMB has no heartbeat, so TCP has to detect a silent host, and well before P3's deadline.
constexpr std::chrono::seconds kTcpUserTimeout = 6s;
// The server sends a blocking lock's interim answer after 20 s even if it is not queued yet.
constexpr Duration kMaxQueuingDelay = 19s;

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
  answer.address_index = address_index_;
  co_return answer;
}

Task<Status> SmbSession::ConnectShare() {
  channel_.emplace(loop_, SelectServer(),
                   platform::ConnectionOptions{.user_timeout = kTcpUserTimeout});
  const Status status =
      co_await channel_->ConnectShare({configuration_.user, configuration_.password}, share_);
  co_return status == Status::kSessionLost ? Status::kRetry : status;
}

platform::Endpoint SmbSession::SelectNativeAddress() {
  const auto select_random = [this](const auto& range) {
    address_index_ = static_cast<std::uint8_t>(platform::GenerateRandomInteger() % range.size());
    return *std::next(range.begin(), address_index_);
  };
  if (node_) return configuration_.node_addresses.at(*node_);
  return configuration_.public_addresses.empty()
             ? select_random(configuration_.node_addresses).second
             : select_random(configuration_.public_addresses);
}

platform::Endpoint SmbSession::SelectServer() {
  const platform::Endpoint address = SelectNativeAddress();
  return *platform::Endpoint::Parse(address.GetAddress(),
                                    port_ != 0 ? port_ : address.GetPort() + 1);
}

}  // namespace godwit::fault
