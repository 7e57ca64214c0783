#include "apps/godwit/guarded_process.h"

#include <fmt/format.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include "apps/godwit/process.h"
#include "apps/godwit/process_tree.h"
#include "platform/runtime/signals.h"

namespace godwit::cli {
namespace {

// A healthy node has at least 2.75 s of lease left, so these leave a pause of 2 s harmless.
constexpr Duration kRenewalInterval = 100ms;
constexpr Duration kTerminationTime = 300ms;

// The command has inherited that disposition, as under nohup, so the signal does not interrupt it.
bool IsSignalIgnored(int signal_number) {
  struct sigaction action{};
  sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

}  // namespace

GuardedProcess::GuardedProcess(const client::File& file)
    : file_(file),
      loop_(file.GetSession().GetLoop()),
      has_terminal_(tcgetpgrp(STDIN_FILENO) == getpgrp()),
      deadline_timer_(loop_),
      renewal_timer_(loop_),
      state_change_(loop_) {
  file_.GetSession().SetEventHandler([this](auto event) { HandleSessionEvent(event); });
}

GuardedProcess::~GuardedProcess() {
  file_.GetSession().SetEventHandler(nullptr);
  if (signals_.IsOpen()) loop_.UnwatchDescriptor(*signals_);
}

Task<Result<int, Error>> GuardedProcess::RunCommand(std::vector<std::string> command) {
  const auto lease_end_time = co_await WaitForLease();
  if (!lease_end_time) co_return Fail(lease_end_time.error());
  if (auto started = StartGroup(command, *lease_end_time); !started)
    co_return Fail(started.error());
  SetDeadline(*lease_end_time);
  tasks_.Spawn(RenewDeadline());

  while (is_running_) co_await state_change_.Wait();
  file_.GetSession().SetResetAtExit(false);
  // The processes that the command has left in the background continue.
  state_->lease_end_time = Time::max();
  is_terminated_ |= state_->has_launcher_killed && WIFSIGNALED(wait_status_);
  if (IsLauncherAlive()) kill(state_->launcher, GetGuardSignal());
  while (IsLauncherAlive() && !has_launcher_answered_) co_await state_change_.Wait();
  if (!IsLauncherAlive()) _exit(EXIT_FAILURE);  // The end of the connection releases the lock.
  setpgid(0, launcher_group_);
  platform::UnblockAllSignals();
  if (!is_terminated_) co_return GetShellExitCode(wait_status_);
  co_return Fail(Error{
      Status::kSessionLost,
      fmt::format("terminated {:?} because the lock could not be confirmed", command.front())});
}

Task<Result<Time, Error>> GuardedProcess::WaitForLease() {
  auto lease_end_time = co_await file_.ConfirmLease();
  while (lease_end_time && *lease_end_time < loop_.GetTime() + 2 * kTerminationTime) {
    co_await SleepFor(loop_, kRenewalInterval);
    lease_end_time = co_await file_.ConfirmLease();
  }
  co_return lease_end_time;
}

CommandResult GuardedProcess::StartGroup(std::vector<std::string> command, Time lease_end_time) {
  // Job control must not stop this process while the group runs on.
  platform::BlockSignals({SIGTSTP, SIGTTIN, SIGTTOU});
  const sigset_t handled_signals =
      platform::MakeSignalSet({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, GetGuardSignal()});
  sigprocmask(SIG_BLOCK, &handled_signals, nullptr);
  signal(SIGCHLD, SIG_DFL);
  const auto state = ForkGuard(has_terminal_, lease_end_time);
  if (!state) return Fail(state.error());
  state_ = *state;
  // If the guard is killed, the lock must last until the launcher has killed the command.
  file_.GetSession().SetResetAtExit(true);
  signals_ = platform::UniqueDescriptor(signalfd(-1, &handled_signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!signals_.IsOpen()) return FailSystemCall("start", command.front());
  loop_.WatchDescriptor(*signals_, EPOLLIN, *this);
  const auto take_terminal = [this] {
    if (!has_terminal_) return;
    tcsetpgrp(STDIN_FILENO, getpgrp());
    // The shell waits only for godwit, so Ctrl-Z would leave the terminal blocked.
    signal(SIGTSTP, SIG_IGN);
  };
  return StartProcess(std::move(command), take_terminal).map([&](pid_t pid) {
    group_ = pid;
    is_running_ = true;
  });
}

Task<> GuardedProcess::RenewDeadline() {
  const auto lease_end_time = co_await file_.ConfirmLease();
  if (is_terminated_ || !is_running_) co_return;
  if (lease_end_time) SetDeadline(*lease_end_time);
  renewal_timer_.Start(kRenewalInterval, [this] { tasks_.Spawn(RenewDeadline()); });
}

void GuardedProcess::SetDeadline(Time lease_end_time) {
  lease_end_time_ = std::max(lease_end_time_, lease_end_time);
  state_->lease_end_time = lease_end_time_;
  deadline_timer_.Start(lease_end_time_ - kTerminationTime - loop_.GetTime(), [this] {
    TerminateProcesses(SIGTERM);
    deadline_timer_.Start(lease_end_time_ - loop_.GetTime(),
                          [this] { TerminateProcesses(SIGKILL); });
  });
}

void GuardedProcess::HandleSessionEvent(client::SessionEvent event) {
  switch (event) {
    case client::SessionEvent::kDisconnected:
      return StopProcesses();
    case client::SessionEvent::kResumed:
      return ContinueProcesses();
    case client::SessionEvent::kLost:
      return TerminateProcesses(SIGKILL);
  }
}

void GuardedProcess::HandleEvents(std::uint32_t /*events*/) {
  for (signalfd_siginfo info{}; read(*signals_, &info, sizeof(info)) > 0;) {
    HandleSignal(static_cast<int>(info.ssi_signo));
  }
  ReapChildren();
  state_change_.NotifyAll();
}

void GuardedProcess::HandleSignal(int signal_number) {
  if (signal_number == SIGCHLD) return;
  if (signal_number == GetGuardSignal()) {
    has_launcher_answered_ = !is_running_;
    if (!IsLauncherAlive()) TerminateProcesses(SIGKILL);
  } else if (group_) {
    killpg(*group_, signal_number);
    if (IsSignalIgnored(signal_number)) return;
    forwarded_signal_ = signal_number;
    if (!is_stopped_) killpg(*group_, SIGCONT);
  } else {
    SignalProcesses(signal_number);
    ContinueSignaledProcesses();
  }
}

// A command that exits by itself ends with its first process. After an interruption, the others may
// still be at work, so it ends with the last one.
void GuardedProcess::ReapChildren() {
  if (!is_running_) return;
  const std::optional<pid_t> group = group_;
  pid_t pid = 0;
  for (int status = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    if (pid != group_) continue;
    group_.reset();
    wait_status_ = status;
  }
  if (group_) return;
  const bool is_interrupted = is_terminated_ || forwarded_signal_ || WIFSIGNALED(wait_status_);
  if (pid < 0 || !is_interrupted) {
    ContinueProcesses();
    is_running_ = false;
    state_change_.NotifyAll();
  } else if (is_terminated_) {
    SignalProcesses(SIGKILL);
  } else if (group) {
    SignalDescendants(SIGTERM, forwarded_signal_ == SIGTERM ? group : std::nullopt);
    ContinueSignaledProcesses();
  }
}

// The group is first, because listing the other descendants takes milliseconds.
void GuardedProcess::SignalProcesses(int signal_number) {
  if (!is_running_) return;
  if (group_) killpg(*group_, signal_number);
  SignalDescendants(signal_number, group_);
}

void GuardedProcess::StopProcesses() {
  if (!is_running_ || std::exchange(is_stopped_, true)) return;
  already_stopped_ids_ = StopDescendants(group_);
}

void GuardedProcess::ContinueProcesses() {
  if (!is_running_ || !std::exchange(is_stopped_, false)) return;
  ContinueDescendants(already_stopped_ids_);
  if (group_) killpg(*group_, SIGCONT);
}

// A stopped process acts on a signal only when it continues.
void GuardedProcess::ContinueSignaledProcesses() {
  already_stopped_ids_.clear();
  if (is_running_ && !is_stopped_) ContinueDescendants();
}

void GuardedProcess::TerminateProcesses(int signal_number) {
  ReapChildren();  // The command can have ended while this process was paused.
  if (!is_running_) return;
  is_terminated_ = true;
  SignalProcesses(signal_number);
}

}  // namespace godwit::cli
