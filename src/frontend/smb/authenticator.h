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

using CredentialLookup = Function<Task<std::optional<identity::NtCredential>>(std::string name)>;

struct AuthenticationStep {
  std::string token;                   // For the client.
  std::optional<identity::User> user;  // Set by the last step.
  std::string session_key;             // Empty for a guest.
};

// One logon with NTLMv2, inside SPNEGO or without it. An anonymous logon gives the guest; an
// unknown user never does.
class Authenticator {
 public:
  explicit Authenticator(CredentialLookup& find_credential) : find_credential_(find_credential) {}

  // Fails with kInvalidParameter or kLogonFailure. No call follows a failure or the last step.
  Task<Result<AuthenticationStep>> AcceptToken(std::string_view token, WallTime now);

  // The beginning of the user name that the client has sent, for the log.
  const std::string& GetClaimedName() const { return claimed_name_; }

 private:
  Result<AuthenticationStep> CreateChallenge(const SpnegoRequest& request, WallTime now);
  Task<Result<AuthenticationStep>> VerifyResponse(const SpnegoRequest& request);
  std::string EncodeToken(const SpnegoResponse& response) const;

  CredentialLookup& find_credential_;
  std::string mechanism_list_;  // Empty without SPNEGO.
  std::optional<NtlmChallenge> challenge_;
  std::string claimed_name_;
};

}  // namespace godwit::frontend::smb
