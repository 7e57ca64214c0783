#include "domain/directory_connection.h"

#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <ldap.h>
#include <sasl/sasl.h>

#include "access/security_descriptor.h"
#include "base/file_time.h"
#include "base/parse_integer.h"
#include "domain/keytab.h"

// libldap exports its lookup of SRV records, but declares it only in a header that is not
// installed.
extern "C" int ldap_domain2hostlist(const char* domain, char** hosts);  // NOLINT

namespace godwit::domain {
namespace {

using identity::DomainAccount;

constexpr timeval kConnectTimeout{.tv_sec = 2};
constexpr timeval kRequestTimeout{.tv_sec = 4};
constexpr char kAnyObject[] = "(objectClass=*)";

std::vector<std::string> ListControllers(const proto::DomainRecord& domain) {
  if (!domain.controllers().empty()) {
    return {domain.controllers().begin(), domain.controllers().end()};
  }
  char* list = nullptr;
  if (ldap_domain2hostlist(domain.realm().c_str(), &list) != LDAP_SUCCESS) return {};
  std::vector<std::string> hosts = absl::StrSplit(list, ' ', absl::SkipEmpty());
  ldap_memfree(list);
  for (std::string& host : hosts) host.resize(host.rfind(':'));
  return hosts;
}

std::string EscapeFilterValue(std::string value) {
  berval input{value.size(), value.data()};
  berval output{};
  ldap_bv2escaped_filter_value(&input, &output);
  value.assign(output.bv_val, output.bv_len);
  ber_memfree(output.bv_val);
  return value;
}

// The ticket identifies the client, so every prompt gets an empty answer.
int AnswerPrompts(LDAP* /*connection*/, unsigned /*flags*/, void* /*defaults*/, void* prompts) {
  for (auto* prompt = static_cast<sasl_interact_t*>(prompts); prompt->id != SASL_CB_LIST_END;
       ++prompt) {
    prompt->result = "";
    prompt->len = 0;
  }
  return LDAP_SUCCESS;
}

std::string DescribeError(LDAP* connection, int code) {
  char* detail = nullptr;
  ldap_get_option(connection, LDAP_OPT_DIAGNOSTIC_MESSAGE, static_cast<void*>(&detail));
  std::string text = ldap_err2string(code);
  if (detail != nullptr) text += fmt::format(" {:?}", std::string_view(detail));
  ldap_memfree(detail);
  return text;
}

}  // namespace

struct DirectoryConnection::Entry {
  // Returns "" if the attribute is absent.
  std::string GetValue(const std::string& attribute) const {
    const auto entry = values.find(attribute);
    return entry == values.end() ? "" : entry->second;
  }

