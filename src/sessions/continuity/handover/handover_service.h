#pragma once

#include <optional>
#include <string>

#include "membership/cluster_status.h"
#include "sessions/continuity/handover/address_mover.h"
#include "sessions/continuity/handover/destination.h"
#include "sessions/continuity/handover/placement.h"
#include "sessions/continuity/handover/root_checker.h"
#include "sessions/continuity/handover/session_locator.h"
#include "sessions/continuity/handover/session_mover.h"
#include "sessions/continuity/handover/source.h"

namespace godwit::handover {

// Runs this node's planned moves one at a time, so that a drain, a stop or the move of a public
// address costs no session, and tells other modules where its clients belong. Runs on the record
// loop.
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
    messenger_.SetClientAddress(id, client_address);
  }

  // An unhealthy node drains itself, unless no member is enabled and healthy.
  void SetHealthy(bool is_healthy);

  // Drains this incarnation, and disconnects the sessions that cannot move. `completion` runs once
  // it has no session and no address, once no other member could take them, or after a timeout.
  // Neither a disconnection nor the timeout releases a lock, unless the node is drained by force.
  void PrepareToStop(Callback completion);
  // A restart has no timeout while a session has a handle, disconnects only what no attempt can
  // move, and releases no share mode either.
  void SetRestart(bool is_restart) { drainer_.SetRestart(is_restart); }

  bool IsPinned(const std::string& address) const override;
  bool IsMoving(const std::string& address) const override {
    return address_mover_.IsMoving(address);
  }
  std::map<std::string, std::int64_t> CountClients() const override;
  bool DrainAddress(const std::string& address, NodeId destination) override;

  NodeId GetHomeNode(std::string_view server_address) const override;
  std::optional<NodeId> FindRedirectTarget(std::string_view server_address,
                                           bool is_transferable) const override;
  std::optional<NodeId> FindMovedSession(sessions::SessionId id) const override {
    return locator_.FindMovedSession(id);
  }
  std::string GetClientAddress(NodeId node) const override;

 private:
  // Lets the sessions return soon, if a node has joined since the last call.
  void ScheduleFailback();
  Task<> RunMoves();
  // Returns a public address whose connections can move now.
  std::optional<std::string> FindDueAddress();
  // Returns true if an SMB session keeps the public address `host` on this node.
  bool IsPinnedBySmb(const std::string& host) const;
  void RequestOwnMode();
  // Returns true if nothing remains to be done in this generation.
  bool ReportProgress(bool has_sessions_to_move);

  Dependencies dependencies_;
  const Environment& environment_ = dependencies_.environment;
  const records::BucketMap& buckets_ = dependencies_.records.GetBuckets();
  Messenger messenger_;
  Placement placement_;
  Source source_;
  Destination destination_;
  RootChecker root_checker_;
  SessionLocator locator_;
  AddressMover address_mover_;
  NodeDrainer drainer_;
  SessionMover session_mover_;
  std::optional<Time> join_start_time_;  // Until the thaw.
  Time failback_time_ = Time::min();
  bool is_healthy_ = true;
  PollTimer poll_timer_;
  TaskScope tasks_;
};

}  // namespace godwit::handover
