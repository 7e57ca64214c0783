#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "effects/poll_timer.h"
#include "records/record_manager.h"
#include "sessions/continuity/handover/connection_export.h"
#include "sessions/continuity/handover/messenger.h"

namespace godwit::handover {

using Moves = std::map<NodeId, SessionList>;  // By destination.

// A destination's latest refusal of a session.
struct Refusal {
  std::uint64_t transfer_id = 0;
  std::set<sessions::RootKey> roots;  // Those that it could not open.
};
using Refusals = std::map<NodeId, Refusal>;

enum class ConnectionOutcome : std::uint8_t {
  kMoved,
  kUnsupported,  // The destination lacks the setting or the privilege for them.
  kRefused,      // It lacks a share or the capacity.
  kBusy,         // Their requests have not ended in time.
  kFailed,       // Another attempt can succeed.
};

struct ConnectionResult {
  ConnectionOutcome outcome{};
  // If not empty, the other sessions could have moved without these.
  std::vector<SessionId> blocking_session_ids;
};

// The sending side of transfers.
//
// It quiesces sessions and copies them, and the destination imports them. Up to that answer, any
// failure leaves them here. Then this node *yields* them, and the destination adopts their claims.
// Once it has, or is dead, this node discards them. The destination serves them only after that, so
// it releases nothing that this node could still report to a takeover.
class Source {
 public:
  Source(Environment environment, Messenger& messenger, sessions::SessionTransfer transfer,
         records::RecordManager& records)
      : environment_(environment),
        messenger_(messenger),
        session_transfer_(transfer),
        records_(records),
        poll_timer_(environment.scheduler) {}

  // Returns the sessions that are too large to move. They stay and continue, as do those that are
  // refused or whose transfer failed. Requires: no other call is in progress.
  // With `is_forced`, their requests that wait for an unfenced node can get kRetry.
  Task<SessionList> MoveSessions(Moves moves, bool is_forced);

  // The same for the sessions of a public address, which move all or none. Their connections follow
  // with the last message, so their clients get lease breaks from this node until then.
  Task<ConnectionResult> MoveConnections(ConnectionExport& connections, NodeId destination,
                                         ConnectionExport::FreezeOptions freeze_options);

  // No timeout of a move or a stop counts the time in which syncs have progressed.
  Duration GetSyncDuration() const { return sync_duration_; }

  // Sends the names that `node` needs to continue the saves of this node's clients.
  void SendRemovedNames(NodeId node);
  // Returns true if `session` is yielded to an evicted node. It stays quiesced until that node's
  // death, and other transfers proceed.
  bool HasEvictedDestination(const sessions::Session& session) const;

  // Ends the transfers to dead nodes.
  void HandleView();
  void HandleMessage(NodeId sender, const Message& message);

  // By destination.
  std::map<NodeId, std::set<sessions::SessionId>> ListYieldedSessions() const;

  // Returns how often `session` has stayed because it was busy or refused.
  int GetFailureCount(const sessions::Session& session) const;
  // Returns null if no destination has refused `session`.
  Refusals* FindRefusals(const sessions::Session& session);
  void ClearFailures() {
    failure_counts_.clear();
    refusals_.clear();
  }

 private:
  enum class State : std::uint8_t { kCopied, kCommitted, kYielded, kAdopted };

  struct Transfer {
    Member destination;
    State state = State::kCopied;
    SessionList sessions;
    bool has_connections = false;
    ConnectionExport* connections = nullptr;  // While they are frozen.
    Message::Adopted adoption;                // Only a transfer with connections has kAdopted.
  };

  struct Probe {
    std::vector<sessions::RootKey> roots;
    std::optional<std::set<sessions::RootKey>> unavailable_roots;  // Absent until the answer.
    Message::ProbeAnswer answer;
  };

  // Returns true if every destination answers. Removes the sessions that it refuses from `moves`.
  Task<bool> ProbeDestinations(Moves& moves);
  // Returns nullopt if `destination` can take `connections`.
  Task<std::optional<ConnectionResult>> ProbeForConnections(ConnectionExport& connections,
                                                            NodeId destination);
  // Returns true if an adoption would wait for an absent node, while its session is quiesced.
  bool HasDelayedClaim() const;
  void RecordRefusal(const sessions::Session& session, NodeId destination,
                     std::set<sessions::RootKey> roots);
  int GetMinFailureCount(const Moves& moves) const;
  // Removes the quiesced sessions that become idle from `moves`, and returns them. Waits at most
  // until `deadline`, and only briefly once one is idle.
  Task<Moves> TakeIdleSessions(Moves& moves, Time deadline);
  Task<> TransferSessions(Moves moves);
  void LimitTransferSize(SessionList& sessions);
  void CopySessions(NodeId destination, SessionList sessions);
  Task<bool> SendConnections(NodeId destination, ConnectionExport& connections);
  // Adds the time since the previous call to the log line of a move of connections.
  void RecordStep(std::string_view name);
  Task<> WaitForDecisions();
  void HandlePrepared(NodeId destination, const Message::SessionIds& accepted);
  void CommitTransfer(NodeId destination, Transfer& transfer);
  Task<> YieldConnections(NodeId destination);
  void YieldSessions(NodeId destination);
  void CompleteTransfer(NodeId destination);
  void DisconnectInterruptedSessions(NodeId destination);
  void AbortTransfer(NodeId destination);
  void ContinueSessions(const SessionList& sessions);
  std::vector<NodeId> ListDestinations() const;

  Environment environment_;
  Messenger& messenger_;
  sessions::SessionTransfer session_transfer_;
  records::RecordManager& records_;
  std::uint64_t transfer_id_ = 0;  // Of all transfers of the latest MoveSessions call.
  std::map<NodeId, Transfer> transfers_;
  std::map<NodeId, Probe> probes_;
  std::map<Member, std::uint64_t> sent_name_counts_;
  SessionList oversized_sessions_;
  std::string step_durations_;
  Time step_start_time_;
  Duration sync_duration_{};
  bool has_connected_ = false;  // The latest transfer's destination has restored its connections.
  std::map<sessions::SessionId, Refusals> refusals_;
  std::map<sessions::SessionId, int> failure_counts_;
  PollTimer poll_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::handover
