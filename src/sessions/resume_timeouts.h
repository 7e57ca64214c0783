#pragma once

#include <set>
#include <string>
#include <utility>

#include "sessions/session.h"

namespace godwit::sessions {

// Ends each detached session whose client neither resumes it in time nor is proven to be paused.
// Only the time during which a client could resume counts.
class ResumeTimeouts {
 public:
  // A session that has moved, and the host:port of its client's connection to the previous node.
  using MovedClient = std::pair<SessionId, std::string>;

  // Connects to a client's probe port. Returns false if that fails, and otherwise true. With
  // `awaits_end`, it does so once the connection has ended: the client has closed the port or
  // exited, or its host has vanished.
  using ClientProbe = Function<Task<bool>(std::string host, std::uint16_t port, bool awaits_end)>;

  struct Handlers {
    Function<SessionPointer(SessionId)> find_session;
    Function<Task<>()> await_client_input;
    Function<void(Session&)> abandon_session;
  };

  ResumeTimeouts(Environment environment, const Limits& limits, Handlers handlers)
      : environment_(environment), limits_(limits), handlers_(std::move(handlers)) {}

  // Required by a front end that sets Attachment::probe_port.
  void SetClientProbe(ClientProbe probe) { client_probe_ = std::move(probe); }

  // Follows each new attachment.
  void HandleAttachment(const Session& session);

  void StartTimeout(Session& session, Duration timeout);
  void SuspendTimeout(Session& session) const;
  void ContinueTimeout(Session& session) { StartTimeout(session, session.remaining_timeout_); }

  Duration GetTimeoutAfterMove(const Session& session) const;
  // Does nothing if the session's client has arrived, or has had a later connection.
  void SetTimeoutAfterMove(const MovedClient& client, Duration timeout, bool has_disconnected);

 private:
  bool HasTimedOut(const Session& session) const;
  Task<> WaitForTimeout(SessionId id, Duration timeout);
  Task<> ProbeClient(SessionPointer session);
  Task<> CheckProbePort(SessionId id, std::string client_address);

  Environment environment_;
  const Limits& limits_;
  Handlers handlers_;
  ClientProbe client_probe_;
  std::set<MovedClient> probed_clients_;
  TaskScope tasks_;
};

}  // namespace godwit::sessions
