#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "membership/host.h"
#include "platform/host/child_process.h"
#include "platform/host/kill_timer.h"
#include "platform/runtime/async_log.h"
#include "platform/runtime/event_loop.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

struct HostOptions {
  std::vector<std::string> restart_arguments;  // The daemon's absolute path and its arguments.
  std::vector<std::string> fence_agent;        // Its path and its arguments.
  Duration fence_agent_timeout = 10s;
  std::map<NodeId, std::map<std::string, std::string>> fence_parameters;  // Per target.
  // Replaces the machine ID and host name. Nodes with different values are on different hosts.
  std::optional<std::string> host_id;
  // Tests turn it off to show that lock state stays right when a fenced node resumes.
  bool is_kill_timer_enabled = true;
};

class LinuxHost final : public membership::Host {
 public:
  // `loop` is the control loop, and `lease_guard` that of the record loop's storage.
  LinuxHost(HostOptions options, EventLoop& loop, const LeaseGuard& lease_guard,
            const std::atomic<pid_t>& record_thread_id, AsyncLog& log);

  void SetFenceParameters(NodeId target, std::map<std::string, std::string> parameters) {
    options_.fence_parameters[target] = std::move(parameters);
  }

  membership::ProcessIdentity GetIdentity() const override { return identity_; }
  void ArmKillTimer(Time deadline) override;
  bool HasWriteInFlight() const override { return lease_guard_.HasWriteInFlight(); }
  membership::ThreadActivity GetRecordThreadActivity() const override;
  // Requires: options.fence_agent is not empty.
  void RunFenceAgent(Member target, FenceCompletion completion) override;
  [[noreturn]] void RestartProcess() override;
  [[noreturn]] void ExitProcess(const std::string& reason) override;

 private:
  Task<> FenceNode(NodeId target, FenceCompletion completion);

  HostOptions options_;
  EventLoop& loop_;
  const LeaseGuard& lease_guard_;
  const std::atomic<pid_t>& record_thread_id_;
  AsyncLog& log_;
  membership::ProcessIdentity identity_;
  KillTimer kill_timer_;
  ProcessLauncher launcher_{loop_};
  TaskScope tasks_;
};

}  // namespace godwit::platform
