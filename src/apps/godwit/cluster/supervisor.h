#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "apps/godwit/errors.h"
#include "platform/runtime/unique_descriptor.h"

// A supervisor is a detached process that runs one node, and kills it when it ends itself. It holds
// a lock on a file for as long as it exists, so the kernel knows its PID and none is ever stale.
namespace godwit::cli {

struct SupervisorOptions {
  std::vector<std::string> command;
  std::filesystem::path lock_path;
  std::filesystem::path log_path;  // Receives the command's output.
  bool should_restart = true;      // Otherwise the supervisor exits with the node.
};

// Returns when the supervisor holds its lock. It inherits no descriptor.
// Requires: this process has one thread.
CommandResult StartSupervisor(const SupervisorOptions& options);

// Returns a pidfd, which is not open if no supervisor is running.
Result<platform::UniqueDescriptor, Error> FindSupervisor(const std::filesystem::path& lock_path);

// Passes SIGHUP to the node, if it is running.
CommandResult ReloadNode(const std::filesystem::path& lock_path);

// Stops the running ones in parallel. Returns when they and their nodes have exited.
CommandResult StopSupervisors(const std::vector<std::filesystem::path>& lock_paths);

}  // namespace godwit::cli
