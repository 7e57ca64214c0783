#pragma once

#include <coroutine>
#include <cstdint>
#include <optional>
#include <string_view>

#include <boost/intrusive/list.hpp>

#include "base/function.h"
#include "base/time.h"
#include "client/error.h"
#include "effects/scheduler.h"
#include "godwit/proto/client.pb.h"

namespace godwit::client {

class Session;

// The most bytes in one read or write request.
inline constexpr std::size_t kMaxTransferSize = std::size_t{1} << 20;

// An open file on the server. Its ID has a meaning only in one epoch; see Session::GetEpoch.
struct Handle {
  std::uint64_t id = 0;
  std::uint32_t epoch = 0;
};

struct CallOptions {
  // Required if the request names a handle. Once that handle is lost, the call fails with
  // kSessionLost and sends nothing.
  std::optional<Handle> handle;
  // The bytes of a write, which are not copied and must outlive the call.
  std::string_view data;
  // Runs once if a lock request has to wait, when it has its queue position. It may cancel the
  // call, but must not destroy it.
  Callback queued_handler;
};

// Any one request of client.proto, except those that set up sessions and trees. The constructor
// sends it, so requests are pipelined by constructing several calls before awaiting them:
//
//   proto::Response response = co_await Call(session, std::move(request));
//
// The session assigns the request ID, retries and reconnects. Destroying an unfinished call
// discards its response, but does not cancel the request.
class [[nodiscard]] Call {
 public:
  Call(Session& session, proto::Request request, CallOptions options = {});
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  // Ends a lock request, or an open that waits for a lease break, with kCancelled, unless it
  // succeeds first.
  void Cancel();

  bool IsFinished() const { return state_ == State::kFinished; }
  // The epoch in which the request was last sent, and thus that of a handle that it opened.
  std::uint32_t GetEpoch() const { return epoch_; }

  struct Awaiter {
    bool await_ready() const { return call.IsFinished(); }
    void await_suspend(std::coroutine_handle<> task) { call.awaiting_task_ = task; }
    proto::Response await_resume() { return call.TakeResponse(); }

    Call& call;
  };

  // Gives the final response, once. A handle or lock that was lost since its grant gives
  // kSessionLost.
  Awaiter operator co_await() { return {*this}; }

 private:
  friend Session;

  enum class State : std::uint8_t { kUnsent, kSent, kFinished };
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // Returns the task to resume.
  std::coroutine_handle<> Finish(proto::Response& response);
  // Resumes the task later, because it may destroy the session.
  void FinishWithError(const Error& error);
  proto::Response TakeResponse();

  Session& session_;
  proto::Request request_;
  CallOptions options_;
  proto::Response response_;
  Time start_time_;
  std::optional<Time> first_retry_time_;  // SessionOptions::retry_timeout counts from it.
  std::uint32_t lock_timeout_ms_;
  std::uint32_t epoch_ = 0;
  State state_ = State::kUnsent;
  bool is_cancelled_ = false;
  bool has_earlier_copy_ = false;       // It is a change that a lost session has sent too.
  bool may_have_created_file_ = false;  // It is an open_if that a lost session has sent too.
  std::coroutine_handle<> awaiting_task_ = std::noop_coroutine();
  Timer resume_timer_;
  Hook hook_;

  using List = boost::intrusive::list<Call, boost::intrusive::member_hook<Call, Hook, &Call::hook_>,
                                      boost::intrusive::constant_time_size<false>>;
};

// Fails unless the response's status is kSuccess.
Result<void, Error> CheckResponse(const proto::Response& response);

}  // namespace godwit::client
