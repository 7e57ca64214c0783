#pragma once

#include <cstdint>
#include <string>

#include "base/function.h"
#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "cluster_log/view.h"

namespace godwit::membership {

using cluster_log::MountNames;

struct ProcessIdentity {
  std::string host_id;  // The same after a reboot: the machine ID and the host name.
  std::string boot_id;  // Unique to one boot of one kernel.
  std::uint32_t process_id = 0;
  std::string hardware_id;  // The firmware's UUID, which a copy of the disk lacks. Can be empty.
  // `hardware_id` is that of a physical machine, which runs only one kernel at a time.
  bool is_physical_machine = false;
};

enum class AgentAction : std::uint8_t {
  kFence,
  // Succeeds if the agent states that it can switch a host off and on. Affects no host.
  kCheckPowerControl,
  // Powers a fenced host on. The action "on" would be unsafe: an agent that only blocks a host's
  // network unblocks it, and the old writes land.
  kReboot,
};

struct ThreadActivity {
  bool is_runnable = false;  // Running or waiting for a processor.
  Duration cpu_time{};
  std::uint64_t step_count = 0;  // Advances while the record loop completes work.
};

// What membership needs from the operating system. Called on the control loop; nothing blocks.
class Host {
 public:
  // The error describes the failure to an administrator.
  using FenceCompletion = Function<void(Result<void, std::string>)>;
  using MountCompletion = Function<void(Result<MountNames, std::string>)>;

  virtual ~Host() = default;

  virtual ProcessIdentity GetIdentity() const = 0;

  // Has the kernel kill this process at `deadline`, even if it is stopped. Replaces the previous
  // deadline.
  virtual void ArmKillTimer(Time deadline) = 0;

  virtual ThreadActivity GetRecordThreadActivity() const = 0;

  // IsExiting returns true if all threads of a registered process that uses the same mounts as this
  // one have ended, although its descriptors, and so its OFD locks, remain.
  virtual void RegisterProcess(Incarnation /*self*/) {}
  virtual bool IsExiting(Incarnation /*other*/) const { return false; }

  // Returns false if the interface through which the peers reach this node has no carrier.
  virtual bool IsLinkUp() const = 0;

  // For FencingMethod::kCephFs. Has the fence agent name this process's mounts, and verify that
  // each has a session and can be fenced. Completes like RunFenceAgent.
  virtual void IdentifyMounts(MountCompletion completion) = 0;

  // Runs the fence agent against `target`, concurrently with any others. Calls `completion` once,
  // on the control loop, after the agent has exited or was killed at `timeout`.
  // That timeout also applies while this process is stopped, and its exit kills the agent.
  virtual void RunFenceAgent(AgentAction action, Member target, const MountNames& mounts,
                             Duration timeout, FenceCompletion completion) = 0;

  virtual Duration GetFenceAgentTimeout() const = 0;

  // Stops the record loop for good, completes its modifying calls and syncs its files. Then calls
  // `completion` on the control loop, unless one of those steps blocks or fails.
  virtual void StopServing(Callback completion) = 0;

  // Replaces this process with a new incarnation, which under FencingMethod::kCephFs gets new
  // mounts. The descriptors, and so the OFD locks, are released only after every thread has ended,
  // as in execve(). May return; membership is then inactive.
  virtual void RestartProcess() = 0;

  // Reports `reason`, why this node refuses to serve, and exits with a failure status. May return,
  // like RestartProcess.
  virtual void ExitProcess(const std::string& reason) = 0;
};

}  // namespace godwit::membership
