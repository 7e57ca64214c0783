#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "access/sid.h"
#include "base/status.h"
#include "base/task.h"
#include "base/time.h"
#include "godwit/proto/admin.pb.h"
#include "godwit/proto/identity.pb.h"
#include "identity/user.h"

namespace godwit::identity {

// The cluster's computer account. During a join, `domain` has no name or SID yet.
struct DomainCredentials {
  proto::DomainRecord domain;
  proto::Keytab keytab;
  proto::Keytab previous_keytab;   // For tickets that were issued before the last key change.
  proto::PendingPassword pending;  // Empty unless a change of the password is unfinished.
};

using DomainCredentialsPointer = std::shared_ptr<const DomainCredentials>;

struct DomainAccount {
  access::Sid sid;
  std::string name;  // DOMAIN\NAME
  bool is_group = false;
};

// What a domain controller has certified about one logon.
struct DomainLogon {
  DomainAccount user;
  std::vector<access::Sid> group_sids;
  std::optional<WallTime> expiry_time;
  std::string session_key;
  std::string response_token;  // Authenticates the server, if the client has asked for that.
};

struct DomainDescription {
  std::string name;  // The NetBIOS name.
  access::Sid sid;
  std::string controller;  // The host that has answered.
  std::string forest_name;
};

// The domain's protocols. No call blocks the event loop, and each ends within a few seconds. An
// error names its cause, for the log or for an administrator.
class DomainBackend {
 public:
  template <typename Value>
  using Answer = Task<Result<Value, std::string>>;
  using AccountList = std::vector<std::optional<DomainAccount>>;
  using LogonList = std::vector<std::optional<DomainLogon>>;

  virtual ~DomainBackend() = default;

  // Verifies a Kerberos token. It contacts no controller, and waits for no call that does.
  virtual Answer<DomainLogon> AcceptTicket(DomainCredentialsPointer credentials, std::string token,
                                           LogonProtocol protocol) = 0;

  // Has a controller verify an NTLMv2 response.
  virtual Answer<DomainLogon> VerifyNtlmResponse(DomainCredentialsPointer credentials,
                                                 NtlmExchange exchange) = 0;

  // Logs on to a controller with `credentials`.
  virtual Answer<DomainDescription> DescribeDomain(DomainCredentialsPointer credentials) = 0;

  // Returns a random password with its keys, and changes nothing.
  virtual Answer<proto::PendingPassword> GeneratePassword(DomainCredentialsPointer credentials) = 0;

  // Gives the account `credentials->pending`, unless it already has that. After a failure it can
  // have either password. Returns its keys: a renamed account's salt changes with its password.
  virtual Answer<proto::Keytab> ApplyPendingPassword(DomainCredentialsPointer credentials) = 0;

  // Returns one element per query, which is a SID, an account name or a user principal name.
  virtual Answer<AccountList> FindAccounts(DomainCredentialsPointer credentials,
                                           std::vector<std::string> queries) = 0;

  // Returns one element per SID, which is nullopt if that user is deleted, disabled or expired.
  // After the first SID, it stops early at an error, or if the controller is slow.
  virtual Answer<LogonList> FindEnabledUsers(DomainCredentialsPointer credentials,
                                             std::vector<std::string> sids) = 0;
};

}  // namespace godwit::identity
