#pragma once

#include <string>

#include <boost/unordered/unordered_flat_map.hpp>

#include "access/identity_map.h"
#include "identity/domain_membership.h"
#include "identity/principal_lookup.h"

namespace godwit::identity {

// Resolves names and SIDs from the cluster's records and the domain's controllers.
class PrincipalResolver final : public PrincipalLookup {
 public:
  PrincipalResolver(const Dependencies& dependencies, Registry& registry,
                    DomainMembership& membership, const access::IdentityMap& accounts)
      : dependencies_(dependencies),
        registry_(registry),
        membership_(membership),
        accounts_(accounts) {}

  Task<PrincipalList> FindPrincipals(std::vector<std::string> texts) override;
  access::Sid GetLocalDomainSid() const override;
  std::optional<JoinedDomain> FindJoinedDomain() const override;

  // Registers each account of the domain that `request` names, and replaces its name with that of
  // its record. If no controller answers, only an account that has a record can be named.
  Task<RequestResult<>> ImportAccounts(proto::AdminRequest& request);

 private:
  struct CachedAccount {
    std::optional<DomainAccount> account;
    Time expiry_time;
  };

  Task<RequestResult<>> ResolveRemovedUser(std::string& name);
  std::optional<Principal> FindStoredPrincipal(const Records& records, std::string_view text) const;
  // Returns null unless the answer to `query` is cached.
  const CachedAccount* FindCachedAccount(const std::string& query) const;
  void CacheAccount(const std::string& query, const std::optional<DomainAccount>& account);

  const Dependencies& dependencies_;
  Registry& registry_;
  DomainMembership& membership_;
  const access::IdentityMap& accounts_;
  boost::unordered_flat_map<std::string, CachedAccount> cache_;  // By folded query.
};

}  // namespace godwit::identity
