#pragma once

#include <optional>
#include <string>
#include <vector>

#include "apps/godwit/errors.h"
#include "client/file.h"
#include "effects/wait_queue.h"

namespace godwit::cli {

// A process group that runs only while a handle's locks are known to be held.
//
// A silent node keeps its locks until its lease ends, so the group gets SIGTERM shortly before that
// and SIGKILL at it. A node that exits loses them within milliseconds, so the end of the connection
// stops the group at once; it continues if the session resumes, and is otherwise killed.
class GuardedProcess final : private platform::EventLoop::Watcher {
 public:
  explicit GuardedProcess(const client::File& file);
  ~GuardedProcess() override;

  // Returns the command's exit code, or an error if it had to be terminated. Meanwhile the signals
  // that would end this process go to the group, which also gets the terminal.
  Task<Result<int, Error>> RunCommand(std::vector<std::string> command);

 private:
  CommandResult StartGroup(std::vector<std::string> command);
  Task<> RenewDeadline();
  void SetDeadline(Time lease_end_time);
  void HandleSessionEvent(client::SessionEvent event);
  void HandleEvents(std::uint32_t events) override;
  void SignalGroup(int signal_number);
  void TerminateGroup(int signal_number);

  const client::File& file_;
  platform::EventLoop& loop_;
  platform::UniqueDescriptor signals_;
  const bool has_terminal_;
  std::optional<pid_t> group_;  // Until its leader is reaped, so the ID is never a reused one.
  int wait_status_ = 0;
  bool is_terminated_ = false;
  Time lease_end_time_;
  Timer deadline_timer_;
  Timer renewal_timer_;
  WaitQueue exit_waiters_;
  TaskScope tasks_;
};

}  // namespace godwit::cli
