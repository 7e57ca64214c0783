#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/task.h"
#include "frontend/smb/authentication/ntlm.h"
#include "frontend/smb/authentication/spnego.h"
#include "identity/logon_service.h"

namespace godwit::proto::smb {
class Authenticator;
}  // namespace godwit::proto::smb

namespace godwit::frontend::smb {

struct AuthenticationStep {
  std::string token;                   // For the client.
  std::optional<identity::User> user;  // Set by the last step.
  std::string session_key;             // Can be empty for a guest.
  bool is_anonymous = false;           // The client has sent no name.
  std::uint16_t system_version = 0;    // See Negotiation::GetSystemVersion.
};

// One logon with Kerberos inside SPNEGO, or with NTLMv2 inside or without it. An anonymous logon
// gives the guest, as does the name "guest" without a password; an unknown user never does.
class Authenticator {
 public:
  Authenticator(identity::LogonService& logons, std::string client_address)
      : logons_(logons), client_address_(std::move(client_address)) {}

  // Fails with kInvalidParameter or kLogonFailure. No call follows a failure or the last step.
  Task<Result<AuthenticationStep>> AcceptToken(std::string_view token, WallTime now);

  // For a move of the connection between two steps.
  void ExportState(proto::smb::Authenticator& state) const;
  void ImportState(const proto::smb::Authenticator& state);

  // The user name that the client has sent, for the log.
  const std::string& GetClaimedName() const { return claimed_name_; }
  // Why a ticket was refused.
  const std::string& GetFailureCause() const { return failure_cause_; }

 private:
  Task<Result<AuthenticationStep>> VerifyTicket(std::string token);
  Result<AuthenticationStep> CreateChallenge(std::string_view token, WallTime now);
  Task<Result<AuthenticationStep>> VerifyResponse(const SpnegoRequest& request);
  std::string EncodeToken(SpnegoResponse response);

  identity::LogonService& logons_;
  std::string client_address_;
  std::string mechanism_list_;  // Empty without SPNEGO.
  Mechanism mechanism_ = Mechanism::kNtlm;
  bool has_responded_ = false;
  std::optional<NtlmChallenge> challenge_;
  std::string claimed_name_;
  std::string failure_cause_;
};

}  // namespace godwit::frontend::smb
