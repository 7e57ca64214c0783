#include "sessions/resume_timeouts.h"

#include <algorithm>

#include "effects/serving_clock.h"

namespace godwit::sessions {
namespace {

// Most sessions of the command line have ended by then.
constexpr Duration kProbePortCheckDelay = 5s;

}  // namespace

void ResumeTimeouts::HandleAttachment(const Session& session) {
  const Attachment& attachment = session.GetAttachment();
  if (attachment.probe_port != 0 && !attachment.is_probe_port_reachable)
    tasks_.Spawn(CheckProbePort(session.GetId(), attachment.client_address));
}

void ResumeTimeouts::SuspendTimeout(Session& session) const {
  const Time now = environment_.serving_clock.GetTime();
  session.remaining_timeout_ =
      std::max(session.expiry_time_ - ServingClock::kMaxStep - now, Duration{});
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
         !session.state_.has_ended && session.expiry_time_ <= environment_.serving_clock.GetTime();
}

Task<> ResumeTimeouts::WaitForTimeout(SessionId id, Duration timeout) {
  co_await SleepFor(environment_.serving_clock, timeout);
  const SessionPointer session = handlers_.find_session(id);
  if (!session || !HasTimedOut(*session)) co_return;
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
  timeout += ServingClock::kMaxStep;  // The clock counts that much of a pause.
  session.expiry_time_ = environment_.serving_clock.GetTime() + timeout;
  tasks_.Spawn(WaitForTimeout(session.GetId(), timeout));
}

}  // namespace godwit::sessions
