#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "identity/user.h"

namespace godwit::identity {

// The NetBIOS names of the cluster's computer account and its domain.
struct ComputerAccount {
  std::string name;
  std::string domain_name;
};

struct TicketLogon {
  User user;
  std::string session_key;
  std::string response_token;
};

// The logons in which a client sends no password. Each fails with kLogonFailure.
class LogonService {
 public:
  using UserList = std::vector<std::optional<User>>;

  virtual ~LogonService() = default;

  // Also true until this node knows whether the cluster has joined a domain.
  virtual bool MayAcceptTickets() const = 0;
  virtual std::optional<ComputerAccount> FindComputerAccount() const = 0;

  // `token` is that of the GSSAPI's Kerberos mechanism. The error names the cause.
  // It sets `user_name` for a valid ticket, also if its user is refused.
  virtual Task<Result<TicketLogon, std::string>> AuthenticateWithTicket(
      std::string token, LogonProtocol protocol, std::string* user_name = nullptr) = 0;

  // A failure is delayed. A local user's password must have been set under a known cluster secret.
  virtual Task<Result<User>> AuthenticateWithNtlm(LogonAttempt attempt, NtlmProof proof) = 0;

  // Returns each of the domain's users with its present groups, or nullopt for one who may no
  // longer log on. The list can omit the last users, but not the first. The error names the cause.
  virtual Task<Result<UserList, std::string>> RenewDomainUsers(std::vector<std::string> sids) = 0;
};

}  // namespace godwit::identity
