#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/function.h"
#include "cluster_log/view.h"
#include "effects/environment.h"
#include "effects/storage.h"
#include "effects/transport.h"
#include "membership/admission.h"
#include "membership/cluster_status.h"
#include "membership/death_history.h"
#include "membership/death_monitor.h"
#include "membership/election.h"
#include "membership/failure_detector.h"
#include "membership/fencer.h"
#include "membership/host.h"
#include "membership/joiner.h"
#include "membership/lease_monitor.h"
#include "membership/lease_renewer.h"
#include "membership/log_follower.h"
#include "membership/mount_registry.h"
#include "membership/options.h"
#include "membership/record_loop_monitor.h"
#include "membership/silence_monitor.h"

namespace godwit::membership {

// Called on the control loop.
struct Listener {
  // Receives every view in order, from the one that admits this incarnation to the last one that
  // has it as a member.
  Function<void(const cluster_log::View&)> handle_view;
  // Receives the lease's new expiry by both clocks, after the view that admits this incarnation.
  Function<void(Time expiry, WallTime wall_expiry)> handle_lease;
  // Receives each change of whether any member is overloaded.
  Function<void(bool is_overloaded)> handle_overload;
  // Receives each change of the other members that are suspected of being silent; see
  // SilenceMonitor. They are members of the view that `handle_view` received last.
  Function<void(std::vector<Member> suspects)> handle_suspicion;
  // Receives each change of whether this node hears too few members to learn of their suspicion.
  Function<void(bool is_isolated)> handle_isolation = [](bool /*is_isolated*/) {};
  // Receives the kill timer's deadline while renewals are late but a majority is heard.
  Function<void(Time deadline)> handle_postponement = [](Time /*deadline*/) {};
};

// Joins the cluster, keeps the lease, detects failures and proposes views. Every method runs on
// the control loop, to which `environment`, `storage` and `transport` belong.
class Membership {
 public:
  // Sets the transport's receiver. Only posts to `record_scheduler`, to detect that the record loop
  // is stuck.
  Membership(Environment environment, Options options, Storage& storage,
             DatagramTransport& transport, Host& host, Scheduler& record_scheduler,
             Listener listener);

  // Starts to join the cluster.
  void Start();

  // While it is false, this node neither joins a running cluster nor takes a stopped one over.
  void SetReadyToJoin(bool is_ready) { node_.is_ready_to_join = is_ready; }

  // Extends Options::node_ids.
  void AddNode(NodeId id);

  // A hint that a connection to `peer` closed: looks for proof of its death at short intervals.
  void HandleConnectionLoss(NodeId peer);

  // Reports that this node thawed in `generation`. Until then, as master, it admits no joiner.
  void HandleRecoveryCompletion(Generation generation);

  // Requests are dropped once `generation` is not the latest. This one is the recovery master's.
  void RequestEviction(Generation generation, NodeId member);
  // On another member than the master, the request can be lost, so the caller repeats it.
  void RequestNewView(Generation generation, std::optional<ModeChange> change = std::nullopt);
  // The same for a higher cluster version. The master ignores it unless every member implements it.
  void RequestVersion(Generation generation, cluster_log::ClusterVersion version);

  void RequestRenewal() { lease_renewer_.RequestRenewal(); }
  void ConfirmLease(Callback completion) { lease_renewer_.ConfirmLease(std::move(completion)); }

  // Heartbeats carry these to the peers.
  void SetDegradationCause(std::string cause) { node_.degradation_cause = std::move(cause); }
  void SetLogBlocked(bool is_blocked) { node_.is_log_blocked = is_blocked; }
  void SetMoveProgress(MoveProgress progress) { move_progress_ = progress; }

  // An administrator's statement that the evicted node `id` can no longer write. Completes when
  // that node's lease has ended and the statement is stored. Fails if the node is not evicted.
  void ConfirmDeath(NodeId id, Function<void(Result<void, std::string>)> completion);

  // Runs the agent for the drained member `id`, and succeeds if that stops its lease renewals.
  void TestFenceAgent(NodeId id, Function<void(Result<void, std::string>)> completion);

  // Stops, and stores proof of this incarnation's death. `completion` must exit the process.
  // Requires: what Host::StopServing achieves.
  void PublishOwnDeath(Callback completion);

  // Like Host::ExitProcess, but first tries to prove the death of this node's incarnations.
  void ExitCleanly(const std::string& reason);

  // Must succeed before this node writes to a share through `mount`. Requires: it is a member.
  void AdmitMount(std::uint64_t device, MountInfo mount,
                  Function<void(Result<void, std::string>)> completion);

  ClusterStatus GetStatus() const;

 private:
  void HandleMountNames(Result<MountNames, std::string> mounts);
  Task<> RegisterAndJoin();
  Task<> RemovePredecessorFiles();
  Task<> StoreOwnDeath();
  bool IsCurrent(Generation generation) const;

  void HandleTick();
  void UpdateOverload();
  void HandleState(cluster_log::ClusterState state);
  void AnnounceView(const cluster_log::ClusterState& previous_state);
  void HandleViewAnnouncement(const proto::MembershipMessage& message);
  void HandleLease(Time expiry, WallTime wall_expiry);
  void HandleMessage(Member sender, std::string_view payload);
  void HandleHeartbeat(Member sender, const proto::MembershipMessage& message);
  void HandleViewRequest(Generation generation, const proto::ViewRequest& request);

  proto::MembershipMessage BuildHeartbeat() const;
  void BroadcastHeartbeat();
  void BroadcastMessage(proto::MembershipMessage message);
  void SendHeartbeat(NodeId recipient);
  void SendEvictionNotice(Member recipient);

  void RestartProcess(std::string_view reason);
  void RefuseToServe(const std::string& reason);

  Environment environment_;
  LocalNode node_;
  Options options_;
  Storage& storage_;
  IncarnationStorage incarnations_;
  DatagramTransport& transport_;
  Host& host_;
  RecordLoopMonitor record_loop_;
  Listener listener_;
  FailureDetector detector_;
  SilenceMonitor silence_monitor_;
  LeaseMonitor leases_;
  DeathMonitor deaths_;
  DeathHistory death_history_{environment_, node_, options_, storage_};
  LogFollower log_follower_;
  Fencer fencer_;
  Admission admission_;
  Joiner joiner_;
  MountRegistry mounts_;
  LeaseRenewer lease_renewer_;
  Election election_;

  std::optional<Registration> registration_;  // Until it is set, messages are dropped.
  Timer tick_timer_;
  Timer restart_timer_;
  Time next_heartbeat_time_;
  Time broadcast_time_{};      // Of the latest heartbeat.
  Time silence_start_time_{};  // Of the last one before the latest gap between two.
  std::uint64_t heartbeat_sequence_number_ = 0;
  MoveProgress move_progress_;
  // This node's latest announcements, by the generation that precedes each.
  std::map<Generation, std::string> announcements_;
  bool is_any_member_overloaded_ = false;
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
