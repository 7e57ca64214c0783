#pragma once

#include <optional>
#include <set>
#include <string>

#include "membership/cluster_status.h"
#include "sessions/continuity/handover/address_mover.h"
#include "sessions/continuity/handover/destination.h"
#include "sessions/continuity/handover/placement.h"
#include "sessions/continuity/handover/root_checker.h"
#include "sessions/continuity/handover/session_locator.h"
#include "sessions/continuity/handover/source.h"

namespace godwit::handover {

// Carries out planned moves, so that a drain, a stop or the move of a public address costs no
// session. Runs on the record loop.
class HandoverService final : public addresses::Clients, public sessions::RedirectResolver {
 public:
  struct Dependencies {
    Environment environment;
    sessions::SessionManager& sessions;
    addresses::AddressService& addresses;
    records::RecordManager& records;
    PeerSender<Message> send;
    // These two call the methods of Membership.
    Function<void(Generation, std::optional<cluster_log::ModeChange>)> request_new_view;
    Function<void(membership::MoveProgress)> set_move_progress;
    // Returns true after a renewal that began during the call, or false once the lease has expired.
    Function<Task<bool>()> renew_lease;
  };

  HandoverService(Dependencies dependencies, ClientAddresses client_addresses);

  // Requires: the recovery and the AddressService have handled `view`, and the former has not
  // reported its claims yet.
  void HandleView(const cluster_log::View& view);
  void HandleThaw();
  void HandleMessage(NodeId sender, const Message& message);

  void AddNode(NodeId id, const std::string& client_address) {
    context_.client_addresses[id] = client_address;
  }

  // An unhealthy node drains itself, unless no member is enabled and healthy.
  void SetHealthy(bool is_healthy);

  // Drains this incarnation, and disconnects the sessions that cannot move. `completion` runs once
  // it has no session and no address, once no other member could take them, or after a timeout.
  // Neither a disconnection nor the timeout releases a lock, unless the node is drained by force.
  void PrepareToStop(Callback completion);

  bool IsPinned(const std::string& address) const override;
  bool DrainAddress(const std::string& address, NodeId destination) override;

  NodeId GetHomeNode(std::string_view server_address) const override;
  std::optional<NodeId> FindRedirectTarget(std::string_view server_address,
                                           bool is_transferable) const override;
  std::optional<NodeId> FindMovedSession(sessions::SessionId id) const override {
    return locator_.FindMovedSession(id);
  }
  std::string GetClientAddress(NodeId node) const override;

 private:
  struct Plan {
    Moves moves;                    // Of the next round.
    bool has_busy_session = false;  // Its move is postponed.
  };

  // Lets the sessions return soon, if a node has joined since the last call.
  void ScheduleFailback();
  Task<> RunMoves();
  bool IsMovePostponed(sessions::Session& session) const;
  Plan PlanMoves();
  // Returns `preferred`, or another node if that has refused a session that must leave this one.
  NodeId AvoidRefusingNodes(const sessions::Session& session, NodeId preferred);
  // Returns true if every session has moved.
  Task<bool> ExecuteMoves(Moves moves);
  // Returns a public address whose connections can move now.
  std::optional<std::string> FindDueAddress();
  bool IsForced() const;
  bool CanReleaseLocks() const;
  // Returns true if a forced drain or a stop may close handles of a session that cannot move.
  bool CanClose(const sessions::Session& session) const;
  // Returns true if an SMB session keeps the public address `host` on this node.
  bool IsPinnedBySmb(const std::string& host) const;
  Task<> EnforceStopTimeout();
  // Returns true if this node stops, and the view lets it serve only if no other member can.
  bool IsStopInView() const;
  // Returns true if the session's public address leaves this node without waiting for it.
  bool MustYieldAddress(const sessions::Session& session) const;
  // Closes the handles that keep other nodes from accepting the session.
  void CloseRefusedHandles(const sessions::SessionPointer& session);
  Task<> CloseHandle(sessions::SessionPointer session, sessions::HandleId handle_id);
  Task<> CloseSession(sessions::SessionPointer session);
  // Calls `completion` once the sessions that have already ended have closed their handles, and so
  // made their deletions on close, or after a timeout.
  Task<> CompleteStop(Callback completion);
  void RequestOwnMode();
  // Returns true if nothing remains to be done in this generation.
  bool ReportProgress(bool has_sessions_to_move);

  Dependencies dependencies_;
  Context context_;
  Placement placement_;
  Source source_;
  Destination destination_;
  RootChecker root_checker_;
  SessionLocator locator_;
  AddressMover address_mover_;
  std::map<NodeId, std::size_t> planned_counts_;  // Of sessions, since this node was last idle.
  std::optional<Time> join_start_time_;           // Until the thaw.
  Time failback_time_ = Time::min();
  std::optional<Time> force_start_time_;          // While IsForced.
  std::set<std::string> disconnected_addresses_;  // Of the SMB sessions that must leave since.
  bool is_healthy_ = true;
  bool is_stopping_ = false;
  bool is_cluster_stop_ = false;   // All members were stopping at once, which ends every lock.
  bool is_exit_prepared_ = false;  // See SessionDrainer::PrepareExit.
  Callback stop_completion_;
  std::size_t close_count_ = 0;  // Of sessions and handles, in progress.
  PollTimer poll_timer_;
  TaskScope tasks_;
  TaskScope stop_tasks_;  // An empty `tasks_` means that RunMoves has not started.
};

}  // namespace godwit::handover
