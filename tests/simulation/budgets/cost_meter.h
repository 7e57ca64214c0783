#pragma once

#include <map>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "simulation/cluster/cluster.h"

namespace godwit::simulation {

// Measures requests on a simulated cluster in which one resource advances in steps: each storage
// call, or each message between nodes, completes when the current step ends. The other resource
// has no latency. The number of steps until the response is then exactly the length of the longest
// chain of calls, or of messages, for which the client waits. A call that resolves a path of
// several components counts once for each, because uncached storage gets a lookup for each.
class CostMeter {
 public:
  enum class Resource : std::uint8_t { kStorage, kNetwork };

  struct Cost {
    int step_count = 0;
    // These include the work of all nodes until they are idle again, except that of membership.
    int message_count = 0;
    int call_count = 0;
    int sync_count = 0;
    std::vector<std::string> trace;  // The step, node, operation and path of each call.
  };

  // Replaces the latencies and the fault hooks of `cluster`. No event may run after its
  // destruction.
  CostMeter(Cluster& cluster, Resource resource);

  Cost MeasureRequests(absl::FunctionRef<void()> run_requests);

 private:
  int GetStep() const;
  void HandleCallStart(FiberStorage& storage, const FileCall& call);
  void StartNetworkStep();
  void SetLinksHeld(bool is_held);

  Cluster& cluster_;
  Simulation& simulation_ = cluster_.GetSimulation();
  Resource resource_;
  Cost cost_;
  Duration start_time_{};
  bool is_running_requests_ = false;
  std::map<const FileCall*, Duration> call_end_times_;
};

}  // namespace godwit::simulation
