#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include <unistd.h>

#include "apps/godwit/errors.h"
#include "apps/godwit/guard_process.h"
#include "client/file.h"
#include "effects/wait_queue.h"

namespace godwit::cli {

// A command that runs, with all of its descendants, only while a handle's locks are known to be
// held.
//
// A node that is silent or has crashed keeps these locks until its lease ends, so the processes get
// SIGTERM shortly before that and SIGKILL at it. The end of the connection, as by an administrator,
// stops them at once; they continue if the session resumes, and are otherwise killed.
class GuardedProcess final : private platform::EventLoop::Watcher {
 public:
  explicit GuardedProcess(const client::File& file);
  ~GuardedProcess() override;

  // Returns the command's exit code, or an error if it had to be terminated. Meanwhile the signals
  // that would end this process go to the command's group, which also gets the terminal. It
  // returns in a child process; see guard_process.h.
  Task<Result<int, Error>> RunCommand(std::vector<std::string> command);

 private:
  // Returns the end of the lease under which the command can start.
  Task<Result<Time, Error>> WaitForLease();
  CommandResult StartGroup(std::vector<std::string> command, Time lease_end_time);
  Task<> RenewDeadline();
  void SetDeadline(Time lease_end_time);
  void HandleSessionEvent(client::SessionEvent event);
  void HandleEvents(std::uint32_t events) override;
  void HandleSignal(int signal_number);
  void ReapChildren();
  void SignalProcesses(int signal_number);
  void StopProcesses();
  void ContinueProcesses();
  void ContinueSignaledProcesses();
  void TerminateProcesses(int signal_number);
  bool IsLauncherAlive() const { return getppid() == state_->launcher; }

  const client::File& file_;
  platform::EventLoop& loop_;
  platform::UniqueDescriptor signals_;
  const bool has_terminal_;
  const pid_t launcher_group_ = getpgrp();
  GuardState* state_ = nullptr;
  std::optional<pid_t> group_;  // Until its leader is reaped, so the ID is never a reused one.
  int wait_status_ = 0;
  std::optional<int> forwarded_signal_;  // The latest.
  // At the latest stop. A nested `godwit lock` may have stopped them, so a resume leaves them so.
  std::set<pid_t> already_stopped_ids_;
  bool is_running_ = false;
  bool is_stopped_ = false;
  bool is_terminated_ = false;
  bool has_launcher_answered_ = false;
  Time lease_end_time_;
  Timer deadline_timer_;
  Timer renewal_timer_;
  WaitQueue state_change_;
  TaskScope tasks_;
};

}  // namespace godwit::cli
