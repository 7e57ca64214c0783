#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "apps/godwitd/configuration.h"
#include "effects/poll_timer.h"
#include "platform/host/child_process.h"

namespace godwit::daemon {

// Runs the commands of [hooks]; see docs/monitoring.md. Nothing waits for a hook, so a slow one
// cannot delay a failover. Belongs to the record loop.
class Hooks {
 public:
  // `configuration` can change between callbacks.
  Hooks(Environment environment, platform::EventLoop& loop, const Configuration& configuration)
      : environment_(environment), launcher_(loop), configuration_(configuration) {}

  // Calls `set_healthy` whenever the monitor command's result changes.
  void StartMonitor(Function<void(bool is_healthy)> set_healthy);
  void RunMonitorNow() { monitor_timer_.Expire(); }
  // Describes the monitor command's failure while the node is unhealthy.
  const std::optional<std::string>& GetMonitorError() const { return monitor_error_; }

  void HandleAddressChange(const std::string& address, bool is_held);
  void HandleRecovery();
  void HandleChangeRate(const audit::Event& change);

 private:
  using Arguments = std::vector<std::string>;

  Task<> MonitorHealth(Function<void(bool)> set_healthy);
  void QueueEvent(Arguments arguments);
  Task<> RunQueuedEvents();
  Task<Result<void, std::string>> RunHook(Arguments command, const Arguments& arguments);

  Environment environment_;
  platform::ProcessLauncher launcher_;
  const Configuration& configuration_;
  std::optional<std::string> monitor_error_;
  bool has_joined_ = false;
  std::deque<Arguments> events_;
  PollTimer monitor_timer_{environment_.scheduler};
  TaskScope event_task_;
  TaskScope monitor_task_;
};

}  // namespace godwit::daemon
