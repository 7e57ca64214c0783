#pragma once

#include <map>
#include <string>

#include "membership/context.h"
#include "membership/death_monitor.h"

namespace godwit::membership {

// Decides when an evicted node can be declared dead. The master runs the fence agents.
class Fencer {
 public:
  Fencer(const Context& context, DeathMonitor& monitor) : context_(context), monitor_(monitor) {}

  void HandleView();
  void HandleTick();

  // Requires: the view lists `member`.
  bool CanDeclareDead(Member member) const;

  // An agent that outlives its target could hit the node's next incarnation.
  bool IsAgentRunning() const { return running_agent_count_ > 0; }

  // Adds the latest failure of each agent that this node runs.
  void ReportErrors(proto::Heartbeat& heartbeat) const;

  // See Membership::ConfirmDeath.
  Task<Result<void, std::string>> ConfirmDeath(NodeId id);

 private:
  struct Target {
    Time eviction_time;
    Time next_attempt_time;  // Time::max() while an agent runs, and after it succeeded.
    Time next_warning_time;
    bool has_agent_succeeded = false;
    std::string error;
  };

  void StartAgent(Member member, Target& target);
  void HandleAgentResult(Member member, Result<void, std::string> result);

  const Context& context_;
  DeathMonitor& monitor_;
  std::map<Member, Target> targets_;  // The view's evicted nodes.
  int running_agent_count_ = 0;
};

}  // namespace godwit::membership
