#include "bench/smb/smb_channel.h"

#include <algorithm>

#include "base/check.h"
#include "frontend/smb/authentication/hashes.h"
#include "frontend/smb/wire/status_codes.h"
#include "platform/tls/random.h"

namespace godwit::bench {
namespace {

using smb::Command;
using smb::GetBytes;
using smb::kPayloadOffset;
using smb::Le16;
using smb::ToLe16;

// Enough for 64 transfers of 1 MiB.
constexpr std::uint16_t kCreditCount = 1024;
constexpr std::uint64_t kNotificationId = UINT64_MAX;
constexpr std::size_t kKeySize = 16;
constexpr std::uint32_t kLeasingCapability = 0x2;
constexpr std::uint32_t kMultichannelCapability = 0x8;
constexpr std::uint32_t kEncryptionCapability = 0x40;

// What follows a NegotiateRequest for SMB 3.1.1 (MS-SMB2 2.2.3.1).
struct NegotiatePayload {
  struct ContextHeader {
    Le16 type;
    Le16 size;
    smb::Le32 reserved;
  };

  Le16 dialect = ToInteger(smb::Dialect::kSmb311);
  Le16 padding;
  ContextHeader preauth_header{.type = 1, .size = 38};
  Le16 hash_count = 1;
  Le16 salt_size = 32;
  Le16 sha512 = 1;
  std::array<char, 32> salt;
  Le16 preauth_padding;
  ContextHeader encryption_header{.type = 2, .size = 4};
  Le16 cipher_count = 1;
  Le16 cipher = ToInteger(smb::CipherAlgorithm::kAes128Gcm);
};

template <std::size_t Size>
std::array<char, Size> GenerateRandomArray() {
  return smb::ReadStructure<std::array<char, Size>>(platform::GenerateRandomBytes(Size)).value();
}

}  // namespace

SmbChannel::SmbChannel(Scheduler& scheduler, ConnectionFactory create_connection)
    : scheduler_(scheduler),
      connection_(create_connection(*this)),
      client_guid_(GenerateRandomArray<sizeof(smb::Guid)>()),
      credit_arrival_(scheduler) {}

SmbChannel::SmbChannel(platform::EventLoop& loop, const platform::Endpoint& server,
                       const platform::ConnectionOptions& options)
    : SmbChannel(loop, [&](platform::Connection::Handler& handler) {
        return platform::Connection::Connect(loop, server, options, handler);
      }) {}

Task<Status> SmbChannel::ConnectShare(SmbCredentials credentials, std::string_view share) {
  const std::string path = smb::EncodeUtf16(
      fmt::format(R"(\\{}\{})", connection_->GetRemoteEndpoint().GetAddress(), share));
  Status status = co_await Negotiate(/*is_guest=*/credentials.user.empty());
  if (status != Status::kSuccess) co_return status;
  auto keys = co_await LogOn(std::move(credentials));
  if (!keys) co_return keys.error();
  keys_ = *std::move(keys);
  if (!keys_.encryption.empty()) cipher_.emplace(session_id_, keys_.encryption, keys_.decryption);
  const smb::TreeConnectRequest request{
      .path = {kPayloadOffset<smb::TreeConnectRequest>, ToLe16(path.size())}};
  SmbCompound compound(Command::kTreeConnect, request, path);
  compound.CompleteHeaders([](smb::Header& header) { header.credit_count = kCreditCount; });
  status = co_await ExecuteAndStore(std::move(compound), nullptr);
  tree_id_ = latest_header_.tree_id;
  co_return status;
}

Task<Status> SmbChannel::BindSession(SmbCredentials credentials, const SmbChannel& first,
                                     std::uint16_t channel_index) {
  client_guid_ = first.client_guid_;
  const Status status = co_await Negotiate(/*is_guest=*/false);
  if (status != Status::kSuccess) co_return status;
  session_id_ = first.session_id_;
  binding_signer_.emplace(smb::SigningAlgorithm::kAesCmac, first.keys_.signing);
  const auto keys = co_await LogOn(std::move(credentials));
  binding_signer_.reset();
  if (!keys) co_return keys.error();
  tree_id_ = first.tree_id_;
  cipher_.emplace(session_id_, first.keys_.encryption, first.keys_.decryption,
                  smb::CipherAlgorithm::kAes128Gcm,
                  smb::NonceRange{.channel_index = channel_index});
  SmbCompound echo(Command::kEcho, smb::EmptyBody{});
  echo.CompleteHeaders([](smb::Header& header) { header.credit_count = kCreditCount; });
  co_return co_await ExecuteAndStore(std::move(echo), nullptr);
}

Task<SmbResponses> SmbChannel::ExecuteCompound(SmbCompound compound,
                                               InterimHandler interim_handler) {
  while (credit_count_ < compound.GetCreditCharge() && !is_closed_) co_await credit_arrival_.Wait();
  PendingCompound pending(scheduler_);
  pending.responses.resize(compound.GetRequestCount());
  if (is_closed_) co_return std::move(pending.responses);

  credit_count_ -= compound.GetCreditCharge();
  compound.CompleteHeaders([&](smb::Header& header) {
    header.message_id = std::exchange(next_message_id_, next_message_id_ + header.credit_charge);
    header.tree_id = tree_id_;
    header.session_id = session_id_;
    if (binding_signer_) header.flags |= smb::Header::kSigned;
    pending.message_ids.push_back(header.message_id);
  });
  pending.interim_handler = std::move(interim_handler);
  pending_.push_back(pending);
  SendFrame(compound.GetFrame());
  co_await pending.completion.Wait();
  co_return std::move(pending.responses);
}

void SmbChannel::CancelRequest(const smb::Header& interim_header) {
  smb::Header header{.command = ToInteger(Command::kCancel),
                     .message_id = interim_header.message_id,
                     .session_id = session_id_};
  header.SetAsyncId(interim_header.GetAsyncId());
  SendFrame(std::string(GetBytes(header)).append(GetBytes(smb::EmptyBody{})));
}

void SmbChannel::Close() {
  if (is_closed_) return;
  connection_->Abort();
  HandleClosed({});
}

void SmbChannel::HandleFrame(std::string_view payload) {
  smb::Buffer plaintext;
  const bool is_encrypted =
      smb::ReadStructure<smb::Le32>(payload) == smb::TransformHeader::kProtocolId;
  if (is_encrypted) {
    GODWIT_CHECK(cipher_ && cipher_->DecryptFrame(payload, plaintext),
                 "an encrypted frame of session_id={} is not authentic", session_id_.value());
    payload = GetBytes(plaintext);
  }
  while (!payload.empty()) {
    const auto header = smb::ReadStructure<smb::Header>(payload);
    GODWIT_CHECK(header && header->next_command <= payload.size(),
                 "a frame of session_id={} has a truncated response", session_id_.value());
    // A server has no key for a session that it has ended, and a lease break belongs to no session.
    GODWIT_CHECK(is_encrypted || !cipher_ || header->message_id == kNotificationId ||
                     header->status == ToInteger(Status::kSessionLost),
                 "the response with message_id={} is not encrypted", header->message_id.value());
    const std::size_t size = header->next_command == 0 ? payload.size() : +header->next_command;
    HandleResponse(*header, payload.substr(0, size));
    payload.remove_prefix(size);
  }
}

void SmbChannel::HandleClosed(const platform::CloseReason& /*reason*/) {
  is_closed_ = true;
  credit_arrival_.NotifyAll();
  pending_.clear_and_dispose([](PendingCompound* pending) { pending->completion.NotifyOne(); });
}

void SmbChannel::HandleResponse(const smb::Header& header, std::string_view message) {
  if (header.message_id == kNotificationId) return HandleLeaseBreak(message);
  latest_header_ = header;
  credit_count_ += header.credit_count;
  credit_arrival_.NotifyAll();
  for (PendingCompound& pending : pending_) {
    const auto id = std::ranges::find(pending.message_ids, header.message_id.value());
    if (id == pending.message_ids.end()) continue;
    if (header.status == ToInteger(Status::kPending)) {
      if (pending.interim_handler) pending.interim_handler(header);
      return;
    }
    pending.responses[id - pending.message_ids.begin()] = {Status{header.status.value()},
                                                           std::string(message)};
    if (++pending.response_count == pending.responses.size()) {
      pending.unlink();
      pending.completion.NotifyOne();
    }
    return;
  }
  GODWIT_CHECK(is_closed_, "message_id={} belongs to no request", header.message_id.value());
}

// This client caches nothing, so it has nothing to write or close first.
void SmbChannel::HandleLeaseBreak(std::string_view message) {
  ++break_count_;
  const auto notification =
      smb::ReadStructure<smb::LeaseBreakNotification>(message, sizeof(smb::Header)).value();
  if ((notification.flags & smb::LeaseBreakNotification::kNeedsAcknowledgement) == 0) return;
  acknowledgements_.Spawn(AcknowledgeBreak(notification));
}

// The request fails if the lease's last handle has been closed meanwhile.
Task<> SmbChannel::AcknowledgeBreak(smb::LeaseBreakNotification notification) {
  std::ignore = co_await ExecuteCompound(
      {Command::kOplockBreak,
       smb::LeaseAcknowledgement{.key = notification.key, .state = notification.state}});
}

Task<Status> SmbChannel::ExecuteAndStore(SmbCompound compound, Callback interim_handler) {
  SmbResponses responses = co_await ExecuteCompound(std::move(compound), [&](const smb::Header&) {
    if (interim_handler) interim_handler();
  });
  response_ = std::move(responses.front());
  co_return response_.status;
}

Task<Status> SmbChannel::Negotiate(bool is_guest) {
  smb::NegotiateRequest request{
      .dialect_count = 1, .security_mode = smb::kSigningEnabled, .client_guid = client_guid_};
  if (is_guest) {
    co_return co_await ExecuteRequest(Command::kNegotiate, request,
                                      GetBytes(Le16(ToInteger(smb::Dialect::kSmb210))));
  }
  request.context_offset =
      kPayloadOffset<smb::NegotiateRequest> + offsetof(NegotiatePayload, preauth_header);
  request.context_count = 2;
  // Without the last, Samba ignores the ciphers.
  request.capabilities = kLeasingCapability | kMultichannelCapability | kEncryptionCapability;
  preauth_hash_.emplace();
  const NegotiatePayload payload{.salt = GenerateRandomArray<sizeof(NegotiatePayload::salt)>()};
  const Status status = co_await ExecuteRequest(Command::kNegotiate, request, GetBytes(payload));
  preauth_hash_->AddMessage(GetResponse());
  co_return status;
}

Task<Result<SmbChannel::Keys>> SmbChannel::LogOn(SmbCredentials credentials) {
  Status status = co_await SendToken(CreateNtlmNegotiateMessage(credentials));
  if (status != smb::kMoreProcessingRequired) co_return Fail(status);
  session_id_ = latest_header_.session_id;
  if (preauth_hash_) preauth_hash_->AddMessage(GetResponse());
  const NtlmAuthentication authentication = AnswerNtlmChallenge(
      credentials,
      GetResponseBody<smb::SessionSetupResponse>().token.ReadFrom(GetResponse()).value());
  status = co_await SendToken(authentication.message);
  if (status != Status::kSuccess) co_return Fail(status);
  if (!preauth_hash_) co_return Keys{};

  // MS-SMB2 3.2.5.3.1.
  const std::string context = std::exchange(preauth_hash_, std::nullopt)->GetValue();
  const auto derive_key = [&](std::string_view label) {
    return smb::DeriveKey(authentication.session_key, smb::AddTerminator(label), context, kKeySize);
  };
  Keys keys{derive_key("SMBSigningKey"), derive_key("SMBC2SCipherKey"),
            derive_key("SMBS2CCipherKey")};
  smb::MessageSigner signer(smb::SigningAlgorithm::kAesCmac, keys.signing);
  GODWIT_CHECK(signer.VerifyMessage(GetResponse()),
               "the logon response for user={} has no valid signature", credentials.user);
  co_return keys;
}

Task<Status> SmbChannel::SendToken(std::string_view token) {
  const smb::SessionSetupRequest request{
      .flags = binding_signer_ ? smb::SessionSetupRequest::kBinding : std::uint8_t{0},
      .token = {kPayloadOffset<smb::SessionSetupRequest>, ToLe16(token.size())},
      .previous_session_id = previous_session_id_};
  return ExecuteRequest(Command::kSessionSetup, request, token);
}

void SmbChannel::SendFrame(std::string_view plaintext) {
  if (is_closed_) return;
  std::string signed_message;
  if (binding_signer_) {
    binding_signer_->SignMessage(signed_message.assign(plaintext));
    plaintext = signed_message;
  }
  if (preauth_hash_) preauth_hash_->AddMessage(plaintext);
  if (!cipher_) return connection_->SendFrame(plaintext);
  cipher_->EncryptFrame(
      plaintext, connection_->AllocateFrame(sizeof(smb::TransformHeader) + plaintext.size()));
}

}  // namespace godwit::bench
