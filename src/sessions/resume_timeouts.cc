#include "sessions/resume_timeouts.h"

#include <algorithm>

namespace godwit::sessions {
namespace {

constexpr Duration kServingClockInterval = 100ms;
// Most sessions of the command line have ended by then.
constexpr Duration kProbePortCheckDelay = 5s;

}  // namespace

void ResumeTimeouts::HandleAttachment(const Session& session) {
  const Attachment& attachment = session.GetAttachment();
  if (attachment.probe_port != 0 && !attachment.is_probe_port_reachable)
    tasks_.Spawn(CheckProbePort(session.GetId(), attachment.client_address));
}

void ResumeTimeouts::SuspendTimeout(Session& session) const {
  session.remaining_timeout_ = std::max(session.expiry_time_ - serving_time_, Duration{});
}

Duration ResumeTimeouts::GetTimeoutAfterMove(const Session& session) const {
  return session.state_.attachment.link != nullptr ? limits_.migration_resume_timeout
                                                   : session.remaining_timeout_;
}

void ResumeTimeouts::SetTimeoutAfterMove(const MovedClient& client, Duration timeout,
                                         bool has_disconnected) {
  const auto& [id, client_address] = client;
  const SessionPointer session = handlers_.find_session(id);
  if (!session || session->state_.attachment.link != nullptr ||
      session->state_.attachment.client_address != client_address) {
    return;
  }
  if (has_disconnected) session->state_.attachment.probe_port = 0;
  if (session->state_.is_quiesced) {
    session->remaining_timeout_ = timeout;
  } else {
    StartTimeout(*session, timeout);
  }
}

bool ResumeTimeouts::HasTimedOut(const Session& session) const {
  return session.state_.attachment.link == nullptr && !session.state_.is_quiesced &&
         !session.state_.has_ended && session.expiry_time_ <= serving_time_;
}

Task<> ResumeTimeouts::HandleTimeout(SessionPointer session) {
  co_await handlers_.await_client_input();
  if (!HasTimedOut(*session)) co_return;
  if (session->state_.attachment.probe_port != 0) co_return co_await ProbeClient(session);
  environment_.counters.Increment("sessions.expired");
  handlers_.abandon_session(*session);
}

// A paused client cannot follow its session, and its previous node may have stopped. But its kernel
// still completes connections to the probe port, and resets them when the client closes that port.
Task<> ResumeTimeouts::ProbeClient(SessionPointer session) {
  const Attachment attachment = session->state_.attachment;
  const MovedClient client{session->GetId(), attachment.client_address};
  if (!probed_clients_.insert(client).second) co_return;
  environment_.counters.Increment("sessions.client_probes");
  const bool was_connected =
      co_await client_probe_(GetHost(client.second), attachment.probe_port, /*awaits_end=*/true);
  probed_clients_.erase(client);
  if (!was_connected && !attachment.is_probe_port_reachable) {
    environment_.logger.warn(
        "keeping the session of a paused client whose probe port is unreachable: user={:?} "
        "client={}",
        session->GetUser().name, client.second);
    co_return SetTimeoutAfterMove(client, limits_.paused_client_timeout,
                                  /*has_disconnected=*/false);
  }
  // A client that follows its session closes the port before it resumes.
  SetTimeoutAfterMove(client, was_connected ? limits_.resume_timeout : 0s,
                      /*has_disconnected=*/true);
}

// A failed probe shows a client's end only if an earlier one has succeeded.
Task<> ResumeTimeouts::CheckProbePort(SessionId id, std::string client_address) {
  const auto find_attachment = [&]() -> Attachment* {
    const SessionPointer session = handlers_.find_session(id);
    return session && session->state_.attachment.client_address == client_address
               ? &session->state_.attachment
               : nullptr;
  };
  co_await SleepFor(environment_.scheduler, kProbePortCheckDelay);
  Attachment* attachment = find_attachment();
  if (attachment == nullptr || attachment->probe_port == 0 ||
      !co_await client_probe_(GetHost(client_address), attachment->probe_port,
                              /*awaits_end=*/false)) {
    co_return;
  }
  attachment = find_attachment();
  if (attachment != nullptr) attachment->is_probe_port_reachable = true;
}

void ResumeTimeouts::StartTimeout(Session& session, Duration timeout) {
  session.remaining_timeout_ = timeout;
  // The clock's current interval began before now, and one in which a pause begins counts in full.
  session.expiry_time_ = serving_time_ + 2 * kServingClockInterval + timeout;
  expiry_queue_.emplace(session.expiry_time_, session.GetId());
  if (!serving_clock_timer_.IsPending()) AdvanceServingClock();
}

// Counting intervals, instead of reading the clock, also excludes a pause of the process.
void ResumeTimeouts::AdvanceServingClock() {
  if (handlers_.can_resume()) serving_time_ += kServingClockInterval;
  while (!expiry_queue_.empty() && expiry_queue_.begin()->first <= serving_time_) {
    const SessionPointer session = handlers_.find_session(expiry_queue_.begin()->second);
    expiry_queue_.erase(expiry_queue_.begin());
    if (session && HasTimedOut(*session)) tasks_.Spawn(HandleTimeout(session));
  }
  if (!expiry_queue_.empty()) {
    serving_clock_timer_.Start(kServingClockInterval, [this] { AdvanceServingClock(); });
  }
}

}  // namespace godwit::sessions
