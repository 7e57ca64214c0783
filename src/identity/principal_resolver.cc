#include "identity/principal_resolver.h"

#include "access/principal_names.h"
#include "identity/accounts.h"
#include "identity/domain_accounts.h"
#include "identity/id_map.h"

namespace godwit::identity {
namespace {

constexpr Duration kCacheLifetime = 60s;
constexpr std::size_t kMaxCachedCount = 16'384;

// The questions to a controller about some elements of a list.
struct QueryList {
  void AddQuery(std::size_t index, std::string query) {
    indexes.push_back(index);
    queries.push_back(std::move(query));
  }

  std::vector<std::size_t> indexes;
  std::vector<std::string> queries;
};

Principal ToPrincipal(const DomainAccount& account) {
  return {account.sid, account.name,
          account.is_group ? PrincipalType::kGroup : PrincipalType::kUser};
}

std::vector<std::string*> ListAccountNames(proto::AdminRequest& request) {
  std::vector<std::string*> names;
  const auto add_names = [&](auto& list) {
    for (std::string& name : list) names.push_back(&name);
  };
  if (request.has_share_access()) {
    names.push_back(request.mutable_share_access()->mutable_user());
  } else if (request.has_share_set()) {
    add_names(*request.mutable_share_set()->mutable_read_list());
    add_names(*request.mutable_share_set()->mutable_write_list());
  } else if (request.has_group_member()) {
    add_names(*request.mutable_group_member()->mutable_users());
  } else if (request.has_group_role()) {
    names.push_back(request.mutable_group_role()->mutable_group());
  } else if (request.has_user_set() && !request.user_set().create()) {
    names.push_back(request.mutable_user_set()->mutable_name());
  } else if (request.has_identity_import()) {
    for (auto& user : *request.mutable_identity_import()->mutable_users()) {
      // Only a local account has a password.
      if (!user.fields().has_password()) names.push_back(user.mutable_fields()->mutable_name());
    }
  }
  return names;
}

// Returns the name of the record that `name` refers to by a SID or with another form of its domain.
std::optional<std::string> FindStoredName(const Records& records, const std::string& name) {
  std::string stored_name = name;
  const auto domain = records.FindDomain();
  if (const auto query = domain ? GetDomainQuery(*domain, name) : std::nullopt) {
    const auto entry = records.FindRecord(kNamesBySid, *query);
    stored_name = entry ? entry->name() : domain->name() + '\\' + *query;
  }
  if (!records.FindRecord(kUsers, stored_name) && !records.FindRecord(kGroups, stored_name))
    return std::nullopt;
  return stored_name;
}

auto DescribeFailedLookup(const std::string& name, const std::string& cause) {
  return FailRequest(Status::kUnexpectedIoError, "cannot look up name={:?}: {}", name, cause);
}

}  // namespace

// A name's record can be outdated, so a controller's answer comes first. That of a SID is not
// harmful if it is, and saves the question.
Task<PrincipalList> PrincipalResolver::FindPrincipals(std::vector<std::string> texts) {
  const Records records = co_await registry_.ReadRecords();
  const auto credentials = membership_.GetCredentials(records);
  PrincipalList principals;
  QueryList list;
  for (const std::string& text : texts) {
    auto& principal = principals.emplace_back(FindStoredPrincipal(records, text));
    if (!credentials || (principal && access::ParseSid(text))) continue;
    auto query = GetDomainQuery((*credentials)->domain, text);
    // People omit the domain in a dialog.
    if (!query && !principal && ValidateName("name", text) && !access::ParseSid(text)) query = text;
    if (!query) continue;
    if (const CachedAccount* cached = FindCachedAccount(*query)) {
      if (cached->account) principal = ToPrincipal(*cached->account);
    } else {
      list.AddQuery(principals.size() - 1, *std::move(query));
    }
  }
  if (list.queries.empty()) co_return principals;

  const auto accounts = co_await membership_.GetBackend().FindAccounts(*credentials, list.queries);
  if (!accounts) {
    dependencies_.environment.counters.Increment("identity.lookup_failures");
    co_return principals;
  }
  for (std::size_t index = 0; index < accounts->size(); ++index) {
    const std::optional<DomainAccount>& account = (*accounts)[index];
    CacheAccount(list.queries[index], account);
    if (account) principals[list.indexes[index]] = ToPrincipal(*account);
  }
  co_return principals;
}

access::Sid PrincipalResolver::GetLocalDomainSid() const {
  const Records records(dependencies_.databases.GetStore());
  return access::ParseSid(identity::GetLocalDomainSid(records)).value();
}

std::optional<JoinedDomain> PrincipalResolver::FindJoinedDomain() const {
  const auto domain = Records(dependencies_.databases.GetStore()).FindDomain();
  if (!domain) return std::nullopt;
  return JoinedDomain{access::ParseSid(domain->sid()).value(), domain->name(),
                      FoldName(domain->realm()), domain->forest_name()};
}

// Replaces `name` with that of its record, if it has one. Only a controller knows the account of a
// principal name, whose first part can be the name of another.
Task<RequestResult<>> PrincipalResolver::ResolveRemovedUser(std::string& name) {
  const Records records = co_await registry_.ReadRecords();
  if (auto stored_name = FindStoredName(records, name)) {
    name = *std::move(stored_name);
    co_return {};
  }
  const auto credentials = membership_.GetCredentials(records);
  const auto query = credentials ? GetDomainQuery((*credentials)->domain, name) : std::nullopt;
  if (!query || query->find('@') == std::string::npos || FindAccount(records, name)) co_return {};
  const std::vector<std::string> queries{*query};
  const auto accounts = co_await membership_.GetBackend().FindAccounts(*credentials, queries);
  if (!accounts) co_return DescribeFailedLookup(name, accounts.error());
  if (accounts->front())
    name = FindStoredName(records, FormatSid(accounts->front()->sid)).value_or(name);
  co_return {};
}

Task<RequestResult<>> PrincipalResolver::ImportAccounts(proto::AdminRequest& request) {
  if (request.has_user_remove())
    co_return co_await ResolveRemovedUser(*request.mutable_user_remove()->mutable_name());
  const std::vector<std::string*> names = ListAccountNames(request);
  if (names.empty()) co_return {};
  const Records records = co_await registry_.ReadRecords();
  const auto credentials = membership_.GetCredentials(records);
  const auto is_local = [&](const std::string& name) {
    return !IsDomainAccountName(name) && FindAccount(records, name);
  };
  QueryList list;
  for (std::size_t index = 0; credentials && index < names.size(); ++index) {
    auto query = GetDomainQuery((*credentials)->domain, *names[index]);
    if (query && (!is_local(*names[index]) || request.user_set().is_disabled()))
      list.AddQuery(index, *std::move(query));
  }
  if (list.queries.empty()) co_return {};
  if (std::ssize(list.queries) > kMaxChangeCount) {
    co_return FailRequest(Status::kInvalidParameter,
                          "domain_account_count={} is invalid; expected at most {} in one request",
                          list.queries.size(), kMaxChangeCount);
  }

  const auto accounts = co_await membership_.GetBackend().FindAccounts(*credentials, list.queries);
  co_return co_await registry_.CommitChange([&](Records& current) -> RequestResult<> {
    for (std::size_t index = 0; index < list.indexes.size(); ++index) {
      std::string& name = *names[list.indexes[index]];
      if (accounts && (*accounts)[index]) {
        // The domain's account would keep its access.
        if (is_local(name) &&
            FindAccount(records, name)->sid != FormatSid((*accounts)[index]->sid)) {
          return FailRequest(Status::kInvalidParameter,
                             R"(name={:?} is ambiguous; expected {} or {}\{})", name,
                             (*accounts)[index]->name, kLocalDomain, name);
        }
        auto stored_name = RegisterDomainAccount(current, *(*accounts)[index]);
        if (!stored_name) return Fail(stored_name.error());
        name = *std::move(stored_name);
      } else if (auto known_name = FindStoredName(current, name)) {
        name = *std::move(known_name);
      } else if (!accounts) {
        return DescribeFailedLookup(name, accounts.error());
      }
    }
    return {};
  });
}

std::optional<Principal> PrincipalResolver::FindStoredPrincipal(const Records& records,
                                                                std::string_view text) const {
  const auto sid = access::ResolvePrincipal(accounts_, text);
  auto name = sid ? access::FindPrincipalName(accounts_, *sid) : std::nullopt;
  if (!name) return std::nullopt;
  PrincipalType type = PrincipalType::kWellKnown;
  if (access::GetUnixId(*sid) || accounts_.FindName(*sid)) {
    type = records.FindEncodedRecord(kUsers, *name) != nullptr ? PrincipalType::kUser
                                                               : PrincipalType::kGroup;
  }
  return Principal{*sid, *std::move(name), type};
}

const PrincipalResolver::CachedAccount* PrincipalResolver::FindCachedAccount(
    const std::string& query) const {
  const auto entry = cache_.find(FoldName(query));
  const Time now = dependencies_.environment.scheduler.GetTime();
  return entry != cache_.end() && now < entry->second.expiry_time ? &entry->second : nullptr;
}

void PrincipalResolver::CacheAccount(const std::string& query,
                                     const std::optional<DomainAccount>& account) {
  if (cache_.size() >= kMaxCachedCount) cache_.clear();
  cache_[FoldName(query)] = {account,
                             dependencies_.environment.scheduler.GetTime() + kCacheLifetime};
}

}  // namespace godwit::identity
