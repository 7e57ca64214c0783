#include "access/principal_names.h"

#include <boost/algorithm/string/predicate.hpp>

namespace godwit::access {
namespace {

constexpr std::string_view kNtAuthority = "NT AUTHORITY";
constexpr std::string_view kBuiltin = "BUILTIN";
constexpr std::string_view kPackageAuthority = "APPLICATION PACKAGE AUTHORITY";
constexpr std::string_view kMandatoryLabel = "Mandatory Label";

constexpr WellKnownPrincipal kWellKnownPrincipals[] = {
    {{0, {0}}, "", "NULL SID"},
    {kEveryoneSid, "", "Everyone"},
    {{2, {0}}, "", "LOCAL"},
    {{2, {1}}, "", "CONSOLE LOGON"},
    {kCreatorOwnerSid, "", "CREATOR OWNER"},
    {kCreatorGroupSid, "", "CREATOR GROUP"},
    {{3, {2}}, "", "CREATOR OWNER SERVER"},
    {{3, {3}}, "", "CREATOR GROUP SERVER"},
    {kOwnerRightsSid, "", "OWNER RIGHTS"},
    {{5, {1}}, kNtAuthority, "DIALUP"},
    {{5, {2}}, kNtAuthority, "NETWORK"},
    {{5, {3}}, kNtAuthority, "BATCH"},
    {{5, {4}}, kNtAuthority, "INTERACTIVE"},
    {{5, {6}}, kNtAuthority, "SERVICE"},
    {{5, {7}}, kNtAuthority, "ANONYMOUS LOGON"},
    {{5, {8}}, kNtAuthority, "PROXY"},
    {{5, {9}}, kNtAuthority, "ENTERPRISE DOMAIN CONTROLLERS"},
    {{5, {10}}, kNtAuthority, "SELF"},
    {{5, {11}}, kNtAuthority, "Authenticated Users"},
    {{5, {12}}, kNtAuthority, "RESTRICTED"},
    {{5, {13}}, kNtAuthority, "TERMINAL SERVER USER"},
    {{5, {14}}, kNtAuthority, "REMOTE INTERACTIVE LOGON"},
    {{5, {15}}, kNtAuthority, "This Organization"},
    {{5, {17}}, kNtAuthority, "IUSR"},
    {{5, {18}}, kNtAuthority, "SYSTEM"},
    {{5, {19}}, kNtAuthority, "LOCAL SERVICE"},
    {{5, {20}}, kNtAuthority, "NETWORK SERVICE"},
    {{5, {33}}, kNtAuthority, "WRITE RESTRICTED"},
    {{5, {64, 10}}, kNtAuthority, "NTLM Authentication"},
    {{5, {64, 14}}, kNtAuthority, "SChannel Authentication"},
    {{5, {64, 21}}, kNtAuthority, "Digest Authentication"},
    {{5, {65, 1}}, kNtAuthority, "This Organization Certificate"},
    {{5, {84, 0, 0, 0, 0, 0}}, kNtAuthority, "USER MODE DRIVERS"},
    {{5, {113}}, kNtAuthority, "Local account"},
    {{5, {114}}, kNtAuthority, "Local account and member of Administrators group"},
    {{5, {1000}}, kNtAuthority, "Other Organization"},
    {{5, {32}}, kBuiltin, kBuiltin},
    {{5, {32, 544}}, kBuiltin, "Administrators"},
    {{5, {32, 545}}, kBuiltin, "Users"},
    {{5, {32, 546}}, kBuiltin, "Guests"},
    {{5, {32, 547}}, kBuiltin, "Power Users"},
    {{5, {32, 548}}, kBuiltin, "Account Operators"},
    {{5, {32, 549}}, kBuiltin, "Server Operators"},
    {{5, {32, 550}}, kBuiltin, "Print Operators"},
    {{5, {32, 551}}, kBuiltin, "Backup Operators"},
    {{5, {32, 552}}, kBuiltin, "Replicator"},
    {{5, {32, 553}}, kBuiltin, "RAS Servers"},
    {{5, {32, 554}}, kBuiltin, "Pre-Windows 2000 Compatible Access"},
    {{5, {32, 555}}, kBuiltin, "Remote Desktop Users"},
    {{5, {32, 556}}, kBuiltin, "Network Configuration Operators"},
    {{5, {32, 557}}, kBuiltin, "Incoming Forest Trust Builders"},
    {{5, {32, 558}}, kBuiltin, "Performance Monitor Users"},
    {{5, {32, 559}}, kBuiltin, "Performance Log Users"},
    {{5, {32, 560}}, kBuiltin, "Windows Authorization Access Group"},
    {{5, {32, 561}}, kBuiltin, "Terminal Server License Servers"},
    {{5, {32, 562}}, kBuiltin, "Distributed COM Users"},
    {{5, {32, 568}}, kBuiltin, "IIS_IUSRS"},
    {{5, {32, 569}}, kBuiltin, "Cryptographic Operators"},
    {{5, {32, 573}}, kBuiltin, "Event Log Readers"},
    {{5, {32, 574}}, kBuiltin, "Certificate Service DCOM Access"},
    {{5, {32, 575}}, kBuiltin, "RDS Remote Access Servers"},
    {{5, {32, 576}}, kBuiltin, "RDS Endpoint Servers"},
    {{5, {32, 577}}, kBuiltin, "RDS Management Servers"},
    {{5, {32, 578}}, kBuiltin, "Hyper-V Administrators"},
    {{5, {32, 579}}, kBuiltin, "Access Control Assistance Operators"},
    {{5, {32, 580}}, kBuiltin, "Remote Management Users"},
    {{5, {32, 581}}, kBuiltin, "System Managed Accounts Group"},
    {{5, {32, 582}}, kBuiltin, "Storage Replica Administrators"},
    {{5, {32, 583}}, kBuiltin, "Device Owners"},
    {{5, {80, 0}}, "NT SERVICE", "ALL SERVICES"},
    {{5, {80, 956008885, 3418522649, 1831038044, 1853292631, 2271478464}},
     "NT SERVICE",
     "TrustedInstaller"},
    {{5, {83, 0}}, "NT VIRTUAL MACHINE", "Virtual Machines"},
    {{5, {90, 0}}, "Window Manager", "Window Manager Group"},
    {{15, {2, 1}}, kPackageAuthority, "ALL APPLICATION PACKAGES"},
    {{15, {2, 2}}, kPackageAuthority, "ALL RESTRICTED APPLICATION PACKAGES"},
    {{16, {0}}, kMandatoryLabel, "Untrusted Mandatory Level"},
    {{16, {4096}}, kMandatoryLabel, "Low Mandatory Level"},
    {{16, {8192}}, kMandatoryLabel, "Medium Mandatory Level"},
    {{16, {8448}}, kMandatoryLabel, "Medium Plus Mandatory Level"},
    {{16, {12288}}, kMandatoryLabel, "High Mandatory Level"},
    {{16, {16384}}, kMandatoryLabel, "System Mandatory Level"},
    {{16, {20480}}, kMandatoryLabel, "Protected Process Mandatory Level"},
    {{16, {28672}}, kMandatoryLabel, "Secure Process Mandatory Level"},
    {{18, {1}}, "", "Authentication authority asserted identity"},
    {{18, {2}}, "", "Service asserted identity"},
    {{18, {3}}, "", "Fresh public key identity"},
    {{18, {4}}, "", "Key trust identity"},
    {{18, {5}}, "", "Key property multi-factor authentication"},
    {{18, {6}}, "", "Key property attestation"},
};

}  // namespace

const WellKnownPrincipal* FindWellKnownPrincipal(const Sid& sid) {
  const auto* const found = std::ranges::find(kWellKnownPrincipals, sid, &WellKnownPrincipal::sid);
  return found == std::end(kWellKnownPrincipals) ? nullptr : found;
}

std::optional<std::string> FindPrincipalName(const IdentityMap& identities, const Sid& sid) {
  if (const WellKnownPrincipal* known = FindWellKnownPrincipal(sid)) {
    // `godwit acl show` has always printed these two without their domain.
    if (known->domain.empty() || sid == kAuthenticatedUsersSid || sid == kSystemSid)
      return std::string(known->name);
    return std::string(known->domain).append("\\").append(known->name);
  }
  const std::optional<UnixId> id = GetUnixId(sid);
  const std::optional<Sid> account_sid = id ? identities.FindSidByUnixId(*id) : sid;
  return account_sid ? identities.FindName(*account_sid) : std::nullopt;
}

std::optional<Sid> ResolvePrincipal(const IdentityMap& identities, std::string_view text) {
  if (auto sid = ParseSid(text)) return sid;
  if (auto sid = identities.FindSidByName(text)) return sid;
  if (boost::iequals(text, std::string(kBuiltin) + '\\')) text = kBuiltin;
  const std::size_t name_offset = text.find('\\') + 1;  // Zero without a domain.
  for (const auto& [sid, domain, name] : kWellKnownPrincipals) {
    if (boost::iequals(name, text.substr(name_offset)) &&
        (name_offset == 0 || boost::iequals(domain, text.substr(0, name_offset - 1))))
      return sid;
  }
  return std::nullopt;
}

}  // namespace godwit::access
