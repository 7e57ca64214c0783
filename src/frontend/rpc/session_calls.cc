#include "frontend/rpc/session_calls.h"

#include <algorithm>
#include <optional>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "file_store/names.h"

namespace godwit::frontend::rpc {
namespace {

using files::FoldName;
using proto::InspectRequest;
using Handle = proto::InspectResponse::Handle;
using Session = proto::InspectResponse::Session;

constexpr std::uint32_t kDiskConnectionType = 0;
constexpr std::uint32_t kIdleSeconds = 0;  // No node measures it.

std::uint32_t ToField(std::uint64_t value) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(value, UINT32_MAX));
}

// The protocol's IDs have 32 bits. These are equal on every node and survive a session's move.
std::uint32_t MakeId(const Session& session, const auto& object) {
  return static_cast<std::uint32_t>(files::HashName(fmt::to_string(object), session.id()));
}

std::string GetClientName(const Session& session) {
  return session.client_address().substr(0, session.client_address().rfind(':'));
}

std::string GetWindowsPath(const Handle& handle) {
  std::string path = handle.path();
  std::ranges::replace(path, '/', '\\');
  return path;
}

// An empty filter matches every name.
bool MatchesFilter(const std::string& filter, const std::string& name) {
  return filter.empty() || FoldName(filter) == FoldName(name);
}

Task<Result<SessionList, NetError>> FindSessions(const AdminCall& administer,
                                                 InspectRequest::Subject subject,
                                                 std::string client_name, std::string user) {
  auto sessions = co_await FetchSessions(administer, subject);
  if (!sessions) co_return sessions;
  std::erase_if(*sessions, [&](const Session& session) {
    return !MatchesFilter(client_name, GetClientName(session)) ||
           !MatchesFilter(user, session.user());
  });
  co_return sessions;
}

Structure DescribeSession(std::uint32_t level, const Session& session) {
  constexpr std::uint32_t kGuestFlag = 0x1;
  Structure structure{GetClientName(session)};
  if (level == 0) return structure;
  structure.emplace_back(session.user());
  if (level != 10) structure.emplace_back(ToField(session.handle_count()));
  structure.insert(structure.end(), {ToField(session.age_seconds()), kIdleSeconds});
  if (level != 10) structure.emplace_back(session.user().empty() ? kGuestFlag : 0);
  if (level == 2 || level == 502) structure.emplace_back(std::string());  // The client's type.
  if (level == 502) structure.emplace_back(session.server_address());     // The transport.
  return structure;
}

bool IsFileLevel(std::uint32_t level) { return level == 2 || level == 3; }

Structure DescribeHandle(std::uint32_t level, const Session& session, const Handle& handle,
                         std::uint32_t id) {
  constexpr std::uint32_t kReadAndWriteBits = 0x3;
  if (level == 2) return {id};
  const auto lock_count =
      std::ranges::count(handle.locks(), 0, &proto::InspectResponse::Lock::ticket_size);
  return {id, handle.access() & kReadAndWriteBits, static_cast<std::uint32_t>(lock_count),
          GetWindowsPath(handle), session.user()};
}

// Returns the session of the handle with `file_id`, without its other handles.
Task<Result<Session, NetError>> FindHandle(const AdminCall& administer, std::uint32_t file_id) {
  const auto sessions = co_await FetchSessions(administer, InspectRequest::HANDLES);
  if (!sessions) co_return Fail(sessions.error());
  const std::vector<OpenFile> files = AssignFileIds(*sessions);
  const auto file = std::ranges::find(files, file_id, &OpenFile::id);
  if (file == files.end()) co_return Fail(NetError::kFileIdNotFound);
  Session found = *file->session;
  found.clear_handles();
  *found.add_handles() = *file->handle;
  co_return found;
}

// Succeeds too if its client has closed it meanwhile.
Task<NetError> ForceClose(const AdminCall& administer, std::uint64_t session_id,
                          std::optional<std::uint64_t> handle_id) {
  proto::AdminRequest request;
  request.mutable_force_close()->set_session_id(session_id);
  if (handle_id) request.mutable_force_close()->set_handle_id(*handle_id);
  const auto response = co_await administer(request);
  if (response)
    co_return response->force_close().silent_node_ids().empty() ? NetError::kSuccess
                                                                : NetError::kRetry;
  co_return response.error() == Status::kObjectNameNotFound ? NetError::kSuccess
                                                            : ToNetError(response.error());
}

