#include "simulation/budgets/cost_meter.h"

#include <array>

#include <absl/strings/str_split.h>

namespace godwit::simulation {
namespace {

// Far longer than the event loops take within a step, and far shorter than any cache's age.
constexpr Duration kStepDuration = 1ms;
// For the background work of the earlier requests, and of the measured ones.
constexpr Duration kSettleTime = 30ms;

constexpr std::array kOperationNames = {
    "open",           "get_metadata", "read",     "list",  "lock",  "sync",   "close", "create",
    "set_attributes", "write",        "truncate", "mkdir", "rmdir", "unlink", "link",  "rename"};
static_assert(kOperationNames.size() == ToInteger(FileOperation::kRename) + 1);

int CountStorageRequests(const FileCall& call) {
  const auto is_name = [](std::string_view component) { return component != "."; };
  const std::vector<std::string> components =
      absl::StrSplit(std::string(call.relative_path), '/', absl::SkipEmpty());
  return std::max(1, static_cast<int>(std::ranges::count_if(components, is_name)));
}

}  // namespace

CostMeter::CostMeter(Cluster& cluster, Resource resource) : cluster_(cluster), resource_(resource) {
  simulation_.GetNetwork().SetLatency(Duration::zero(), Duration::zero());
  simulation_.SetStorageLatency(Duration::zero(), Duration::zero());
  simulation_.StallStorage(
      [this](const FileCall& call) { return simulation_.GetTime() < call_end_times_[&call]; });
  cluster.SetFaultHooks({.handle_counter = [this](Daemon& /*daemon*/, std::string_view name) {
    cost_.message_count += name == "node.message_sent" ? 1 : 0;
    // Like heartbeats, these are sent at a fixed rate.
    cost_.message_count -= name == "membership.latency_message" ? 1 : 0;
  }});
  for (Daemon* daemon : cluster.GetRunningDaemons()) {
    FiberStorage& storage = daemon->GetProcess().GetStorage(Loop::kRecord);
    storage.SetCallObserver(std::bind_front(&CostMeter::HandleCallStart, this, std::ref(storage)));
  }
}

CostMeter::Cost CostMeter::MeasureRequests(absl::FunctionRef<void()> run_requests) {
  simulation_.RunFor(kSettleTime);
  cost_ = {};
  start_time_ = simulation_.GetTime();
  is_running_requests_ = true;
  if (resource_ == Resource::kNetwork) StartNetworkStep();
  run_requests();
  is_running_requests_ = false;
  cost_.step_count = GetStep();
  simulation_.RunFor(kSettleTime);
  return cost_;
}

int CostMeter::GetStep() const {
  return static_cast<int>((simulation_.GetTime() - start_time_) / kStepDuration);
}

void CostMeter::HandleCallStart(FiberStorage& storage, const FileCall& call) {
  const int request_count = CountStorageRequests(call);
  cost_.call_count += request_count;
  cost_.sync_count += call.operation == FileOperation::kSync ? 1 : 0;
  cost_.trace.push_back(fmt::format("step={} node={} {} {}", GetStep(), call.caller.id,
                                    kOperationNames[ToInteger(call.operation)], call.path));
  if (resource_ != Resource::kStorage || !is_running_requests_) return;
  const Duration end_time = call_end_times_[&call] =
      start_time_ + (GetStep() + request_count) * kStepDuration;
  simulation_.Schedule(end_time - simulation_.GetTime(), [&storage] { storage.WakeBlockedJobs(); });
}

void CostMeter::StartNetworkStep() {
  // The links deliver at once, and a recipient's event loop runs later than this.
  static constexpr Duration kDeliveryTime{1};
  SetLinksHeld(true);
  simulation_.Schedule(kStepDuration, [this] {
    SetLinksHeld(false);
    if (is_running_requests_) simulation_.Schedule(kDeliveryTime, [this] { StartNetworkStep(); });
  });
}

void CostMeter::SetLinksHeld(bool is_held) {
  Network& network = simulation_.GetNetwork();
  for (const NodeId sender : cluster_.GetNodeIds()) {
    for (const NodeId recipient : cluster_.GetNodeIds()) {
      is_held ? network.HoldLink(sender, recipient) : network.ReleaseLink(sender, recipient);
    }
  }
}

}  // namespace godwit::simulation
