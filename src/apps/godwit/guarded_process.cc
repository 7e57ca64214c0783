#include "apps/godwit/guarded_process.h"

#include <fmt/format.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include "apps/godwit/process.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {
namespace {

// A healthy node has at least 2.75 s of lease left, so these leave a pause of 2 s harmless.
constexpr Duration kRenewalInterval = 100ms;
constexpr Duration kTerminationTime = 300ms;

}  // namespace

GuardedProcess::GuardedProcess(const client::File& file)
    : file_(file),
      loop_(file.GetSession().GetLoop()),
      has_terminal_(tcgetpgrp(STDIN_FILENO) == getpgrp()),
      deadline_timer_(loop_),
      renewal_timer_(loop_),
      exit_waiters_(loop_) {
  file_.GetSession().SetEventHandler([this](auto event) { HandleSessionEvent(event); });
}

GuardedProcess::~GuardedProcess() {
  file_.GetSession().SetEventHandler(nullptr);
  if (signals_.IsOpen()) loop_.UnwatchDescriptor(*signals_);
}

Task<Result<int, Error>> GuardedProcess::RunCommand(std::vector<std::string> command) {
  auto lease_end_time = co_await file_.ConfirmLease();
  while (lease_end_time && *lease_end_time < loop_.GetTime() + 2 * kTerminationTime) {
    co_await SleepFor(loop_, kRenewalInterval);
    lease_end_time = co_await file_.ConfirmLease();
  }
  if (!lease_end_time) co_return Fail(lease_end_time.error());
  if (auto started = StartGroup(command); !started) co_return Fail(started.error());
  SetDeadline(*lease_end_time);
  tasks_.Spawn(RenewDeadline());

  while (group_) co_await exit_waiters_.Wait();
  if (has_terminal_) tcsetpgrp(STDIN_FILENO, getpgrp());
  platform::UnblockAllSignals();
  if (!is_terminated_) co_return GetShellExitCode(wait_status_);
  co_return Fail(Error{
      Status::kSessionLost,
      fmt::format("terminated {:?} because the lock could not be confirmed", command.front())});
}

CommandResult GuardedProcess::StartGroup(std::vector<std::string> command) {
  // Job control must not stop this process while the group runs on.
  platform::BlockSignals({SIGTSTP, SIGTTIN, SIGTTOU});
  const sigset_t handled_signals =
      platform::MakeSignalSet({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM});
  sigprocmask(SIG_BLOCK, &handled_signals, nullptr);
  signal(SIGCHLD, SIG_DFL);
  signals_ = platform::UniqueDescriptor(signalfd(-1, &handled_signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!signals_.IsOpen()) return FailSystemCall("start", command.front());
  loop_.WatchDescriptor(*signals_, EPOLLIN, *this);
  const auto take_terminal = [this] {
    if (!has_terminal_) return;
    tcsetpgrp(STDIN_FILENO, getpgrp());
    // The shell waits only for godwit, so Ctrl-Z would leave the terminal blocked.
    signal(SIGTSTP, SIG_IGN);
  };
  return StartProcess(std::move(command), take_terminal).map([&](pid_t pid) { group_ = pid; });
}

Task<> GuardedProcess::RenewDeadline() {
  const auto lease_end_time = co_await file_.ConfirmLease();
  if (is_terminated_) co_return;
  if (lease_end_time) SetDeadline(*lease_end_time);
  renewal_timer_.Start(kRenewalInterval, [this] { tasks_.Spawn(RenewDeadline()); });
}

void GuardedProcess::SetDeadline(Time lease_end_time) {
  lease_end_time_ = std::max(lease_end_time_, lease_end_time);
  deadline_timer_.Start(lease_end_time_ - kTerminationTime - loop_.GetTime(), [this] {
    TerminateGroup(SIGTERM);
    deadline_timer_.Start(lease_end_time_ - loop_.GetTime(), [this] { TerminateGroup(SIGKILL); });
  });
}

void GuardedProcess::HandleSessionEvent(client::SessionEvent event) {
  switch (event) {
    case client::SessionEvent::kDisconnected:
      return SignalGroup(SIGSTOP);
    case client::SessionEvent::kResumed:
      return SignalGroup(SIGCONT);
    case client::SessionEvent::kLost:
      return TerminateGroup(SIGKILL);
  }
}

void GuardedProcess::HandleEvents(std::uint32_t /*events*/) {
  for (signalfd_siginfo info{}; read(*signals_, &info, sizeof(info)) > 0;) {
    if (info.ssi_signo != SIGCHLD) SignalGroup(static_cast<int>(info.ssi_signo));
  }
  siginfo_t exit_info{};
  if (group_) waitid(P_PID, *group_, &exit_info, WEXITED | WNOHANG | WNOWAIT);
  if (exit_info.si_pid == 0) return;
  if (is_terminated_) SignalGroup(SIGKILL);
  waitpid(*std::exchange(group_, std::nullopt), &wait_status_, 0);
  exit_waiters_.NotifyAll();
}

void GuardedProcess::SignalGroup(int signal_number) {
  if (group_) killpg(*group_, signal_number);
}

void GuardedProcess::TerminateGroup(int signal_number) {
  is_terminated_ = true;
  SignalGroup(signal_number);
}

}  // namespace godwit::cli
