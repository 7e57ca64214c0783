#include "membership/fencer.h"

#include <algorithm>

#include "membership/timing.h"

namespace godwit::membership {
namespace {

// An evicted node that still runs restarts itself within this time, so its host is not fenced.
constexpr Duration kAgentStartDelay = 500ms;
constexpr Duration kAgentRetryDelay = 1s;
constexpr Duration kWarningInterval = 10s;

}  // namespace

void Fencer::HandleView() {
  const std::vector<Member>& evicted = context_.GetView().evicted;
  std::erase_if(targets_,
                [&](const auto& entry) { return std::ranges::count(evicted, entry.first) == 0; });
  const Time now = context_.GetTime();
  for (const Member member : evicted) {
    targets_.try_emplace(member, Target{now, now, now + kWarningInterval});
  }
}

void Fencer::HandleTick() {
  if (!context_.IsMaster() || !context_.HasLease()) return;
  const Time now = context_.GetTime();
  for (auto& [member, target] : targets_) {
    if (CanDeclareDead(member)) continue;
    if (now >= target.next_warning_time) {
      target.next_warning_time = now + kWarningInterval;
      context_.logger.warn(
          "node {0} is evicted but not fenced, so its locks remain; once it cannot write, run "
          "`godwit node confirm-dead {0}` or create the file {1}",
          member.id, GetDeathFilePath(context_.options.cluster_directory, member));
    }
    if (context_.options.fencing_method == FencingMethod::kCommand &&
        now >= target.next_attempt_time &&
        (now >= target.eviction_time + kAgentStartDelay || monitor_.HasLeaseEnded(member))) {
      StartAgent(member, target);
    }
  }
}

bool Fencer::CanDeclareDead(Member member) const {
  if (monitor_.IsProvenDead(member)) return true;
  if (!monitor_.HasLeaseEnded(member)) return false;
  return context_.options.fencing_method == FencingMethod::kStorage ||
         targets_.at(member).has_agent_succeeded;
}

void Fencer::ReportErrors(proto::Heartbeat& heartbeat) const {
  for (const auto& [member, target] : targets_) {
    if (target.error.empty()) continue;
    proto::FencingError& error = *heartbeat.add_fencing_errors();
    error.set_node_id(ToInteger(member.id));
    error.set_message(target.error);
  }
}

Task<Result<void, std::string>> Fencer::ConfirmDeath(NodeId id) {
  const std::vector<Member>& evicted = context_.GetView().evicted;
  const auto entry = std::ranges::find(evicted, id, &Member::id);
  if (entry == evicted.end()) {
    co_return Fail(fmt::format("node {} is not in state \"fencing\"", id));
  }
  const Member member = *entry;
  context_.logger.warn("an administrator confirmed that node {} is dead", id);
  // Even after a mistaken confirmation, the node must not answer from its old lock state.
  while (targets_.contains(member) && !monitor_.HasLeaseEnded(member)) {
    co_await SleepFor(context_.scheduler, kTickInterval);
  }
  if (!targets_.contains(member)) co_return {};
  const auto published = co_await context_.RunIncarnationJob(
      [member](const Directory& directory) { return PublishDeath(directory, member); });
  if (!published) co_return Fail(published.error().message);
  monitor_.ExpectDeath(id);
  co_return {};
}

void Fencer::StartAgent(Member member, Target& target) {
  context_.logger.info("running the fence agent for node {}", member.id);
  target.next_attempt_time = Time::max();
  ++running_agent_count_;
  context_.host.RunFenceAgent(member, [this, member](Result<void, std::string> result) {
    HandleAgentResult(member, std::move(result));
  });
}

void Fencer::HandleAgentResult(Member member, Result<void, std::string> result) {
  --running_agent_count_;
  context_.counters.Increment(result ? "membership.fence_agent_success"
                                     : "membership.fence_agent_failure");
  const auto entry = targets_.find(member);
  if (entry == targets_.end()) return;
  Target& target = entry->second;
  target.has_agent_succeeded = result.has_value();
  target.error = result ? std::string() : std::move(result.error());
  if (result) return;
  context_.logger.error("the fence agent for node {} failed: {:?}", member.id, target.error);
  target.next_attempt_time = context_.GetTime() + kAgentRetryDelay;
}

}  // namespace godwit::membership
