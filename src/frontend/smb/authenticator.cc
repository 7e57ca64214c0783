#include "frontend/smb/authenticator.h"

#include "frontend/smb/encoding.h"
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

}  // namespace

Task<Result<AuthenticationStep>> Authenticator::AcceptToken(std::string_view token, WallTime now) {
  const auto request = IsNtlmMessage(token) ? SpnegoRequest{.ntlm_token = std::string(token)}
                                            : DecodeSpnegoRequest(token);
  if (!request) co_return Fail(Status::kInvalidParameter);
  if (!challenge_) co_return CreateChallenge(*request, now);
  co_return co_await VerifyResponse(*request);
}

Result<AuthenticationStep> Authenticator::CreateChallenge(const SpnegoRequest& request,
                                                          WallTime now) {
  using enum SpnegoResponse::State;
  const bool is_first = mechanism_list_.empty();
  if (is_first) mechanism_list_ = request.mechanism_list;
  if (is_first && !mechanism_list_.empty() && request.ntlm_token.empty()) {
    return AuthenticationStep{.token = EncodeToken({kRequestMic, is_first})};
  }
  challenge_ = CreateNtlmChallenge(request.ntlm_token, platform::GenerateRandomInteger(), now);
  if (!challenge_) return Fail(Status::kInvalidParameter);
  return AuthenticationStep{
      .token = EncodeToken({kIncomplete, is_first, challenge_->challenge_message})};
}

Task<Result<AuthenticationStep>> Authenticator::VerifyResponse(const SpnegoRequest& request) {
  const auto response = DecodeNtlmResponse(request.ntlm_token);
  if (!response) co_return Fail(Status::kInvalidParameter);
  if (response->IsAnonymous()) co_return AuthenticationStep{EncodeToken({}), identity::User{}};

  constexpr std::size_t kMaxLoggedNameSize = 64;
  const std::string name = GetAccountName(*response);
  claimed_name_ = name.substr(0, kMaxLoggedNameSize);
  std::optional<std::string> session_key;
  const auto user = co_await log_on_({name, client_address_}, [&](std::string_view nt_hash) {
    session_key = VerifyNtlmResponse(*challenge_, *response, nt_hash);
    return session_key.has_value();
  });
  if (!user) co_return Fail(user.error());

  // With one mechanism there is no downgrade to detect, so the MICs are the client's choice.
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
  co_return AuthenticationStep{EncodeToken({.mic = mic}), *user, *session_key};
}

std::string Authenticator::EncodeToken(const SpnegoResponse& response) const {
  return mechanism_list_.empty() ? std::string(response.ntlm_token)
                                 : EncodeSpnegoResponse(response);
}

}  // namespace godwit::frontend::smb
