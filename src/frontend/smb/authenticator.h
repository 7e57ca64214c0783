#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/function.h"
#include "base/status.h"
#include "base/task.h"
#include "frontend/smb/ntlm.h"
#include "frontend/smb/spnego.h"
#include "identity/user.h"

namespace godwit::frontend::smb {

// See IdentityService::AuthenticateWithNtlm.
using LogonFunction =
    Function<Task<Result<identity::User>>(identity::LogonAttempt, identity::NtHashVerifier)>;

struct AuthenticationStep {
  std::string token;                   // For the client.
  std::optional<identity::User> user;  // Set by the last step.
  std::string session_key;             // Empty for a guest.
};

// One logon with NTLMv2, inside SPNEGO or without it. An anonymous logon gives the guest; an
// unknown user never does.
class Authenticator {
 public:
  Authenticator(LogonFunction& log_on, std::string client_address)
      : log_on_(log_on), client_address_(std::move(client_address)) {}

  // Fails with kInvalidParameter or kLogonFailure. No call follows a failure or the last step.
  Task<Result<AuthenticationStep>> AcceptToken(std::string_view token, WallTime now);

  // The beginning of the user name that the client has sent, for the log.
  const std::string& GetClaimedName() const { return claimed_name_; }

 private:
  Result<AuthenticationStep> CreateChallenge(const SpnegoRequest& request, WallTime now);
  Task<Result<AuthenticationStep>> VerifyResponse(const SpnegoRequest& request);
  std::string EncodeToken(const SpnegoResponse& response) const;

  LogonFunction& log_on_;
  std::string client_address_;
  std::string mechanism_list_;  // Empty without SPNEGO.
  std::optional<NtlmChallenge> challenge_;
  std::string claimed_name_;
};

}  // namespace godwit::frontend::smb
