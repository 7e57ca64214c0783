#pragma once

#include <absl/container/flat_hash_map.h>

#include "access/identity_map.h"
#include "persistent/database_service.h"

namespace godwit::identity {

// Answers from the records that this node has applied.
class AccountMap final : public access::IdentityMap {
 public:
  explicit AccountMap(const persistent::DatabaseService& databases) : databases_(databases) {}

  std::optional<access::UnixId> FindUnixId(const access::Sid& sid) const override;
  std::optional<access::Sid> FindSidByUnixId(access::UnixId id) const override;
  std::optional<std::string> FindName(const access::Sid& sid) const override;
  std::optional<access::Sid> FindSidByName(std::string_view name) const override;
  bool IsOrdinaryUser(const access::Sid& sid) const override;

 private:
  const persistent::DatabaseService& databases_;
  // A logon needs the GID of each of its groups. A mapping is replaced or removed only with a new
  // reserved version.
  mutable absl::flat_hash_map<access::Sid, access::UnixId> unix_ids_;
  mutable std::uint64_t cached_version_ = 0;
};

}  // namespace godwit::identity
