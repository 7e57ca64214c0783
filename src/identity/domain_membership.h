#pragma once

#include <string>

#include "identity/domain_backend.h"
#include "identity/registry.h"
#include "persistent/administration.h"

namespace godwit::identity {

// The cluster's computer account in a domain. Its keys are stored encrypted with the cluster
// secret.
class DomainMembership {
 public:
  // `backend` is null if the node cannot join a domain.
  DomainMembership(Registry& registry, DomainBackend* backend)
      : registry_(registry), backend_(backend) {}

  // Fails unless the cluster is joined, and this node can decrypt the keys.
  Result<DomainCredentialsPointer, std::string> GetCredentials(const Records& records);
  // Requires: GetCredentials has succeeded.
  DomainBackend& GetBackend() const { return *backend_; }

  Task<persistent::AdminResult> JoinDomain(const proto::DomainJoinRequest& request);
  Task<persistent::AdminResult> LeaveDomain();
  // A failure at any step leaves keys that work, and the next call completes that change.
  Task<persistent::AdminResult> RotatePassword();
  Task<persistent::AdminResult> GetStatus();

 private:
  // Returns credentials with the principal of the keytab with which a controller accepts a logon.
  Task<RequestResult<DomainCredentials>> VerifyKeytab(const proto::DomainJoinRequest& request);
  // Returns the credentials with a pending password, which it stores unless they have one.
  Task<RequestResult<DomainCredentialsPointer>> StorePendingPassword();

  Registry& registry_;
  DomainBackend* backend_;
  std::string encoded_record_;  // From which `credentials_` were built.
  DomainCredentialsPointer credentials_;
};

// Encrypts the keys with the first secret. Returns false if none of the secrets decrypts them.
bool ResealDomainKeys(Records& records, Cryptography& cryptography);

}  // namespace godwit::identity
