#include "client/call.h"

#include <fmt/format.h>

#include "client/session.h"

namespace godwit::client {
namespace {

// Returns true for the failures of a repeated change that do not show the outcome of its earlier
// copy.
bool IsInconclusive(Status status) {
  return status == Status::kAccessDenied || status == Status::kDiskFull ||
         status == Status::kRetry || status == Status::kInsufficientResources ||
         status == Status::kLogonFailure || status == Status::kUnexpectedIoError;
}

}  // namespace

Call::Call(Session& session, proto::Request request, CallOptions options)
    : session_(session),
      request_(std::move(request)),
      options_(std::move(options)),
      start_time_(session.GetLoop().GetTime()),
      lock_timeout_ms_(request_.lock().timeout_ms()),
      resume_timer_(session.GetLoop()) {
  session_.StartCall(*this);
}

void Call::Cancel() {
  if (IsFinished() || std::exchange(is_cancelled_, true)) return;
  session_.CancelCall(*this);
}

std::coroutine_handle<> Call::Finish(proto::Response& response) {
  hook_.unlink();
  state_ = State::kFinished;
  response_ = std::move(response);
  if (const auto status = static_cast<Status>(response_.status());
      has_earlier_copy_ && IsInconclusive(status)) {
    response_.set_status(ToInteger(Status::kSessionLost));
    response_.set_error_message(
        fmt::format("the outcome in the lost session is unknown; the repetition got {} {}",
                    GetStatusName(status), response_.error_message()));
  }
  session_.finished_calls_.push_back(*this);
  return awaiting_task_;
}

proto::Response Call::TakeResponse() {
  // The session's destructor unlinks its calls.
  if (hook_.is_linked()) {
    hook_.unlink();
    session_.HandleAwaitedCall(*this);
  }
  return std::move(response_);
}

void Call::FinishWithError(const Error& error) {
  proto::Response response;
  response.set_status(ToInteger(error.status));
  response.set_error_message(error.message);
  resume_timer_.Start(0s, [task = Finish(response)] { task.resume(); });
}

Result<void, Error> CheckResponse(const proto::Response& response) {
  const auto status = static_cast<Status>(response.status());
  if (status == Status::kSuccess) return {};
  return Fail(Error{status, response.error_message()});
}

}  // namespace godwit::client
