#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "identity/account_map.h"
#include "identity/administration.h"
#include "identity/bootstrap.h"
#include "identity/groups.h"
#include "identity/import.h"
#include "identity/principal_resolver.h"
#include "identity/registry.h"
#include "identity/share_authorizer.h"
#include "identity/user_authenticator.h"

namespace godwit::identity {

// Authentication and authorization against the replicated users, ID mappings and shares. Every
// answer reflects each change that was acknowledged before the call, on any node. Only changes need
// a transaction.
class IdentityService {
 public:
  explicit IdentityService(const Dependencies& dependencies);

  // Logons wait until this completes. It retries storage errors, and fails on invalid settings.
  Task<RequestResult<>> ApplyBootstrap(Bootstrap bootstrap);

  VolumeRegistry& GetVolumes() { return volumes_; }
  void HandleAddedNode() { dependencies_.is_only_node = false; }

  // Fails with kLogonFailure, after a delay, or with kRetry under overload.
  Task<Result<User>> Authenticate(LogonAttempt attempt, std::string password) {
    return authenticator_.AuthenticateWithPassword(std::move(attempt), std::move(password));
  }
  LogonService& GetLogonService() { return authenticator_; }
  PrincipalLookup& GetPrincipalLookup() { return principals_; }

  // Returns false if this node has applied the user's removal or disabling.
  bool IsActive(const User& user) const;
  // Returns what this node has applied.
  proto::UserLimit GetUserLimit(const User& user) const;

  // Fails with kBadNetworkName or kAccessDenied.
  Task<Result<ShareGrant>> AuthorizeShare(const User& user, std::string share_name);

  Task<std::optional<proto::ShareEntry>> FindShare(std::string name);
  Task<std::vector<proto::ShareEntry>> ListShares();
  // Returns the names of those that `user` may read.
  Task<std::vector<std::string>> ListReadableShares(const User& user);

  // A user that is not active has no role and no group.
  Task<Roles> GetRoles(const User& user);
  Task<bool> IsInGroup(const User& user, access::Sid group);

  // Requires: IsIdentityRequest(request), and the caller has authorized the user.
  Task<AdminResult> ExecuteRequest(proto::AdminRequest request);

  const access::IdentityMap& GetIdentityMap() const { return accounts_; }

  // A result of AuthorizeShare holds while this equals its value before that call.
  std::uint64_t GetVersion() const { return dependencies_.databases.GetReservedVersion(); }

 private:
  // Adopts a volume that has been mounted on the share's directory. Returns true if it did.
  Task<bool> AdoptNewMount(const proto::ShareEntry& share);

  Dependencies dependencies_;
  Registry registry_;
  VolumeRegistry volumes_{dependencies_, registry_};
  Importer importer_{dependencies_.environment.scheduler, registry_};
  AccountMap accounts_{dependencies_.databases};
  ShareAuthorizer authorizer_{accounts_};
  DomainMembership membership_{registry_, dependencies_.domain_backend};
  PrincipalResolver principals_{dependencies_, registry_, membership_, accounts_};
  UserAuthenticator authenticator_{dependencies_, registry_, membership_, accounts_};
};

}  // namespace godwit::identity
