#include "platform/host/child_process.h"

#include <algorithm>
#include <csignal>

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "effects/wait_queue.h"
#include "platform/runtime/signals.h"
#include "platform/runtime/system_error.h"

namespace godwit::platform {
namespace {

constexpr off_t kMaxReportedOutputSize = 512;
constexpr off_t kMaxReturnedOutputSize = off_t{64} << 10;
constexpr int kExecFailureStatus = 127;
// Every command runs under this program of coreutils. The caller waits only for its exec, so a
// command on blocked storage blocks no event loop. It also kills the command's process group at the
// timeout while this process is stopped, and at once on SIGALRM.
constexpr char kSupervisorPath[] = "/usr/bin/timeout";
// A command with this timeout is a direct child instead, so that it can watch its parent.
constexpr Duration kUnlimitedTimeout = std::chrono::years(100);

// Awaits the exit of one child.
class ExitWatcher final : private EventLoop::Watcher {
 public:
  ExitWatcher(EventLoop& loop, int process_descriptor)
      : loop_(loop), process_descriptor_(process_descriptor), exit_(loop) {
    loop_.WatchDescriptor(process_descriptor_, EPOLLIN, *this);
  }
  ~ExitWatcher() override { loop_.UnwatchDescriptor(process_descriptor_); }

  WaitQueue::Awaiter WaitForExit() { return exit_.Wait(); }

 private:
  void HandleEvents(std::uint32_t /*events*/) override { exit_.NotifyAll(); }

  EventLoop& loop_;
  int process_descriptor_;
  WaitQueue exit_;
};

// Opens a descriptor of the main thread in the caller's table. It bypasses the C library, because
// ThreadSanitizer assumes that all threads have one table.
int ImportDescriptor(int descriptor) {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDWR));
}

// Runs in the child, on the parent's memory, so it makes only system calls.
[[noreturn]] void ExecuteProgram(char* const* arguments, int input, int output,
                                 int parent_death_signal) {
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  setpgid(0, 0);
  umask(S_IWGRP | S_IWOTH);
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) signal(signal_number, SIG_DFL);
  prctl(PR_SET_PDEATHSIG, parent_death_signal);
  UnblockAllSignals();
  execv(arguments[0], arguments);
  _exit(kExecFailureStatus);
}

// posix_spawn cannot replace the daemon's umask of 0, and fork would copy its page tables.
// The error is an errno code.
Result<pid_t, int> SpawnProcess(const ChildCommand& command, int input, int output) {
  if (input < 0 || output < 0 || access(kSupervisorPath, X_OK) != 0) return Fail(errno);
  const std::chrono::duration<double> timeout = std::max<Duration>(command.timeout, 1ms);
  std::vector<std::string> arguments;
  if (command.timeout < kUnlimitedTimeout) {
    arguments = {kSupervisorPath, "--signal=KILL", "--", fmt::format("{:f}", timeout.count())};
  }
  arguments.insert(arguments.end(), command.arguments.begin(), command.arguments.end());
  const int parent_death_signal = command.is_killed_at_exit ? SIGALRM : 0;
  const std::vector<char*> pointers = MakeArgumentVector(arguments);
  const pid_t process_id = vfork();  // NOLINT(bugprone-unsafe-functions): see above.
  if (process_id == 0) ExecuteProgram(pointers.data(), input, output, parent_death_signal);
  if (process_id < 0) return Fail(errno);
  return process_id;
}

int ReapProcess(pid_t process_id) {
  int status = W_EXITCODE(EXIT_FAILURE, 0);
  waitpid(process_id, &status, 0);
  return status;
}

std::string DescribeExitStatus(int status) {
  return WIFEXITED(status) ? fmt::format("exited with status={}", WEXITSTATUS(status))
                           : fmt::format("was terminated by signal={}", WTERMSIG(status));
}

std::string ReadOutputSuffix(int output, off_t max_size, const std::vector<std::string>& secrets) {
  std::string text(max_size, '\0');
  // A secret can begin before the suffix.
  for (const std::string& secret : secrets) text.append(secret.size(), '\0');
  const off_t offset = std::max<off_t>(lseek(output, 0, SEEK_END) - std::ssize(text), 0);
  text.resize(std::max<ssize_t>(pread(output, text.data(), text.size(), offset), 0));
  std::string masked = text;
  for (const std::string& secret : secrets) {
    for (auto index = text.find(secret); index != std::string::npos;
         index = text.find(secret, index + 1)) {
      masked.replace(index, secret.size(), secret.size(), '*');
    }
  }
  return masked.substr(std::max<off_t>(std::ssize(masked) - max_size, 0));
}

}  // namespace

Task<Result<void, std::string>> ProcessLauncher::RunCommand(ChildCommand command) {
  co_return (co_await ReadCommandOutput(std::move(command))).map([](const std::string&) {});
}

Task<Result<std::string, std::string>> ProcessLauncher::ReadCommandOutput(ChildCommand command) {
  const std::string& program = command.arguments.front();
  const auto fail_to_start = [&](int error) {
    return Fail(fmt::format("cannot run {:?}: {}", program, DescribeErrno(error)));
  };
  // Unlike pipes, memory files never block either side.
  const UniqueDescriptor input(memfd_create("input", MFD_CLOEXEC));
  const UniqueDescriptor output(memfd_create("output", MFD_CLOEXEC));
  if (!input.IsOpen() || !output.IsOpen() ||
      pwrite(*input, command.input.data(), command.input.size(), 0) != std::ssize(command.input)) {
    co_return fail_to_start(errno);
  }
  const Time deadline = loop_.GetTime() + command.timeout;
  Result<pid_t, int> process_id;
  parent_thread_.RunJob([&] {
    process_id = SpawnProcess(command, ImportDescriptor(*input), ImportDescriptor(*output));
    closefrom(STDERR_FILENO + 1);
  });
  if (!process_id) co_return fail_to_start(process_id.error());
  const UniqueDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, *process_id, 0)));
  if (!process.IsOpen()) {
    const int error = errno;
    killpg(*process_id, SIGKILL);
    ReapProcess(*process_id);
    co_return fail_to_start(error);
  }

  co_await ExitWatcher(loop_, *process).WaitForExit();
  const int status = ReapProcess(*process_id);
  if (status == 0) co_return ReadOutputSuffix(*output, kMaxReturnedOutputSize, command.secrets);
  const std::string outcome =
      loop_.GetTime() < deadline || WIFEXITED(status)
          ? DescribeExitStatus(status)
          : fmt::format("was killed after timeout_ms={}", ToMilliseconds(command.timeout));
  co_return Fail(fmt::format("{:?} {}; output={:?}", program, outcome,
                             ReadOutputSuffix(*output, kMaxReportedOutputSize, command.secrets)));
}

std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  return pointers;
}

}  // namespace godwit::platform
