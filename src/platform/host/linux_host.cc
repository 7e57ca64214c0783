#include "platform/host/linux_host.h"

#include <fstream>

#include <unistd.h>

#include "base/check.h"
#include "platform/host/first_line.h"
#include "platform/host/secret_keys.h"
#include "platform/host/thread_activity.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr char kBootIdPath[] = "/proc/sys/kernel/random/boot_id";

// Returns an empty string if the file is missing.
std::string ReadSystemFile(const char* path) {
  std::ifstream file(path);
  return ReadFirstLine(file);
}

membership::ProcessIdentity ReadIdentity(const std::optional<std::string>& configured_host_id) {
  membership::ProcessIdentity identity{.host_id = ReadSystemFile("/proc/sys/kernel/hostname") +
                                                  "/" + ReadSystemFile("/etc/machine-id"),
                                       .boot_id = ReadSystemFile(kBootIdPath),
                                       .process_id = static_cast<std::uint32_t>(getpid())};
  GODWIT_CHECK(!identity.boot_id.empty(), "cannot read {}", kBootIdPath);
  if (configured_host_id) {
    identity.host_id = *configured_host_id;
    identity.boot_id += "/" + *configured_host_id;
  }
  return identity;
}

}  // namespace

LinuxHost::LinuxHost(HostOptions options, EventLoop& loop, const LeaseGuard& lease_guard,
                     const std::atomic<pid_t>& record_thread_id, AsyncLog& log)
    : options_(std::move(options)),
      loop_(loop),
      lease_guard_(lease_guard),
      record_thread_id_(record_thread_id),
      log_(log),
      identity_(ReadIdentity(options_.host_id)) {}

void LinuxHost::ArmKillTimer(Time deadline) {
  if (options_.is_kill_timer_enabled) kill_timer_.SetDeadline(deadline);
}

membership::ThreadActivity LinuxHost::GetRecordThreadActivity() const {
  return ReadThreadActivity(record_thread_id_);
}

void LinuxHost::RunFenceAgent(Member target, FenceCompletion completion) {
  // Posted, so that a failure to start the agent does not complete inside this call.
  loop_.Post([this, target, completion = std::move(completion)]() mutable {
    tasks_.Spawn(FenceNode(target.id, std::move(completion)));
  });
}

Task<> LinuxHost::FenceNode(NodeId target, FenceCompletion completion) {
  std::map<std::string, std::string> parameters = options_.fence_parameters[target];
  parameters.try_emplace("action", "off");
  parameters.try_emplace("nodename", fmt::format("{}", target));
  ChildCommand command{.arguments = options_.fence_agent, .timeout = options_.fence_agent_timeout};
  for (const auto& [key, value] : parameters) {
    command.input += fmt::format("{}={}\n", key, value);
    if (IsSecretKey(key)) command.secrets.push_back(value);
  }
  completion(co_await launcher_.RunCommand(std::move(command)));
}

void LinuxHost::RestartProcess() {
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
