#include "access/principal_names.h"

#include <boost/algorithm/string/predicate.hpp>

namespace godwit::access {
namespace {

constexpr std::pair<Sid, std::string_view> kWellKnownNames[] = {
    {kEveryoneSid, "Everyone"},
    {kCreatorOwnerSid, "CREATOR OWNER"},
    {kCreatorGroupSid, "CREATOR GROUP"},
    {kOwnerRightsSid, "OWNER RIGHTS"},
    {kAuthenticatedUsersSid, "Authenticated Users"},
    {kSystemSid, "SYSTEM"},
    {kAdministratorsSid, "BUILTIN\\Administrators"},
    {kUsersSid, "BUILTIN\\Users"},
    {kGuestsSid, "BUILTIN\\Guests"},
};

}  // namespace

std::optional<std::string> FindPrincipalName(const IdentityMap& identities, const Sid& sid) {
  for (const auto& [known_sid, name] : kWellKnownNames) {
    if (known_sid == sid) return std::string(name);
  }
  const std::optional<UnixId> id = GetUnixId(sid);
  const std::optional<Sid> account_sid = id ? identities.FindSidByUnixId(*id) : sid;
  return account_sid ? identities.FindName(*account_sid) : std::nullopt;
}

std::optional<Sid> ResolvePrincipal(const IdentityMap& identities, std::string_view text) {
  if (auto sid = ParseSid(text)) return sid;
  if (auto sid = identities.FindSidByName(text)) return sid;
  for (const auto& [sid, name] : kWellKnownNames) {
    if (boost::iequals(name, text)) return sid;
  }
  return std::nullopt;
}

}  // namespace godwit::access
