#pragma once

// The records of a domain's users and groups. They are ordinary records with the name DOMAIN\NAME,
// which no local account can have, so share lists, local groups and flags apply to them too.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "access/identity_map.h"
#include "identity/domain_backend.h"
#include "identity/records.h"

namespace godwit::identity {

// Returns what a controller knows the account as, if `name` is DOMAIN\NAME with the domain's
// NetBIOS or DNS name, NAME@SUFFIX with any suffix but a local one, or a SID of the domain.
std::optional<std::string> GetDomainQuery(const proto::DomainRecord& domain, std::string_view name);

// Removes the SIDs that no domain can vouch for: well-known ones, those of Unix IDs, and those that
// this cluster generates. Sorts the others. Returns false if the user's own SID is one of those, or
// if a trusted domain gives its user the name of the joined one.
bool FilterSids(const Records& records, DomainLogon& logon);

// Returns true if RegisterDomainLogon would change nothing.
bool IsLogonRegistered(const Records& records, const access::IdentityMap& identities,
                       const DomainLogon& logon);

// Gives the account a record and an ID, or follows its change of name. A local account with its SID
// stands for it. Returns the record's name.
RequestResult<std::string> RegisterDomainAccount(Records& records, const DomainAccount& account);

// Registers the user, and gives the groups of its domain their GIDs.
RequestResult<> RegisterDomainLogon(Records& records, const access::IdentityMap& identities,
                                    const DomainLogon& logon);

}  // namespace godwit::identity
