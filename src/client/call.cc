#include "client/call.h"

#include "client/session.h"

namespace godwit::client {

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
  return awaiting_task_;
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
