#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "platform/runtime/event_loop.h"
#include "platform/runtime/isolated_thread.h"

namespace godwit::platform {

struct ChildCommand {
  std::vector<std::string> arguments;  // The first is the program's path. No shell is involved.
  std::string input;                   // Its standard input.
  Duration timeout{};                  // After which its process group is killed.
  std::vector<std::string> secrets;    // Masked in the output. None is empty.
  bool is_killed_at_exit = false;      // Also when this process restarts.
};

// Runs programs for one event loop. Requires: it is constructed before the process opens a file on
// the shared storage.
class ProcessLauncher {
 public:
  explicit ProcessLauncher(EventLoop& loop) : loop_(loop) {}

  // Runs a program that inherits none of this process's descriptors, and completes when it has
  // exited. Succeeds if its exit status is 0; an error includes the end of its output.
  Task<Result<void, std::string>> RunCommand(ChildCommand command);
  // Like RunCommand, and returns the end of its standard output and error.
  Task<Result<std::string, std::string>> ReadCommandOutput(ChildCommand command);

 private:
  EventLoop& loop_;
  // A child of any other thread would have to close copies of this process's descriptors. On a
  // network file system, each close waits for the file's writes, and those can wait for the very
  // host that the child is to fence.
  IsolatedThread parent_thread_;
};

// Returns a null-terminated array for exec that points into `arguments`.
std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments);

}  // namespace godwit::platform
