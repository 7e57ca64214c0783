#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "cluster_log/view.h"
#include "records/leases/lease_table.h"
#include "sessions/continuity/movable_connections.h"
#include "sessions/continuity/redirect_resolver.h"
#include "sessions/continuity/session_drainer.h"
#include "sessions/ntlm_renewer.h"
#include "sessions/resume_timeouts.h"
#include "sessions/session.h"
#include "sessions/session_messenger.h"

namespace godwit::sessions {

// The sessions of one node: their creation, resumption and end.
class SessionManager {
 public:
  struct Dependencies {
    Function<std::string(std::size_t size)> generate_random_bytes;  // Unpredictable in a daemon.
    Function<bool()> is_frozen;                                     // True during a recovery.
    const RedirectResolver* redirect_resolver =
        nullptr;  // Required; it may still be under construction.
    PeerSender<SessionMessenger::Message> send;
    // For each new session that cannot move. Its client uses its cache until its connection ends.
    Function<void(const Attachment&)> publish_connection = [](const Attachment&) {};
  };

  SessionManager(const Context& context, Dependencies dependencies);
  ~SessionManager();

  // `barrier` completes once the clients that had begun to connect have been served. A timeout of
  // clients awaits it before it takes effect, so this node's backlog ends no session.
  void SetInputBarrier(Function<Task<>()> barrier) { input_barrier_ = std::move(barrier); }
  Task<> AwaitClientInput() { return input_barrier_(); }

  // `counter` returns how many further connections of either protocol a move may bring.
  void SetFreeConnectionCounter(Function<std::size_t()> counter) {
    count_free_connections_ = std::move(counter);
  }

  // Without it, the sessions that are not transferable stay on this node.
  void SetMovableConnections(MovableConnections& connections) {
    movable_connections_ = &connections;
  }
  MovableConnections* GetMovableConnections() const { return movable_connections_; }

  const Environment& GetEnvironment() const { return context_.environment; }
  files::FileService& GetFiles() const { return context_.files; }
  AccessPolicy& GetPolicy() const { return context_.policy; }
  const Limits& GetLimits() const { return context_.limits; }
  const std::shared_ptr<NodeBudget>& GetBudget() const { return context_.budget; }
  SlowRequestMonitor& GetSlowRequestMonitor() const { return *context_.slow_request_monitor; }
  SessionMessenger& GetMessenger() { return messenger_; }

  // Is called after the recovery has seen `view`, so that a client which is told that its session
  // is lost cannot conflict with that session's handles.
  void HandleView(const cluster_log::View& view);
  void HandleMessage(NodeId sender, const SessionMessenger::Message& message);
  // Ends the sessions and the durable handles of users who were removed or disabled.
  void HandleIdentityChange();
  void HandleThaw() { thaw_.NotifyAll(); }

  // Checks a password. Fails with kLogonFailure, or with kRetry while the node is not serving.
  Task<Result<User>> Authenticate(LogonAttempt attempt, std::string password);
  // The same for the native protocol's Kerberos token. The error names the cause.
  Task<Result<User, AdminError>> AuthenticateWithTicket(std::string token, std::string& user_name);
  // For a logon that a front end refuses. `cause` can be empty.
  void ReportLogonFailure(std::string_view protocol, const LogonAttempt& attempt,
                          std::string_view cause, Status status = Status::kLogonFailure);
  // What a frame before the logon may have in addition. Zero outside a domain.
  std::size_t GetMaxTicketSize() const;

  // Starts a session for a user whom Authenticate or the front end has authenticated. Fails with
  // kRetry while the node is not serving, or while it or the attachment's address is drained, and
  // with kInsufficientResources beyond the user's limits, or kLogonFailure if it is no longer
  // active. `id` is from GenerateSessionId, for a protocol that needs it before the logon is
  // complete.
  Result<SessionPointer> CreateSession(User user, Attachment attachment,
                                       std::optional<SessionId> id = std::nullopt);
  SessionId GenerateSessionId();
  // For a further connection of a session; see Dependencies::publish_connection.
  void PublishConnection(const Attachment& attachment) {
    dependencies_.publish_connection(attachment);
  }
  // Stands for a session that has ended on the previous node of its connection.
  SessionPointer CreateEndedSession(SessionId id);

  // Returns the session of `resume_token`, under a valid lease. Fails with kRetry if it may exist
  // on another node, and otherwise with kSessionLost. A session that cannot repeat the responses
  // after `acknowledged_sequence_number` is ended.
  Task<Result<SessionPointer>> FindResumableSession(std::string resume_token,
                                                    std::uint64_t acknowledged_sequence_number);

