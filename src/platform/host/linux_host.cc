#include "platform/host/linux_host.h"

#include <fstream>
#include <sstream>
#include <thread>

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "base/check.h"
#include "base/progress.h"
#include "platform/host/first_line.h"
#include "platform/host/link_state.h"
#include "platform/host/open_files.h"
#include "platform/host/secret_keys.h"
#include "platform/host/thread_activity.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr char kBootIdPath[] = "/proc/sys/kernel/random/boot_id";
// No lock waits for these commands. A restarting metadata server can delay them.
constexpr Duration kMinMountCommandTimeout = 60s;

// Returns an empty string if the file is missing.
std::string ReadSystemFile(const char* path) {
  std::ifstream file(path);
  return ReadFirstLine(file);
}

bool IsPhysicalMachine(std::string_view hardware_id) {
  // Many mainboards have this default.
  constexpr std::string_view kPlaceholderId = "03000200-0400-0500-0006-000700080009";
  if (hardware_id.empty() || hardware_id == kPlaceholderId) return false;
  // LXC and systemd-nspawn mount a new boot ID at each start of a container, on the same kernel.
  struct statfs file_system{};
  if (statfs(kBootIdPath, &file_system) != 0 || file_system.f_type != PROC_SUPER_MAGIC)
    return false;
  return !MayBeVirtualMachine();
}

membership::ProcessIdentity ReadIdentity(const std::optional<std::string>& configured_host_id) {
  membership::ProcessIdentity identity{
      .host_id =
          ReadSystemFile("/proc/sys/kernel/hostname") + "/" + ReadSystemFile("/etc/machine-id"),
      .boot_id = ReadSystemFile(kBootIdPath),
      .process_id = static_cast<std::uint32_t>(getpid()),
      .hardware_id = ReadSystemFile("/sys/class/dmi/id/product_uuid")};
  GODWIT_CHECK(!identity.boot_id.empty(), "cannot read {}", kBootIdPath);
  identity.is_physical_machine = IsPhysicalMachine(identity.hardware_id);
  if (configured_host_id) {
    identity.host_id = *configured_host_id;
    identity.boot_id += "/" + *configured_host_id;
  }
  return identity;
}

}  // namespace

bool MayBeVirtualMachine() {
  std::ifstream file("/proc/cpuinfo");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("flags")) return line.find(" hypervisor") != std::string::npos;
  }
  return true;
}

ChildCommand BuildMountCommand(const HostOptions& options, std::string_view action) {
  ChildCommand command{.arguments = options.fence_agent,
                       .input = fmt::format("action={}\n", action),
                       .timeout = std::max(options.fence_agent_timeout, kMinMountCommandTimeout)};
  for (const std::string& path : options.mount_paths) command.input += "path=" + path + "\n";
  return command;
}

LinuxHost::LinuxHost(HostOptions options, EventLoop& loop, RecordLoop record_loop, AsyncLog& log)
    : options_(std::move(options)),
      loop_(loop),
      record_loop_(record_loop),
      log_(log),
      identity_(ReadIdentity(options_.host_id)) {}

bool LinuxHost::CompleteWrites(Callback handle_exit) {
  record_loop_.lease_guard.Revoke();
  while (record_loop_.lease_guard.HasWriteInFlight()) std::this_thread::sleep_for(1ms);
  if (const auto synced = SyncOpenFiles(); !synced) {
    log_.GetLogger().warn("cannot sync the open files, so the peers must fence this node: {}",
                          std::make_error_code(synced.error()).message());
    return false;
  }
  loop_.Post([this, handle_exit = std::move(handle_exit)]() mutable {
    stop_completion_ ? stop_completion_() : handle_exit();
  });
  return true;
}

void LinuxHost::ArmKillTimer(Time deadline) {
  if (options_.is_kill_timer_enabled) kill_timer_.SetDeadline(deadline);
}

membership::ThreadActivity LinuxHost::GetRecordThreadActivity() const {
  membership::ThreadActivity activity = ReadThreadActivity(record_loop_.thread_id);
  activity.step_count =
      record_loop_.events.GetStepCount() + bulk_step_count.load(std::memory_order_relaxed);
  return activity;
}

bool LinuxHost::IsLinkUp() const { return HasCarrier(options_.control_endpoint); }

// These two post, so that a failure to start the agent does not complete inside the call.
void LinuxHost::IdentifyMounts(MountCompletion completion) {
  loop_.Post([this, completion = std::move(completion)]() mutable {
    tasks_.Spawn(ReadMountNames(std::move(completion)));
  });
}

