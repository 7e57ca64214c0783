#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <spdlog/logger.h>

#include "base/check.h"
#include "base/task.h"
#include "simulation/event_loop.h"
#include "simulation/event_queue.h"
#include "simulation/network.h"
#include "simulation/random.h"
#include "simulation/volume.h"

namespace godwit::simulation {

class FiberStorage;

// Everything outside the processes: time, hosts, the network and the shared storage. It runs on
// one thread, and its seed determines every event. It must outlive its processes:
//
//   Simulation simulation(/*seed=*/1);
//   simulation.GetVolume().CreateDirectories("/shared");
//   Process process(simulation, NodeId{0});
//   Service service(process.GetEnvironment(), process.GetStorage());
//   const auto result = simulation.RunTask(service.OpenFile("name"));
class Simulation {
 public:
  enum class StallId : std::uint64_t {};

  explicit Simulation(std::uint64_t seed = 1) : random_(seed) {}

  EventQueue& GetEventQueue() { return events_; }
  Random& GetRandom() { return random_; }
  Network& GetNetwork() { return network_; }
  Volume& GetVolume() { return volume_; }
  // Each node has its own host, whose clocks have random offsets.
  HostClock& GetHostClock(NodeId node);

  Duration GetTime() const { return events_.GetTime(); }
  void Schedule(Duration delay, Callback callback) { events_.Schedule(delay, std::move(callback)); }

  void RunFor(Duration duration);

  // Tests `condition` after every event. Returns false if `timeout` expires first.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

  // Runs events until `task` completes, and returns its result. Aborts if `timeout` expires first.
  template <typename Value>
  Value RunTask(Task<Value> task, Duration timeout = 60s);

  // The latency of each FileSystem call is drawn from this range.
  void SetStorageLatency(Duration minimum, Duration maximum);

  // Blocks FileSystem calls until EndStall: all, those of one node, or those that match `filter`.
  StallId StallStorage();
  StallId StallStorage(NodeId node);
  StallId StallStorage(Function<bool(const FileCall&)> filter);
  void EndStall(StallId id);

  // Loggers created after this call print to stderr, with the virtual time. Others discard.
  void EnableLogging() { is_logging_enabled_ = true; }
  spdlog::logger CreateLogger(std::string name) const;

 private:
  friend class FiberStorage;

  Duration DrawStorageLatency();
  bool IsStalled(const FileCall& call);

  Random random_;
  EventQueue events_;
  Network network_{events_, random_};
  Volume volume_{events_};
  std::map<NodeId, HostClock> clocks_;
  std::vector<FiberStorage*> storages_;
  std::map<StallId, Function<bool(const FileCall&)>> stalls_;
  std::uint64_t next_stall_id_ = 0;
  Duration min_storage_latency_ = 5us;
  Duration max_storage_latency_ = 200us;
  bool is_logging_enabled_ = false;
};

// Starts a task and keeps its result, so that a test can run several at once. If the task is
// unfinished at destruction, the simulation must run no further event of its event loop.
template <typename Value = void>
class Future {
 public:
  explicit Future(Task<Value> task) { scope_.Spawn(StoreResult(std::move(task))); }

  bool IsReady() const { return scope_.IsEmpty(); }

  // Requires: IsReady().
  auto& GetResult() {
    GODWIT_CHECK(IsReady(), "the task has not completed");
    return *result_;
  }

 private:
  Task<> StoreResult(Task<Value> task) {
    if constexpr (std::is_void_v<Value>) {
      co_await task;
    } else {
      result_.emplace(co_await task);
    }
  }

  std::optional<std::conditional_t<std::is_void_v<Value>, bool, Value>> result_;
  TaskScope scope_;
};

template <typename Value>
Value Simulation::RunTask(Task<Value> task, Duration timeout) {
  Future<Value> future(std::move(task));
  const bool is_ready = RunUntil([&] { return future.IsReady(); }, timeout);
  GODWIT_CHECK(is_ready, "the task did not complete within timeout={} ms", ToMilliseconds(timeout));
  if constexpr (!std::is_void_v<Value>) return std::move(future.GetResult());
}

}  // namespace godwit::simulation
