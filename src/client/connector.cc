#include "client/connector.h"

#include <fmt/format.h>

#include "platform/kerberos/gssapi.h"
#include "platform/tls/random.h"

namespace godwit::client {
namespace {

constexpr std::uint64_t kNegotiateRequestId = 1;
constexpr std::uint64_t kSessionRequestId = 2;

constexpr Duration kOtherAddressDelay = 250ms;
constexpr Duration kAttemptTimeout = 2s;
constexpr Duration kSlowAttemptTimeout = 8s;
// An attempt that starts again returns to the end of the node's queue of handshakes.
constexpr Duration kFirstExtension = 30s;
constexpr Duration kRetryDelay = 100ms;
// A node that restarts at once would otherwise cost each of its clients a second TLS handshake.
constexpr Duration kFailedNodeRetryDelay = 1s;

}  // namespace

Connector::Connector(platform::EventLoop& loop, const Configuration& configuration, Options options,
                     Handler& handler)
    : loop_(loop),
      configuration_(configuration),
      options_(std::move(options)),
      handler_(handler),
      next_address_index_(platform::GenerateRandomInteger() % GetAddressCount()),
      timeout_timer_(loop),
      preferred_attempts_(*this),
      other_attempts_(*this) {
  if (!options_.preferred_address) {
    const std::size_t public_count = configuration_.public_addresses.size();
    options_.preferred_address = GetAddress(platform::GenerateRandomInteger() %
                                            (public_count > 0 ? public_count : GetAddressCount()));
  }
  if (GetAddressCount() == 1 && GetAddress(0) == options_.preferred_address) {
    options_.can_use_other_addresses = false;
  }
  preferred_attempts_.StartAttempt();
  if (options_.can_use_other_addresses) other_attempts_.ScheduleAttempt(kOtherAddressDelay);
  StartTimeoutTimer();
}

void Connector::StartTimeoutTimer() {
  timeout_timer_.Start(options_.timeout, [this] {
    // Giving up would release the locks that the node still enforces.
    if (IsSessionNodeSlow()) return StartTimeoutTimer();
    handler_.HandleConnectFailure(
        {Status::kSessionLost,
         fmt::format("no node accepted the session within {:g} s ({})",
                     ToMilliseconds(options_.timeout) / 1000, last_failure_)});
  });
}

bool Connector::IsSessionNodeSlow() const {
  if (options_.resume_token.empty() || is_session_node_evicted_) return false;
  return preferred_progress_ == Progress::kUnknown
             ? handler_.IsSessionHostAnswering()
             : preferred_progress_ == Progress::kAcceptedButUnanswered;
}

std::size_t Connector::GetAddressCount() const {
  return configuration_.public_addresses.size() + configuration_.node_addresses.size();
}

platform::Endpoint Connector::GetAddress(std::size_t index) const {
  const auto& public_addresses = configuration_.public_addresses;
  if (index < public_addresses.size()) return public_addresses[index];
  return std::next(configuration_.node_addresses.begin(), index - public_addresses.size())->second;
}

platform::Endpoint Connector::SelectOtherAddress() {
  const auto select_next = [this] { return GetAddress(next_address_index_++ % GetAddressCount()); };
  const platform::Endpoint address = select_next();
  return address == *options_.preferred_address ? select_next() : address;
}

bool Connector::FollowRedirect(const std::string& address) {
  const auto endpoint = platform::Endpoint::Parse(address);
  if (!endpoint || endpoint == options_.preferred_address) return false;
  if (!redirecting_address_) redirecting_address_ = options_.preferred_address;
  options_.preferred_address = endpoint;
  // Two nodes with different views can briefly name each other.
  preferred_attempts_.ScheduleAttempt(std::exchange(is_redirected_, true) ? kRetryDelay : 0s);
  return true;
}

bool Connector::RevertRedirect() {
  if (options_.can_use_other_addresses || !redirecting_address_) return false;
  options_.preferred_address = std::exchange(redirecting_address_, std::nullopt);
  return true;
}

void Connector::SwitchToNewSession(AttemptSequence& refused_attempts, const std::string& cause) {
  options_.resume_token.clear();
  // The second sequence may still await the answer to a resume, which must not be mistaken for
  // the answer to a set-up.
  AttemptSequence& second = refused_attempts.IsPreferred() ? other_attempts_ : preferred_attempts_;
  if (second.has_started_) second.ScheduleAttempt(kOtherAddressDelay);
  refused_attempts.SendSessionRequest();
  handler_.HandleResumeRefused(cause);
}

Connector::AttemptSequence::AttemptSequence(Connector& connector)
    : connector_(connector),
      attempt_timeout_(kAttemptTimeout),
      extension_(kFirstExtension),
      delay_timer_(connector.loop_),
      attempt_timer_(connector.loop_) {}

void Connector::AttemptSequence::ScheduleAttempt(Duration delay) {
  channel_.reset();
  attempt_timer_.Cancel();
  delay_timer_.Start(delay, [this] { StartAttempt(); });
}

void Connector::AttemptSequence::StartAttempt() {
  has_started_ = true;
  ReloadAuthority(connector_.configuration_);
  channel_ = std::make_unique<Channel>(
      connector_.loop_, connector_.configuration_.tls,
      IsPreferred() ? *connector_.options_.preferred_address : connector_.SelectOtherAddress(),
      static_cast<Receiver&>(*this));
  proto::Request request;
  request.set_id(kNegotiateRequestId);
  request.mutable_negotiate()->add_versions(proto::PROTOCOL_VERSION_1);
  if (connector_.options_.has_probe_port) {
    request.mutable_negotiate()->set_probe_port(channel_->OpenProbePort());
  }
  channel_->SendRequest(request);
  SendSessionRequest();
  attempt_timer_.Start(attempt_timeout_, [this] { HandleTimeout(); });
}

// A node that many clients join at once is slow, and restarting their handshakes keeps it so.
void Connector::AttemptSequence::HandleTimeout() {
  const auto fail_attempt = [this] { FailAttempt("timed out"); };
  if (IsPreferred()) {
    connector_.preferred_progress_ =
        channel_->HasReachedHost() ? Progress::kAcceptedButUnanswered : Progress::kUnknown;
  }
  if (!channel_->HasReachedHost() && attempt_timeout_ >= kAttemptTimeout) return fail_attempt();
  if (IsPreferred()) {
    return attempt_timer_.Start(std::exchange(extension_, 2 * extension_), fail_attempt);
  }
  attempt_timeout_ *= 2;
  // Only another node can report the death of a silent one, so those are asked in turn.
  if (!connector_.handler_.IsSessionHostAnswering())
    attempt_timeout_ = std::min(attempt_timeout_, kSlowAttemptTimeout);
  fail_attempt();
}

void Connector::AttemptSequence::SendSessionRequest() {
  const Options& options = connector_.options_;
  proto::Request request;
  request.set_id(kSessionRequestId);
  if (options.resume_token.empty()) {
    request.mutable_session_setup()->set_user(connector_.configuration_.user);
    request.mutable_session_setup()->set_password(connector_.configuration_.password);
    request.mutable_session_setup()->set_previous_session_id(options.previous_session_id);
  } else {
    request.mutable_session_resume()->set_resume_token(options.resume_token);
    request.set_acknowledged_sequence_number(options.acknowledged_sequence_number);
  }
  if (!connector_.configuration_.kerberos_host.empty() &&
      (request.has_session_setup() || connector_.has_ticket_expired_) &&
      !CreateKerberosToken(request.has_session_setup()
                               ? *request.mutable_session_setup()->mutable_kerberos_token()
                               : *request.mutable_session_resume()->mutable_kerberos_token())) {
    return;
  }
  channel_->SendRequest(request);
}

bool Connector::AttemptSequence::CreateKerberosToken(std::string& token) {
  const std::string& host = connector_.configuration_.kerberos_host;
  auto created = platform::CreateNativeLogonToken(host);
  if (created) {
    token = *std::move(created);
    return true;
  }
  // The handler destroys the connector, whose constructor can be the caller.
  delay_timer_.Start(
      0s, [this, message = fmt::format("cannot get a Kerberos ticket for cifs/{}: {}", host,
                                       created.error())] {
        connector_.handler_.HandleConnectFailure({Status::kLogonFailure, message});
      });
  return false;
}

void Connector::AttemptSequence::FailAttempt(std::string_view cause) {
  connector_.last_failure_ = fmt::format("{}: {}", channel_->GetAddress().ToString(), cause);
  connector_.RevertRedirect();
  if (!connector_.options_.can_use_other_addresses || connector_.other_attempts_.has_started_) {
    return ScheduleAttempt(kRetryDelay);
  }
  const bool has_node_failed =
      !connector_.options_.resume_token.empty() && !channel_->HasReachedHost();
  ScheduleAttempt(has_node_failed ? kFailedNodeRetryDelay : kRetryDelay);
  connector_.other_attempts_.ScheduleAttempt(0s);
}

void Connector::AttemptSequence::HandleResponse(proto::Response& response) {
  const auto status = static_cast<Status>(response.status());
  if (status == Status::kSuccess) {
    if (response.id() != kSessionRequestId) return;
    connector_.handler_.HandleConnected(std::move(channel_), response.session());
  } else if (status == Status::kRetry) {
    if (IsPreferred()) connector_.preferred_progress_ = Progress::kRefused;
    connector_.is_session_node_evicted_ |= response.is_session_node_evicted();
    const bool is_redirected = connector_.FollowRedirect(response.session_moved().address());
    if (is_redirected && IsPreferred()) return;
    if (response.is_node_joining() && connector_.RevertRedirect()) {
      return ScheduleAttempt(kOtherAddressDelay);
    }
    // The session's node has restarted, so only another can answer. After several silent
    // addresses, the attempt at the next would delay that by 8 s.
    AttemptSequence& others = connector_.other_attempts_;
    if (response.is_node_joining() && IsPreferred() &&
        others.attempt_timeout_ >= kSlowAttemptTimeout &&
        !std::exchange(connector_.has_reset_other_attempts_, true)) {
      others.attempt_timeout_ = kOtherAddressDelay;
      others.ScheduleAttempt(0s);
    }
    // Only for one pass: if all nodes are joining, further handshakes would delay their start.
    if (response.is_node_joining() && !IsPreferred() &&
        connector_.skipped_address_count_++ < connector_.GetAddressCount()) {
      return ScheduleAttempt(kOtherAddressDelay);
    }
    // Asking again on the same connection saves the surviving nodes a TLS handshake.
    delay_timer_.Start(
        kRetryDelay * (std::max(attempt_timeout_, kAttemptTimeout) / kAttemptTimeout),
        [this] { SendSessionRequest(); });
  } else if (response.needs_kerberos_token()) {
    connector_.has_ticket_expired_ = true;
    SendSessionRequest();
  } else if (status == Status::kSessionLost && !connector_.options_.resume_token.empty()) {
    if (response.has_logoff_status() &&
        connector_.handler_.HandleLoggedOff(response.logoff_status())) {
      return;
    }
    connector_.SwitchToNewSession(*this, response.error_message());
  } else {
    connector_.handler_.HandleConnectFailure({status, response.error_message()});
  }
}

void Connector::AttemptSequence::HandleClosed(const platform::CloseReason& reason) {
  const bool is_protocol_error = reason.kind == platform::CloseReason::Kind::kProtocolError;
  if (IsPreferred()) connector_.preferred_progress_ = Progress::kRefused;
  FailAttempt(reason.message);
  // Waiting does not repair a wrong CA certificate. The preferred address alone proves nothing.
  const bool has_no_alternative = !IsPreferred() || !connector_.options_.can_use_other_addresses;
  if (!has_no_alternative || !connector_.options_.resume_token.empty()) return;
  connector_.protocol_error_count_ = is_protocol_error ? connector_.protocol_error_count_ + 1 : 0;
  if (connector_.protocol_error_count_ >= connector_.GetAddressCount()) {
    connector_.handler_.HandleConnectFailure({Status::kSessionLost, connector_.last_failure_});
  }
}

}  // namespace godwit::client
