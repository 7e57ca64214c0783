#include "sessions/session_messenger.h"

#include <algorithm>

#include "sessions/session_manager.h"

namespace godwit::sessions {
namespace {

constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 5ms;
constexpr Duration kRenewalInterval = 30s;

}  // namespace

SessionMessenger::SessionMessenger(SessionManager& manager, PeerSender<Message> send)
    : manager_(manager),
      scheduler_(manager.GetEnvironment().scheduler),
      poll_(scheduler_, std::move(send)) {}

void SessionMessenger::HandleView(cluster_log::View view) {
  view.evicted.clear();  // They get no request, and their sessions end with their death.
  poll_.HandleView(view);
}

void SessionMessenger::HandleMessage(NodeId sender, const Message& message) {
  if (message.has_response()) return poll_.HandleResponse(sender, message);
  if (message.has_end_session()) return tasks_.Spawn(ServeEndSession(sender, message));
  for (const auto& entry : message.resume_timeouts().entries()) {
    manager_.GetResumeTimeouts().SetTimeoutAfterMove(
        {SessionId{entry.session_id()}, entry.client_address()}, Duration(entry.timeout()),
        entry.has_disconnected());
  }
}

Task<> SessionMessenger::EndSessionOfUser(SessionId id, identity::User user) {
  // All guests have the empty SID.
  if (id == SessionId{} || user.sid.empty()) co_return;
  Message request;
  request.mutable_end_session()->set_session_id(ToInteger(id));
  request.mutable_end_session()->set_user_sid(user.sid);
  std::ignore = co_await owner_poll_.AskOwners(std::move(request), {});
}

records::ScopedLock SessionMessenger::TrackRelease(Session& session) {
  releasing_sessions_.emplace(session.GetId(), &session);
  return records::ScopedLock([this, id = session.GetId()] { releasing_sessions_.erase(id); });
}

Task<> SessionMessenger::ServeEndSession(NodeId sender, Message request) {
  const SessionId id{request.end_session().session_id()};
  const auto releasing = releasing_sessions_.find(id);
  const SessionPointer session =
      releasing != releasing_sessions_.end() ? releasing->second : manager_.FindSession(id);
  if (session && session->GetUser().sid == request.end_session().user_sid()) {
    manager_.GetEnvironment().counters.Increment("sessions.replaced");
    tasks_.Spawn(manager_.EndUnattendedSession(session, CloseMode::kDurable));
    while (IsOwnerUndecided(*session)) co_await SleepFor(scheduler_, kReleasePollInterval);
    const Time deadline = scheduler_.GetTime() + kReleaseTimeout;
    while (!session->state_.is_yielded &&
           (!session->HasEnded() || releasing_sessions_.contains(id)) &&
           scheduler_.GetTime() < deadline)
      co_await SleepFor(scheduler_, kReleasePollInterval);
  }
  Message::Response response;
  response.set_departure_count(manager_.GetDepartureCount());
  poll_.SendResponse(sender, request.request_id(), std::move(response));
}

// An arrival can wait for a fence, but it ends without another request.
bool SessionMessenger::IsOwnerUndecided(const Session& session) const {
  return session.IsQuiesced() && !session.state_.is_yielded &&
         (!session.state_.is_arriving || manager_.view_.evicted.empty());
}

void SessionMessenger::AddMovedClient(const MovedClient& client) {
  move_times_[client] = scheduler_.GetTime();
  QueueResumeTimeout(client, manager_.GetLimits().paused_client_timeout);
  if (renewal_timer_.IsPending()) return;
  renewal_timer_.Start(kRenewalInterval, [this] { RenewResumeTimeouts(); });
}

void SessionMessenger::RemoveMovedClient(const MovedClient& client, bool has_disconnected) {
  const auto entry = move_times_.extract(client);
  if (entry.empty() || !has_disconnected) return;
  // A client that follows its session disconnects first, and may then need long to connect.
  const Limits& limits = manager_.GetLimits();
  const Time deadline = entry.mapped() + limits.migration_resume_timeout;
  QueueResumeTimeout(client, std::max(deadline - scheduler_.GetTime(), limits.resume_timeout));
}

void SessionMessenger::RenewResumeTimeouts() {
  if (move_times_.empty()) return;
  for (const auto& [client, move_time] : move_times_) {
    QueueResumeTimeout(client, manager_.GetLimits().paused_client_timeout);
  }
  renewal_timer_.Start(kRenewalInterval, [this] { RenewResumeTimeouts(); });
}

void SessionMessenger::QueueResumeTimeout(const MovedClient& client, Duration timeout) {
  auto& entry = *queued_timeouts_.mutable_resume_timeouts()->add_entries();
  entry.set_session_id(ToInteger(client.first));
  entry.set_client_address(client.second);
  entry.set_timeout(timeout.count());
  entry.set_has_disconnected(!move_times_.contains(client));
  if (send_timer_.IsPending()) return;
  send_timer_.Start(0s, [this] {
    const Message message = std::exchange(queued_timeouts_, {});
    for (const Member member : poll_.GetView().members) poll_.SendMessage(member.id, message);
  });
}

}  // namespace godwit::sessions
