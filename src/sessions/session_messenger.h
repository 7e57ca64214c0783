#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "godwit/proto/session.pb.h"
#include "identity/user.h"
#include "membership/member_poll.h"
#include "records/lock_service.h"
#include "sessions/ids.h"

namespace godwit::sessions {

class SessionManager;

// Acts on sessions that may be on any node, by messages to all members.
class SessionMessenger {
 public:
  using Message = proto::SessionsMessage;
  // A session that has moved away, and the host:port of its client's connection to this node.
  using MovedClient = std::pair<SessionId, std::string>;

  SessionMessenger(SessionManager& manager, PeerSender<Message> send);

  void HandleView(cluster_log::View view);
  void HandleMessage(NodeId sender, const Message& message);
  void SendMessage(NodeId recipient, Message message) {
    poll_.SendMessage(recipient, std::move(message));
  }

  // Ends the session `id`, on any node, if it belongs to `user`. Returns when its handles are
  // released. A silent member or blocked storage delays the return by a bounded time, and the
  // release then follows later. Returns the silent members, or nullopt if `id` can name no session.
  Task<std::optional<std::vector<Member>>> EndSessionOfUser(SessionId id, identity::User user);

  // While the result exists, EndSessionOfUser waits for the session `id`, which has ended.
  records::ScopedLock TrackRelease(SessionId id);
  const std::set<SessionId>& GetReleasingSessionIds() const { return releasing_ids_; }

  // A paused client cannot follow its session, and only the node that has its connection can tell
  // that it still exists. So from AddMovedClient to RemoveMovedClient, this node keeps extending
  // the session's resume timeout. `has_disconnected` is false if this node can no longer tell.
  void AddMovedClient(const MovedClient& client);
  void RemoveMovedClient(const MovedClient& client, bool has_disconnected);

 private:
  Task<> ServeEndSession(NodeId sender, Message request);
  void RenewResumeTimeouts();
  // The timeouts of one iteration of the event loop share a message.
  void QueueResumeTimeout(const MovedClient& client, Duration timeout);

  SessionManager& manager_;
  Scheduler& scheduler_;
  membership::MemberPoll<Message> poll_;
  std::map<MovedClient, Time> move_times_;
  std::set<SessionId> releasing_ids_;
  Message queued_timeouts_;
  Timer renewal_timer_{scheduler_};
  Timer send_timer_{scheduler_};
  TaskScope tasks_;
};

}  // namespace godwit::sessions
