#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "sessions/continuity/handover/destination.h"
#include "sessions/continuity/handover/placement.h"
#include "sessions/continuity/handover/source.h"

namespace godwit::handover {

// Decides when a public address moves with its connections, and when its attempts end.
//
// An address that cannot move in this way stays while it has such sessions. A forced drain
// disconnects those that keep it from moving.
class AddressMover {
 public:
  AddressMover(sessions::SessionManager& sessions, records::LeaseTable& leases,
               addresses::Holder& holder, Placement& placement, Source& source,
               const Destination& destination)
      : sessions_(sessions),
        leases_(leases),
        holder_(holder),
        placement_(placement),
        source_(source),
        destination_(destination) {}

  bool CanMove(const std::string& address) const;
  // Returns true if the address must stay, because its connections are about to leave or arrive.
  bool IsMoving(const std::string& address) const;
  // For an address that the placement has marked as leaving.
  void SetDestination(const std::string& address, NodeId node) { destinations_[address] = node; }

  // For a forced drain. Returns the addresses whose sessions it should not disconnect yet.
  std::vector<std::string> AwaitMoves();
  // These two are for a session that is not transferable. The first returns true if no attempt can
  // move its connection, for its address, a setting or a privilege.
  bool IsUnmovable(const sessions::Session& session) const;
  // Returns true if the attempts at its address have ended, and it can be the cause.
  bool IsBlocking(const sessions::Session& session) const;
  // Follows the disconnection of those, so that the other sessions of their addresses move.
  void RepeatAttempts();
  // Returns the leaving addresses whose next attempt is due.
  std::vector<std::string> ListDueAddresses();
  // With `has_deadline`, the end of the attempts disconnects clients.
  Task<> MoveAddress(std::string address, bool is_serving, bool has_deadline);
  void ClearFailures() { attempts_.clear(); }

 private:
  struct Attempts {
    Time deadline;  // From then on, the address cannot move for some time.
    Time next_time = Time::min();
    int busy_count = 0;
    ConnectionResult result{ConnectionOutcome::kFailed};  // The latest.
    std::set<NodeId> refusing_nodes;
    bool is_repetition = false;
  };

  Time GetTime() const { return sessions_.GetEnvironment().serving_clock.GetTime(); }
  Attempts& StartAttempts(const std::string& address);
  // Returns the recovery master's choice, or after its refusal in a drain another node, if any.
  std::optional<NodeId> SelectDestination(const std::string& address, bool is_serving);

  sessions::SessionManager& sessions_;
  records::LeaseTable& leases_;
  addresses::Holder& holder_;
  Placement& placement_;
  Source& source_;
  const Destination& destination_;
  std::map<std::string, NodeId> destinations_;
  std::map<std::string, Attempts> attempts_;
  std::optional<std::string> exported_address_;  // During MoveAddress.
};

}  // namespace godwit::handover