  // These return the host:port at which a client that gets kRetry should continue, or "".
  std::string GetRedirectForSetup(std::string_view server_address) const;
  std::string GetRedirectForResume(const std::string& resume_token) const;

  // Returns true if this node has recently ended the token's session because its user was removed
  // or disabled.
  bool WasRevoked(const std::string& resume_token) const;
  bool IsHostEvicted(const std::string& resume_token) const;

  // Moves `session` to a new connection, and closes its previous one.
  void AttachSession(Session& session, Attachment attachment);

  // For a connection that failed: the session ends unless it is attached within the resume timeout.
  void DetachSession(Session& session);

  // For a connection that was closed in an orderly way: ends the session in the background,
  // without syncing its files.
  void AbandonSession(Session& session);

  // Releases everything that `session` holds, waiters first, and returns the first error of closing
  // a handle. The connection stays attached until then, to receive the waiters' responses.
  Task<Status> EndSession(SessionPointer session, CloseMode mode = CloseMode::kDurable,
                          DurableHandles durable_handles = DurableHandles::kKeep);

  // Closes the session's connection too. Fails with kSessionLost if this node does not have it, or
  // if it moves away.
  Task<Status> ForceCloseSession(SessionId id,
                                 DurableHandles durable_handles = DurableHandles::kClose);

  ResumeTimeouts& GetResumeTimeouts() { return resume_timeouts_; }
  SessionDrainer& GetDrainer() { return drainer_; }
  DurableService& GetDurableService() { return *durable_service_; }
  // See DurableService::HandOverHandles.
  Task<> HandOverDurableHandles(std::vector<NodeId> peers, bool is_stopping);
  // Precedes the exit; see DurableService::PrepareExit.
  void StoreCachingEnds(Callback completion);

  // Returns the sessions that have not ended, in ID order.
  std::vector<SessionPointer> ListSessions() const;
  SessionPointer FindSession(SessionId id) const;
  // Returns true until the answer to a logoff at the host `address` has had time to reach a client
  // that cannot resume. Its session has already ended.
  bool HasPendingLogoff(const std::string& address) const;
  std::size_t GetSessionCount() const { return sessions_.size(); }
  // Counts the sessions that this node has yielded; see OwnerPoll.
  std::uint64_t GetDepartureCount() const { return departure_count_; }
  const ShareStatisticsMap& GetShareStatistics() const { return *context_.share_statistics; }

  // `visitor` must not start or end a session.
  template <typename Visitor>
  void VisitSessions(const Visitor& visitor) const {
    for (const auto& [id, session] : sessions_) visitor(*session);
  }

  // Whether this node is in the latest view that it knows.
  bool IsMember() const;

 private:
  friend class NtlmRenewer;
  friend class SessionDrainer;
  friend class SessionMessenger;
  friend class SessionTransfer;

  struct Logoffs {
    int running_count = 0;
    Time delivery_deadline;  // Of the latest answer.
  };

  bool IsServing() const;
  // Returns false if `host`, a member in `generation`, is known to have been declared dead.
  bool MayBeAlive(Member host, Generation generation) const;
  std::uint64_t GenerateRandomInteger();
  SessionPointer AddSession(SessionId id, User user);
  // Waits while the session is being moved or may be arriving. Returns null if it is not here.
  Task<SessionPointer> FindSettledSession(SessionId id);
  void SetQuiesced(Session& session, bool is_quiesced);
  // Logs an error of closing a handle, because no client receives it.
  Task<> EndUnattendedSession(SessionPointer session, CloseMode mode);
  void RevokeDurableHandles();
  Task<> RevokeSession(SessionPointer session);
  void SendLeaseBreak(std::span<const records::LeaseHandle> handles,
                      const records::LeaseBreak& notification);

  Context context_;
  Dependencies dependencies_;
  cluster_log::View view_;
  boost::unordered_flat_map<SessionId, SessionPointer> sessions_;
  std::map<std::string, Logoffs> logoffs_;  // By this node's address.
  std::set<SessionId> revoked_ids_;
  std::deque<SessionId> revocation_order_;  // Of `revoked_ids_`.
  std::uint64_t departure_count_ = 0;
  MovableConnections* movable_connections_ = nullptr;
  Function<Task<>()> input_barrier_ = []() -> Task<> { co_return; };
  Function<std::size_t()> count_free_connections_ = [] { return SIZE_MAX; };
  WaitQueue thaw_{context_.environment.scheduler};
  SessionMessenger messenger_{*this, std::move(dependencies_.send)};
  SessionDrainer drainer_{*this};
  std::unique_ptr<DurableService> durable_service_;
  ResumeTimeouts resume_timeouts_;
  NtlmRenewer ntlm_renewer_{*this};
  TaskScope tasks_;
};

}  // namespace godwit::sessions
