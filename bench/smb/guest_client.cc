#include "bench/smb/guest_client.h"

#include "files/types.h"
#include "frontend/smb/status_codes.h"
#include "platform/random.h"

namespace godwit::bench {
namespace {

using smb::Command;
using smb::GetBytes;
using smb::kPayloadOffset;
using smb::ToLe16;

[[noreturn]] void ExitWithError(std::string_view message) {
  fmt::print(stderr, "godwit-smb-load: {}\n", message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

GuestClient::GuestClient(platform::EventLoop& loop, const platform::Endpoint& server)
    : loop_(loop),
      connection_(platform::Connection::Connect(loop, server, {}, *this)),
      response_arrival_(loop) {}

Task<> GuestClient::ExecuteRequest(Command command, const smb::WireStructure auto& body,
                                   std::string_view payload, Status expected_status) {
  const smb::Header header{.credit_charge = command != Command::kNegotiate,
                           .command = ToInteger(command),
                           .credit_count = 1,
                           .message_id = next_message_id_++,
                           .tree_id = response_header_.tree_id,
                           .session_id = response_header_.session_id};
  smb::Buffer head;
  smb::AppendStructure(head, header);
  smb::AppendStructure(head, body);
  connection_->SendFrame(GetBytes(head), payload);
  return ReceiveResponse(expected_status);
}

Task<> GuestClient::ConnectShare(std::string_view share) {
  smb::NegotiateRequest negotiate{.dialect_count = 1, .security_mode = smb::kSigningEnabled};
  platform::GenerateRandomBytes(sizeof(smb::Guid))
      .copy(negotiate.client_guid.data(), sizeof(smb::Guid));
  co_await ExecuteRequest(Command::kNegotiate, negotiate,
                          GetBytes(smb::Le16(ToInteger(smb::Dialect::kSmb210))));
  co_await SendNtlmMessage(/*type=*/1, /*flags_offset=*/12, smb::kMoreProcessingRequired);
  co_await SendNtlmMessage(/*type=*/3, /*flags_offset=*/60, Status::kSuccess);
  const std::string path = smb::EncodeUtf16(
      fmt::format(R"(\\{}\{})", connection_->GetRemoteEndpoint().GetAddress(), share));
  const smb::TreeConnectRequest request{
      .path = {kPayloadOffset<smb::TreeConnectRequest>, ToLe16(path.size())}};
  co_await ExecuteRequest(Command::kTreeConnect, request, path);
}

Task<smb::FileId> GuestClient::OpenFile(std::string_view path) {
  const std::string name = smb::EncodeUtf16(path);
  const smb::CreateRequest request{
      .access = ToInteger(files::AccessMask::kReadData | files::AccessMask::kWriteData),
      .share_access = ToInteger(locking::Access::kAll),
      .disposition = ToInteger(files::Disposition::kOpen),
      .options = smb::CreateRequest::kNonDirectory,
      .path = {kPayloadOffset<smb::CreateRequest>, ToLe16(name.size())}};
  co_await ExecuteRequest(Command::kCreate, request, name);
  co_return smb::ReadStructure<smb::CreateResponse>(response_body_).value().file_id;
}

Task<> GuestClient::CloseFile(smb::FileId file_id) {
  return ExecuteRequest(Command::kClose, smb::CloseRequest{.file_id = file_id});
}

Task<> GuestClient::LockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset,
                    files::LockElement::kExclusive | files::LockElement::kFailImmediately);
}

Task<> GuestClient::UnlockByte(smb::FileId file_id, std::uint64_t offset) {
  return ChangeLock(file_id, offset, files::LockElement::kUnlock);
}

void GuestClient::HandleFrame(std::string_view payload) {
  auto header = smb::ReadStructure<smb::Header>(payload);
  if (!header || header->message_id != next_message_id_ - 1) {
    ExitWithError(fmt::format("expected a response with message_id={}", next_message_id_ - 1));
  }
  if (header->status == ToInteger(Status::kPending)) return;
  if (header->HasFlag(smb::Header::kAsync)) header->tree_id = response_header_.tree_id;
  response_header_ = *header;
  response_body_ = payload.substr(sizeof(smb::Header));
  response_arrival_.NotifyOne();
}

void GuestClient::HandleClosed(const platform::CloseReason& reason) {
  ExitWithError(
      fmt::format("server={}: {}", connection_->GetRemoteEndpoint().ToString(), reason.message));
}

Task<> GuestClient::SendNtlmMessage(std::uint32_t type, std::size_t flags_offset,
                                    Status expected_status) {
  constexpr std::uint32_t kFlags = 0xA01;  // Anonymous, NTLM and Unicode.
  std::string token = "NTLMSSP";
  token.resize(64);
  smb::StoreStructure(token, 8, smb::Le32(type));
  smb::StoreStructure(token, flags_offset, smb::Le32(kFlags));
  const smb::SessionSetupRequest request{
      .token = {kPayloadOffset<smb::SessionSetupRequest>, ToLe16(token.size())}};
  return ExecuteRequest(Command::kSessionSetup, request, token, expected_status);
}

Task<> GuestClient::ChangeLock(smb::FileId file_id, std::uint64_t offset, std::uint32_t flags) {
  return ExecuteRequest(Command::kLock, smb::LockRequest{.element_count = 1, .file_id = file_id},
                        GetBytes(smb::LockRequestElement{offset, 1, flags}));
}

Task<> GuestClient::ReceiveResponse(Status expected_status) {
  const Time send_time = loop_.GetTime();
  co_await response_arrival_.Wait();
  if (response_header_.status != ToInteger(expected_status)) {
    ExitWithError(fmt::format("command={} has status={:#x}; expected {:#x}",
                              response_header_.command.value(), response_header_.status.value(),
                              ToInteger(expected_status)));
  }
  if (observer_) observer_(send_time, loop_.GetTime());
}

}  // namespace godwit::bench
