#pragma once

#include <map>
#include <string>
#include <utility>

#include "godwit/proto/session.pb.h"
#include "identity/user.h"
#include "records/lock_service.h"
#include "sessions/ids.h"
#include "sessions/owner_poll.h"
#include "sessions/resume_timeouts.h"

namespace godwit::sessions {

class Session;
class SessionManager;

// Acts on sessions that may be on any node, by messages to all members.
class SessionMessenger {
 public:
  using Message = proto::SessionsMessage;
  using MovedClient = ResumeTimeouts::MovedClient;

  SessionMessenger(SessionManager& manager, PeerSender<Message> send);

  void HandleView(cluster_log::View view);
  void HandleMessage(NodeId sender, const Message& message);
  void SendMessage(NodeId recipient, Message message) {
    poll_.SendMessage(recipient, std::move(message));
  }

  // Abandons and ends the session `id`, on any node, if it belongs to `user`. Returns when each
  // member has done so or is evicted, so that the session's waiting requests take no effect, and
  // when its handles are released. If blocked storage delays that release, it follows later. A
  // session that moves meanwhile ends on its new node.
  Task<> EndSessionOfUser(SessionId id, identity::User user);

  // While the result exists, EndSessionOfUser finds `session`, which has ended, and waits for it.
  records::ScopedLock TrackRelease(Session& session);
  const std::map<SessionId, Session*>& GetReleasingSessions() const { return releasing_sessions_; }

  // A paused client cannot follow its session, and only the node that has its connection can tell
  // that it still exists. So from AddMovedClient to RemoveMovedClient, this node keeps extending
  // the session's resume timeout. `has_disconnected` is false if this node can no longer tell.
  void AddMovedClient(const MovedClient& client);
  void RemoveMovedClient(const MovedClient& client, bool has_disconnected);

 private:
  Task<> ServeEndSession(NodeId sender, Message request);
  // Returns true while a move decides which node ends the abandoned `session`.
  bool IsOwnerUndecided(const Session& session) const;
  void RenewResumeTimeouts();
  // The timeouts of one iteration of the event loop share a message.
  void QueueResumeTimeout(const MovedClient& client, Duration timeout);

  SessionManager& manager_;
  Scheduler& scheduler_;
  membership::MemberPoll<Message> poll_;
  OwnerPoll<Message> owner_poll_{poll_};
  std::map<MovedClient, Time> move_times_;
  std::map<SessionId, Session*> releasing_sessions_;
  Message queued_timeouts_;
  Timer renewal_timer_{scheduler_};
  Timer send_timer_{scheduler_};
  TaskScope tasks_;
};

}  // namespace godwit::sessions
