#include "identity/share_authorizer.h"

#include <algorithm>

#include "identity/groups.h"
#include "identity/id_map.h"

namespace godwit::identity {
namespace {

using access::MakeUnixSid;
using access::TokenOptions;
using access::UnixIdType;
using proto::ShareAccessRequest;

constexpr access::Sid kAnonymousSid{5, {7}};

// A domain can rename a user during its session. Returns "" if the user has no record.
std::string GetRecordName(const Records& records, const User& user) {
  if (!user.domain_groups) return user.name;
  if (records.FindEncodedDomain() == nullptr) return "";
  return records.FindRecord(kNamesBySid, user.sid).value_or(proto::UserRecord()).name();
}

// As Windows names profiles, a user of another domain than the joined one gets NAME.DOMAIN.
std::string GetHomeName(const Records& records, const User& user) {
  std::string name = GetRecordName(records, user);
  const std::size_t separator = name.find('\\');
  if (separator == std::string::npos) return name;
  const std::string domain = name.substr(0, separator);
  name.erase(0, separator + 1);
  const auto joined = records.FindRecord(kDomain, "");
  return joined && FoldName(joined->name()) == FoldName(domain) ? name : name + "." + domain;
}

void AddDomainGroups(const access::IdentityMap& identities, const DomainGroups& groups,
                     TokenOptions& options) {
  for (const access::Sid& sid : groups.sids) {
    options.group_sids.push_back(sid);
    const auto id = identities.FindUnixId(sid);
    if (id && id->type == UnixIdType::kGroup) options.supplementary_gids.push_back(id->value);
  }
}

TokenOptions BuildTokenOptions(const Records& records, const proto::UserRecord& user,
                               const Roles& roles, std::uint32_t gid) {
  const std::uint32_t uid = records.FindRecord(kMappingsBySid, user.sid()).value().uid();
  TokenOptions options{.user_sid = access::ParseSid(user.sid()).value(),
                       .uid = SquashRootUid(uid),
                       .gid = gid,
                       .is_administrator = roles.contains(proto::GROUP_ROLE_ADMINISTRATOR),
                       .is_backup_operator = roles.contains(proto::GROUP_ROLE_BACKUP_OPERATOR)};
  for (const proto::GroupRecord& group : GetGroups(records, user)) {
    options.group_sids.push_back(access::ParseSid(group.sid()).value());
    options.supplementary_gids.push_back(
        records.FindRecord(kMappingsBySid, group.sid()).value().gid());
  }
  // Root's files are the administrators', who get the owner's permissions on those and no others.
  if (options.is_administrator) {
    options.group_sids.push_back(MakeUnixSid({UnixIdType::kUser, 0}));
  }
  return options;
}

std::string GetTokenRevision(const Records& records) {
  return records.FindRecord(kSettings, "").value_or(proto::IdentitySettings()).token_revision();
}

}  // namespace

std::optional<proto::UserRecord> FindActiveUser(const Records& records, const User& user) {
  auto record = records.FindRecord(kUsers, GetRecordName(records, user));
  if (!record || record->sid() != user.sid || record->is_disabled()) return std::nullopt;
  return record;
}

Access ShareAuthorizer::CachedShare::GetAccess(const std::string& user_name,
                                               const access::Token& token) const {
  Access access = ShareAccessRequest::NONE;
  for (const std::string& name : {user_name, std::string(kEveryUser)}) {
    const auto entry = user_access.find(name);
    if (entry != user_access.end()) access = std::max(access, entry->second);
  }
  for (const auto& [sid, granted_access] : group_access) {
    if (token.HasSid(sid)) access = std::max(access, granted_access);
  }
  return access;
}

Result<ShareGrant> ShareAuthorizer::AuthorizeUser(const Records& records, const User& user,
                                                  const std::string& share_name) {
  const std::string token_revision = GetTokenRevision(records);
  const CachedShare* cached = FindShare(records, share_name, token_revision);
  if (cached == nullptr) return AuthorizeHomeName(records, user, share_name);
  const proto::ShareEntry& share = *cached->share;
  const std::uint32_t gid = SquashRootGid(share.gid());
  if (user.IsGuest()) {
    if (!share.allows_guests() || share.has_home_directories()) return Fail(Status::kAccessDenied);
    return ShareGrant{cached->share, !share.allows_guest_writes(),
                      std::make_shared<const access::Token>(TokenOptions{
                          .user_sid = kAnonymousSid,
                          .uid = kAnonymousId,
                          .gid = gid,
                          .supplementary_gids = gid == kNoShareGid ? std::vector{kAnonymousId}
                                                                   : std::vector<std::uint32_t>(),
                          .is_guest = true})};
  }
  access::TokenPointer token = FindToken(records, user, gid, token_revision);
  const Access access =
      token ? cached->GetAccess(GetRecordName(records, user), *token) : ShareAccessRequest::NONE;
  if (access == ShareAccessRequest::NONE) return Fail(Status::kAccessDenied);
  return ShareGrant{cached->share, access == ShareAccessRequest::READ, std::move(token),
                    share.has_home_directories() ? GetHomeName(records, user) : ""};
}

Result<ShareGrant> ShareAuthorizer::AuthorizeHomeName(const Records& records, const User& user,
                                                      const std::string& name) {
  Result<ShareGrant> grant = Fail(Status::kBadNetworkName);
  if (user.IsGuest() || FoldName(name) != FoldName(GetHomeName(records, user))) return grant;
  RefreshShareLists(records);
  for (const CachedSharePointer& cached : home_shares_) {
    grant = AuthorizeUser(records, user, cached->share->name());
    if (grant) break;
  }
  return grant;
}

std::vector<std::string> ShareAuthorizer::ListReadableShares(const Records& records,
                                                             const User& user) {
  RefreshShareLists(records);
  const std::string user_name = GetRecordName(records, user);
  const access::TokenPointer token =
      user.IsGuest() ? nullptr : FindToken(records, user, kAnonymousId, GetTokenRevision(records));
  std::vector<std::string> names;
  std::string home_name;
  for (const CachedSharePointer& cached : all_shares_) {
    const proto::ShareEntry& share = *cached->share;
    bool is_readable = false;
    if (cached->lists_unix_group || (user.IsGuest() && share.allows_guests())) {
      is_readable = AuthorizeUser(records, user, share.name()).has_value();
    } else if (token) {
      is_readable = cached->GetAccess(user_name, *token) != ShareAccessRequest::NONE;
    }
    if (!is_readable) continue;
    names.push_back(share.name());
    if (share.has_home_directories()) home_name = GetHomeName(records, user);
  }
  if (!home_name.empty() && records.FindEncodedRecord(kShares, home_name) == nullptr)
    names.push_back(std::move(home_name));
  return names;
}

void ShareAuthorizer::RefreshShareLists(const Records& records) {
  const auto settings = records.FindRecord(kSettings, "").value_or(proto::IdentitySettings());
  if (std::exchange(listed_revision_, settings.revision()) == settings.revision()) return;
  all_shares_.clear();
  home_shares_.clear();
  records.ScanEncodedRecords(kShares, [&](std::string_view name, const std::string& record) {
    all_shares_.push_back(
        DecodeShare(records, std::string(name), record, settings.token_revision()));
    if (all_shares_.back()->share->has_home_directories())
      home_shares_.push_back(all_shares_.back());
  });
  std::ranges::sort(home_shares_, {}, [](const CachedSharePointer& cached) {
    return std::pair(cached->share->home_rank(), FoldName(cached->share->name()));
  });
}

const ShareAuthorizer::CachedShare* ShareAuthorizer::FindShare(const Records& records,
                                                               const std::string& name,
                                                               const std::string& token_revision) {
  if (const std::string* encoded_record = records.FindEncodedRecord(kShares, name))
    return DecodeShare(records, FoldName(name), *encoded_record, token_revision).get();
  shares_.erase(FoldName(name));
  return nullptr;
}

const ShareAuthorizer::CachedSharePointer& ShareAuthorizer::DecodeShare(
    const Records& records, const std::string& folded_name, const std::string& encoded_record,
    const std::string& token_revision) {
  CachedSharePointer& entry = shares_[folded_name];
  if (entry && entry->encoded_record == encoded_record && entry->token_revision == token_revision)
    return entry;

  CachedShare cached{encoded_record, token_revision};
  proto::ShareEntry share;
  GODWIT_CHECK(share.ParseFromString(encoded_record), "a stored ShareEntry is malformed");
  const auto add_list = [&](const auto& names, Access access) {
    for (const std::string& listed_name : names) {
      if (const auto group = records.FindRecord(kGroups, listed_name)) {
        const access::Sid sid = access::ParseSid(group->sid()).value();
        cached.group_access.emplace_back(sid, access);
        cached.lists_unix_group |= access::GetUnixId(sid).has_value();
      } else {
        cached.user_access[listed_name] = access;
      }
    }
  };
  add_list(std::exchange(*share.mutable_read_list(), {}), ShareAccessRequest::READ);
  add_list(std::exchange(*share.mutable_write_list(), {}), ShareAccessRequest::WRITE);
  cached.share = std::make_shared<const proto::ShareEntry>(std::move(share));
  return entry = std::make_shared<const CachedShare>(std::move(cached));
}

access::TokenPointer ShareAuthorizer::FindToken(const Records& records, const User& user,
                                                std::uint32_t gid,
                                                const std::string& token_revision) {
  const std::string* encoded_user = records.FindEncodedRecord(kUsers, GetRecordName(records, user));
  if (encoded_user == nullptr) return nullptr;
  CachedToken& cached = tokens_[{
      user.sid, user.domain_groups ? user.domain_groups->digest : DomainGroups::Digest(), gid}];
  if (access::TokenPointer token = cached.token.lock();
      token && cached.encoded_user == *encoded_user && cached.token_revision == token_revision) {
    return token;
  }
  const auto record = FindActiveUser(records, user);
  if (!record) return nullptr;
  TokenOptions options = BuildTokenOptions(
      records, *record, GetRoles(records, *record, user.domain_groups.get()), gid);
  if (user.domain_groups) AddDomainGroups(identities_, *user.domain_groups, options);
  auto token = std::make_shared<const access::Token>(std::move(options));
  cached = {*encoded_user, token_revision, token};
  return token;
}

bool ShareAuthorizer::IsInGroup(const Records& records, const User& user,
                                const access::Sid& group) {
  if (user.IsGuest()) return false;
  const access::TokenPointer token =
      FindToken(records, user, kAnonymousId, GetTokenRevision(records));
  return token && token->HasSid(group);
}

}  // namespace godwit::identity