Task<Result<proto::InspectResponse, NetError>> FetchPage(const AdminCall& administer,
                                                         const proto::AdminRequest& request) {
  auto response = co_await administer(request);
  if (!response) co_return Fail(ToNetError(response.error()));
  if (!response->inspect().silent_node_ids().empty()) co_return Fail(NetError::kRetry);
  co_return std::move(*response->mutable_inspect());
}

Task<NetError> FetchOmittedHandles(const AdminCall& administer, Session& session) {
  proto::AdminRequest request;
  request.mutable_inspect()->set_subject(InspectRequest::HANDLES);
  request.mutable_inspect()->set_session_id(session.id());
  while (session.is_truncated()) {
    const std::uint64_t last_id = session.handles().rbegin()->id();
    request.mutable_inspect()->set_start_after_handle(last_id);
    const auto page = co_await FetchPage(administer, request);
    if (!page) co_return page.error();
    if (page->sessions().empty()) break;  // It has ended.
    const Session& rest = page->sessions(0);
    // A node of 0.4.0 starts over.
    if (!rest.handles().empty() && rest.handles(0).id() <= last_id) co_return NetError::kRetry;
    session.mutable_handles()->MergeFrom(rest.handles());
    session.set_is_truncated(rest.is_truncated());
  }
  co_return NetError::kSuccess;
}

}  // namespace

// All files with one hash get another, so that the ID of a closed file never passes to one of them.
std::vector<OpenFile> AssignFileIds(const SessionList& sessions) {
  std::vector<OpenFile> files;
  for (const Session& session : sessions) {
    for (const Handle& handle : session.handles())
      files.push_back({&session, &handle, MakeId(session, handle.id())});
  }
  std::vector<OpenFile*> pending;
  pending.reserve(files.size());
  for (OpenFile& file : files) pending.push_back(&file);
  absl::flat_hash_map<std::uint32_t, std::uint32_t> counts(files.size());
  // A listing could have one handle twice, so the attempts are limited.
  constexpr int kMaxAttemptCount = 16;
  for (int attempt = 1; attempt < kMaxAttemptCount && !pending.empty(); ++attempt) {
    for (const OpenFile* file : pending) ++counts[file->id];
    std::erase_if(pending, [&](const OpenFile* file) { return counts[file->id] == 1; });
    for (OpenFile* file : pending)
      file->id = MakeId(*file->session, fmt::format("{} {}", file->handle->id(), attempt));
  }
  return files;
}

NetError ToNetError(Status status) {
  if (status == Status::kAccessDenied) return NetError::kAccessDenied;
  return status == Status::kUnexpectedIoError ? NetError::kWriteFault : NetError::kRetry;
}

Task<Result<SessionList, NetError>> FetchSessions(const AdminCall& administer,
                                                  InspectRequest::Subject subject) {
  proto::AdminRequest request;
  request.mutable_inspect()->set_subject(subject);
  SessionList sessions;
  while (true) {
    auto page = co_await FetchPage(administer, request);
    if (!page) co_return Fail(page.error());
    for (Session& session : *page->mutable_sessions()) {
      const NetError error = co_await FetchOmittedHandles(administer, session);
      if (error != NetError::kSuccess) co_return Fail(error);
      sessions.push_back(std::move(session));
    }
    if (!page->has_more()) co_return sessions;
    request.mutable_inspect()->set_start_after(sessions.back().id());
  }
}

// The qualifier is a share's name, or a client's after two backslashes.
Task<CallResult> EnumerateConnections(NdrReader reader, const AdminCall& administer) {
  const std::string qualifier = ReadOptionalString(reader);
  const Enumeration request = ReadEnumeration(reader);
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (request.level > 1) co_return EncodeEnumeration(request, Fail(NetError::kInvalidLevel));
  const bool names_client = qualifier.starts_with(R"(\\)");
  const auto sessions = co_await FindSessions(administer, InspectRequest::SESSIONS,
                                              names_client ? qualifier.substr(2) : "", "");
  co_return EncodeEnumeration(request, sessions.map([&](const SessionList& list) {
    std::vector<Structure> structures;
    for (const Session& session : list) {
      for (const auto& connection : session.connections()) {
        const std::string& share = connection.share();
        if (!names_client && !MatchesFilter(qualifier, share)) continue;
        Structure& structure = structures.emplace_back(Structure{MakeId(session, share)});
        if (request.level == 0) continue;
        structure.insert(structure.end(),
                         {kDiskConnectionType, ToField(connection.handle_count()),
                          /*user_count=*/1U, ToField(session.age_seconds()), session.user(),
                          names_client ? share : GetClientName(session)});
      }
    }
    return structures;
  }));
}

