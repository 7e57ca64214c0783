#pragma once

#include <optional>
#include <string>
#include <vector>

#include "addresses/holder.h"
#include "sessions/continuity/handover/messenger.h"
#include "sessions/continuity/lease_transfer.h"

namespace godwit::handover {

// Returns the sessions at the public `address` that can move only with their connections.
SessionList ListConnectedSessions(const sessions::SessionManager& manager,
                                  const std::string& address);

// What the source adds to a transfer that moves a public address with its connections. The methods
// are in the order of their use.
class ConnectionExport {
 public:
  struct FreezeOptions {
    Duration timeout{};
    bool can_reset_logons = false;  // A connection without a session does not delay it further.
    bool is_urgent = false;         // See HandleOpener::InterruptBreakWaits.
  };

  ConnectionExport(sessions::SessionManager& manager, records::LeaseTable& leases,
                   addresses::Holder& holder, std::string address);

  SessionList ListSessions() const { return ListConnectedSessions(manager_, address_); }

  std::size_t CountConnections() const { return connections_.CountConnections(address_); }

  // Syncs the written files while their sessions are served, for as long as that progresses. It
  // adds that time to `duration` as it passes.
  Task<> SyncFiles(Duration& duration);
  // Stops the requests, and returns the sessions, prepared for their export. They continue if that
  // takes longer than the timeout, unless it is still making progress.
  Task<std::optional<SessionList>> Freeze(FreezeOptions options);
  // Returns the sessions that have made Freeze fail.
  const std::vector<SessionId>& GetBusySessions() const { return busy_session_ids_; }
  void AddToCommit(Message::Commit& commit, NodeId destination);
  // Completes when the backups are those of AddToCommit. This object need not outlive its start.
  Task<> ConfirmBackups();
  // Ends a frozen export until the sessions are yielded. They must continue first.
  void Resume();
  // Ends it afterwards, if the destination has failed.
  void Reset();

  // Withdraws the backups, of which the destination now has its own, and breaks the contended
  // leases.
  Task<> HandleAdoption(const Message::Adopted& adopted);
  // Returns the connections' states, and fills `final_leases`.
  Task<std::vector<std::string>> Export(proto::handover::Leases& final_leases);
  // Without a `successor`, the address stays here.
  void HandOverAddress(std::optional<Member> successor);

 private:
  // Returns the number of syncs, or zero if they have stalled.
  Task<std::size_t> SyncEachFile(Duration& duration);
  // Polls `count_busy` until it returns zero. Returns false at the `deadline`, which a falling
  // count postpones.
  Task<bool> WaitUntilIdle(Function<std::size_t()> count_busy, Time deadline, Time max_deadline);

  sessions::SessionManager& manager_;
  Scheduler& scheduler_ = manager_.GetEnvironment().scheduler;
  sessions::MovableConnections& connections_ = *manager_.GetMovableConnections();
  sessions::SessionTransfer transfer_{manager_};
  sessions::LeaseTransfer lease_transfer_;
  addresses::Holder& holder_;
  const std::string address_;
  std::vector<SessionId> busy_session_ids_;
  SessionList sessions_;  // Since the freeze.
  proto::handover::Leases leases_;
};

}  // namespace godwit::handover
