#include "bench/smb/smb_channel.h"

#include "base/check.h"
#include "frontend/smb/status_codes.h"
#include "platform/tls/random.h"

namespace godwit::bench {

using smb::Command;
using smb::GetBytes;
using smb::kPayloadOffset;
using smb::ToLe16;

SmbChannel::SmbChannel(platform::EventLoop& loop, const platform::Endpoint& server,
                       const platform::ConnectionOptions& options)
    : connection_(platform::Connection::Connect(loop, server, options, *this)),
      response_arrival_(loop) {}

Task<Status> SmbChannel::ConnectShare(SmbCredentials credentials, std::string_view share) {
  smb::NegotiateRequest negotiate{.dialect_count = 1, .security_mode = smb::kSigningEnabled};
  platform::GenerateRandomBytes(sizeof(smb::Guid))
      .copy(negotiate.client_guid.data(), sizeof(smb::Guid));
  Status status = co_await ExecuteRequest(Command::kNegotiate, negotiate,
                                          GetBytes(smb::Le16(ToInteger(smb::Dialect::kSmb210))));
  if (status == Status::kSuccess) status = co_await LogOn(std::move(credentials));
  if (status != Status::kSuccess) co_return status;
  const std::string path = smb::EncodeUtf16(
      fmt::format(R"(\\{}\{})", connection_->GetRemoteEndpoint().GetAddress(), share));
  const smb::TreeConnectRequest request{
      .path = {kPayloadOffset<smb::TreeConnectRequest>, ToLe16(path.size())}};
  co_return co_await ExecuteRequest(Command::kTreeConnect, request, path);
}

void SmbChannel::CancelRequest() {
  smb::Header header = CreateHeader(Command::kCancel, response_header_.message_id);
  header.SetAsyncId(response_header_.GetAsyncId());
  SendMessage(header, GetBytes(smb::EmptyBody{}), {});
}

void SmbChannel::HandleFrame(std::string_view payload) {
  const auto header = smb::ReadStructure<smb::Header>(payload);
  GODWIT_CHECK(header && is_awaiting_response_ && header->message_id == next_message_id_ - 1,
               "expected one response with message_id={}", next_message_id_ - 1);
  response_header_ = *header;
  if (header->status == ToInteger(Status::kPending)) {
    if (interim_handler_) interim_handler_();
    return;
  }
  // A server has no key for a session that it has ended.
  GODWIT_CHECK(!signer_ || header->status == ToInteger(Status::kSessionLost) ||
                   signer_->VerifyMessage(payload),
               "the response with message_id={} has no valid signature", next_message_id_ - 1);
  if (!header->HasFlag(smb::Header::kAsync)) tree_id_ = header->tree_id;
  response_ = payload;
  is_awaiting_response_ = false;
  response_arrival_.NotifyOne();
}

void SmbChannel::HandleClosed(const platform::CloseReason& /*reason*/) {
  is_closed_ = true;
  response_arrival_.NotifyOne();
}

Task<Status> SmbChannel::LogOn(SmbCredentials credentials) {
  Status status = co_await SendToken(CreateNtlmNegotiateMessage(credentials));
  if (status != smb::kMoreProcessingRequired) co_return status;
  const auto [message, session_key] = AnswerNtlmChallenge(
      credentials, GetResponseBody<smb::SessionSetupResponse>().token.ReadFrom(response_).value());
  status = co_await SendToken(message);
  if (!session_key.empty()) signer_.emplace(smb::SigningAlgorithm::kHmacSha256, session_key);
  co_return status;
}

Task<Status> SmbChannel::SendToken(std::string_view token) {
  const smb::SessionSetupRequest request{
      .token = {kPayloadOffset<smb::SessionSetupRequest>, ToLe16(token.size())}};
  return ExecuteRequest(Command::kSessionSetup, request, token);
}

smb::Header SmbChannel::CreateHeader(Command command, std::uint64_t message_id) const {
  return {.credit_charge = command != Command::kNegotiate,
          .command = ToInteger(command),
          .credit_count = 1,
          .flags = signer_ ? smb::Header::kSigned : 0,
          .message_id = message_id,
          .tree_id = tree_id_,
          .session_id = response_header_.session_id};
}

void SmbChannel::SendMessage(const smb::Header& header, std::string_view body,
                             std::string_view payload) {
  smb::Buffer message;
  for (const std::string_view part : {GetBytes(header), body, payload}) message.append(part);
  if (signer_) signer_->SignMessage({message.data(), message.size()});
  connection_->SendFrame(GetBytes(message));
  is_awaiting_response_ = true;
}

Task<Status> SmbChannel::ReceiveStatus() {
  while (is_awaiting_response_ && !is_closed_) co_await response_arrival_.Wait();
  co_return is_awaiting_response_ ? Status::kSessionLost : Status{response_header_.status.value()};
}

}  // namespace godwit::bench
