#include "frontend/rpc/srvsvc.h"

#include <algorithm>
#include <map>

#include <absl/time/time.h>

#include "access/security_descriptor.h"
#include "file_store/names.h"
#include "identity/names.h"

namespace godwit::frontend::rpc {
namespace {

using files::FoldName;
using ShareList = Result<std::vector<proto::ShareEntry>, NetError>;

enum class Operation : std::uint16_t {
  kConnectionEnum = 8,
  kFileEnum = 9,
  kFileGetInfo = 10,
  kFileClose = 11,
  kSessionEnum = 12,
  kSessionDel = 13,
  kShareEnum = 15,
  kShareGetInfo = 16,
  kServerGetInfo = 21,
  kRemoteTod = 28,
  kShareEnumSticky = 36,
};

constexpr char kIpcShareName[] = "IPC$";
constexpr std::uint32_t kDiskShareType = 0;
constexpr std::uint32_t kIpcShareType = 0x80000003;
constexpr std::uint32_t kShareFlagsLevel = 1005;
constexpr std::uint32_t kAccessBasedEnumerationFlag = 0x800;
constexpr std::uint32_t kUnlimitedUserCount = UINT32_MAX;

// These levels have the share's path on the server, which Windows shows only to administrators.
bool IsRestrictedShareLevel(std::uint32_t level) {
  return level == 2 || level == 502 || level == 503;
}

bool IsShareLevel(std::uint32_t level) {
  return level == 0 || level == 1 || level == 501 || IsRestrictedShareLevel(level);
}

Task<ShareList> FetchAllShares(const AdminCall& administer) {
  proto::AdminRequest request;
  request.mutable_share_list();
  std::vector<proto::ShareEntry> shares;
  while (true) {
    const auto response = co_await administer(request);
    if (!response) co_return Fail(ToNetError(response.error()));
    const proto::ShareListResponse& page = response->share_list();
    shares.insert(shares.end(), page.shares().begin(), page.shares().end());
    if (!page.has_more()) co_return shares;
    request.mutable_share_list()->set_start_after(shares.back().name());
  }
}

// At an unrestricted level, the result has only the names of the caller's shares.
Task<ShareList> ListShares(const ServerView& server, std::uint32_t level) {
  ShareList shares;
  if (IsRestrictedShareLevel(level)) {
    shares = co_await FetchAllShares(server.administer);
  } else {
    for (const std::string& name : server.share_names) shares->emplace_back().set_name(name);
  }
  if (shares) shares->emplace_back().set_name(kIpcShareName);
  co_return shares;
}

// Shows the share's lists. It is empty if they exceed the size of a DACL.
Task<std::string> EncodeShareDescriptor(identity::PrincipalLookup& lookup,
                                        const proto::ShareEntry& share) {
  using enum access::AccessMask;
  access::Acl dacl;
  for (const auto& [list, rights] : {std::pair(&share.write_list(), kFileAll),
                                     std::pair(&share.read_list(), kFileRead | kFileExecute)}) {
    std::vector<std::string> names(list->begin(), list->end());
    std::ranges::replace(names, std::string(identity::kEveryUser),
                         FormatSid(access::kAuthenticatedUsersSid));
    for (const auto& principal : co_await lookup.FindPrincipals(std::move(names))) {
      if (principal) dacl.push_back({.access = rights, .sid = principal->sid});
    }
  }
  if (share.allows_guests()) {
    dacl.push_back({.access = share.allows_guest_writes() ? kFileAll : kFileRead | kFileExecute,
                    .sid = access::kGuestsSid});
  }
  const access::SecurityDescriptor descriptor{.dacl = std::move(dacl)};
  co_return CanEncode(descriptor) ? EncodeDescriptor(descriptor, access::DescriptorParts::kDacl)
                                  : "";
}

// Windows programs expect a drive.
std::string GetWindowsPath(std::string path) {
  std::ranges::replace(path, '/', '\\');
  return path.empty() ? path : "C:" + path;
}

using ConnectionCounts = std::map<std::string, std::uint32_t>;  // By the share's folded name.

// A silent node must not hide the shares, so the result is then empty instead of an error.
Task<ConnectionCounts> CountConnections(const AdminCall& administer) {
  ConnectionCounts counts;
  const auto sessions = co_await FetchSessions(administer, proto::InspectRequest::SESSIONS);
  if (!sessions) co_return counts;
  for (const auto& session : *sessions) {
    for (const auto& connection : session.connections()) ++counts[FoldName(connection.share())];
  }
  co_return counts;
}

Task<StructureList> DescribeShares(const ServerView& server, std::uint32_t level,
                                   ShareList shares) {
  if (!shares) co_return Fail(shares.error());
  ConnectionCounts connection_counts;
  if (IsRestrictedShareLevel(level))
    connection_counts = co_await CountConnections(server.administer);
  std::vector<Structure> structures;
  for (const proto::ShareEntry& share : *shares) {
    Structure& fields = structures.emplace_back();
    const bool is_ipc = share.name() == kIpcShareName;
    if (level == kShareFlagsLevel) {
      Result<bool> hides_entries = false;
      if (!is_ipc) hides_entries = co_await server.hides_unreadable_entries(share.name());
      if (!hides_entries) co_return Fail(ToNetError(hides_entries.error()));
      fields.emplace_back(*hides_entries ? kAccessBasedEnumerationFlag : 0);
      continue;
    }
    fields.emplace_back(share.name());
    if (level != 0)
      fields.insert(fields.end(),
                    {is_ipc ? kIpcShareType : kDiskShareType, /*remark=*/std::string()});
    if (level == 501) fields.emplace_back(/*caching_flags=*/0U);
    if (!IsRestrictedShareLevel(level)) continue;
    fields.insert(fields.end(), {/*permissions=*/0U, kUnlimitedUserCount,
                                 connection_counts[FoldName(share.name())],
                                 GetWindowsPath(share.path()), /*password=*/nullptr});
    if (level == 503) fields.emplace_back(std::string("*"));  // Every name of the server.
    if (level == 2) continue;
    std::string descriptor;
    if (!is_ipc) descriptor = co_await EncodeShareDescriptor(server.principals, share);
    fields.emplace_back(static_cast<std::uint32_t>(descriptor.size()));
    fields.push_back(descriptor.empty() ? Field(nullptr) : ByteArray{std::move(descriptor)});
  }
  co_return structures;
}

Task<CallResult> EnumerateShares(NdrReader reader, const ServerView& server) {
  const Enumeration request = ReadEnumeration(reader);
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (!IsShareLevel(request.level))
    co_return EncodeEnumeration(request, Fail(NetError::kInvalidLevel));
  ShareList shares = co_await ListShares(server, request.level);
  co_return EncodeEnumeration(request,
                              co_await DescribeShares(server, request.level, std::move(shares)));
}

Task<CallResult> DescribeShare(NdrReader reader, const ServerView& server) {
  const std::string name = FoldName(reader.ReadString());
  const std::uint32_t level = reader.ReadInteger();
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (!IsShareLevel(level) && level != kShareFlagsLevel)
    co_return EncodeInformation(level, Fail(NetError::kInvalidLevel));
  ShareList shares = co_await ListShares(server, level);
  if (shares) {
    std::erase_if(*shares, [&](const auto& share) { return FoldName(share.name()) != name; });
    if (shares->empty()) shares = Fail(NetError::kShareNotFound);
  }
  co_return EncodeInformation(level, co_await DescribeShares(server, level, std::move(shares)));
}

// The cluster has no name of its own, so the answer repeats the one that the client has used.
Task<CallResult> DescribeServer(NdrReader reader, const ServerView& server, std::string name) {
  constexpr std::uint32_t kFileServerType = 0x9002;  // SV_TYPE_SERVER, _NT and _SERVER_NT.
  const std::uint32_t level = reader.ReadInteger();
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  // These have tuning parameters of Windows.
  if (level == 502 || level == 503)
    co_return EncodeInformation(level, Fail(NetError::kAccessDenied));
  if (level < 100 || level > 102) co_return EncodeInformation(level, Fail(NetError::kInvalidLevel));
  Structure fields{kWindowsNtPlatform, std::move(name)};
  if (level >= 101)
    fields.insert(fields.end(), {kMajorVersion, 0U, kFileServerType, std::string("Godwit")});
  if (level == 102) {
    const ShareList shares = co_await FetchAllShares(server.administer);
    if (!shares) co_return EncodeInformation(level, Fail(shares.error()));
    fields.insert(fields.end(), {kUnlimitedUserCount, /*idle_timeout=*/UINT32_MAX, /*is_hidden=*/0U,
                                 /*announcement_interval=*/0U, /*announcement_jitter=*/0U,
                                 /*license_count=*/0U, GetWindowsPath("/")});
  }
  co_return EncodeInformation(level, std::vector<Structure>{std::move(fields)});
}

// TIME_OF_DAY_INFO, in UTC.
std::string EncodeTimeOfDay(WallTime time) {
  constexpr std::int64_t kTickInterval = 10;  // In units of 0.1 ms.
  const std::int64_t milliseconds = time.time_since_epoch() / 1ms;
  const std::tm utc = absl::ToTM(absl::FromUnixMillis(milliseconds), absl::UTCTimeZone());
  NdrWriter writer;
  writer.WritePointer();
  for (const std::int64_t field :
       std::initializer_list<std::int64_t>{milliseconds / 1000, milliseconds, utc.tm_hour,
                                           utc.tm_min, utc.tm_sec, milliseconds % 1000 / 10,
                                           /*time_zone=*/0, kTickInterval, utc.tm_mday,
                                           utc.tm_mon + 1, utc.tm_year + 1900, utc.tm_wday}) {
    writer.WriteInteger(static_cast<std::uint32_t>(field));
  }
  return writer.TakeBytes() + EncodeError(NetError::kSuccess);
}

}  // namespace

Task<CallResult> CallServerService(std::uint16_t operation, std::string_view arguments,
                                   ServerView server) {
  using enum Operation;
  NdrReader reader(arguments);
  std::string server_name = ReadComputerName(reader);
  switch (Operation{operation}) {
    case kConnectionEnum:
      co_return co_await EnumerateConnections(reader, server.administer);
    case kFileEnum:
      co_return co_await EnumerateFiles(reader, server.administer);
    case kFileGetInfo:
      co_return co_await DescribeFile(reader, server.administer);
    case kFileClose:
      co_return co_await CloseFile(reader, server.administer);
    case kSessionEnum:
      co_return co_await EnumerateSessions(reader, server.administer);
    case kSessionDel:
      co_return co_await CloseSessions(reader, server.administer);
    case kShareEnum:
    case kShareEnumSticky:
      co_return co_await EnumerateShares(reader, server);
    case kShareGetInfo:
      co_return co_await DescribeShare(reader, server);
    case kServerGetInfo:
      co_return co_await DescribeServer(reader, server, std::move(server_name));
    case kRemoteTod:
      co_return EncodeTimeOfDay(server.time);
  }
  co_return Fail(Fault::kUnknownOperation);
}

}  // namespace godwit::frontend::rpc
