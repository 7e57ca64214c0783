#include "simulation/cluster/client_session.h"

#include <algorithm>
#include <ranges>

namespace godwit::simulation {
namespace {

using proto::Request;
using Type = Acquisition::Type;
using enum Status;

constexpr std::uint32_t kWaitForever = 0xFFFFFFFF;

bool IsPossibleStatus(Request::BodyCase type, Status status) {
  const auto is_one_of = [status](std::initializer_list<Status> statuses) {
    return std::ranges::count(statuses, status) > 0;
  };
  if (is_one_of({kSuccess, kSessionLost})) return true;
  const bool is_open_failure = is_one_of(
      {kRetry, kSharingViolation, kDeletePending, kObjectNameNotFound, kObjectPathNotFound});
  switch (type) {
    case Request::kOpen:
      return is_open_failure || status == kObjectNameCollision;
    case Request::kRemove:
    case Request::kStat:
    case Request::kList:
      return is_open_failure;
    case Request::kSetInfo:
      return status == kDirectoryNotEmpty;
    case Request::kRename:
    case Request::kHardLink:
      return is_open_failure || is_one_of({kObjectNameCollision, kAccessDenied});
    case Request::kLock:
      return is_one_of({kRetry, kLockNotGranted, kCancelled, kRangeNotLocked});
    case Request::kRead:
      return is_one_of({kFileLockConflict, kEndOfFile});
    case Request::kWrite:
      return status == kFileLockConflict;
    case Request::kAdmin:
      return is_one_of({kRetry, kCompareFailed});
    case Request::kSessionSetup:
      return status == kRetry;
    default:
      return false;
  }
}

template <typename Response>
std::optional<Version> DecodeToken(const Response& response) {
  if (!response.has_fencing_token()) return std::nullopt;
  const proto::FencingToken& token = response.fencing_token();
  return Version{Generation{token.generation()}, SequenceNumber{token.sequence_number()}};
}

Status GetStatus(const proto::Response& response) { return Status{response.status()}; }

}  // namespace

ClientSession::ClientSession(Cluster& cluster, Daemon& daemon, Scheduler& scheduler,
                             std::deque<Acquisition>& history, int index)
    : cluster_(cluster),
      simulation_(cluster.GetSimulation()),
      scheduler_(scheduler),
      history_(history),
      connection_(cluster, daemon, scheduler, index) {}

Task<> ClientSession::Start() {
  Request request;
  request.mutable_session_setup()->set_user(kUserName);
  request.mutable_session_setup()->set_password(kPassword);
  if (GetStatus(co_await Call(request)) != kSuccess) co_return connection_.Close();
  request.mutable_tree_connect()->set_tree_id(kTreeId);
  request.mutable_tree_connect()->set_share(kShareName);
  if (GetStatus(co_await Call(request)) != kSuccess) connection_.Close();
}

Task<> ClientSession::LogOff() {
  Request request;
  request.mutable_logoff();
  co_await Call(std::move(request));
  connection_.Close();
}

// Most pauses are short, so that the requests of different clients overlap.
Task<> ClientSession::SleepForThinkTime() {
  if (IsLost()) co_return;
  Random& random = simulation_.GetRandom();
  const Duration max_think_time =
      random.DrawBool(0.6) ? 1ms : cluster_.GetScenario().max_think_time;
  co_await SleepUpTo(max_think_time);
}

Task<> ClientSession::SleepUpTo(Duration max_duration) {
  return SleepFor(scheduler_, simulation_.GetRandom().DrawDuration({}, max_duration));
}

Task<Result<ClientHandle>> ClientSession::Open(OpenArguments arguments) {
  Request request;
  proto::OpenRequest& body = *request.mutable_open();
  body.set_tree_id(kTreeId);
  body.set_path(arguments.path);
  const bool has_delete_access = (arguments.access & kDeleteAccess) != 0;
  body.set_access((arguments.access & ~kDeleteAccess) | proto::ACCESS_RIGHT_READ_ATTRIBUTES |
                  (has_delete_access ? proto::ACCESS_RIGHT_DELETE : 0));
  body.set_share_access(arguments.share);
  body.set_disposition(arguments.disposition);
  body.set_delete_on_close(arguments.delete_on_close);
  const bool needs_fencing_tokens =
      simulation_.GetRandom().DrawBool(cluster_.GetScenario().fencing_token_probability);
  body.set_fencing_tokens(needs_fencing_tokens);
  Acquisition& open = history_.emplace_back(Acquisition{.type = Type::kOpen,
                                                        .session = &connection_.GetHistory(),
                                                        .file_id = arguments.file_id,
                                                        .access = arguments.access,
                                                        .share = arguments.share});

  const proto::Response response = co_await Call(std::move(request), &open);
  if (GetStatus(response) != kSuccess) co_return Fail(GetStatus(response));
  open.file_id = response.open().info().file_id();
  open.handle_id = response.open().handle_id();
  open.fencing_token = DecodeToken(response.open());
  if (open.fencing_token.has_value() != needs_fencing_tokens) {
    cluster_.ReportViolation("an open's fencing token does not match its fencing_tokens option");
  }
  if (first_handle_id_ == 0) {
    first_handle_id_ = open.handle_id;
    if (old_handle_id_ != 0) co_await UseOldHandle();
  }
  co_return ClientHandle{.open = &open};
}

Task<> ClientSession::UseOldHandle() {
  Request request;
  request.mutable_query_info()->set_handle_id(old_handle_id_);
  const Status status = GetStatus(co_await connection_.Call(std::move(request), nullptr));
  if (status != kFileClosed && !IsLost()) {
    cluster_.ReportViolation(
        fmt::format("a handle of an earlier session works: handle={} status={}", old_handle_id_,
                    GetStatusName(status)));
  }
}

Task<Status> ClientSession::Close(ClientHandle& handle) {
  Request request;
  request.mutable_close()->set_handle_id(handle.open->handle_id);
  std::vector<Acquisition*> grants = std::exchange(handle.locks, {});
  grants.push_back(handle.open);
  for (Acquisition* grant : grants) grant->release_request_time = simulation_.GetTime();
  const Status status = GetStatus(co_await Call(std::move(request)));
  if (status == kSuccess || IsStorageError(status)) {
    for (Acquisition* grant : grants) grant->release_answer_time = simulation_.GetTime();
  }
  co_return status;
}

Task<Status> ClientSession::Lock(ClientHandle& handle, LockArguments arguments) {
  Request request;
  proto::LockRequest& body = *request.mutable_lock();
  body.set_handle_id(handle.open->handle_id);
  body.set_timeout_ms(arguments.timeout == kNever
                          ? kWaitForever
                          : static_cast<std::uint32_t>(arguments.timeout / 1ms));
  proto::LockRequest::Range& range = *body.add_ranges();
  range.set_offset(arguments.offset);
  range.set_length(arguments.length);
  range.set_is_exclusive(arguments.is_exclusive);
  Acquisition& lock =
      AddAcquisition(arguments.is_exclusive ? Type::kExclusiveLock : Type::kSharedLock, handle,
                     arguments.offset, arguments.length);
  lock.timeout = arguments.timeout;
  handle.locks.push_back(&lock);

  TaskScope interruption;
  interruption.Spawn(
      InterruptLock(handle, lock, connection_.GetNextRequestId(), arguments.interruption));
  const proto::Response response = co_await Call(std::move(request), &lock);
  const Status status = GetStatus(response);
  if (status == kSuccess) {
    lock.fencing_token = DecodeToken(response.lock());
    if (lock.fencing_token.has_value() != handle.open->fencing_token.has_value()) {
      cluster_.ReportViolation("only one of a lock and its open has a fencing token");
    }
  } else {
    std::erase(handle.locks, &lock);
  }
  if ((status == kCancelled && lock.cancel_time == kNever) ||
      (status == kRangeNotLocked && !handle.IsClosed() && !IsLost())) {
    cluster_.ReportViolation(
        fmt::format("a waiter was removed without a request: status={}", GetStatusName(status)));
  }
  if (!interruption.IsEmpty()) co_await interruption_end_.Wait();
  co_return status;
}

Task<> ClientSession::Unlock(ClientHandle& handle, std::uint64_t offset, std::uint64_t length) {
  Request request;
  request.mutable_unlock()->set_handle_id(handle.open->handle_id);
  proto::UnlockRequest::Range& range = *request.mutable_unlock()->add_ranges();
  range.set_offset(offset);
  range.set_length(length);
  // Of the locks on this range, an exclusive one is released first. Of several shared ones, the
  // server may keep the oldest, which lets the session pass the most waiters.
  Acquisition* lock =
      std::ranges::max(std::views::reverse(handle.locks), {}, [&](const Acquisition* held) {
        return std::pair(held->offset == offset && held->length == length,
                         held->type == Type::kExclusiveLock);
      });
  std::erase(handle.locks, lock);
  lock->release_request_time = simulation_.GetTime();
  if (GetStatus(co_await Call(std::move(request))) == kSuccess) {
    lock->release_answer_time = simulation_.GetTime();
  }
}

Task<Result<std::string>> ClientSession::Read(ClientHandle& handle, std::uint64_t offset,
                                              std::uint32_t length) {
  Request request;
  request.mutable_read()->set_handle_id(handle.open->handle_id);
  request.mutable_read()->set_offset(offset);
  request.mutable_read()->set_length(length);
  const proto::Response response =
      co_await Call(std::move(request), &AddAcquisition(Type::kRead, handle, offset, length));
  if (GetStatus(response) != kSuccess) co_return Fail(GetStatus(response));
  co_return response.data();
}

Task<Status> ClientSession::Write(ClientHandle& handle, std::uint64_t offset, std::string data) {
  Request request;
  request.set_data(std::move(data));
  request.mutable_write()->set_handle_id(handle.open->handle_id);
  request.mutable_write()->set_offset(offset);
  const auto send_write = [&] {
    return Call(request, &AddAcquisition(Type::kWrite, handle, offset, request.data().size()));
  };
  const Status status = GetStatus(co_await send_write());
  co_return IsStorageError(status) ? GetStatus(co_await send_write()) : status;
}

Task<Status> ClientSession::Flush(ClientHandle& handle) {
  Request request;
  request.mutable_flush()->set_handle_id(handle.open->handle_id);
  return CallWithRepetition(std::move(request));
}

Task<Status> ClientSession::Rename(ClientHandle& handle, std::string new_path, bool can_replace) {
  Request request;
  request.mutable_rename()->set_handle_id(handle.open->handle_id);
  request.mutable_rename()->set_new_path(std::move(new_path));
  request.mutable_rename()->set_replace(can_replace);
  return CallWithRepetition(std::move(request));
}

Task<Status> ClientSession::CallWithRepetition(Request request) {
  const Status status = GetStatus(co_await Call(request));
  co_return IsStorageError(status) ? GetStatus(co_await Call(request)) : status;
}

Task<Status> ClientSession::RenamePath(std::string path, std::string new_path, bool can_replace) {
  Request request;
  request.mutable_rename()->set_tree_id(kTreeId);
  request.mutable_rename()->set_path(std::move(path));
  request.mutable_rename()->set_new_path(std::move(new_path));
  request.mutable_rename()->set_replace(can_replace);
  co_return GetStatus(co_await Call(std::move(request)));
}

Task<Status> ClientSession::RemovePath(std::string path) {
  Request request;
  request.mutable_remove()->set_tree_id(kTreeId);
  request.mutable_remove()->set_path(std::move(path));
  co_return GetStatus(co_await Call(std::move(request)));
}

Task<Result<proto::AdminResponse>> ClientSession::Administer(proto::AdminRequest admin_request) {
  Request request;
  *request.mutable_admin() = std::move(admin_request);
  const proto::Response response = co_await Call(std::move(request));
  if (GetStatus(response) != kSuccess) co_return Fail(GetStatus(response));
  co_return response.admin();
}

Acquisition& ClientSession::AddAcquisition(Type type, const ClientHandle& handle,
                                           std::uint64_t offset, std::uint64_t length) {
  return history_.emplace_back(Acquisition{.type = type,
                                           .session = handle.open->session,
                                           .file_id = handle.open->file_id,
                                           .handle_id = handle.open->handle_id,
                                           .offset = offset,
                                           .length = length});
}

Task<> ClientSession::InterruptLock(ClientHandle& handle, Acquisition& lock,
                                    std::uint64_t request_id,
                                    LockArguments::Interruption interruption) {
  if (interruption == LockArguments::Interruption::kNone) co_return;
  co_await SleepForThinkTime();
  if (interruption == LockArguments::Interruption::kClose) {
    std::ignore = co_await Close(handle);
  } else {
    Request request;
    request.mutable_cancel()->set_request_id(request_id);
    lock.cancel_time = simulation_.GetTime();
    co_await Call(std::move(request));
  }
  interruption_end_.NotifyAll();
}

// A file's inode number is not reused while it is open. A replacement needs shared delete access.
bool ClientSession::CanUseReplacedFile(const Request& request) const {
  if (!request.has_write() && !request.has_close() && !request.has_logoff()) return false;
  const std::uint64_t handle_id =
      request.has_write() ? request.write().handle_id() : request.close().handle_id();
  return std::ranges::any_of(replaceable_files_, [&](const auto& entry) {
    const auto& [id, file] = entry;
    return (request.has_logoff() || id == handle_id) &&
           cluster_.HasHiddenLinkSince(file.file_id, file.open_time);
  });
}

Task<proto::Response> ClientSession::Call(Request request, Acquisition* acquisition) {
  const Request::BodyCase type = request.body_case();
  // A file remembers a lost write while it is open, and only these requests report it.
  const bool can_report_loss = request.has_write() || request.has_flush() ||
                               request.has_set_info() || request.has_rename() ||
                               request.has_hard_link() || request.has_close() ||
                               request.has_tree_disconnect() || request.has_logoff();
  const Duration request_time = simulation_.GetTime();
  const std::uint64_t request_id = connection_.GetNextRequestId();
  proto::Response response = co_await connection_.Call(request, acquisition);
  if (response.has_open() && (request.open().share_access() & kDeleteAccess) != 0) {
    replaceable_files_[response.open().handle_id()] = {response.open().info().file_id(),
                                                       request_time};
  }
  const bool is_replaced = GetStatus(response) == kDeletePending && CanUseReplacedFile(request);
  if (request.has_close()) replaceable_files_.erase(request.close().handle_id());
  // Another session's handle can remember a lost write. Any other error concerns only this one's.
  const ShareFaults& faults = cluster_.GetShareFaults();
  const bool has_injected_error =
      IsStorageError(GetStatus(response)) &&
      (can_report_loss ? faults.HasErrorSince(start_time_) || faults.HasWriteErrorSince({})
                       : faults.HasErrorSince(request_time));
  // Beside a late fence, a forced move fails a deletion that it cannot withdraw.
  const bool is_interrupted =
      (request.has_close() || request.has_remove() || request.has_tree_disconnect()) &&
      connection_.MayHaveBeenInterrupted(request_id);
  if (!IsLost() && !has_injected_error && !is_replaced && !is_interrupted &&
      !IsPossibleStatus(type, GetStatus(response))) {
    cluster_.ReportViolation(fmt::format("a request has an impossible status: request={} status={}",
                                         Request::descriptor()->FindFieldByNumber(type)->name(),
                                         GetStatusName(GetStatus(response))));
  }
  co_return response;
}

}  // namespace godwit::simulation
