#include "frontend/smb/authentication/authenticator.h"

#include "base/ids.h"
#include "frontend/smb/wire/encoding.h"
#include "godwit/proto/smb_connection.pb.h"
#include "identity/constant_time.h"
#include "identity/names.h"
#include "platform/tls/random.h"

namespace godwit::frontend::smb {
namespace {

// Returns DOMAIN\NAME for a user of another domain. Outside a domain, Windows sends its computer's
// name as the domain.
std::string GetAccountName(const NtlmResponse& response) {
  const std::string domain = DecodeUtf16(response.domain_name).value_or("?");
  const bool is_local = identity::IsLocalDomain(domain) ||
                        identity::FoldName(domain) == identity::FoldName(response.workstation);
  return is_local ? response.user_name : domain + '\\' + response.user_name;
}

// macOS logs on in this way for a guest. Returns the session key, which can be empty.
std::optional<std::string> VerifyGuestLogon(const NtlmChallenge& challenge,
                                            const NtlmResponse& response) {
  constexpr std::string_view kEmptyPasswordHash =
      "\x31\xD6\xCF\xE0\xD1\x6A\xE9\x31\xB7\x3C\x59\xD7\xE0\xC0\x89\xC0";
  if (identity::FoldName(response.user_name) != "guest") return std::nullopt;
  if (response.nt_response.empty()) return "";
  return VerifyNtlmResponse(challenge, response, kEmptyPasswordHash);
}

}  // namespace

Task<Result<AuthenticationStep>> Authenticator::AcceptToken(std::string_view token, WallTime now) {
  using enum SpnegoResponse::State;
  auto request = IsNtlmMessage(token) ? SpnegoRequest{.token = std::string(token)}
                                      : DecodeSpnegoRequest(token, logons_.MayAcceptTickets());
  if (!request) co_return Fail(Status::kInvalidParameter);
  if (!has_responded_) {
    mechanism_list_ = request->mechanism_list;
    mechanism_ = request->mechanism;
    if (!mechanism_list_.empty() && request->token.empty()) {
      co_return AuthenticationStep{
          .token = EncodeToken({mechanism_ == Mechanism::kNtlm ? kRequestMic : kIncomplete})};
    }
  }
  if (mechanism_ != Mechanism::kNtlm) co_return co_await VerifyTicket(std::move(request->token));
  if (!challenge_) co_return CreateChallenge(request->token, now);
  co_return co_await VerifyResponse(*request);
}

void Authenticator::ExportState(proto::smb::Authenticator& state) const {
  state.set_mechanism_list(mechanism_list_);
  state.set_mechanism(ToInteger(mechanism_));
  state.set_has_responded(has_responded_);
  if (!challenge_) return;
  state.set_ntlm_negotiate_message(challenge_->negotiate_message);
  state.set_ntlm_challenge_message(challenge_->challenge_message);
}

void Authenticator::ImportState(const proto::smb::Authenticator& state) {
  mechanism_list_ = state.mechanism_list();
  mechanism_ = static_cast<Mechanism>(state.mechanism());
  has_responded_ = state.has_responded();
  if (!state.ntlm_challenge_message().empty())
    challenge_ = {state.ntlm_negotiate_message(), state.ntlm_challenge_message()};
}

Task<Result<AuthenticationStep>> Authenticator::VerifyTicket(std::string token) {
  auto logon = co_await logons_.AuthenticateWithTicket(
      std::move(token), identity::LogonProtocol::kSmb, &claimed_name_);
  if (!logon) {
    failure_cause_ = logon.error();
    co_return Fail(Status::kLogonFailure);
  }
  co_return AuthenticationStep{EncodeToken({.token = logon->response_token}),
                               std::move(logon->user), std::move(logon->session_key)};
}

Result<AuthenticationStep> Authenticator::CreateChallenge(std::string_view token, WallTime now) {
  challenge_ = CreateNtlmChallenge(token, platform::GenerateRandomInteger(), now,
                                   logons_.FindComputerAccount());
  if (!challenge_) return Fail(Status::kInvalidParameter);
  return AuthenticationStep{.token = EncodeToken({.state = SpnegoResponse::State::kIncomplete,
                                                  .token = challenge_->challenge_message})};
}

Task<Result<AuthenticationStep>> Authenticator::VerifyResponse(const SpnegoRequest& request) {
  const auto response = DecodeNtlmResponse(request.token);
  if (!response) co_return Fail(Status::kInvalidParameter);
  if (response->IsAnonymous()) {
    const std::string base_key(16, '\0');  // MS-NLMP 3.3.2
    co_return AuthenticationStep{EncodeToken({}), identity::User{},
                                 DeriveNtlmSessionKey(*challenge_, *response, base_key).value(),
                                 /*is_anonymous=*/true};
  }
  if (auto key = VerifyGuestLogon(*challenge_, *response)) {
    co_return AuthenticationStep{EncodeToken({}), identity::User{}, *std::move(key)};
  }

  claimed_name_ = GetAccountName(*response);
  std::optional<std::string> session_key;
  const auto verify_nt_hash = [&](std::string_view nt_hash) {
    return (session_key = VerifyNtlmResponse(*challenge_, *response, nt_hash)).has_value();
  };
  const auto verify_base_key = [&](std::string_view base_key) {
    return (session_key = DeriveNtlmSessionKey(*challenge_, *response, base_key)).has_value();
  };
  identity::NtlmExchange exchange{DecodeUtf16(response->domain_name).value_or("?"),
                                  response->user_name, challenge_->GetNonce(),
                                  std::string(response->nt_response)};
  const auto user = co_await logons_.AuthenticateWithNtlm(
      {claimed_name_, client_address_}, {std::move(exchange), verify_nt_hash, verify_base_key});
  if (!user) co_return Fail(user.error());

  // Whoever could remove a MIC could also keep the client from getting a ticket, so the MICs are
  // the client's choice.
  std::string mic;
  if (!request.mic.empty()) {
    const auto compute_mic = [&](NtlmSender sender) {
      return ComputeNtlmSignature(*response, *session_key, sender, mechanism_list_);
    };
    if (!identity::AreEqualInConstantTime(request.mic, compute_mic(NtlmSender::kClient))) {
      co_return Fail(Status::kLogonFailure);
    }
    mic = compute_mic(NtlmSender::kServer);
  }
  co_return AuthenticationStep{EncodeToken({.mic = mic}), *user, *session_key,
                               /*is_anonymous=*/false,
                               std::max<std::uint16_t>(response->system_version, 1)};
}

std::string Authenticator::EncodeToken(SpnegoResponse response) {
  if (!std::exchange(has_responded_, true)) response.mechanism = mechanism_;
  return mechanism_list_.empty() ? std::string(response.token) : EncodeSpnegoResponse(response);
}

}  // namespace godwit::frontend::smb