  std::multimap<std::string, std::string> values;  // By attribute.
};

auto DirectoryConnection::Connect(const identity::DomainCredentials& credentials)
    -> Answer<DirectoryConnection> {
  auto ticket = LogOnWithKeytab(credentials.domain.principal(), credentials.keytab);
  if (!ticket && credentials.pending.has_keytab())
    ticket = LogOnWithKeytab(credentials.domain.principal(), credentials.pending.keytab());
  if (!ticket) return Fail(ticket.error());
  DirectoryConnection connection;
  connection.domain_ = credentials.domain;
  std::string error = fmt::format("DNS has no SRV record _ldap._tcp.{}; name a controller",
                                  absl::AsciiStrToLower(credentials.domain.realm()));
  for (const std::string& host : ListControllers(credentials.domain)) {
    const Answer<void> bound = connection.Bind(host);
    if (bound) return connection;
    error = fmt::format("cannot bind to LDAP at controller={:?}: {}", host, bound.error());
  }
  return Fail(std::move(error));
}

auto DirectoryConnection::Bind(const std::string& host) -> Answer<void> {
  LDAP* connection = nullptr;
  int code = ldap_initialize(&connection, ("ldap://" + host).c_str());
  if (code != LDAP_SUCCESS) return Fail(std::string(ldap_err2string(code)));
  connection_ = {connection, [](LDAP* each) { ldap_unbind_ext(each, nullptr, nullptr); }};
  host_ = host;
  constexpr int kVersion = LDAP_VERSION3;
  ldap_set_option(connection, LDAP_OPT_PROTOCOL_VERSION, &kVersion);
  ldap_set_option(connection, LDAP_OPT_NETWORK_TIMEOUT, &kConnectTimeout);
  ldap_set_option(connection, LDAP_OPT_TIMEOUT, &kRequestTimeout);
  ldap_set_option(connection, LDAP_OPT_REFERRALS, LDAP_OPT_OFF);
  ldap_set_option(connection, LDAP_OPT_X_SASL_NOCANON, LDAP_OPT_ON);
  // Without encryption, whoever is on the path could choose the SID that a name stands for.
  ldap_set_option(connection, LDAP_OPT_X_SASL_SECPROPS, "minssf=56");
  code = ldap_sasl_interactive_bind_s(connection, nullptr, "GSSAPI", nullptr, nullptr,
                                      LDAP_SASL_QUIET, AnswerPrompts, nullptr);
  if (code != LDAP_SUCCESS) return Fail(DescribeError(connection, code));
  return FindEntry("", LDAP_SCOPE_BASE, kAnyObject,
                   {"defaultNamingContext", "configurationNamingContext"})
      .map([&](const std::optional<Entry>& root) {
        domain_base_ = root.value_or(Entry()).GetValue("defaultNamingContext");
        configuration_base_ = root.value_or(Entry()).GetValue("configurationNamingContext");
      });
}

auto DirectoryConnection::DescribeDomain() -> Answer<identity::DomainDescription> {
  const auto domain = FindEntry(domain_base_, LDAP_SCOPE_BASE, kAnyObject, {"objectSid"});
  const auto partition = FindEntry(
      "CN=Partitions," + configuration_base_, LDAP_SCOPE_ONELEVEL,
      fmt::format("(&(nCName={})(dnsRoot={}))", EscapeFilterValue(domain_base_), domain_.realm()),
      {"nETBIOSName"});
  if (!domain || !partition) return Fail(domain ? partition.error() : domain.error());
  const auto sid = access::DecodeSid(domain->value_or(Entry()).GetValue("objectSid"));
  std::string name = partition->value_or(Entry()).GetValue("nETBIOSName");
  if (!sid || name.empty()) {
    return Fail(fmt::format("controller={:?} does not serve realm={}", host_, domain_.realm()));
  }
  std::string forest_name =
      absl::StrReplaceAll(configuration_base_, {{"CN=Configuration,DC=", ""}, {",DC=", "."}});
  return identity::DomainDescription{std::move(name), *sid, host_, std::move(forest_name)};
}

auto DirectoryConnection::FindAccount(const std::string& query)
    -> Answer<std::optional<DomainAccount>> {
  // Every sAMAccountType of an account has nine digits, and those of groups are lower.
  constexpr std::string_view kFirstUserType = "805306368";
  const std::size_t suffix_index = query.rfind('@');
  std::vector<std::string> filters;
  if (access::ParseSid(query)) {
    filters = {fmt::format("(objectSid={})", query)};
  } else if (suffix_index == std::string::npos) {
    filters = {fmt::format("(sAMAccountName={})", EscapeFilterValue(query))};
  } else {
    filters = {fmt::format("(userPrincipalName={})", EscapeFilterValue(query))};
    if (absl::AsciiStrToUpper(query.substr(suffix_index + 1)) == domain_.realm()) {
      filters.push_back(
          fmt::format("(sAMAccountName={})", EscapeFilterValue(query.substr(0, suffix_index))));
    }
  }
  for (const std::string& filter : filters) {
    const auto entry = FindEntry(domain_base_, LDAP_SCOPE_SUBTREE, filter,
                                 {"objectSid", "sAMAccountName", "sAMAccountType"});
    if (!entry) return Fail(entry.error());
    const auto sid = *entry ? access::DecodeSid((*entry)->GetValue("objectSid")) : std::nullopt;
    // A controller's BUILTIN groups are not those of a member server.
    if (!sid || FormatSid(sid->GetDomain()) != domain_.sid()) continue;
    return DomainAccount{*sid, domain_.name() + '\\' + (*entry)->GetValue("sAMAccountName"),
                         (*entry)->GetValue("sAMAccountType") < kFirstUserType};
  }
  return std::nullopt;
}

auto DirectoryConnection::ListGroups(const access::Sid& user_sid)
    -> Answer<std::vector<access::Sid>> {
  const auto entry = FindEntry(fmt::format("<SID={}>", FormatSid(user_sid)), LDAP_SCOPE_BASE,
                               kAnyObject, {"tokenGroups"});
  if (!entry) return Fail(entry.error());
  std::vector<access::Sid> sids;
  for (const auto& [attribute, value] : entry->value_or(Entry()).values) {
    if (const auto sid = access::DecodeSid(value)) sids.push_back(*sid);
  }
  // Every user has a primary group. An incomplete list would skip the entries that deny access.
  if (sids.empty()) return Fail(std::string("the computer account cannot read tokenGroups"));
  return sids;
}

auto DirectoryConnection::FindEnabledUser(const std::string& sid, WallTime now)
    -> Answer<std::optional<identity::DomainLogon>> {
  constexpr std::uint32_t kDisabledFlag = 2;
  const auto entry =
      FindEntry(domain_base_, LDAP_SCOPE_SUBTREE, fmt::format("(objectSid={})", sid),
                {"objectSid", "sAMAccountName", "userAccountControl", "accountExpires"});
  if (!entry) return Fail(entry.error());
  if (!*entry) return std::nullopt;
  // An attribute that the computer account cannot read disables nobody.
  const auto flags = ParseInteger<std::uint32_t>((*entry)->GetValue("userAccountControl"));
  const auto expiry = ParseInteger<std::uint64_t>((*entry)->GetValue("accountExpires"));
  const bool has_expired = expiry.value_or(0) != 0 && FromWindowsTime(*expiry) <= now;
  if ((flags.value_or(0) & kDisabledFlag) != 0 || has_expired) return std::nullopt;
  const auto user_sid = access::DecodeSid((*entry)->GetValue("objectSid"));
  if (!user_sid) return Fail(fmt::format("the computer account cannot read sid={}", sid));
  return ListGroups(*user_sid).map([&](std::vector<access::Sid> group_sids) {
    return std::optional(identity::DomainLogon{
        {*user_sid, domain_.name() + '\\' + (*entry)->GetValue("sAMAccountName")},
        std::move(group_sids)});
  });
}

auto DirectoryConnection::FindEntry(const std::string& base, int scope, const std::string& filter,
                                    std::vector<const char*> attributes)
    -> Answer<std::optional<Entry>> {
  LDAP* const connection = connection_.get();
  attributes.push_back(nullptr);
  LDAPMessage* messages = nullptr;
  const int code = ldap_search_ext_s(connection, base.c_str(), scope, filter.c_str(),
                                     const_cast<char**>(attributes.data()), /*attrsonly=*/0,
                                     nullptr, nullptr, nullptr, LDAP_NO_LIMIT, &messages);
  const std::unique_ptr<LDAPMessage, int (*)(LDAPMessage*)> owner(messages, ldap_msgfree);
  if (code == LDAP_NO_SUCH_OBJECT) return std::nullopt;
  if (code != LDAP_SUCCESS) {
    return Fail(fmt::format("cannot search LDAP at controller={:?}: {}", host_,
                            DescribeError(connection, code)));
  }
  LDAPMessage* const message = ldap_first_entry(connection, messages);
  if (message == nullptr) return std::nullopt;
  attributes.pop_back();
  Entry entry;
  for (const char* attribute : attributes) {
    berval** const values = ldap_get_values_len(connection, message, attribute);
    for (const berval* value : std::span(values, ldap_count_values_len(values))) {
      entry.values.emplace(attribute, std::string(value->bv_val, value->bv_len));
    }
    ldap_value_free_len(values);
  }
  return entry;
}

}  // namespace godwit::domain
