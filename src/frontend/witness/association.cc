#include "frontend/witness/association.h"

#include "identity/constant_time.h"

namespace godwit::frontend::witness {
namespace {

constexpr std::uint8_t kRequest = 0;
constexpr std::uint8_t kResponse = 2;
constexpr std::uint8_t kBind = 11;
constexpr std::uint8_t kThirdLeg = 16;  // It has no answer.

constexpr std::uint8_t kSignsHeader = 0x4;  // NTLM always does.
constexpr std::uint8_t kHasObjectUuid = 0x80;

constexpr std::uint8_t kSpnego = 9;
constexpr std::uint8_t kNtlm = 10;
constexpr std::uint8_t kIntegrity = 5;
constexpr std::uint8_t kPrivacy = 6;

constexpr std::size_t kStubOffset = 24;
constexpr std::size_t kStubAlignment = 16;
constexpr std::size_t kUuidSize = 16;
constexpr std::size_t kMaxReceiveSizeOffset = 18;  // In a bind.
constexpr std::uint16_t kMaxProtectionSize = 40;   // The padding, the trailer and the signature.

struct Header {
  Le16 version;
  std::uint8_t type = 0;
  std::uint8_t flags = 0;
  Le32 data_representation;
  Le16 size;
  Le16 token_size;
  Le32 call_id;
};

std::string SignMessage(NtlmSigner& signer, std::string_view message) {
  std::string signature = signer.ComputeSignature(message);
  signer.EncryptSignature(signature);
  return signature;
}

}  // namespace

std::optional<std::size_t> Association::GetPduSize(std::string_view input) {
  const auto header = ReadStructure<Header>(input);
  return header ? std::optional(std::max<std::size_t>(header->size, sizeof(Header))) : std::nullopt;
}

Task<bool> Association::HandlePdu(std::string pdu) {
  Header header = ReadStructure<Header>(pdu).value();
  if (header.size != pdu.size()) co_return false;
  std::optional<std::string> token = "";
  if (header.token_size != 0) {
    if (pdu.size() < sizeof(Header) + sizeof(Trailer) + header.token_size) co_return false;
    const std::size_t offset = pdu.size() - header.token_size - sizeof(Trailer);
    const Trailer trailer = ReadStructure<Trailer>(pdu, offset).value();
    if (!trailer_) trailer_ = trailer;
    if (trailer.type != trailer_->type || trailer.level != trailer_->level ||
        (trailer.type != kSpnego && trailer.type != kNtlm) ||
        (trailer.level != kIntegrity && trailer.level != kPrivacy) ||
        trailer.padding_size > offset - sizeof(Header)) {
      co_return false;
    }
    if (header.type == kRequest) {
      if (!user_ || !VerifyRequest(pdu, offset)) co_return false;
    } else if (!user_) {
      token = co_await AcceptToken(pdu.substr(offset + sizeof(Trailer)));
    }
    if (!token || header.type == kThirdLeg) co_return token.has_value();
    pdu.resize(offset - trailer.padding_size);
    header.size = ToLe16(pdu.size());
    header.token_size = 0;
    StoreStructure(pdu, 0, header);
  } else if (trailer_ && header.type == kRequest) {
    co_return false;
  }
  if (const auto size = ReadStructure<Le16>(pdu, kMaxReceiveSizeOffset);
      size && header.type != kRequest && *size > kMaxProtectionSize) {
    StoreStructure(pdu, kMaxReceiveSizeOffset, ToLe16(*size - kMaxProtectionSize));
  }
  const bool is_valid = pipe_.WriteBytes(pdu);
  QueueOutput(*token, header.type == kBind ? header.flags & kSignsHeader : 0);
  co_return is_valid;
}

void Association::CompleteCall(const rpc::CallResult& result) {
  pipe_.CompleteCall(result);
  QueueOutput({}, 0);
}

// Kerberos has another exchange and other signatures in DCE/RPC, so SPNEGO selects NTLM.
Task<std::optional<std::string>> Association::AcceptToken(std::string token) {
  using enum smb::SpnegoResponse::State;
  if (trailer_->type == kNtlm) co_return co_await AcceptNtlmToken(std::move(token));
  const auto request = smb::DecodeSpnegoRequest(token, /*accepts_kerberos=*/false);
  if (!request) co_return std::nullopt;
  smb::SpnegoResponse response{kRequestMic};
  if (mechanism_list_.empty()) {
    mechanism_list_ = request->mechanism_list;
    response.mechanism = smb::Mechanism::kNtlm;
    if (request->token.empty()) co_return smb::EncodeSpnegoResponse(response);
  }
  const std::optional<std::string> ntlm_token = co_await AcceptNtlmToken(request->token);
  if (!ntlm_token) co_return std::nullopt;
  response.state = user_ ? kCompleted : kIncomplete;
  response.token = *ntlm_token;
  std::string mic;
  if (user_ && !request->mic.empty()) {
    if (!identity::AreEqualInConstantTime(request->mic,
                                          SignMessage(*client_signer_, mechanism_list_))) {
      co_return std::nullopt;
    }
    response.mic = mic = SignMessage(*server_signer_, mechanism_list_);
    client_signer_->ResetCipher();
    server_signer_->ResetCipher();
  }
  co_return smb::EncodeSpnegoResponse(response);
}

Task<std::optional<std::string>> Association::AcceptNtlmToken(std::string token) {
  if (!smb::IsNtlmMessage(token)) co_return std::nullopt;
  auto step = co_await authenticator_.AcceptToken(
      token, sessions_.GetEnvironment().scheduler.GetWallTime());
  if (step == Fail(Status::kLogonFailure)) {
    sessions_.ReportLogonFailure("witness", {authenticator_.GetClaimedName(), client_address_},
                                 authenticator_.GetFailureCause());
  }
  if (!step || (step->user && step->user->IsGuest())) co_return std::nullopt;
  if (step->user) {
    const bool has_key_exchange = !smb::DecodeNtlmResponse(token)->encrypted_session_key.empty();
    client_signer_.emplace(step->session_key, smb::NtlmSender::kClient, has_key_exchange);
    server_signer_.emplace(step->session_key, smb::NtlmSender::kServer, has_key_exchange);
    user_ = std::move(step->user);
  }
  co_return std::move(step->token);
}

bool Association::VerifyRequest(std::string& pdu, std::size_t trailer_offset) {
  const bool has_uuid = (ReadStructure<Header>(pdu)->flags & kHasObjectUuid) != 0;
  const std::size_t stub_offset = kStubOffset + (has_uuid ? kUuidSize : 0);
  if (trailer_offset < stub_offset) return false;
  if (trailer_->level == kPrivacy)
    client_signer_->ApplyCipher(std::span(pdu).first(trailer_offset).subspan(stub_offset));
  const std::string_view bytes = pdu;
  const std::size_t signed_size = trailer_offset + sizeof(Trailer);
  return identity::AreEqualInConstantTime(
      bytes.substr(signed_size), SignMessage(*client_signer_, bytes.substr(0, signed_size)));
}

void Association::QueueOutput(std::string_view token, std::uint8_t added_flags) {
  while (auto message = pipe_.ReadMessage(SIZE_MAX)) {
    std::string& pdu = message->bytes;
    Header header = ReadStructure<Header>(pdu).value();
    const bool is_signed = user_ && header.type == kResponse;
    if (is_signed || !token.empty()) {
      Trailer trailer = *trailer_;
      trailer.padding_size =
          is_signed ? static_cast<std::uint8_t>((kStubOffset - pdu.size()) % kStubAlignment) : 0;
      pdu.append(trailer.padding_size, '\0');
      AppendStructure(pdu, trailer);
      header.flags |= added_flags;
      header.token_size = ToLe16(is_signed ? NtlmSigner::kSignatureSize : token.size());
      header.size = ToLe16(pdu.size() + header.token_size);
      StoreStructure(pdu, 0, header);
    }
    std::string signature;
    if (is_signed) {
      signature = server_signer_->ComputeSignature(pdu);
      if (trailer_->level == kPrivacy)
        server_signer_->ApplyCipher(
            std::span(pdu).first(pdu.size() - sizeof(Trailer)).subspan(kStubOffset));
      server_signer_->EncryptSignature(signature);
    }
    output_.append(pdu).append(is_signed ? signature : token);
  }
}

}  // namespace godwit::frontend::witness
