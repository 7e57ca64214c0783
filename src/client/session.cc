#include "client/session.h"

#include <algorithm>

#include <fmt/format.h>

#include "client/request_properties.h"
#include "platform/network/admin_idempotency.h"
#include "platform/tls/random.h"

namespace godwit::client {
namespace {

constexpr std::uint32_t kMinLockTimeoutMs = 1;
// The cluster recognizes a repeated change for 300 s. The rest of that time is for the repetition.
constexpr Duration kMaxRepeatedChangeAge = 120s;
constexpr Duration kEchoInterval = 1s;
constexpr Duration kInitialSilenceTimeout = 2s;
// With kInitialSilenceTimeout, this is about the time after which a silent node is declared dead.
constexpr Duration kIdleEchoInterval = 2s;
constexpr Duration kMaxSilenceTimeout = 32s;
// While its host answers, a silent node is slow or paused. Attempts to resume would add to its
// load, and its kill timer resets the connection before it is declared dead. They remain necessary
// for a proxy that discards data, and for a process that the storage keeps from exiting.
constexpr Duration kMinAnsweringHostTimeout = 8s;
constexpr Duration kMaxAnsweringHostTimeout = 240s;
// That timeout stays this far above the longest recent silence. A fixed one would start the
// attempts of all clients as soon as an overload reaches it, and those would sustain the overload.
constexpr int kSilenceFactor = 8;
constexpr Duration kSilenceMemory = 60s;
// By then TCP has shown whether the host answers, and one unanswered echo is enough.
constexpr Duration kMaxEchoSilence = 4s;
// The sessions of one loop share their wake-ups, which cost far more than the checks.
constexpr Duration kSilenceTimerGrid = 250ms;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 50ms;
constexpr std::size_t kTransactionIdSize = 16;
// The server resets the connection for a frame over 2 MiB, and each resume would send it again.
// The margin is for the fields that the session sets.
constexpr std::size_t kMaxRequestSize = (std::size_t{2} << 20) - 64;

bool HasStatus(const proto::Response& response, Status status) {
  return response.status() == ToInteger(status);
}

}  // namespace

Session::Session(platform::EventLoop& loop, const Configuration& configuration,
                 SessionOptions options)
    : loop_(loop),
      configuration_(configuration),
      options_(options),
      silence_timeout_(kInitialSilenceTimeout),
      silence_timer_(loop),
      retry_timer_(loop) {}

void Session::SetResetAtExit(bool should_reset) {
  is_reset_at_exit_ = should_reset;
  if (channel_) channel_->SetResetAtExit(should_reset);
}

Task<Result<void, Error>> Session::Connect() {
  proto::Request request;
  request.mutable_echo();
  co_return CheckResponse(co_await Call(*this, std::move(request)));
}

Task<Result<void, Error>> Session::LogOff() {
  Result<void, Error> result;
  if (!resume_token_.empty()) {
    proto::Request request;
    request.mutable_logoff();
    result = CheckResponse(
        co_await Call(*this, std::move(request), {.handle = Handle{.epoch = epoch_}}));
  }
  StartNextEpoch();
  FailAllCalls({Status::kSessionLost, "the session was logged off"});
  if (const std::size_t count = unsaved_writes_.TakeLostHandleCount(); count > 0) {
    co_return Fail(Error{
        Status::kSessionLost,
        fmt::format("the session was lost before the writes of {} handle(s) were saved", count)});
  }
  co_return result;
}

Task<Result<proto::AdminResponse, Error>> Session::SendAdminRequest(proto::AdminRequest request) {
  if (request.has_database_commit() && request.database_commit().transaction_id().empty()) {
    request.mutable_database_commit()->set_transaction_id(
        platform::GenerateRandomBytes(kTransactionIdSize));
  }
  proto::Request envelope;
  *envelope.mutable_admin() = std::move(request);
  proto::Response response = co_await Call(*this, std::move(envelope));
  co_return CheckResponse(response).map([&] { return std::move(*response.mutable_admin()); });
}

// Calls.

void Session::StartCall(Call& call) {
  const std::size_t size = call.request_.ByteSizeLong() + call.options_.data.size();
  if (size <= kMaxRequestSize) return SubmitCall(call);
  call.FinishWithError({Status::kInvalidParameter,
                        fmt::format("request_size={} is invalid; expected request_size <= {}", size,
                                    kMaxRequestSize)});
}

void Session::CancelCall(Call& call) {
  if (call.state_ == Call::State::kUnsent) return call.FinishWithError({Status::kCancelled});
  if (channel_) SendCancel(call);
}

void Session::HandleAwaitedCall(Call& call) {
  const std::optional<Handle>& handle = call.options_.handle;
  const proto::Request& request = call.request_;
  const bool is_grant = request.has_lock() || request.has_open() || (request.has_echo() && handle);
  if (is_grant && call.epoch_ != epoch_ && HasStatus(call.response_, Status::kSuccess)) {
    call.response_.clear_body();
    call.response_.set_status(ToInteger(Status::kSessionLost));
    call.response_.set_error_message(GetLossError().message);
  }
  if (handle && HasStatus(call.response_, Status::kSessionLost)) {
    unsaved_writes_.RecordReportedLoss(handle->id);
  }
}

void Session::SubmitCall(Call& call) {
  if (call.options_.handle && call.options_.handle->epoch != epoch_) {
    return call.FinishWithError(GetLossError());
  }
  if (!channel_) {
    call.state_ = Call::State::kUnsent;
    unsent_calls_.push_back(call);
    return StartConnector();
  }
  ConnectTree(call.request_);
  if (!IsAwaitingResponse()) silence_start_time_ = loop_.GetTime();
  call.state_ = Call::State::kSent;
  call.epoch_ = epoch_;
  call.request_.set_id(next_request_id_++);
  sent_calls_.push_back(call);
  SendRequest(call.request_, call.options_.data);
}

void Session::SubmitCalls(Call::List& calls) {
  Call::List batch;
  batch.swap(calls);
  while (!batch.empty()) batch.pop_front_and_dispose([this](Call* call) { SubmitCall(*call); });
}

void Session::ScheduleRetry(Call& call, Duration elapsed_time) {
  // A request that has a timeout keeps one, because a request without it can wait for a silent
  // node.
  if (call.lock_timeout_ms_ != 0 && call.lock_timeout_ms_ != kInfiniteTimeoutMs) {
    const std::int64_t remaining_ms = call.lock_timeout_ms_ - elapsed_time / 1ms;
    call.request_.mutable_lock()->set_timeout_ms(
        static_cast<std::uint32_t>(std::max<std::int64_t>(remaining_ms, kMinLockTimeoutMs)));
  }
  call.hook_.unlink();
  call.state_ = Call::State::kUnsent;
  retrying_calls_.push_back(call);
  if (retry_timer_.IsPending()) return;
  retry_timer_.Start(std::clamp(elapsed_time / 2, kMinRetryDelay, kMaxRetryDelay),
                     [this] { SubmitCalls(retrying_calls_); });
}

void Session::HandleResponse(proto::Response& response) {
  const Time now = loop_.GetTime();
  if (IsAwaitingResponse()) RecordSilence(now);
  silence_start_time_ = now;
  is_awaiting_echo_ = false;
  connector_.reset();
  acknowledged_sequence_number_ =
      std::max(acknowledged_sequence_number_, response.sequence_number());
  if (response.has_session_moved()) {
    address_ = platform::Endpoint::Parse(response.session_moved().address());
    return ResumeAfterDisconnect();
  }
  // Responses arrive almost in order, so the search is short.
  const auto call = std::ranges::find(sent_calls_, response.id(),
                                      [](const Call& sent) { return sent.request_.id(); });
  if (call == sent_calls_.end()) return;
  if (HasStatus(response, Status::kPending)) {
    if (Callback handler = std::exchange(call->options_.queued_handler, nullptr)) handler();
    return;
  }
  silence_timeout_ = kInitialSilenceTimeout;
  if (HasStatus(response, Status::kNetworkNameDeleted))
    ExplainTreeFailure(call->request_, response);
  if (HasStatus(response, Status::kRetry)) {
    const Duration elapsed_time = now - call->start_time_;
    if (call->is_cancelled_) return call->FinishWithError({Status::kCancelled});
    // One repetition after the timeout suffices for a planned move, but not for a silent node.
    if (call->first_retry_time_ && call->request_.has_lock() &&
        call->request_.lock().timeout_ms() <= kMinLockTimeoutMs) {
      return call->FinishWithError(
          {Status::kRetry, "the lock's timeout expired while a failed node may hold the range"});
    }
    if (!call->first_retry_time_ || *call->first_retry_time_ < move_time_)
      call->first_retry_time_ = now;
    // The request that needs a tree repeats the tree_connect.
    if (now - *call->first_retry_time_ < options_.retry_timeout &&
        !call->request_.has_tree_connect()) {
      return ScheduleRetry(*call, elapsed_time);
    }
  }
  if (HasStatus(response, Status::kSessionLost)) return HandleLoss();
  unsaved_writes_.RecordResponse(call->request_, response, next_request_id_ - 1,
                                 call->may_have_created_file_);
  call->Finish(response).resume();
}

// Trees.

std::uint32_t Session::GetTreeId(std::string_view share) {
  auto tree = std::ranges::find(trees_, share, &Tree::share);
  if (tree == trees_.end()) tree = trees_.insert(tree, Tree{std::string(share)});
  return static_cast<std::uint32_t>(tree - trees_.begin() + 1);
}

Session::Tree* Session::FindTree(const proto::Request& request) {
  const std::uint32_t tree_id = GetRequestTreeId(request);
  return tree_id > 0 && tree_id <= trees_.size() ? &trees_[tree_id - 1] : nullptr;
}

void Session::ConnectTree(const proto::Request& request) {
  Tree* tree = FindTree(request);
  if (tree == nullptr || !std::exchange(tree->needs_connect, false)) return;
  proto::Request connect_request;
  connect_request.mutable_tree_connect()->set_tree_id(GetRequestTreeId(request));
  connect_request.mutable_tree_connect()->set_share(tree->share);
  tree->connect_call = std::make_unique<Call>(*this, std::move(connect_request));
}

void Session::ExplainTreeFailure(const proto::Request& request, proto::Response& response) {
  Tree* tree = FindTree(request);
  if (tree == nullptr) return;
  const Call& connect_call = *tree->connect_call;
  if (!connect_call.IsFinished()) {
    // An earlier tree_connect failed, and the request will follow the latest one.
    return response.set_status(ToInteger(Status::kRetry));
  }
  tree->needs_connect = true;
  if (!HasStatus(connect_call.response_, Status::kSuccess)) response = connect_call.response_;
}

// The connection.

void Session::SendRequest(proto::Request& request, std::string_view data) {
  request.set_acknowledged_sequence_number(acknowledged_sequence_number_);
  channel_->SendRequest(request, data);
}

void Session::SendCancel(const Call& call) {
  proto::Request request;
  request.set_id(next_request_id_++);
  request.mutable_cancel()->set_request_id(call.request_.id());
  SendRequest(request);
}

void Session::SendEcho() {
  proto::Request request;
  request.set_id(next_request_id_++);
  request.mutable_echo();
  SendRequest(request);
  is_awaiting_echo_ = true;
}

void Session::RecordSilence(Time now) {
  const Duration timeout = kSilenceFactor * (now - silence_start_time_);
  if (timeout < GetAnsweringHostTimeout()) return;
  answering_host_timeout_ = std::min(timeout, kMaxAnsweringHostTimeout);
  long_silence_end_time_ = now;
}

Duration Session::GetAnsweringHostTimeout() const {
  const bool is_recent = silence_start_time_ < long_silence_end_time_ + kSilenceMemory;
  return std::max(is_recent ? answering_host_timeout_ : Duration{}, kMinAnsweringHostTimeout);
}

void Session::CheckSilence() {
  if (!channel_) return;
  const Time now = loop_.GetTime();
  const Duration silence = now - silence_start_time_;
  if (IsAwaitingResponse()) {
    if (silence >= kEchoInterval && (silence < kMaxEchoSilence || !is_awaiting_echo_)) SendEcho();
    if (silence >= silence_timeout_ &&
        (silence >= GetAnsweringHostTimeout() || !IsSessionHostAnswering())) {
      StartConnector();
    }
  } else if (silence >= kIdleEchoInterval) {
    silence_start_time_ = now;
    SendEcho();
  }
  const Time check_time = now + kEchoInterval - (now - silence_start_time_) % kEchoInterval;
  const Duration padding = kSilenceTimerGrid - check_time.time_since_epoch() % kSilenceTimerGrid;
  silence_timer_.Start(check_time + padding - now, [this] { CheckSilence(); });
}

void Session::StartConnector() {
  if (connector_) return;
  if (!node_id_) silence_start_time_ = loop_.GetTime();
  const bool is_node_required = options_.node && !node_id_;
  if (is_node_required) {
    const auto node = configuration_.node_addresses.find(*options_.node);
    if (node == configuration_.node_addresses.end()) {
      return FailAllCalls({Status::kInvalidParameter,
                           fmt::format("node={} is invalid; expected the id of a [[nodes]] table",
                                       *options_.node)});
    }
    address_ = node->second;
  }
  connector_ = std::make_unique<Connector>(
      loop_, configuration_,
      Connector::Options{.preferred_address = address_,
                         .can_use_other_addresses = !is_node_required,
                         .resume_token = resume_token_,
                         .previous_session_id = session_id_,
                         .acknowledged_sequence_number = acknowledged_sequence_number_,
                         .timeout = options_.connect_timeout,
                         .has_probe_port = options_.has_probe_port},
      static_cast<Connector::Handler&>(*this));
}

void Session::HandleClosed(const platform::CloseReason& /*reason*/) { ResumeAfterDisconnect(); }

void Session::ResumeAfterDisconnect() {
  channel_->Abort();
  channel_.reset();
  ReportEvent(SessionEvent::kDisconnected);
  StartConnector();
}

void Session::HandleConnected(std::unique_ptr<Channel> channel,
                              const proto::SessionResponse& session) {
  const bool is_resumed = !resume_token_.empty();
  if (!node_id_) RecordSilence(loop_.GetTime());
  connector_.reset();
  if (channel_) {
    channel_->Abort();
    silence_timeout_ = std::min(2 * silence_timeout_, kMaxSilenceTimeout);
  }
  channel_ = std::move(channel);
  channel_->SetReceiver(*this);
  channel_->SetResetAtExit(is_reset_at_exit_);
  address_ = channel_->GetAddress();
  resume_token_ = session.resume_token();
  session_id_ = session.session_id();
  const auto node_id = static_cast<NodeId>(session.node_id());
  if (std::exchange(node_id_, node_id) != node_id) move_time_ = loop_.GetTime();
  silence_start_time_ = loop_.GetTime();
  is_awaiting_echo_ = false;
  CheckSilence();
  if (is_resumed) {
    for (Call& call : sent_calls_) SendRequest(call.request_, call.options_.data);
    for (const Call& call : sent_calls_) {
      if (call.is_cancelled_) SendCancel(call);
    }
    SendEcho();
    ReportEvent(SessionEvent::kResumed);
  }
  SubmitCalls(unsent_calls_);
}

bool Session::HandleLoggedOff(std::uint32_t logoff_status) {
  const auto call = std::ranges::find_if(
      sent_calls_, [](const Call& sent) { return sent.request_.has_logoff(); });
  if (call == sent_calls_.end()) return false;
  proto::Response response;
  response.set_id(call->request_.id());
  response.set_status(logoff_status);
  HandleResponse(response);
  return true;
}

void Session::HandleConnectFailure(Error error) {
  // Any other status would deny that the node has executed them.
  sent_calls_.remove_and_dispose_if(
      [](const Call& call) { return !IsSafeToRepeat(call.request_); },
      [&](Call* call) { call->FinishWithError({Status::kSessionLost, error.message}); });
  FailAllCalls(error);
  if (!resume_token_.empty()) HandleLoss();
}

void Session::HandleLoss(const std::string& cause) {
  loss_cause_ = cause;
  ++loss_count_;
  // Closing the channel can release the locks, so that follows the event.
  std::unique_ptr<Channel> channel = std::move(channel_);
  StartNextEpoch();
  ReportEvent(SessionEvent::kLost);
  channel.reset();
  const auto has_unknown_outcome = [this](const Call& call) {
    return !IsSafeToRepeat(call.request_) ||
           (platform::GetIdempotency(call.request_.admin()) == proto::IDEMPOTENT &&
            loop_.GetTime() - call.start_time_ >= kMaxRepeatedChangeAge);
  };
  sent_calls_.remove_and_dispose_if(has_unknown_outcome,
                                    [this](Call* call) { call->FinishWithError(GetLossError()); });
  for (Call& call : sent_calls_) {
    call.has_earlier_copy_ = platform::GetIdempotency(call.request_.admin()) == proto::IDEMPOTENT;
    call.may_have_created_file_ = call.request_.open().disposition() == proto::OpenRequest::OPEN_IF;
  }
  unsent_calls_.splice(unsent_calls_.begin(), retrying_calls_);
  unsent_calls_.splice(unsent_calls_.begin(), sent_calls_);
  SubmitCalls(unsent_calls_);
}

Error Session::GetLossError() const {
  return {Status::kSessionLost,
          loss_cause_.empty() ? "the session and its handles were lost" : loss_cause_};
}

void Session::StartNextEpoch() {
  unsaved_writes_.RecordSessionEnd();
  ++epoch_;
  channel_.reset();
  resume_token_.clear();
  acknowledged_sequence_number_ = 0;
  silence_timeout_ = kInitialSilenceTimeout;
  for (Tree& tree : trees_) tree.needs_connect = true;
}

void Session::FailAllCalls(const Error& error) {
  connector_.reset();
  for (Call::List* calls : {&sent_calls_, &retrying_calls_, &unsent_calls_}) {
    while (!calls->empty()) calls->front().FinishWithError(error);
  }
}

void Session::ReportEvent(SessionEvent event) {
  if (event_handler_) event_handler_(event);
}

}  // namespace godwit::client
