#pragma once

#include <string>

#include "identity/domain_membership.h"
#include "identity/logon_registrar.h"
#include "identity/logon_service.h"
#include "identity/logon_throttle.h"

namespace godwit::identity {

// Every kind of logon, of local users and of the domain's.
class UserAuthenticator final : public LogonService {
 public:
  UserAuthenticator(const Dependencies& dependencies, Registry& registry,
                    DomainMembership& membership, const access::IdentityMap& identities);

  // Logons wait while this is set.
  void SetBootstrapping(bool is_bootstrapping);

  // Fails with kLogonFailure, after a delay, or with kRetry under overload.
  Task<Result<User>> AuthenticateWithPassword(LogonAttempt attempt, std::string password);

  bool MayAcceptTickets() const override;
  std::optional<ComputerAccount> FindComputerAccount() const override;
  Task<Result<TicketLogon, std::string>> AuthenticateWithTicket(std::string token,
                                                                LogonProtocol protocol,
                                                                std::string* user_name) override;
  Task<Result<User>> AuthenticateWithNtlm(LogonAttempt attempt, NtlmProof proof) override;
  Task<Result<UserList, std::string>> RenewDomainUsers(std::vector<std::string> sids) override;

 private:
  Records GetAppliedRecords() const { return Records(dependencies_.databases.GetStore()); }

  // Runs `test`, unless the attempt's source has failed too often.
  Task<Result<User>> RunThrottled(const LogonAttempt& attempt, Task<Result<User>> test);
  Task<Result<User>> TestPassword(const std::string& name, const std::string& password);
  Task<Result<User>> TestNtlmProof(const LogonAttempt& attempt, const NtlmProof& proof);
  Task<Result<User, std::string>> TestWithController(DomainCredentialsPointer credentials,
                                                     const NtlmProof& proof);
  // Registers `logon` if it is the first, and returns its user unless that is disabled here.
  Task<Result<User, std::string>> AdmitDomainUser(DomainLogon& logon);
  Task<> AwaitFirstRead();

  const Dependencies& dependencies_;
  Registry& registry_;
  DomainMembership& membership_;
  const access::IdentityMap& identities_;
  LogonRegistrar registrar_;
  LogonThrottle throttle_;
  bool is_bootstrapping_ = false;
  WaitQueue bootstrap_completion_;
  bool has_read_records_ = false;
  TaskScope tasks_;
};

}  // namespace godwit::identity