void LinuxHost::RunFenceAgent(membership::AgentAction action, Member target,
                              const membership::MountNames& mounts, Duration timeout,
                              FenceCompletion completion) {
  loop_.Post([this, action, target, mounts, timeout, completion = std::move(completion)]() mutable {
    tasks_.Spawn(action == membership::AgentAction::kCheckPowerControl
                     ? CheckPowerControl(timeout, std::move(completion))
                     : RunAgentOnNode(action, target.id, mounts, timeout, std::move(completion)));
  });
}

void LinuxHost::StopServing(Callback completion) {
  stop_completion_ = std::move(completion);
  record_loop_.events.Stop();
}

Task<> LinuxHost::ReadMountNames(MountCompletion completion) {
  const auto output = co_await launcher_.ReadCommandOutput(BuildMountCommand(options_, "identify"));
  if (!output) co_return completion(Fail(output.error()));
  constexpr std::string_view kPrefix = "mount=";
  std::vector<std::string> names;
  std::istringstream lines(*output);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kPrefix)) names.push_back(line.substr(kPrefix.size()));
  }
  if (names.size() != options_.mount_paths.size()) {
    co_return completion(Fail(fmt::format("{:?} printed {} lines that start with {:?}; expected {}",
                                          options_.fence_agent.front(), names.size(), kPrefix,
                                          options_.mount_paths.size())));
  }
  tasks_.Spawn(WatchExit());
  completion(membership::MountNames(names.begin(), names.end()));
}

// The agent outlives this process, and ends the storage calls that would block its exit.
Task<> LinuxHost::WatchExit() {
  ChildCommand command = BuildMountCommand(options_, "watch");
  command.timeout = std::chrono::years(100);
  if (const auto result = co_await launcher_.RunCommand(std::move(command)); !result) {
    log_.GetControlLogger().warn("after a fence, this process may be unable to exit: {}",
                                 result.error());
  }
}

// The input names no target, because a script may ignore the action. Of the standard agents, those
// that act on the storage list "on" but not "reboot".
Task<> LinuxHost::CheckPowerControl(Duration timeout, FenceCompletion completion) {
  ChildCommand command{.arguments = options_.fence_agent,
                       .input = "action=metadata\n",
                       .timeout = timeout,
                       .is_killed_at_exit = true};
  const auto output = co_await launcher_.ReadCommandOutput(std::move(command));
  if (!output) co_return completion(Fail(output.error()));
  for (const std::string_view action : {"reboot", "on"}) {
    const std::string element = fmt::format(R"(<action name="{}")", action);
    if (output->find(element) != std::string::npos) continue;
    co_return completion(Fail(fmt::format("its output for action=metadata lacks {}/>", element)));
  }
  completion({});
}

Task<> LinuxHost::RunAgentOnNode(membership::AgentAction action, NodeId target,
                                 membership::MountNames mounts, Duration timeout,
                                 FenceCompletion completion) {
  std::map<std::string, std::string> parameters = options_.fence_parameters[target];
  if (action == membership::AgentAction::kReboot) parameters["action"] = "reboot";
  parameters.try_emplace("action", "off");
  parameters.try_emplace("nodename", fmt::format("{}", target));
  ChildCommand command{
      .arguments = options_.fence_agent, .timeout = timeout, .is_killed_at_exit = true};
  for (const auto& [key, value] : parameters) {
    command.input += fmt::format("{}={}\n", key, value);
    if (IsSecretKey(key)) command.secrets.push_back(value);
  }
  for (const std::string& name : mounts) command.input += "mount=" + name + "\n";
  completion(co_await launcher_.RunCommand(std::move(command)));
}

void LinuxHost::RestartProcess() {
  if (!options_.mount_paths.empty()) {
    ExitProcess("exiting, so that the supervisor mounts the storage anew and starts a new process");
  }
  log_.DrainQueue();
  const std::string& program = options_.restart_arguments.front();
  execv(program.c_str(), MakeArgumentVector(options_.restart_arguments).data());
  ExitProcess(fmt::format("cannot execute {:?}: {}", program, DescribeErrno()));
}

void LinuxHost::ExitProcess(const std::string& reason) {
  log_.GetLogger().error("{}", reason);
  log_.DrainQueue();
  _exit(EXIT_FAILURE);  // Other threads are still running, so no destructor may.
}

}  // namespace godwit::platform
