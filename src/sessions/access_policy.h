#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "audit/event.h"
#include "base/status.h"
#include "base/task.h"
#include "file_store/tree.h"
#include "godwit/proto/admin.pb.h"
#include "identity/logon_service.h"
#include "identity/principal_lookup.h"
#include "persistent/error.h"

namespace godwit::sessions {

using identity::LogonAttempt;
using identity::User;
using AdminError = persistent::Error;
using AdminResult = Result<proto::AdminResponse, AdminError>;

// Decides who may log on, use a share and administer the cluster, and records what they do.
class AccessPolicy {
 public:
  virtual ~AccessPolicy() = default;

  // Fails with kLogonFailure, or with kRetry under overload.
  virtual Task<Result<User>> Authenticate(LogonAttempt attempt, std::string password) = 0;

  // Returns false once the user is removed or disabled.
  virtual bool IsUserActive(const User& user) const = 0;

  // Fails with kBadNetworkName or kAccessDenied.
  virtual Task<Result<files::TreeOptions>> AuthorizeShare(const User& user, std::string share) = 0;

  // Returns the names of the shares that `user` may read. It does not access their storage.
  virtual Task<std::vector<std::string>> ListShares(const User& user) = 0;

  // Fails with kAccessDenied unless `user` is an administrator now.
  virtual Task<AdminResult> Administer(const User& user, const proto::AdminRequest& request) = 0;

  // These two are those of audit::AuditLog.
  virtual void RecordEvent(audit::Event event) = 0;
  virtual std::shared_ptr<const void> GetChangeToken() const = 0;

  virtual const access::IdentityMap& GetIdentityMap() const = 0;
  virtual identity::LogonService& GetLogonService() = 0;
  virtual identity::PrincipalLookup& GetPrincipalLookup() = 0;

  // Returns a number that changes whenever a result of AuthorizeShare may have changed.
  virtual std::uint64_t GetVersion() const = 0;
};

}  // namespace godwit::sessions
