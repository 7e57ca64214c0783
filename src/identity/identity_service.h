#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "identity/administration.h"
#include "identity/bootstrap.h"
#include "identity/registry.h"
#include "identity/user.h"

namespace godwit::identity {

// What one user may do in one share.
struct ShareGrant {
  std::string path;
  std::uint32_t file_system_id = 0;
  bool is_read_only = false;
  Credentials credentials;
};

// Authentication and authorization against the replicated users, ID mappings and shares. Every
// answer reflects each change that was acknowledged before the call, on any node. Only changes need
// a transaction.
class IdentityService {
 public:
  explicit IdentityService(const Dependencies& dependencies);

  // Logons wait until this completes. It retries storage errors, and fails on invalid settings.
  Task<RequestResult<>> ApplyBootstrap(Bootstrap bootstrap);

  // Fails with kLogonFailure, after a fixed delay, or with kRetry under overload.
  Task<Result<User>> Authenticate(std::string name, std::string password);

  // For NTLMv2. Returns nullopt for an unknown user, or a password set under another cluster
  // secret.
  Task<std::optional<NtCredential>> FindNtCredential(std::string name);

  // Fails with kBadNetworkName or kAccessDenied.
  Task<Result<ShareGrant>> AuthorizeShare(const User& user, std::string share_name);

  Task<std::optional<proto::ShareEntry>> FindShare(std::string name);
  Task<std::vector<proto::ShareEntry>> ListShares();

  Task<bool> IsAdministrator(const User& user);

  // Requires: IsIdentityRequest(request), and the caller has authorized the user.
  Task<AdminResult> ExecuteRequest(const proto::AdminRequest& request) {
    return ExecuteIdentityRequest(registry_, request);
  }

  // A result of AuthorizeShare holds while this equals its value before that call.
  std::uint64_t GetVersion() const { return dependencies_.databases.GetReservedVersion(); }

 private:
  Task<std::optional<proto::UserRecord>> FindUserForLogon(const std::string& name);

  Dependencies dependencies_;
  Registry registry_;
  bool is_bootstrapping_ = false;
  WaitQueue bootstrap_completion_;
};

}  // namespace godwit::identity
