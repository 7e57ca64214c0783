#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "effects/environment.h"
#include "godwit/proto/membership.pb.h"
#include "membership/death_monitor.h"
#include "membership/host.h"
#include "membership/incarnation_storage.h"
#include "membership/lease_monitor.h"
#include "membership/local_node.h"
#include "membership/log_follower.h"
#include "membership/options.h"

namespace godwit::membership {

// Runs the fence agents, and decides when an evicted node can be declared dead.
class Fencer {
 public:
  // `handle_fence` runs whenever an agent has succeeded.
  Fencer(Environment environment, const LocalNode& node, const Options& options,
         const IncarnationStorage& incarnations, Host& host, const FailureDetector& detector,
         DeathMonitor& deaths, LeaseMonitor& leases, const LogFollower& log_follower,
         Callback handle_fence)
      : environment_(environment),
        node_(node),
        options_(options),
        incarnations_(incarnations),
        host_(host),
        detector_(detector),
        deaths_(deaths),
        leases_(leases),
        log_follower_(log_follower),
        handle_fence_(std::move(handle_fence)) {}

  void HandleView();
  void HandleTick();
  // Adopts the successes of a peer's agents.
  void HandleHeartbeat(const proto::Heartbeat& heartbeat);

  // Runs the agent for a member whose host may be what blocks its eviction. After a failure, a
  // later call retries.
  void FenceBeforeEviction(Member member);

  // These require that the view lists `member`.
  bool IsFenced(Member member) const;
  bool CanDeclareDead(Member member) const;

  // Returns the nodes for which this node is running an agent. One that outlives its target could
  // hit that node's next incarnation.
  const std::multiset<NodeId>& GetAgentTargets() const { return agent_target_ids_; }

  // Adds the fenced incarnations, and the latest failure of each agent that this node runs.
  void ReportResults(proto::Heartbeat& heartbeat) const;

  // See Membership.
  Task<Result<void, std::string>> TestAgent(NodeId id);
  Task<Result<void, std::string>> ConfirmDeath(NodeId id);

 private:
  struct Target {
    std::optional<Time> eviction_time;
    Time next_attempt_time = Time::min();  // Time::max() while an agent runs.
    Time next_warning_time;
    bool is_fenced = false;
    // It was evicted before this node's admission, as after a power loss of all hosts. Its host may
    // have booted since, and the cluster may have no other.
    bool should_power_on = false;
    std::string error;
  };

  Task<cluster_log::LogResult<std::uint64_t>> ReadCounter(Member member) const;
  bool IsResponsibleFor(Member member) const;
  bool IsViewRecent() const;
  bool IsBackupFor(Member member) const;
  void StartAgentIfDue(Member member, Target& target);
  Task<> RunAgent(Member member);
  Task<Result<void, std::string>> PrepareNonMemberAgent(Member member);
  Task<bool> CanPowerOn(Member member);
  // Returns early once this node or `target` is a member.
  Task<> SleepUnlessAdmitted(NodeId target, Duration duration) const;
  // Returns false if a further attempt is needed.
  Task<bool> PowerOnHost(Member member);
  Task<Result<void, std::string>> RunAgentAction(AgentAction action, Member member);
  Duration GetAgentTimeout() const;
  void HandleAgentResult(Member member, Result<void, std::string> result);
  void RecordFence(Member member);

  Environment environment_;
  const LocalNode& node_;
  const Options& options_;
  const IncarnationStorage& incarnations_;
  Host& host_;
  const FailureDetector& detector_;
  DeathMonitor& deaths_;
  LeaseMonitor& leases_;
  const LogFollower& log_follower_;
  Callback handle_fence_;
  std::map<Member, Target> targets_;  // The evicted nodes, and the members whose fencing has begun.
  Time view_time_;
  bool was_member_ = false;  // In the previous view.
  std::multiset<NodeId> agent_target_ids_;
  int agent_timeout_factor_ = 1;  // It doubles when a fence times out, until none is needed.
  TaskScope tasks_;
};

}  // namespace godwit::membership
