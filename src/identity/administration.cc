#include "identity/administration.h"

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

// Passes one page of records to `add_record`. Returns true if more follow.
template <typename Record, typename Consumer>
bool ScanPage(const Records& records, Table<Record> table, std::string_view start_after,
              Consumer add_record) {
  std::size_t size = 0;
  bool has_more = false;
  records.ScanRecords(table, start_after, [&](const Record& record) {
    has_more = size >= kPageSize;
    if (!has_more) add_record(record);
    size += record.ByteSizeLong();
    return !has_more;
  });
  return has_more;
}

Task<AdminResult> ExecuteUserSet(Registry& registry, const proto::UserSetRequest& request) {
  std::optional<proto::PasswordVerifier> verifier;
  if (request.has_password()) {
    if (auto valid = ValidatePassword(request.password()); !valid) co_return Fail(valid.error());
    verifier = co_await registry.GetPasswordChecker().CreateVerifier(request.password());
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
    entry.set_uid(records.FindRecord(kMappingsBySid, user.sid()).value().uid());
  }));
  co_return response;
}

Task<AdminResult> ExecuteIdMapGet(Registry& registry, const proto::IdMapGetRequest& request) {
  const auto sid = NormalizeSid(request.sid());
  if (!sid) co_return Fail(sid.error());
  auto mapping = (co_await registry.ReadRecords()).FindRecord(kMappingsBySid, *sid);
  if (!mapping && request.allocate()) {
    const auto committed = co_await registry.CommitChange([&](Records& records) {
      return AllocateMapping(records, *sid).map([&](const auto& entry) { mapping = entry; });
    });
    if (!committed) co_return Fail(committed.error());
  }
  if (!mapping) co_return FailRequest(Status::kObjectNameNotFound, "sid={} has no UID", *sid);
  AdminResponse response;
  *response.mutable_id_map_get() = std::move(*mapping);
  co_return response;
}

RequestResult<> SetMappingEntry(Records& records, const proto::IdMapEntry& entry) {
  return NormalizeSid(entry.sid())
      .and_then([&](const std::string& sid) { return SetMapping(records, sid, entry.uid()); })
      .map([](const proto::IdMapEntry& /*mapping*/) {});
}

Task<AdminResult> ListMappings(Registry& registry, const proto::IdMapListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::IdMapListResponse& page = *response.mutable_id_map_list();
  page.set_has_more(ScanPage(records, kMappingsBySid, request.start_after(),
                             [&](const auto& mapping) { *page.add_mappings() = mapping; }));
  co_return response;
}

Task<AdminResult> ExecuteShareSet(Registry& registry, const proto::ShareSetRequest& request) {
  if (!request.create()) {
    co_return co_await CommitChange(
        registry, [&](Records& records) { return UpdateShare(records, request); });
  }
  const auto directory = co_await registry.InspectDirectory(request.path());
  if (!directory) co_return Fail(directory.error());
  const DeviceMap share_devices = co_await registry.ReadShareDevices();
  co_return co_await CommitChange(registry, [&](Records& records) {
    return CreateShare(records, request, *directory, share_devices);
  });
}

Task<AdminResult> ListShares(Registry& registry, const proto::ShareListRequest& request) {
  const Records records = co_await registry.ReadRecords();
  AdminResponse response;
  proto::ShareListResponse& page = *response.mutable_share_list();
  page.set_has_more(ScanPage(records, kShares, request.start_after(),
                             [&](const auto& share) { *page.add_shares() = share; }));
  co_return response;
}

}  // namespace

bool IsIdentityRequest(const AdminRequest& request) {
  return request.body_case() >= AdminRequest::kUserSet &&
         request.body_case() <= AdminRequest::kIdMapSet;
}

Task<AdminResult> ExecuteIdentityRequest(Registry& registry, const AdminRequest& request) {
  switch (request.body_case()) {
    case AdminRequest::kUserSet:
      return ExecuteUserSet(registry, request.user_set());
    case AdminRequest::kUserRemove:
      return CommitChange(registry, [&](Records& records) {
        return RemoveUser(records, request.user_remove().name());
      });
    case AdminRequest::kUserList:
      return ListUsers(registry, request.user_list());
    case AdminRequest::kIdMapGet:
      return ExecuteIdMapGet(registry, request.id_map_get());
    case AdminRequest::kIdMapSet:
      return CommitChange(registry, [&](Records& records) {
        return SetMappingEntry(records, request.id_map_set());
      });
    case AdminRequest::kIdMapList:
      return ListMappings(registry, request.id_map_list());
    case AdminRequest::kShareSet:
      return ExecuteShareSet(registry, request.share_set());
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
