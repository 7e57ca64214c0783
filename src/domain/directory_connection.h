#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "identity/domain_backend.h"

struct ldap;

namespace godwit::domain {

// An LDAP connection to a domain controller, which Kerberos authenticates and encrypts. Every call
// blocks.
class DirectoryConnection {
 public:
  template <typename Value>
  using Answer = Result<Value, std::string>;

  // Tries the configured controllers in order, or else those of the realm's SRV records.
  static Answer<DirectoryConnection> Connect(const identity::DomainCredentials& credentials);

  Answer<identity::DomainDescription> DescribeDomain();
  // See DomainBackend::FindAccounts. Requires: the credentials had the domain's name.
  Answer<std::optional<identity::DomainAccount>> FindAccount(const std::string& query);
  // Includes the primary group and nested ones.
  Answer<std::vector<access::Sid>> ListGroups(const access::Sid& user_sid);
  // See DomainBackend::FindEnabledUsers.
  Answer<std::optional<identity::DomainLogon>> FindEnabledUser(const std::string& sid,
                                                               WallTime now);

 private:
  struct Entry;

  DirectoryConnection() = default;

  Answer<void> Bind(const std::string& host);
  // Returns the first match, or nullopt if there is none or `base` does not exist.
  Answer<std::optional<Entry>> FindEntry(const std::string& base, int scope,
                                         const std::string& filter,
                                         std::vector<const char*> attributes);

  proto::DomainRecord domain_;
  std::string host_;
  std::string domain_base_;         // The distinguished name of the domain.
  std::string configuration_base_;  // That of its forest's configuration.
  std::shared_ptr<ldap> connection_;
};

}  // namespace godwit::domain
