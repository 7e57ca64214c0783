#include "frontend/native/operations.h"

#include <algorithm>
#include <limits>

#include <boost/container/small_vector.hpp>
#include <fmt/format.h>

#include "base/file_time.h"
#include "files/io/append_rules.h"
#include "frontend/native/acl_operations.h"
#include "frontend/native/request_traits.h"
#include "frontend/native/responses.h"

namespace godwit::frontend::native {
namespace {

using files::FileService;
using files::LockElement;
using sessions::HandleId;
using sessions::RequestId;
using sessions::Session;
using sessions::TreeId;

using LockElements = boost::container::small_vector<LockElement, 1>;

constexpr std::uint32_t kWaitForeverMs = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t kMaxListEntryCount = 1024;

// Indexed by OpenRequest::Disposition, OpenRequest::Kind and files::CreateAction.
constexpr std::array kDispositions = {
    files::Disposition::kOpen,        files::Disposition::kCreate,
    files::Disposition::kOpenIf,      files::Disposition::kOverwrite,
    files::Disposition::kOverwriteIf, files::Disposition::kSupersede};
constexpr std::array kKinds = {files::FileKind::kAny, files::FileKind::kRegular,
                               files::FileKind::kDirectory};
constexpr std::array kActions = {proto::OpenResponse::SUPERSEDED, proto::OpenResponse::OPENED,
                                 proto::OpenResponse::CREATED, proto::OpenResponse::OVERWRITTEN};

Task<Status> ReturnStatus(Status status) { co_return status; }

// Returns false, and explains why in the response, if `value` exceeds `max_value`.
bool CheckMaximum(Exchange& exchange, std::string_view name, std::uint64_t value,
                  std::uint64_t max_value) {
  if (value <= max_value) return true;
  exchange.GetResponse().set_error_message(
      fmt::format("{0}={1} is invalid; expected {0} <= {2}", name, value, max_value));
  return false;
}

void EncodeFileInfo(const files::FileInfo& info, proto::FileInfo& message) {
  message.set_is_directory(info.is_directory);
  message.set_is_read_only(info.is_read_only);
  message.set_file_id(info.inode);
  message.set_size(info.size);
  message.set_allocated_size(info.allocated_size);
  message.set_link_count(info.link_count);
  const auto [creation, access, modification, change] =
      std::array{SplitFileTime(info.creation_time), SplitFileTime(info.access_time),
                 SplitFileTime(info.modification_time), SplitFileTime(info.change_time)};
  message.set_creation_time(creation.nanoseconds);
  message.set_creation_time_extra_seconds(creation.extra_seconds);
  message.set_access_time(access.nanoseconds);
  message.set_access_time_extra_seconds(access.extra_seconds);
  message.set_modification_time(modification.nanoseconds);
  message.set_modification_time_extra_seconds(modification.extra_seconds);
  message.set_change_time(change.nanoseconds);
  message.set_change_time_extra_seconds(change.extra_seconds);
}

template <typename Response>
void EncodeFencingToken(Version version, Response& response) {
  if (version == Version{}) return;
  proto::FencingToken& message = *response.mutable_fencing_token();
  message.set_generation(ToInteger(version.generation));
  message.set_sequence_number(ToInteger(version.sequence_number));
}

Task<Status> OpenFile(Session& session, Exchange& exchange) {
  const proto::OpenRequest& request = exchange.GetRequest().open();
  const auto disposition = static_cast<std::uint32_t>(request.disposition());
  const auto kind = static_cast<std::uint32_t>(request.kind());
  if (!CheckMaximum(exchange, "disposition", disposition, kDispositions.size() - 1) ||
      !CheckMaximum(exchange, "kind", kind, kKinds.size() - 1) ||
      !CheckMaximum(exchange, "share_access", request.share_access(),
                    ToInteger(locking::Access::kAll))) {
    co_return Status::kInvalidParameter;
  }
  if (request.temporary() && (request.disposition() != proto::OpenRequest::CREATE ||
                              (request.access() & proto::ACCESS_RIGHT_DELETE) == 0)) {
    exchange.GetResponse().set_error_message("temporary=true requires CREATE and delete access");
    co_return Status::kInvalidParameter;
  }
  const auto opened = co_await session.GetOpener().Open(
      TreeId{request.tree_id()}, request.path(),
      {.access = files::AccessMask{request.access()} & ~files::AccessMask::kUncheckedRights,
       .share = static_cast<locking::Access>(request.share_access()),
       .disposition = kDispositions[disposition],
       .kind = kKinds[kind],
       .is_delete_on_close = request.delete_on_close(),
       .is_write_through = request.write_through(),
       .needs_versions = request.fencing_tokens()},
      {RequestId{exchange.GetRequest().id()}, request.temporary()});
  if (!opened) co_return opened.error();
  proto::OpenResponse& response = *exchange.GetResponse().mutable_open();
  response.set_handle_id(ToInteger(opened->handle_id));
  response.set_action(kActions[ToInteger(opened->action)]);
  EncodeFileInfo(opened->info, *response.mutable_info());
  EncodeFencingToken(opened->version, response);
  co_return Status::kSuccess;
}

Task<Status> ReadFile(Session& session, Exchange& exchange) {
  const proto::ReadRequest& request = exchange.GetRequest().read();
  if (!CheckMaximum(exchange, "length", request.length(), kMaxIoSize)) {
    co_return Status::kInvalidParameter;
  }
  const std::span buffer(exchange.AllocateBuffer(request.length()), request.length());
  const auto size = co_await session.GetOperations().CallOnHandle(
      HandleId{request.handle_id()}, &FileService::Read, request.offset(), buffer);
  if (!size) co_return size.error();
  exchange.SetResponseData({buffer.data(), *size});
  co_return Status::kSuccess;
}

Task<Status> WriteFile(Session& session, Exchange& exchange) {
  const proto::Request& request = exchange.GetRequest();
  if (!CheckMaximum(exchange, "data size", request.data().size(), kMaxIoSize)) {
    return ReturnStatus(Status::kInvalidParameter);
  }
  const HandleId handle_id{request.write().handle_id()};
  // The protocol defines that such a handle ignores the offset. Its client caches no data.
  const files::Handle* handle = session.GetHandles().Find(handle_id);
  const bool is_append = handle != nullptr && files::IsAppendOnly(*handle);
  return session.GetOperations().CallOnHandle(
      handle_id, &FileService::Write,
      is_append ? files::kEndOfFileOffset : request.write().offset(), request.data());
}

std::optional<sessions::WaitOptions> GetWaitOptions(Session& session,
                                                    const proto::Request& request) {
  if (!CanWaitForLock(request)) return std::nullopt;
  const RequestId request_id{request.id()};
  sessions::WaitOptions options{.request_id = request_id, .on_queued = [&session, request_id] {
                                  SendInterimResponse(session, request_id);
                                }};
  if (request.lock().timeout_ms() != kWaitForeverMs) {
    options.timeout = std::chrono::milliseconds(request.lock().timeout_ms());
  }
  return options;
}

Task<Status> LockRanges(Session& session, Exchange& exchange) {
  const proto::Request& request = exchange.GetRequest();
  const std::uint32_t wait_flag = CanWaitForLock(request) ? 0 : LockElement::kFailImmediately;
  LockElements elements;
  for (const auto& range : request.lock().ranges()) {
    const auto mode_flag = range.is_exclusive() ? LockElement::kExclusive : LockElement::kShared;
    elements.push_back({{range.offset(), range.length()}, mode_flag | wait_flag});
  }
  const auto version = co_await session.GetLocks().ChangeLocks(HandleId{request.lock().handle_id()},
                                                               {elements.data(), elements.size()},
                                                               GetWaitOptions(session, request));
  if (!version) co_return version.error();
  EncodeFencingToken(*version, *exchange.GetResponse().mutable_lock());
  co_return Status::kSuccess;
}

Task<Status> UnlockRanges(Session& session, const proto::UnlockRequest& request) {
  LockElements elements;
  for (const auto& range : request.ranges()) {
    elements.push_back(
        {{range.offset(), range.length()}, LockElement::kUnlock, request.prefers_shared()});
  }
  const auto result = co_await session.GetLocks().ChangeLocks(HandleId{request.handle_id()},
                                                              {elements.data(), elements.size()});
  co_return result ? Status::kSuccess : result.error();
}

Task<Status> StatPath(Session& session, Exchange& exchange) {
  const proto::StatRequest& request = exchange.GetRequest().stat();
  const auto info = co_await session.GetOperations().CallOnTree(
      TreeId{request.tree_id()}, &FileService::StatPath, request.path());
  if (!info) co_return info.error();
  EncodeFileInfo(*info, *exchange.GetResponse().mutable_stat());
  co_return Status::kSuccess;
}

Task<Status> QueryInfo(Session& session, Exchange& exchange) {
  const HandleId handle_id{exchange.GetRequest().query_info().handle_id()};
  const auto info =
      co_await session.GetOperations().CallOnHandle(handle_id, &FileService::QueryInfo);
  if (!info) co_return info.error();
  auto handle_info = session.GetHandles().GetInfo(handle_id);
  if (!handle_info) co_return handle_info.error();
  proto::QueryInfoResponse& response = *exchange.GetResponse().mutable_query_info();
  EncodeFileInfo(*info, *response.mutable_info());
  response.set_path(std::move(handle_info->path));
  response.set_is_delete_pending(handle_info->is_delete_pending);
  co_return Status::kSuccess;
}

Task<Status> SetInfo(Session& session, RequestId id, const proto::SetInfoRequest& request) {
  const HandleId handle_id{request.handle_id()};
  files::AttributeUpdate update;
  if (request.has_access_time()) {
    update.access_time = JoinFileTime({request.access_time(), request.access_time_extra_seconds()});
  }
  if (request.has_modification_time()) {
    update.modification_time =
        JoinFileTime({request.modification_time(), request.modification_time_extra_seconds()});
  }
  if (request.has_is_read_only()) update.is_read_only = request.is_read_only();

  sessions::FileOperations& operations = session.GetOperations();
  boost::container::small_vector<Function<Task<Status>()>, 3> steps;
  if (request.has_size()) {
    steps.emplace_back(
        [&] { return operations.CallOnHandle(handle_id, &FileService::SetSize, request.size()); });
  }
  if (update.access_time || update.modification_time || update.is_read_only.has_value()) {
    steps.emplace_back(
        [&] { return operations.CallOnHandle(handle_id, &FileService::SetAttributes, update); });
  }
  if (request.has_is_delete_pending()) {
    steps.emplace_back(
        [&] { return operations.SetDeletePending(handle_id, request.is_delete_pending()); });
  }
  sessions::RequestWithdrawer& withdrawer = session.GetWithdrawer();
  for (std::uint32_t index = withdrawer.TakeCompletedStepCount(id); index < steps.size();) {
    const Status status = co_await steps[index]();
    if (status == Status::kSuccess) {
      ++index;
    } else if (status != Status::kWithdrawn || index == 0) {
      co_return status;
    } else if (withdrawer.CanMoveSteps()) {
      withdrawer.SetCompletedStepCount(id, index);
      co_return status;
    } else if (withdrawer.IsMoveUrgent()) {
      co_return Status::kUnexpectedIoError;
    }
  }
  co_return Status::kSuccess;
}

Task<Status> ListDirectory(Session& session, Exchange& exchange) {
  const proto::ListRequest& request = exchange.GetRequest().list();
  files::ListOptions options{.cursor = request.cursor(), .max_entry_count = kMaxListEntryCount};
  if (request.max_entry_count() != 0) {
    options.max_entry_count = std::min(request.max_entry_count(), kMaxListEntryCount);
  }
  auto page = co_await (
      request.handle_id() != 0
          ? session.GetOperations().ListDirectory(HandleId{request.handle_id()}, options)
          : session.GetOperations().CallOnTree(TreeId{request.tree_id()}, &FileService::ListPath,
                                               request.path(), options));
  if (!page) co_return page.error();
  proto::ListResponse& response = *exchange.GetResponse().mutable_list();
  if (!page->is_last) response.set_next_cursor(page->GetCursorAfter(page->entries.back()));
  for (files::ListEntry& entry : page->entries) {
    proto::ListResponse::Entry& message = *response.add_entries();
    message.set_name(std::move(entry.name));
    EncodeFileInfo(entry.info, *message.mutable_info());
  }
  co_return Status::kSuccess;
}

Task<Status> AddName(Session& session, const proto::RenameRequest& request, bool is_link) {
  if (request.publish() && (is_link || request.handle_id() == 0)) {
    return ReturnStatus(Status::kInvalidParameter);
  }
  const sessions::NewName name{request.new_path(), request.replace(), is_link, request.publish()};
  return request.handle_id() != 0
             ? session.GetOperations().AddName(HandleId{request.handle_id()}, name)
             : session.GetOperations().AddName(TreeId{request.tree_id()}, request.path(), name);
}

Task<Status> AnswerEcho(Session& session, Exchange& exchange) {
  const Duration send_time(exchange.GetRequest().echo().send_time_ns());
  if (exchange.GetRequest().echo().relies_on_lease() &&
      !co_await session.GetLeaseConfirmer().PublishUse(send_time)) {
    exchange.GetResponse().set_error_message("the node cannot write to its cluster directory");
    co_return Status::kUnexpectedIoError;
  }
  const Duration remaining_time = co_await session.GetLeaseConfirmer().Confirm(send_time);
  const std::uint64_t handle_id = exchange.GetRequest().echo().handle_id();
  if (handle_id != 0 && session.GetCloser().IsClosing(HandleId{handle_id}))
    co_return Status::kFileClosed;
  exchange.GetResponse().mutable_echo()->set_lease_remaining_ms(
      static_cast<std::uint32_t>(remaining_time / 1ms));
  co_return Status::kSuccess;
}

Task<Status> AdministerCluster(Session& session, Exchange& exchange) {
  auto result = co_await session.Administer(exchange.GetRequest().admin());
  if (!result) {
    exchange.GetResponse().set_error_message(std::move(result.error().message));
    co_return result.error().status;
  }
  *exchange.GetResponse().mutable_admin() = std::move(*result);
  co_return Status::kSuccess;
}

Task<Status> ExecuteAttempt(Session& session, Exchange& exchange) {
  const proto::Request& request = exchange.GetRequest();
  switch (request.body_case()) {
    case proto::Request::kOpen:
      return OpenFile(session, exchange);
    case proto::Request::kClose:
      return session.GetCloser().Close(HandleId{request.close().handle_id()},
                                       /*is_withdrawable=*/true);
    case proto::Request::kRead:
      return ReadFile(session, exchange);
    case proto::Request::kWrite:
      return WriteFile(session, exchange);
    case proto::Request::kFlush:
      return session.GetOperations().CallOnHandle(HandleId{request.flush().handle_id()},
                                                  &FileService::Flush);
    case proto::Request::kLock:
      return LockRanges(session, exchange);
    case proto::Request::kUnlock:
      return UnlockRanges(session, request.unlock());
    case proto::Request::kCancel:
      session.GetLocks().Cancel(RequestId{request.cancel().request_id()});
      session.GetOpener().Cancel(RequestId{request.cancel().request_id()});
      return ReturnStatus(Status::kSuccess);
    case proto::Request::kStat:
      return StatPath(session, exchange);
    case proto::Request::kList:
      return ListDirectory(session, exchange);
    case proto::Request::kEcho:
      return AnswerEcho(session, exchange);
    case proto::Request::kQueryInfo:
      return QueryInfo(session, exchange);
    case proto::Request::kSetInfo:
      return SetInfo(session, RequestId{request.id()}, request.set_info());
    case proto::Request::kMakeDirectory:
      return session.GetOperations().CreateDirectory(TreeId{request.make_directory().tree_id()},
                                                     request.make_directory().path());
    case proto::Request::kRename:
      return AddName(session, request.rename(), /*is_link=*/false);
    case proto::Request::kHardLink:
      return AddName(session, request.hard_link(), /*is_link=*/true);
    case proto::Request::kRemove:
      return session.GetOperations().DeletePath(TreeId{request.remove().tree_id()},
                                                request.remove().path());
    case proto::Request::kGetAcl:
      return GetAcl(session, exchange);
    case proto::Request::kSetAcl:
      return SetAcl(session, exchange);
    case proto::Request::kTreeConnect:
      return session.GetTrees().Connect(TreeId{request.tree_connect().tree_id()},
                                        request.tree_connect().share());
    case proto::Request::kTreeDisconnect:
      return session.DisconnectTree(TreeId{request.tree_disconnect().tree_id()});
    case proto::Request::kAdmin:
      return AdministerCluster(session, exchange);
    case proto::Request::kNegotiate:
    case proto::Request::kSessionSetup:
    case proto::Request::kSessionResume:
      exchange.GetResponse().set_error_message("the connection already has a session");
      return ReturnStatus(Status::kInvalidParameter);
    default:
      return ReturnStatus(Status::kNotSupported);
  }
}

}  // namespace

Task<Status> ExecuteRequest(Session& session, Exchange& exchange) {
  while (true) {
    const Status status = co_await ExecuteAttempt(session, exchange);
    // An unknown handle fails before any call of the session, which would check the node's lease.
    if (status == Status::kFileClosed) std::ignore = co_await session.GetLeaseConfirmer().Confirm();
    if (status != Status::kWithdrawn) co_return status;
    co_await session.GetWithdrawer().WaitForRepetition(RequestId{exchange.GetRequest().id()});
  }
}

}  // namespace godwit::frontend::native
