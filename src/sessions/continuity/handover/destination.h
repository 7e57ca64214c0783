#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "sessions/continuity/handover/connection_import.h"
#include "sessions/continuity/handover/messenger.h"

namespace godwit::handover {

// The receiving side of transfers; see Source.
class Destination {
 public:
  // See HandoverService::Dependencies for `renew_lease`.
  Destination(Messenger& messenger, sessions::SessionManager& sessions, records::LeaseTable& leases,
              addresses::Holder& holder, Function<Task<bool>()> renew_lease)
      : messenger_(messenger),
        sessions_(sessions),
        leases_(leases),
        holder_(holder),
        renew_lease_(std::move(renew_lease)) {}

  void HandleView();
  void HandleMessage(NodeId sender, const Message& message);
  // For a node that will exit once it has no session.
  void RefuseImports() { is_refusing_ = true; }
  // Returns the answer to a probe, without its roots. It accepts connections during a stop, which
  // refuses only the import.
  Message DescribeCapacity() const;
  // Returns true from the import of the address's sessions to their start.
  bool IsImporting(const std::string& address) const;

  // Returns the imported sessions that their source may still continue.
  std::set<sessions::SessionId> ListUnyieldedSessions() const;

 private:
  // The source's yield ends the first.
  enum class Phase : std::uint8_t { kImporting, kAdopting, kAdopted, kConnected };

  struct Transfer {
    std::uint64_t id = 0;
    std::map<std::uint64_t, proto::handover::Session> received_sessions;
    std::map<std::uint64_t, sessions::SessionCopy> prepared_sessions;
    std::vector<sessions::SessionPointer> imported_sessions;
    std::unique_ptr<ConnectionImport> connections;  // If the sessions move with those.
    records::ScopedLock reservation;                // Of `reserved_connection_count_`.
    Phase phase = Phase::kImporting;
    bool has_lost_session = false;  // The source has been declared dead before its adoption.
    bool is_released = false;       // The source has discarded them, or is dead.
  };

  Transfer& FindOrCreateTransfer(NodeId source, std::uint64_t id);
  Task<> PrepareTransfer(NodeId source);
  // Opens each root of `sessions` once.
  Task<std::map<sessions::RootKey, files::TreePointer>> OpenRoots(
      const std::map<std::uint64_t, proto::handover::Session>& sessions);
  // Imports all sessions or none.
  bool ImportSessions(Transfer& transfer, const Message::Commit& commit);
  Task<> AnswerCommit(NodeId source, std::shared_ptr<Transfer> transfer, bool is_imported);
  Task<> AdoptSessions(NodeId source);
  Task<> ReceiveConnections(NodeId source, const proto::handover::Leases& final_leases);
  void EndTransfer(NodeId source);
  // Starts the sessions if the source has yielded them, and discards them otherwise.
  void SettleSessions(const Transfer& transfer);

  Messenger& messenger_;
  sessions::SessionManager& sessions_;
  records::LeaseTable& leases_;
  addresses::Holder& holder_;
  Function<Task<bool>()> renew_lease_;
  const Environment& environment_ = sessions_.GetEnvironment();
  sessions::SessionTransfer session_transfer_{sessions_};
  std::multiset<std::string> awaited_addresses_;  // Of the restored connections.
  bool is_refusing_ = false;
  std::size_t reserved_connection_count_ = 0;
  std::map<NodeId, std::shared_ptr<Transfer>> transfers_;  // By source.
  WaitQueue release_{environment_.scheduler};              // Of any transfer.
  TaskScope tasks_;
};

}  // namespace godwit::handover
