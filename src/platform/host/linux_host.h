#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "membership/host.h"
#include "platform/host/child_process.h"
#include "platform/host/exit_marker.h"
#include "platform/host/kill_timer.h"
#include "platform/network/endpoint.h"
#include "platform/runtime/async_log.h"
#include "platform/runtime/event_loop.h"
#include "platform/storage/lease_guard.h"

namespace godwit::platform {

struct HostOptions {
  std::vector<std::string> restart_arguments;  // The daemon's absolute path and its arguments.
  std::vector<std::string> fence_agent;        // Its path and its arguments.
  Duration fence_agent_timeout = 10s;
  std::map<NodeId, std::map<std::string, std::string>> fence_parameters;  // Per target.
  // Under FencingMethod::kCephFs, a directory on each mount that the node uses. Otherwise empty.
  std::vector<std::string> mount_paths;
  Endpoint control_endpoint;
  // Replaces the machine ID and host name. Nodes with different values are on different hosts.
  std::optional<std::string> host_id;
  // Tests turn it off to show that lock state stays right when a fenced node resumes.
  bool is_kill_timer_enabled = true;
};

// Returns false only for an x86 processor that reports no hypervisor.
bool MayBeVirtualMachine();

// Returns the command that has the CephFS agent apply `action` to HostOptions::mount_paths.
ChildCommand BuildMountCommand(const HostOptions& options, std::string_view action);

class LinuxHost final : public membership::Host {
 public:
  struct RecordLoop {
    EventLoop& events;
    LeaseGuard& lease_guard;
    const std::atomic<pid_t>& thread_id;
  };

  // `loop` is the control loop.
  LinuxHost(HostOptions options, EventLoop& loop, RecordLoop record_loop, AsyncLog& log);

  // Blocks until the stopped record loop's writes are complete and synced. Then runs the completion
  // of StopServing on the control loop, or else `handle_exit`. Returns false, and runs neither, if
  // a sync fails.
  bool CompleteWrites(Callback handle_exit);

  // Takes the agent, its timeout and its parameters.
  void SetFenceAgent(const HostOptions& options) {
    options_.fence_agent = options.fence_agent;
    options_.fence_agent_timeout = options.fence_agent_timeout;
    options_.fence_parameters = options.fence_parameters;
  }

  membership::ProcessIdentity GetIdentity() const override { return identity_; }
  void ArmKillTimer(Time deadline) override;
  membership::ThreadActivity GetRecordThreadActivity() const override;
  void RegisterProcess(Incarnation self) override {
    exit_marker_.Register(self, record_loop_.lease_guard.GetUnpublishedWrites());
  }
  bool IsExiting(Incarnation other) const override { return exit_marker_.IsExiting(other); }
  bool IsLinkUp() const override;
  Duration GetFenceAgentTimeout() const override { return options_.fence_agent_timeout; }
  // These two require that options.fence_agent is not empty.
  void IdentifyMounts(MountCompletion completion) override;
  void RunFenceAgent(membership::AgentAction action, Member target,
                     const membership::MountNames& mounts, Duration timeout,
                     FenceCompletion completion) override;
  void StopServing(Callback completion) override;
  [[noreturn]] void RestartProcess() override;
  [[noreturn]] void ExitProcess(const std::string& reason) override;

 private:
  Task<> ReadMountNames(MountCompletion completion);
  Task<> WatchExit();
  Task<> CheckPowerControl(Duration timeout, FenceCompletion completion);
  Task<> RunAgentOnNode(membership::AgentAction action, NodeId target,
                        membership::MountNames mounts, Duration timeout,
                        FenceCompletion completion);

  HostOptions options_;
  EventLoop& loop_;
  RecordLoop record_loop_;
  AsyncLog& log_;
  membership::ProcessIdentity identity_;
  Callback stop_completion_;
  KillTimer kill_timer_;
  ExitMarker exit_marker_;
  ProcessLauncher launcher_{loop_};
  TaskScope tasks_;
};

}  // namespace godwit::platform
