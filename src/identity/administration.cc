#include "identity/administration.h"

#include "identity/domain_membership.h"
#include "identity/groups.h"
#include "identity/id_map.h"
#include "identity/users.h"

namespace godwit::identity {
namespace {

using proto::AdminRequest;
using proto::AdminResponse;

// A page ends with the record that reaches this size.
constexpr std::size_t kPageSize = std::size_t{32} << 10;

template <typename Change>
Task<AdminResult> CommitChange(Registry& registry, Change change) {
  co_return (co_await registry.CommitChange(change)).map([] { return AdminResponse(); });
}

// Passes one page of records to `add_record`, which returns the size that each adds. Returns true
// if more follow.
template <typename Record, typename Consumer>
bool ScanPage(const Records& records, Table<Record> table, std::string_view start_after,
              Consumer add_record) {
  std::size_t size = 0;
  bool has_more = false;
  records.ScanRecords(table, start_after, [&](const Record& record) {
    has_more = size >= kPageSize;
    if (!has_more) size += add_record(record);
    return !has_more;
  });
  return has_more;
}

Task<AdminResult> ExecuteUserSet(Registry& registry, const proto::UserSetRequest& request) {
  std::optional<proto::PasswordVerifier> verifier;
  if (request.has_password()) {
    if (auto valid = ValidatePassword(request.password()); !valid) co_return Fail(valid.error());
    verifier = co_await registry.GetPasswordChecker().CreateVerifier(request.password());
  } else if (request.create()) {
    co_return FailRequest(Status::kInvalidParameter, "a new user requires a password");
  }
  co_return co_await CommitChange(
      registry, [&](Records& records) { return SetUser(records, request, verifier); });
}

Task<AdminResult> ListUsers(Registry& registry, const proto::UserListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::UserListResponse& page = *response.mutable_user_list();
  page.set_has_more(ScanPage(records, kUsers, request.start_after(), [&](const auto& user) {
    proto::UserListResponse::Entry& entry = *page.add_users();
    entry.set_name(user.name());
    entry.set_sid(user.sid());
    entry.set_is_administrator(user.is_administrator());
    entry.set_is_disabled(user.is_disabled());
    if (user.has_limit()) *entry.mutable_limit() = user.limit();
    entry.set_uid(records.FindRecord(kMappingsBySid, user.sid()).value().uid());
    for (const proto::GroupRecord& group : GetGroups(records, user)) entry.add_groups(group.name());
    return entry.ByteSizeLong();
  }));
  co_return response;
}

Task<AdminResult> ListGroups(Registry& registry, const proto::GroupListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::GroupListResponse& page = *response.mutable_group_list();
  page.set_has_more(ScanPage(records, kGroups, request.start_after(), [&](const auto& group) {
    proto::GroupEntry& entry = *page.add_groups();
    entry.set_name(group.name());
    entry.set_sid(group.sid());
    entry.set_gid(records.FindRecord(kMappingsBySid, group.sid()).value().gid());
    *entry.mutable_roles() = group.roles();
    return entry.ByteSizeLong();
  }));
  co_return response;
}

Task<AdminResult> ExecuteReseal(Registry& registry, const proto::ResealRequest& request) {
  Cryptography& cryptography = registry.GetCryptography();
  AdminResponse response;
  const auto committed = co_await registry.CommitChange([&](Records& records) {
    proto::ResealResponse& page = *response.mutable_reseal() = {};
    const auto reseal_hash = [&](proto::UserRecord user) {
      page.set_last_user(user.name());
      if (const auto nt_hash = cryptography.UnsealNtHash(user.password().sealed_nt_hash())) {
        proto::PasswordVerifier& verifier = *user.mutable_password();
        verifier.DiscardUnknownFields();  // Release 0.1.0 stored another hash under the secret.
        verifier.set_sealed_nt_hash(cryptography.SealNtHash(*nt_hash));
        records.PutRecord(kUsers, user.name(), user);
      } else if (user.has_password()) {
        page.add_unreadable_users(user.name());
      }
      return user.ByteSizeLong();
    };
    if (!ScanPage(records, kUsers, request.start_after(), reseal_hash)) page.clear_last_user();
    if (request.start_after().empty()) {
      page.set_has_unreadable_keytab(!ResealDomainKeys(records, cryptography));
    }
    return RequestResult<>();
  });
  co_return committed.map([&] { return std::move(response); });
}

Task<AdminResult> ExecuteIdMapGet(Registry& registry, const proto::IdMapGetRequest& request) {
  const auto sid = NormalizeSid(request.sid());
  if (!sid) co_return Fail(sid.error());
  auto mapping = (co_await registry.ReadRecords()).FindRecord(kMappingsBySid, *sid);
  if (!mapping && request.allocate()) {
    const auto committed = co_await registry.CommitChange([&](Records& records) {
      return AllocateMapping(records, *sid, access::UnixIdType::kUser).map([&](const auto& entry) {
        mapping = entry;
      });
    });
    if (!committed) co_return Fail(committed.error());
  }
  if (!mapping) co_return FailRequest(Status::kObjectNameNotFound, "sid={} has no UID", *sid);
  AdminResponse response;
  *response.mutable_id_map_get() = std::move(*mapping);
  co_return response;
}

Task<AdminResult> ListMappings(Registry& registry, const proto::IdMapListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::IdMapListResponse& page = *response.mutable_id_map_list();
  page.set_has_more(ScanPage(
      records, kMappingsBySid, request.start_after(),
      [&](const auto& mapping) { return (*page.add_mappings() = mapping).ByteSizeLong(); }));
  if (request.start_after().empty()) {
    for (const proto::IdRange& range : ListIdRanges(records)) *page.add_ranges() = range;
  }
  co_return response;
}

Task<AdminResult> ExecuteShareSet(Registry& registry, VolumeRegistry& volumes,
                                  const proto::ShareSetRequest& request) {
  const auto existing = (co_await registry.ReadRecords()).FindRecord(kShares, request.name());
  if (!request.create() && !(request.adopt_directory() && existing)) {
    co_return co_await CommitChange(registry, [&](Records& records) {
      return UpdateShare(records, request, registry.GetWallTime());
    });
  }
  const std::string path = request.create() ? request.path() : existing->path();
  auto directory = co_await registry.InspectDirectory(path);
  if (!directory) co_return Fail(directory.error());
  const auto change = [&](Records& records) {
    return request.create() ? CreateShare(records, request, *directory)
                            : UpdateShare(records, request, registry.GetWallTime());
  };
  // An invalid request touches no volume.
  Records trial_records = co_await registry.ReadRecords();
  RequestResult<> result = change(trial_records);
  if (result && request.create()) {
    result = co_await volumes.AddShare(request, *directory, change);
  } else if (result) {
    result = co_await volumes.AdoptShare(request, *directory, change);
  }
  co_return result.map([] { return AdminResponse(); });
}

Task<AdminResult> ListShares(Registry& registry, const proto::ShareListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::ShareListResponse& page = *response.mutable_share_list();
  page.set_has_more(ScanPage(records, kShares, request.start_after(), [&](const auto& share) {
    return (*page.add_shares() = share).ByteSizeLong();
  }));
  co_return response;
}

}  // namespace

bool IsIdentityRequest(const AdminRequest& request) {
  return request.body_case() >= AdminRequest::kUserSet &&
         request.body_case() <= AdminRequest::kDomainRotatePassword;
}

Task<AdminResult> ExecuteIdentityRequest(Registry& registry, VolumeRegistry& volumes,
                                         const AdminRequest& request) {
  switch (request.body_case()) {
    case AdminRequest::kUserSet:
      return ExecuteUserSet(registry, request.user_set());
    case AdminRequest::kUserRemove:
      return CommitChange(registry, [&](Records& records) {
        return RemoveUser(records, request.user_remove().name());
      });
    case AdminRequest::kUserList:
      return ListUsers(registry, request.user_list());
    case AdminRequest::kGroupAdd:
      return CommitChange(registry,
                          [&](Records& records) { return AddGroup(records, request.group_add()); });
    case AdminRequest::kGroupRemove:
      return CommitChange(registry, [&](Records& records) {
        return RemoveGroup(records, request.group_remove().name());
      });
    case AdminRequest::kGroupMember:
      return CommitChange(
          registry, [&](Records& records) { return SetMembers(records, request.group_member()); });
    case AdminRequest::kGroupRole:
      return CommitChange(registry,
                          [&](Records& records) { return SetRole(records, request.group_role()); });
    case AdminRequest::kGroupList:
      return ListGroups(registry, request.group_list());
    case AdminRequest::kReseal:
      return ExecuteReseal(registry, request.reseal());
    case AdminRequest::kIdRangeAdd:
      return CommitChange(
          registry, [&](Records& records) { return AddIdRange(records, request.id_range_add()); });
    case AdminRequest::kIdRangeRemove:
      return CommitChange(registry, [&](Records& records) {
        return RemoveIdRange(records, request.id_range_remove().first_id());
      });
    case AdminRequest::kIdMapGet:
      return ExecuteIdMapGet(registry, request.id_map_get());
    case AdminRequest::kIdMapSet:
      return CommitChange(
          registry, [&](Records& records) { return SetMapping(records, request.id_map_set()); });
    case AdminRequest::kIdMapList:
      return ListMappings(registry, request.id_map_list());
    case AdminRequest::kShareSet:
      return ExecuteShareSet(registry, volumes, request.share_set());
    case AdminRequest::kShareAccess:
      return CommitChange(registry, [&](Records& records) {
        return SetShareAccess(records, request.share_access());
      });
    case AdminRequest::kShareRemove:
      return CommitChange(registry, [&](Records& records) {
        return RemoveShare(records, request.share_remove().name());
      });
    default:
      GODWIT_CHECK(request.has_share_list(), "body={} is not an identity request",
                   ToInteger(request.body_case()));
      return ListShares(registry, request.share_list());
  }
}

}  // namespace godwit::identity
