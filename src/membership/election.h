#pragma once

#include <atomic>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "effects/environment.h"
#include "effects/storage.h"
#include "membership/admission.h"
#include "membership/death_monitor.h"
#include "membership/failure_detector.h"
#include "membership/fencer.h"
#include "membership/host.h"
#include "membership/lease_monitor.h"
#include "membership/local_node.h"
#include "membership/log_follower.h"
#include "membership/options.h"
#include "membership/throttled_warning.h"

namespace godwit::membership {

using cluster_log::ModeChange;

// Decides whether this node proposes the next view, and appends it. The winner is the master.
class Election {
 public:
  Election(Environment environment, const LocalNode& node, const Options& options, Storage& storage,
           Host& host, const FailureDetector& detector, const DeathMonitor& deaths,
           const LeaseMonitor& leases, Fencer& fencer, const Admission& admission,
           LogFollower& log_follower);

  void HandleView() { round_ = {.start_time = node_.GetTime()}; }
  void HandleSuspensionEnd();

  // These apply to the current view.
  // Withdraws the requested evictions. One can still be pending if this node's storage has blocked
  // its proposal, and its member has since completed the recovery that it had stalled.
  void HandleRecoveryCompletion() {
    round_.is_recovered = true;
    round_.failed_ids.clear();
  }
  void RequestEviction(NodeId id) { round_.failed_ids.insert(id); }
  // One view changes one mode, because each requester has checked its change against this view.
  void RequestNewView(std::optional<ModeChange> change);
  void RequestVersion(cluster_log::ClusterVersion version) { round_.version = version; }

  void ProposeIfDue();
  // Returns true if an append of this node has exceeded kLogCallTimeout.
  bool IsLogBlocked() const;

 private:
  struct ReportWait {
    Duration start;
    std::set<NodeId> ids;  // A further member restarts the wait.
  };

  // What is forgotten with each view.
  struct Round {
    Time start_time;
    bool is_recovered = false;
    bool is_new_view_requested = false;
    std::optional<ModeChange> mode_change;
    cluster_log::ClusterVersion version{};
    std::set<NodeId> failed_ids;
    bool is_eviction_master_task = false;  // See EvictionPlan.
    // These are on the running clock.
    std::optional<Duration> replacement_wait_start;
    std::optional<Duration> eviction_wait_start;
    std::optional<ReportWait> report_wait;
  };

  bool CanAppend() const;
  bool MustRepeatState() const;
  std::optional<cluster_log::View> PlanTakeover();
  std::optional<cluster_log::View> PlanSuccessor();
  // For a member other than the master, which has not declared a node dead in time, or whose append
  // the storage does not answer.
  std::optional<cluster_log::View> PlanMasterReplacement();
  bool CanRaiseVersion() const;
  Joiners SelectJoiners() const;
  std::vector<MemberHealth> ListMemberHealth() const;
  // Returns nullopt while the delay of a planned eviction runs, or an append is in progress.
  std::optional<std::vector<NodeId>> SelectEvictions();
  // Withdraws the append in progress if it evicts a member that is not in `evicted_ids`.
  void WithdrawOutdatedEviction(const std::vector<NodeId>& evicted_ids);
  bool IsBlockedByStorage() const;
  std::string DescribeFailure(const std::vector<MemberHealth>& members, NodeId id) const;
  void LogEviction(NodeId id, std::string_view reason) const;
  bool ConfirmReports(const std::vector<MemberHealth>& members,
                      const std::vector<NodeId>& evicted_ids);
  cluster_log::View BuildView(const std::vector<NodeId>& evicted_ids, const Joiners& joiners) const;
  // Without `view`, repeats the current state.
  Task<> AppendState(std::optional<cluster_log::View> view);

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  Storage& storage_;
  Host& host_;
  const FailureDetector& detector_;
  const DeathMonitor& deaths_;
  const LeaseMonitor& leases_;
  Fencer& fencer_;
  const Admission& admission_;
  LogFollower& log_follower_;
  Round round_;
  std::optional<Time> suspension_end_time_;  // Until a later append has voided other proposals.
  // Of the append in progress.
  std::optional<Time> append_start_time_;
  std::vector<NodeId> proposed_eviction_ids_;  // Empty for a takeover.
  std::atomic<bool> is_proposal_withdrawn_ = false;
  std::optional<cluster_log::LogIndex> superseded_index_;  // A state known not to be the latest.
  ThrottledWarning warning_{environment_};
  TaskScope tasks_;
};

}  // namespace godwit::membership