Task<CallResult> EnumerateSessions(NdrReader reader, const AdminCall& administer) {
  const std::string client_name = ReadComputerName(reader);
  const std::string user = ReadOptionalString(reader);
  const Enumeration request = ReadEnumeration(reader);
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (request.level > 2 && request.level != 10 && request.level != 502)
    co_return EncodeEnumeration(request, Fail(NetError::kInvalidLevel));
  const auto sessions =
      co_await FindSessions(administer, InspectRequest::SESSIONS, client_name, user);
  co_return EncodeEnumeration(request, sessions.map([&](const SessionList& list) {
    std::vector<Structure> structures;
    structures.reserve(list.size());
    for (const Session& session : list)
      structures.push_back(DescribeSession(request.level, session));
    return structures;
  }));
}

Task<CallResult> CloseSessions(NdrReader reader, const AdminCall& administer) {
  const std::string client_name = ReadComputerName(reader);
  const bool names_user = reader.ReadPointer();
  const std::string user = names_user ? reader.ReadString() : "";
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  // It would end sessions throughout the cluster.
  if (client_name.empty() && user.empty()) co_return EncodeError(NetError::kInvalidParameter);
  auto sessions = co_await FindSessions(administer, InspectRequest::SESSIONS, client_name, user);
  if (!sessions) co_return EncodeError(sessions.error());
  // A guest is listed with an empty name, so only a null pointer selects every user.
  if (names_user && user.empty())
    std::erase_if(*sessions, [](const Session& session) { return !session.user().empty(); });
  NetError first_error = sessions->empty() ? NetError::kClientNotFound : NetError::kSuccess;
  for (const Session& session : *sessions) {
    const NetError error = co_await ForceClose(administer, session.id(), std::nullopt);
    if (first_error == NetError::kSuccess) first_error = error;
  }
  co_return EncodeError(first_error);
}

Task<CallResult> EnumerateFiles(NdrReader reader, const AdminCall& administer) {
  const std::string prefix = FoldName(ReadOptionalString(reader));
  const std::string user = ReadOptionalString(reader);
  const Enumeration request = ReadEnumeration(reader);
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (!IsFileLevel(request.level))
    co_return EncodeEnumeration(request, Fail(NetError::kInvalidLevel));
  const auto sessions = co_await FetchSessions(administer, InspectRequest::HANDLES);
  co_return EncodeEnumeration(request, sessions.map([&](const SessionList& list) {
    std::vector<Structure> structures;
    for (const auto& [session, handle, id] : AssignFileIds(list)) {
      if (MatchesFilter(user, session->user()) &&
          (prefix.empty() || FoldName(GetWindowsPath(*handle)).starts_with(prefix))) {
        structures.push_back(DescribeHandle(request.level, *session, *handle, id));
      }
    }
    return structures;
  }));
}

Task<CallResult> DescribeFile(NdrReader reader, const AdminCall& administer) {
  const std::uint32_t file_id = reader.ReadInteger();
  const std::uint32_t level = reader.ReadInteger();
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  if (!IsFileLevel(level)) co_return EncodeInformation(level, Fail(NetError::kInvalidLevel));
  const auto found = co_await FindHandle(administer, file_id);
  co_return EncodeInformation(level, found.map([&](const Session& session) {
    return std::vector<Structure>{DescribeHandle(level, session, session.handles(0), file_id)};
  }));
}

Task<CallResult> CloseFile(NdrReader reader, const AdminCall& administer) {
  const std::uint32_t file_id = reader.ReadInteger();
  if (reader.HasFailed()) co_return Fail(Fault::kBadStubData);
  const auto session = co_await FindHandle(administer, file_id);
  if (!session) co_return EncodeError(session.error());
  co_return EncodeError(co_await ForceClose(administer, session->id(), session->handles(0).id()));
}

}  // namespace godwit::frontend::rpc
