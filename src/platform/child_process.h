#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/task.h"
#include "platform/event_loop.h"

namespace godwit::platform {

struct ChildCommand {
  std::vector<std::string> arguments;  // The first is the program's path. No shell is involved.
  std::string input;                   // Its standard input.
  Duration timeout{};                  // After which its process group is killed.
  std::vector<std::string> secrets;    // Masked in the output. None is empty.
};

// Runs a program that inherits none of this process's descriptors, and completes when it has
// exited. Succeeds if its exit status is 0; an error includes the end of its output.
Task<Result<void, std::string>> RunChildProcess(EventLoop& loop, ChildCommand command);

// Returns a null-terminated array for exec that points into `arguments`.
std::vector<char*> MakeArgumentVector(std::vector<std::string>& arguments);

}  // namespace godwit::platform
